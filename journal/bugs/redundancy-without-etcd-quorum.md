# The pool reported redundancy while etcd had two voters

`is_redundant` checked only the shards. With two of three devices, or before a restarted device's etcd member was promoted, it was
true although the next failure cost etcd its quorum and stopped the pool. It now also requires three current voters on serving
devices. `has_two_copies` has the previous meaning, and the commands that wait for repair use it.

## A drain removed a voter before its replacement voted

The joiner removed the drained device's member, and then added itself as a learner. Until its promotion, etcd had two voters,
and the failure of either stopped the pool. `test_etcd_membership.py` holds the joiner as a learner through a proxy that refuses
one request, and erases a device: the shards still had one copy after 30 s. `is_drained` was also true before the
replacement began, so an operator could stop a voter.

| Option | Verdict |
|---|---|
| Start the learner, remove the old voter, then promote | Shortens the window to one round trip, but keeps it |
| Swap both in one change | etcd 3.4 proposes only single changes, and has no joint consensus in its API |
| Promote, and let any voter remove the least useful of four | Two devices with different maps choose different voters, and leave two without any failure |
| **Promote, and let the replacement remove the voter that it came for** | Chosen. Four voters need three for a quorum, so they tolerate one failure too |

- The request goes to the replacement's own member. etcd drops the messages of a removed member, so a late request has no effect.
- It waits for three other current voters. If one is silent instead, any voter removes that one, and the drained device keeps its vote.
  With only two serving devices left, `device drain` therefore exits with 4 until a third returns.
- Each member reports its list of voters, because three current members do not exclude a fourth, failed one. `is_redundant` needs
  exactly three, and `is_drained` needs a list without the device.

Checked in the source of etcd 3.4.23: `ValidateConfigurationChange` allows one learner; a learner votes, so a promotion that it has
not seen costs no quorum; a removed leader does not step down, but its peers refuse its messages and elect another. A removed
member exits 1 s after it applies its removal. That covers an election if the leader dies having told only that member of the commit.
