# `pool.file` named the pool in memory

**Found by** the test of the operator's tools.

**Symptom.** On a rack with a pool in memory, `pool.file = "RACK/pool"` was accepted. The values stayed in memory, and `down` or a reboot
deleted them. Any other new path was refused, but only after an empty pool had been created there.

**Cause.** `RACK/pool` is the link to the pool in memory, so both paths named the same file.

**Fix.** `up` and `pool` refuse a `pool.file` that resolves to the rack's pool in memory, and check for another pool before they create one.

**Test.** `test_rack_directory.py`: `test_pool_in_memory_is_not_accepted_as_a_pool_file`.

**Cost.** None.
