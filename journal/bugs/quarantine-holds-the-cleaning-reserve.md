# Quarantined hosts can hold the cleaning reserve

F13 **is open**, and no fix was built. `CleaningReserveTest.PutSucceedsWhileTheReserveIsQuarantined` is its expected failure.

A larger reserve only raises the number of paused hosts that it takes, and no order of waiters helps while no destination exists.

**Lead.** A native node's stores now go through the pool process, which refuses those of a revoked incarnation. Its open segments may therefore need no quarantine, but only its port.
That would fix F13. It changes a safety rule of the executor, `models/quarantine.pml`, the mutant `ignore_quarantine` and the reported `quarantined_bytes`, so it needs that model first.

A second reading found no store of a native node that bypasses the executor, in this release or in 0.3.0. The change is still not small. `Executor` itself enforces `allows_takeover`, so
pool processes must be upgraded before any node relies on it. The simulator's native seeds let lines land after a revocation (`late_lines.cc`), and need another model.
`NativeTest.RevokedNodeIsQuarantinedUntilItDetaches` and `test_paused_node_is_quarantined_until_its_host_confirms` assert the present rule.
