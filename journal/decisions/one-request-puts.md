# One request for a put, and a pipelined executor

**Problem.** With one executor, the `tundra` replay reached 11.3M of 19.6M lookups/s on `file` and 9.4M on `native`. The executor saturated near 1.1M
puts/s: each put was two requests, and each request was a chain of cache misses.

**Method.** A replay of single puts alone (Zipf 0.99, 32 to 400 bytes), from 15 or 16 nodes on 16 of 32 virtual cores, for 3 s. Compilers used the same
machine, and equal runs differed by up to 25%. Each row compares neighbouring runs, in millions of puts a second.

| Change | `file` | `native` |
|---|---|---|
| Prefetch each request's payload, destination and slot; no mutex in `WrittenLines`; a round's words in 8 KiB instead of 128 | 1.35 to 1.68 | 0.89 to 1.05 |
| `Port::commit`: the lines and the compare-exchange in one request | 1.68 to 2.23 | 1.05 to 1.72 |
| One pass that prefetches a few requests ahead, and no fence before waking data waiters | 1.88 and 2.44 to 2.36 and 2.39 | 1.42 and 1.69 to 1.48 and 1.97 |
| Flush payloads after the responses; prefetch 8 requests ahead instead of 3 | No gain | 1.85 to 2.05 |
| One checksum for each operation, 64-byte non-temporal stores, and no poll of a ring that was just answered | 2.77 to 2.70 | 1.79 and 2.17 to 2.22 and 2.21 |

`bench/commit` has 64-byte values, 15 nodes and 4M keys. These are single runs of 0.8 s.

| Change | Work | `file` | `native` |
|---|---|---|---|
| A batch supersedes its own earlier writes of a key | 10 lookups for each `put_async`, lookups/s | 56M to 70M | 32M to 52M |
| | `put_async` alone, puts/s | 8.1M to 7.6M | 4.9M to 7.8M |
| Large values bypass the simulated cache, and native's flush of own lines | One put of 1 MiB | 319 to 265 us | 342 to 219 us |
| | One put of 64 KiB | 30 to 25 us | 25 to 20 us |

**The replay,** on 16 cores, then carried all 19.6M lookups/s on `file` with 13.1 busy cores, and 14.2M on `native`, where those cores were the limit. With 1,000
nodes on `file` it carried 9.9M. A ring stayed in the polled set for 1,024 polls, and each such ring lengthened the polls, so hundreds stayed. Above 40 active
rings, one now stays for 16 polls, which gave 12.2M.

**The roofline.** A put of 5 lines costs the executor about 13 misses: the request, the payload, the destination, the slot and the response. A core overlaps about
20, so each costs 19 ns, and the put 250 ns. Timestamps inside the executor showed 160 to 220 ns for each request on `file` and 190 to 290 ns on `native`, and
0.7 and 1.5 us for each round. The study's 12M/s had two lines for each value, batches, and no checksums.

**Where the lines wait.** A session reserves a block under its appender's mutex, and the sealing relies on that mutex to know that the block is written.

| Option | Verdict |
|---|---|
| Hold the mutex from the reservation to the commit | A commit can wait for a key reservation, and the sealing would wait with it |
| Seal only below the first pending block | One stalled session would keep all later values of its node in the fault box |
| The appender keeps the lines, and whoever next takes its mutex sends them | Chosen. `models/deferred_lines.pml` and the mutant `seal_past_deferred_lines` check it |

**`put_async` has no requests in flight between calls.** A pending compare-exchange needs an open read section, so a program that stopped polling would be fenced
unless another thread collected its completions. A queue that sends up to 256 puts as one batch waits once for each 64, and needs neither. Repeated hot keys cost
more than that wait: about a quarter of a Zipf batch took a round trip each. `import` and the cleaner already send batches, so they have nothing to gain.

**Failures and wrong guesses.**

- Non-temporal stores for small values on `file` gave 2.36M and 2.39M against 2.10M and 2.35M, but added 0.1 to 0.9 us to a put. They start above 1 KiB.
- Serving one batch of each ring in a round saves a miss, but would limit a node with many threads to one put in each round. On `native`, the executor instead
  looks past a batch only in every eighth request, until it finds one there.
- `perf report --comm X --sort sym` merges symbols of all threads, and blamed the executor for its waiters' clock reads.
- The waiting policy was not the cause. Waiters reached their 20 us limit only because the executor was saturated.

**Not built.** An executor for each host, for large objects. One thread still copies each large value twice, at about 4 GB/s.
