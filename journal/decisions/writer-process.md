# Without protection keys, one stray store could damage the whole pool

**Found by** the review of the journal (index slots, lock words, the change count, late sealing) and the history check (port words).

**Symptom.** On `file`, one 8-byte store of an application rolled another node's value back, let a stale conditional put
overwrite a saved value, blocked a lock, or stopped all reclamation or the whole rack. While a thread held the
address-space lock, a saved value stayed writable for seconds.

**Cause.** Every node mapped all control words writable, and sealed its values with `mprotect`. The progress witness
in `/dev/shm` was writable too, even with protection keys.

**Fix.** Without protection keys, a node maps the pool read-only. A writer process for each incarnation executes its word
operations, line writes, port transitions and change count, with the checks of `Device`. Loads stay direct, behind the simulated cache.
With protection keys the node still stores itself, and the witness is under the key.

| Question | Answer | Rejected |
|---|---|---|
| Who writes? | One process for each incarnation, so its failure fences only its own node | The native mailbox: a pool process and a standby for the whole rack, which a program that only calls `create_pool` does not have, and which leaves sealing to `mprotect`. A secret alias, which only makes a hit improbable |
| How does it start? | The library holds the executable file, and runs it from a `memfd` in a grandchild | `fork` copies the application's page tables under the address-space lock. `exec` makes a direct child visible to `wait`. A parent that lives on in the application's memory would keep its privileges after a `setuid` |
| How does it end? | `O_ASYNC` with `F_SETSIG` makes the kernel send `SIGKILL` when the node's socket closes | `PR_SET_PDEATHSIG` follows a thread. A polling thread does not run while it is stopped |
| What does a revocation stop? | The writer's threads, whose handler jumps out of the command. The thread table keeps its format, so 0.2.0 nodes can share the pool | Ending the writer, which must still complete its own node's `leave` |
| What about stray stores into the channel? | Each message has a checksum over a state that never repeats. An invalid one fences the node | |
| What about overload? | Leases and fences have a real-time thread of their own. A thread with real-time priority, or one that has waited 10 ms, boosts its data thread | Real-time data threads, which could not poll |

The first channel was a `memfd`, which failed under `ulimit -f`. It is now System V shared memory.

**Older files.** `check` reports a port word that no attach could have written. The start of a stopped pool and `restore` replace it, or a
zeroed one, with an incarnation above that in the port's thread table. A lower change count cannot be told from an older copy, so
it still needs `restore`.

**Tests.** `test_stray_stores.py`, `test_damaged_port_words.py` and `WriterProcessTest`. `RevocationTest` and the fabric contract run in both modes.

**Still open.** A native node without protection keys still seals with `mprotect` (`test_native_value_is_sealed_while_a_mapping_is_populated`). With the latency profile, the model's
queues stay writable, where a stray store delays an atomic by at most 1 s.

**Cost.** Medians of three alternating runs on 20 cores of a shared machine. The rates are of one thread in `index_load`, against
a73cbfa. The starts are of `workloads.py steady --nodes 8 --duration-ms 6000 --scale 0.25`, against 0.2.0.

| | Before | After |
|---|---|---|
| Single puts | 1.84M/s | 0.39M/s |
| Puts in batches of 64 | 5.6M/s | 2.3M/s |
| Locks | 2.9M/s | 0.21M/s |
| Warm start, p50 | 12.7 ms | 12.6 ms |
| Cold start, p50 | 404 ms | 427 ms |

Those rates need a second core for the writer. With both on one core, single puts ran at 0.02M/s. Polling with `sched_yield` was about half as fast
beside other load. Lookups make no request. Each node has one more process with five threads.

On saturated cores the cost is much higher, and the `tundra` replay no longer reaches its offered index rates. These are medians of three
alternating runs of 12 s on 20 cores, against 0.2.0, without a violation in any run.

| `workloads.py tundra` | | Before | After |
|---|---|---|---|
| `--nodes 20 --scale 0.625 --start-factor 0.625` | Index rate reached | 100% | 84% |
| | Warm start, p50 and p99 | 36 and 47 ms | 42 and 72 ms |
| | Cold start, p50 | 1.17 s | 2.10 s |
| Defaults: 32 nodes | Index rate reached | 100% | 26% |
| | Warm start, p50 and p99 | 61 and 83 ms | 84 and 148 ms |
| | Cold start, p99 | 2.0 s | 3.3 s |

Three alternating runs of the default `tundra` replay on an otherwise idle virtual machine of 32 cores, whose host was oversubscribed (its processors
waited for 160 to 330 s in each run), had no violation and no false fence:

| | 6d37236 | 870b3ba |
|---|---|---|
| Lookups/s, of 19.8M offered | 19.8M in each run | 2.35M, 3.88M, 1.42M |
| Updates/s, of 1.98M offered | 1.98M in each run | 0.24M, 0.39M, 0.14M |
| Warm start, p50 | 123, 110, 99 ms | 1,902, 124, 1,000 ms |
| Warm start, p99 | 320, 277, 183 ms | 8,156, 369, 3,189 ms |

The same comparison at the end of the fixes (waits of 1 to 176 s) had no violation and no false fence either:

| | 6d37236 | f000269 |
|---|---|---|
| Lookups/s | 19.8M in each run | 4.61M, 4.71M, 3.68M |
| Updates/s | 1.98M in each run | 0.46M, 0.47M, 0.37M |
| Warm start, p50 | 96, 73, 94 ms | 121, 128, 140 ms |
| Warm start, p99 | 168, 103, 228 ms | 290, 282, 623 ms |
| Slowest cold start | 2.9, 1.9, 2.4 s | 4.6, 3.4, 5.5 s |

The cause was not traced. Probably each request waits for a core twice. Real-time data threads that never poll were not tried.
