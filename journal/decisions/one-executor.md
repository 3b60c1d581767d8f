# One executor for every back end

**Problem.** The pool had four write paths: direct stores under a protection key, a writer process for each node, the native
mailboxes, and the TCP server. Revocation on `file` needed `SIGURG`, which took that signal from the application (a Go program's
garbage collection then hung). Native nodes stored lines themselves, so a saved value stayed writable until an `mprotect`, which any
holder of the address-space lock could delay for seconds. With more processes than cores, a `file` put cost 30 core-seconds per million.

**Evidence.** A separate probe on 7 virtual cores with 28 node processes, in core-seconds per million single puts (median of five):

| Write path | Cost |
|---|---|
| A writer process for each node, two requests | 16 |
| One real-time executor, two requests | 3.3 |
| The same, one request | 2.3 |
| The same, asynchronous | 0.78 |
| One executor that only uses futexes | 17 |
| One executor, with objects through `pwrite` | 8.1 |
| Direct stores, no fault box | 0.60 |

**Decision.** `Executor` holds the rules, over either a logged `Round` (rings) or atomic instructions (TCP and the simulator). The
native mailbox protocol, which its simulator already checked, became the ring transport of `file` too, with plain stores.

| Question | Choice | Rejected |
|---|---|---|
| Where do lines travel? | In a payload ring, named by a checksummed command | Inline in the request ring: a tenant's value from the previous lap could then be parsed as a request |
| Where are the rings? | In the pool file | System V memory, which ties all nodes to one IPC namespace |
| Who stores large native objects? | The one executor | An instance on each host. It would save a copy through the device, but nothing needs it yet |
| How does `file` get an executor? | Any waiting node starts the embedded program, which takes a file lock itself | A launcher that holds the lock and passes it on: paused in between, it stops the rack. `fork` without `exec` keeps the application's memory alive |
| What renews the kill timer? | A thread that never touches the pool | The serving thread: a slow disk would kill each successor in turn |
| When is a `file` log replayed? | Only while an attached node lives | Always: a restore or a TCP session in between would be overwritten |
| One program or two? | One static one of 1.9 MB, started once for the rack | The small dynamic one, which existed because every node copied it |
| DAX devices with 2 MiB pages | Everything that nodes write has huge pages of its own | Requiring 4 KiB: reconfiguring a device can destroy its pool. A 2 MiB page for each port would take 2 GB |

**Write-once lines.** Read-only mappings stop stray stores, but not a well-formed request from a node whose append position is damaged.
The executor therefore denies other contents for a line that it has already stored in the same open segment. Three legitimate rewrites
appeared: a cache that writes equal contents twice, the filler over a refused put's header (it now carries a key), and a cleaner that
restarts a destination (exempt, since it links nothing unsealed). The record is private memory, so sealing still bounds a double fault.

**What went wrong.**

- The first version fenced a round's lines together with its log. After a host failure, a successor found a whole log and acknowledged
  lines that had not landed. 3,000 seeds of the native simulator missed that; it appeared once, under an unrelated mutant. The
  simulator now crashes the executor's host inside fences, and finds it in 47 seeds (`write_log_before_lines`).
- Rings of 256 lines made a full DAX device too small for the migration. They have 128.
- The static `libxxhash` lacks the dispatching functions, so long hashes use the project's own AVX2 and AVX-512 builds.

**What machines with protection keys lose.** Their `file` puts were direct stores (0.6 in the probe), and are now two round trips (3.3).

**The `tundra` replay,** 10 s, 32 nodes, on a quiet machine of 32 virtual cores without protection keys, alternately, three runs each. 19.6M lookups/s are offered, and a
tenth as many updates.

| Back end | Commit | M lookups/s | Busy cores | p99 of warm starts, ms |
|---|---|---|---|---|
| `file` | 1745819 | 7.1, 7.6, 8.3 | 13 | 187, 208, 277 |
| `file` | 3408d57 | 9.4, 11.5, 11.3 | 28 | 174, 585, 522 |
| `native` | 1745819 | 19.6, 19.6, 19.6 | 20 to 21 | 139, 111, 149 |
| `native` | 3408d57 | 9.2, 9.4, 9.4 | 28 | 159, 350, 206 |

`native` lost half of its rate. A put now makes two round trips on both back ends, and the waiting clients fill the cores. The executor was not profiled at this load. One request
for a small put, and asynchronous puts, are not built yet.
