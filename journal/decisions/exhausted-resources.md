# Exhausted resources

## The problem

Near `pids.max`, some mounts held another tenant's layers. A thread of a layer load could not be created,
the exception went into a future that nobody read, and the pull copied an empty `optional`, whose heap bytes
were those of an earlier pull. The same limit, or `vm.max_map_count`, could also end the node.

Two tenants mounted new images while the node's `pids.max` was a few threads above its count:

| Program | Mounts | With the other tenant's files | Node exits |
|---|---|---|---|
| 6075d56 | 1,200 | 0 | 122 |
| 6075d56 with `MALLOC_ARENA_MAX=1` | 1,200 | 1 | 11 |
| Now | 300 | 0 | 0 |
| Now with `MALLOC_ARENA_MAX=1` | 900 | 0 | 0 |

The leak needs the heap block of an earlier pull. Other heap contents gave requests for invalid digests, or a crash.

## Finding every such point

`tests/resource_faults` is preloaded into a real node.

| Option | Result |
|---|---|
| Fail call number n, for each n | Not built. Concurrency and lazy initialisation shift the numbers, and each run covers one call |
| Fail the first call from each distinct call stack, and repeat until nothing fails | Chosen. It also reaches the error paths, and a test takes 2 to 27 s on a busy machine |

Each point fails once alone, and once as the start of a 30 ms outage. The library does not reach the helper
processes, runc, or calls that libc makes internally.

Found with it, beyond the two known faults:

- A rejoin at the thread limit ended the process.
- gRPC aborts if its initialisation lacks a descriptor or a thread, and Abseil if it cannot map memory.
- A refetch gave `EIO` at once when it could not store or open a table, and after 120 s when it lost an exception.
- `EMFILE` was taken for absence: a pool file "from another boot", and a TCP rack without an address.
- Two errors named a later call's `errno` instead of the cause.

Reading for the same pattern found an image record that was deleted because it could not be opened, a
witness that was skipped, and the auditor's thread, which starts on demand.

## Allocation

| Option | Result |
|---|---|
| Catch `bad_alloc` at each thread's top | Not enough: destructors allocate (JSON, load permits), gRPC aborts, and a half-updated table of mounts is worse than a crash |
| `std::set_new_handler` | It does not see C allocations, or the size, so it cannot tell a table that will never fit from a string |
| Define `malloc` in the node, and wait | Chosen, for up to 8 MiB. Larger allocations fail, and `catch_exceptions` makes them errors |

Waiting alone would deadlock under a fixed limit, because the waiting loads hold the memory. The node therefore
keeps 32 MiB of untouched address space. A failed allocation releases it, and loads and refetches fail until it
can be mapped again. A cgroup's memory limit kills the process instead of failing a call; that is a crash like any other.

The wait had no timeout at first. If mounted images, not loads, fill the limit, the node then hangs with any of its
locks held. It now exits after 20 s, which the keeper and the rack treat as a kill. Until then, a thread that waits in
a read section or in a renewal is a paused thread: the node is fenced, and no result is wrong.

Initialising gRPC when the node starts did not help: it creates further threads and an epoll descriptor when the
server is built. Those calls now wait too, but only inside `ResourceWaitScope`. Waiting for every thread could
deadlock, since a load holds some threads while it needs more.

## Mappings

Tables under 128 KiB are copied to the heap. At most 8,192 larger ones are mapped, and the rest are copied too.
Copying all would make memory unreclaimable that the page cache holds now.
With 700 mounted images of 102 layers, which have 72,201 tables, the node has 616 mappings.

## Trees at the node's start

A tree's record was deleted after any error, such as `EMFILE` or a registry outage after its tables were lost. Failing
the start instead would let one image keep the node down. The record now stays, and the next start restores the tree.

## Assertions

Instructions under callgrind, for 64,000 keys with 64-byte values on a mapped file, and for one gzip layer with its tree:

| `_GLIBCXX_ASSERTIONS` | `put` | `get` | `get_batch` of 64 | Layer load |
|---|---|---|---|---|
| Nowhere | 242.4M | 73.5M | 39.3M | 1,369.4M |
| Everywhere | +4.1% | +7.3% | +10.7% | |
| All but `index`, `node`, `page_cache` and `fabric/cache` | +0.1% | +0.0% | +0.5% | +0.02% |

The last row is the build's setting. Its program mixes both kinds of objects, so it includes the inline functions
that they share. callgrind has no SHA instructions, which flatters the layer load. Natively, a layer of 49 MB and
25,641 files took a median of 931 ms of processor time without and 952 ms with assertions, in nine alternating runs
that ranged from 822 to 1,185 ms.

tl::expected 1.0 has no assertion hook, so `Result` derives from it and checks `*` and `->`. The results of `map`
and `map_error`, and expected values with other error types, stay unchecked.

## Worker stacks and the reserve

`test_real_memory_limit` ended the node in 4 of 48 runs on a busy machine. A worker pool tries to add a thread for each
task, so its stacks could take the reserve as soon as that was released. Checks in the worker pool and in the
control server passed 72 of 72 runs, but left all other threads free to take it. The node's `pthread_create` now maps as
much of the reserve as fits before it creates any thread. The reserve has eight parts of 4 MiB, and a failed allocation
releases one at a time, so a stack of 8 MiB cannot take one in between either.
