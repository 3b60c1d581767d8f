# A pause during a drain left a replica, and delayed etcd's repair

**Found by** pausing a device at random times during its drain.

## The replica

**Symptom.** In 4 of 5 runs, a device that was drained while its share moved back kept a `replica_count` of 1.

**Cause.** The report was correct. The device had allocated a replica, but no map named it yet. Only a live device removed
such replicas, and a drained one is never live. The replica held no values.

**Fix.** A drained device removes them too, once no proposal can name them. The count was then 0 after 12 of 12 drains.

**Test.** `MoveTest.DrainedDeviceRemovesAReplicaThatNoMapHasNamed`.

## The delay

**Symptom.** If the paused device had an etcd member, `is_redundant` returned after 11 to 13 s.

**Cause.** The failover after 400 ms finished the drain, but a member counts as failed only after 1 s. In between, the successor
started with the paused member in its list, and needed 10 s to become a voter. That matches the TLS handshake timeout of etcd's
requests to its peers at startup.

**Fix.** No learner is added while a voter is silent but has not yet failed. Six runs then took at most 3.6 s.
A member that is paused just as a learner starts can still cause the delay. No test forces this interval.
