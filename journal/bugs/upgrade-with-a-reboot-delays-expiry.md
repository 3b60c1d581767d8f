# An upgrade with a reboot delays expiry

**Found by** the test of the operator's tools, a model-run test. It is open as V11, and has no test.

**Symptom.** A TCP pool process of 0.3.0 got `SIGTERM` while nodes on other machines ran, and its machine rebooted into this release. A value of 10 s was
readable 7.4 s after its expiry, with 9.7 s left. With this release throughout, it was absent. Several devices showed the same when all machines rebooted
during a rolling upgrade.

**Cause.** The executor ignores the wall offset if a node of 0.3.0 wrote the time line and any port is still attached or detached. Ports also stay so when
the pool stops before its nodes, however long it is down.

**Not tried.** Ignore the wall offset only in a failover, not after a start from a stopped file or a snapshot.
