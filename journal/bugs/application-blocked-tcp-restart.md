# An application blocked the restart of a TCP rack

**Found by** the test of the operator's tools.

**Symptom.** After `down --keep-pool`, every `up --transport tcp` failed with "is in use" while an application ran.

**Cause.** `down` removed `pool.address` but kept the link, so the application rejoined by mapping the file, which locks a pool process out.
The first `up` had the same window between the link and the address.

**Fix.** An empty `pool.address` now means that the pool process is not running, and a join fails with `unavailable`. `down --keep-pool`
leaves it, and a start writes it before the link. Pinning a node's back end would miss applications that start during the stop. Commands
such as `export` still map the file of a stopped rack.

**Test.** `test_replaced_pool.py`: `test_applications_wait_for_a_stopped_tcp_rack`.

**Cost.** Applications cannot use a stopped TCP rack's pool.
