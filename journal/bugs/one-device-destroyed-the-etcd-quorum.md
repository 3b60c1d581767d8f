# Faults of one device destroyed etcd's quorum

A restarted device removed its old member. The spare saw two members and added itself, and the restarted device
added itself too. The spare's etcd exited, since its list of peers was outdated, and the restarted device died again.
Two of four voters are no quorum, so the pool stopped and the nodes were fenced.

The cause was a check of the member list, followed by an addition that etcd cannot make conditional.

- A member now joins as a learner, which does not count towards the quorum. etcd 3.4 allows one learner, and checks
  that when it applies the change (`ValidateConfigurationChange`). The learner is thus a lock on additions.
- The joiner counts the voters in the response to its addition, and starts its member only if there are fewer than
  three. Promotion names the learner's id, so it fails if the learner has been removed in between.
- The next joiner removes a learner whose device is silent. A device removes its own unused learner.
- A member is removed only if a second device also reports its device as silent. Otherwise a spare that returns from
  a cut could remove a healthy voter.

`test_etcd_membership.py` blocks a joiner's etcd before it starts.
