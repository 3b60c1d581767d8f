# An application stayed on a deleted pool

**Found by** the test of the operator's tools.

**Symptom.** After `down` and `up`, a running application read stale values, confirmed writes that nobody saw, and shared locks: for ever on
the `file` back end, and for 2 s on a native pool.

**Cause.** A mapping outlives its file's name, and the application renewed its own lease. Only a rejoin compared the pool's id.

**Fix.** Two mechanisms, because neither suffices alone.

1. `down` removes the path and then detaches the ports that are still attached. This takes effect before `down` returns, also for a paused
   process or one with an older library. A pool file that another rack directory uses is left alone.
2. Each node checks every 100 ms that its file still exists and that its rack directory names no other pool (`PoolWatch`). This covers a
   file that is moved or deleted by hand, and a machine that moves to another TCP pool or device.

The `cut` fault was rejected, because it would stay in a pool file. Refusing `down` was rejected, because it must work after any crash.

**Remains.** Where only the second mechanism applies, a node notices after up to 100 ms of its own running time.

**Tests.** `test_replaced_pool.py`: `test_down_fences_a_paused_application`, `test_application_is_fenced_when_its_pool_file_is_moved` and
`test_application_is_fenced_when_its_machine_moves_to_another_pool`.

**Cost.** Ten wake-ups and 30 `stat` calls a second for each node, off the paths of reads and writes. Moving a pool file that is in use now
fences its nodes until it is back. `down` waits up to 0.5 s for fenced applications to unmap a pool file.
