# `down` left zero-copy layers pinned and unmonitored

**Found by** the test of the native back end (pins) and the second test of the operator's tools (mappings).

**Symptom.** After `down`, the node's segments stayed pinned although nothing was mounted. And a process that still mapped a file of a
`mount` path read another tenant's values once the device held a new pool.

**Cause.** `down` ended the node, which releases pins, before it unmounted. It also ended the keeper, the host's last `PoolLossMonitor`.

**Fix.** `down` unmounts while the pool process still runs, and then releases the pins as `fence --node` does, if the device mapper lists
no layer. Before it ends the keeper, it starts a monitor that exits with the last layer. Revoking the remaining layers at once was rejected:
a revoked device lists no extents, so the node's next start would release pages that a pipe still references.

**Tests.** `test_dax_mounts.py`: `test_down_releases_the_pins_of_its_layers` and
`test_mapping_that_outlasts_down_never_shows_the_next_pool`.

**Cost.** If a layer is still in use, `down` waits 5 s, warns, and leaves the pins and one small process.
