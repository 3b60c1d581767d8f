# Quarantined hosts can hold the cleaning reserve

F13 **is open**, and no fix was built. `CleaningReserveTest.PutSucceedsWhileTheReserveIsQuarantined` is its expected failure.

A larger reserve only raises the number of paused hosts that it takes, and no order of waiters helps while no destination exists.

**Lead.** A native node's stores now go through the pool process, which refuses those of a revoked incarnation. Its open segments may therefore need no quarantine, but only its port.
That would fix F13. It changes a safety rule of the executor, `models/quarantine.pml`, the mutant `ignore_quarantine` and the reported `quarantined_bytes`, so it needs that model first.
