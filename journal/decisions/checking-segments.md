# An independent check of append-only segments

The tests and the benchmark were written from the promises and the public interface, and first run against version
0.1.0. Every run below shared its 32 cores with compilers and other racks, at load averages from 30 to 450. The deadlines are
therefore measured under stress, and the rates mean little.

## The tests fail on version 0.1.0

| Test | On 0.1.0 |
|---|---|
| 10,000 wild stores through the fabric, on the mapped file and over TCP | A value older than 100 ms is corrupt |
| 10,000 stores through a stray pointer | Another node's value is corrupt |
| Stray stores into the index | A saved key reads as absent |
| A slow or paused writer of a pool that is 95% full | The other writers are refused |
| An idle node; a clean leave | The node reads 257 and 271 MB of the pool |
| 4M keys | 43 MB of private memory, and 101 MB after a restart |

CPU time would make the tests of background work depend on the machine. They reset the process's accessed bits instead, and
count the pool's pages that it touches. The wild-store tests inject in rounds, and know which keys were 100 ms old before
each. Continuous injection would damage young values, as it may, and those would then hide late damage.

## Findings

| # | Symptom | Found by | Outcome |
|---|---|---|---|
| 1 | One flipped bit made a closed segment retired, so the next recovery would free its live values | Review | Fixed |
| 2 | Rolling back 31 of 32 nodes over TCP took 2.95 s, because it walked each open segment whole | Review, then `scale_scenario rollback` | Fixed by commit windows: 1.09 s |
| 3 | Replays of 1,000 nodes leaked 6 to 98 MiB. With an index above 32 MiB, an audit undercounted garbage by a few blocks | `replay` | Fixed; no leak in two further runs |
| 4 | A batch that was repeated after an atomic publish left bytes of an earlier version of its key in its output | `torture` | Fixed |
| 5 | A healthy pool was refused as an older copy. A forked child repeated its parent's random numbers, so two pools shared a progress witness | Several promise tests in one process | Fixed |
| 6 | A native pool process with an index of 16 GB was not ready within 20 s; it flushes every control word at its start | `LargePoolTest` | Open at `ca3f37b` |
| 7 | Replays of 1,000 nodes on the mapped file fenced 14, 40, 118 and 1 healthy nodes, and 199 under overload. One run of 0.1.0 fenced none | `replay` | Open at `ca3f37b` |

For finding 7, kernel stacks show the sealing threads of all processes waiting in `mprotect` for a lock of the pool file, and
page faults of their processes waiting behind them. That this causes the fences is inferred. Separate hosts share no such lock.

## Costs at three sizes

One run each, on `adf4ad6`. The pools of the first three rows are sparse, with segments of 16 MiB.

| | 41 GiB, 0.5M keys | 410 GiB, 5M keys | 4 TiB, 50M keys |
|---|---|---|---|
| CPU of six idle nodes, ms/s | 84 | 80 | 93 |
| Their CPU for a join and a leave, ms | -5 | 6 | 10 |
| Peak private memory after a restart, MiB | 7.7 | 8.7 | 10.2 |
| A page insert with a claim among 2,621, 26,214 and 262,144 full segments, µs | 75 | 77 | 96 |

The second row is a difference of two noisy figures. With 4M keys, the slabs took 284 ms for a join and a leave and 153 MiB after a
restart. They took 4,458 µs for a claim among 25,600 segments.

Rollbacks on `ca3f37b`, with 16 nodes, an index capacity of 1 billion and 200M keys. One second of each is the lease.

| | One node | The recovering node fails too | 15 nodes |
|---|---|---|---|
| Mapped file | 1.02 s | 1.05 s | 1.03 s |
| TCP | 1.08 s | 1.17 s | 1.12 s |

Two earlier runs on the mapped file were stopped at a limit of 110 s without a result. The third needed 65 s to fill its pool.

