# One interface to the fabric

`Port` was a concrete class that owned the software cache, and 16 files of the core asked it about the
transport. A back end for real memory has no such cache.

| Option | Verdict |
|---|---|
| Make the core a template over its port | No dispatch, but every layer compiles twice and moves into headers |
| A concrete handle that forwards to an abstract back end | Lists each operation three times |
| **An abstract `Port` with batched calls** | Chosen: one virtual call for each batch |

| The core asked | Now |
|---|---|
| `is_remote` and `has_direct_loads`, to size batches | `get_round_trip_bytes`: the bytes that transfer in the fixed time of one round trip |
| `get_prefetch_base` and `stream_batch`, to overlap checksums with loads | `load_and_hash`. Each back end overlaps them in its own way, and `RangeReader` has one path instead of three |
| The queueing delay, to pace calls | `wait_for_admission` |

The native back end later needed one more call, `execute_unordered`; see [native-back-end.md](native-back-end.md).
