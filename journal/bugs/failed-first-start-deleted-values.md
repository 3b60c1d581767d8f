# A failed first start deleted saved values

**Found by** a model-run test of the operator's tools.

**Symptom.** An application joined a new pool while `up` was still starting nodes, and its put succeeded. The last node then failed on a
busy port, and the value was gone after the next `up`.

**Cause.** The rollback deleted every pool in memory that the command had created, and a pool file unless a process still mapped it.

**Fix.** The rollback locks the pool against joins and reads its index. If the lock is refused or a slot holds a value, the rack stays as
after `down --keep-pool`. Otherwise it deletes and truncates the file under that lock, so no node can attach to the deleted pool.

**Tests.** `test_failed_first_start.py`.

**Cost.** A rollback reads the index once. A kept pool keeps its settings until `down`.
