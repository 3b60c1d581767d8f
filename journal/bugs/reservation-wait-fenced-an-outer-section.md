# A wait for a dead node's key reservation fenced a healthy node

**Found by** the test of the core's fixes, a model-run test.

**How it showed.** A thread kept one session's read section open for 100 ms while its second session found and overwrote a key. A slow node
died while it had reserved that key, and the healthy node was fenced.

**Cause.** [The deferred wait](write-after-find-starved-a-slow-node.md) was bounded for each section, but the waits of successive sections added
up inside the outer one. A write without `find` waited there too.

**Fix.** No write waits for a reservation while its node has a section that is older than a fifth of `renew_deadline`.

**Test.** `ReservationWaitTest.DeadWritersReservationFencesNoOuterSection`.

**Cost.** While a node has such a section, its writes do not yield to a slow node.