Beside a node with 50 ms a round trip, the writers of `7ec5d8a` kept 47% of their rate with 95% values, and 43% with 50% values and
45% pages. None was refused. A repeat on `ca3f37b` shows nothing, because its control without a fault fell to 42%.

## Every torture run outside the test suite

| Commit | Flags | Faults | Slowest recovery | Result |
|---|---|---|---|---|
| `7ec5d8a` | `--nodes 8 --duration 40s --faults scribble,kill --faults-per-s 8 --cache-size 256MiB` | 161 | 1,012 ms | Passed |
| `7ec5d8a` | `--nodes 8 --duration 40s --transport tcp --faults scribble,delay,pause --faults-per-s 6 --operations-per-s 6000` | 168 | 1,445 ms | Passed |
| `7ec5d8a` | `--nodes 8 --duration 40s --pool-size 32MiB --segment-size 512KiB --keys 16000 --faults-per-s 3` | 105 | 1,413 ms | Passed |
| `7ec5d8a` | `--nodes 6 --duration 40s --pool-size 128MiB --segment-size 1MiB --cache-mode fast --bulk-keys 380000 --bulk-updates-per-s 4e5 --bulk-lookups-per-s 1e6 --cache-size 256MiB` | 64 | 1,075 ms | Passed |
| `b40b08d` | `--nodes 8 --duration 20s --transport tcp --operations-per-s 8000` | 36 | 1,102 ms | Passed |
| `b40b08d` | `--nodes 8 --duration 20s` | 41 | 1,029 ms | Passed |
| `b40b08d` | `--nodes 8 --duration 20s --transport tcp --operations-per-s 8000` | 38 | 1,037 ms | Passed |
| `b40b08d` | `--nodes 8 --duration 20s` | 42 | 1,324 ms | Passed |
| `9eb1e49` without its fix | `--nodes 8 --duration 20s` | 41 | 1,026 ms | **Failed:** finding 4 |
| `9eb1e49` without its fix | `--nodes 8 --duration 20s --transport tcp --operations-per-s 8000` | 38 | 1,149 ms | **Failed:** finding 4 |
| `9eb1e49` | `--nodes 8 --duration 20s --transport native` | 40 | 1,025 ms | Passed |
| `9eb1e49` | `--nodes 8 --duration 20s --transport tcp --operations-per-s 8000` | 41 | 1,275 ms | Passed |
| `9eb1e49` | `--nodes 8 --duration 20s` | 43 | 1,524 ms | Passed |
| `adf4ad6` | `--nodes 8 --duration 40s --faults scribble,kill --faults-per-s 8 --cache-size 256MiB` | 152 | 1,021 ms | Passed |
| `adf4ad6` | `--nodes 6 --duration 40s --pool-size 12MiB --segment-size 256KiB --keys 16000 --faults kill,cut,scribble,leave --faults-per-s 2` | 64 | 1,028 ms | Passed; 1,988 writes refused |
| `adf4ad6` | `--nodes 6 --duration 40s --pool-size 8MiB --segment-size 128KiB --keys 16000 --transport tcp --cache-size 256MiB --faults-per-s 0.7 --faults kill,pause,delay,scribble` | 21 | 1,073 ms | Passed; 528 writes refused |
| `ca3f37b` | `--nodes 32 --duration 40s --operations-per-s 10000` | 192 | 1,277 ms | Passed |
| `ca3f37b` | `--nodes 32 --duration 40s --transport tcp --operations-per-s 6000` | 177 | 1,609 ms | Passed |
| `ca3f37b` | `--nodes 16 --duration 30s --transport native` | 95 | 1,028 ms | Passed |
| `ca3f37b` | `--nodes 6 --duration 30s --pool-size 128MiB --segment-size 1MiB --cache-mode fast --bulk-keys 380000 --bulk-updates-per-s 4e5 --bulk-lookups-per-s 1e6 --cache-size 256MiB` | 45 | 1,026 ms | Passed |
