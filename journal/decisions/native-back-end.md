# A back end for memory without atomics or revocation

## The instructions' cost

Measured on a busy AMD EPYC virtual machine, on its own DRAM:

| Sequence | ns |
|---|---|
| `MFENCE`, `CLFLUSHOPT`, `MFENCE`, load | 400 to 430 |
| The same with a leading `LFENCE` | 370 |
| 32 flushes, one fence, 32 loads | 22 to 36 a line |
| Non-temporal store of a line or a word, `SFENCE` | 125 |
| Store, `CLWB`, `MFENCE` | 490 |
| Flush of an absent line, in sequence | 1.4 |

A publish needs, one after another: the bucket and the old object (400 each), the new object and the
request (125 each), the pool process's poll (600 on average), its load of the word (260), the log, the
word and the response (450), and the node's poll (400). That is 2.8 us before any software.

## Stores

Non-temporal stores were chosen over `CLWB`. They cost a quarter, and they close a race: a node on the
pool process's own host could load a word from that host's dirty line before any other host could see it.
A dirty line is now always a wild store, and a seal flushes its range to get rid of those.

## Mailboxes

| Option | Verdict |
|---|---|
| A slot for each thread | The pool process would poll 4,096 lines, at 30 ns each |
| A ring for each node, where each thread collects its own response | A preempted thread blocks the ring, and with it the lease |
| **A ring where any thread collects all responses** | Chosen |
| A sequence number that is stored last | Non-temporal stores land in any order, and a wild store could forge a request. Lines have checksums instead |
| Polling without fences | Expected to halve the period. A put took 3.4 to 4.0 us instead of 2.9 to 3.1, and batches fell from 10.6M/s to 8.2M/s |

## Exactly once

A compare-exchange cannot be repeated blindly, so each round is logged before it is applied. Replaying
the log from its start would move a word back that the round changed twice, where nodes can see it.
Ending the round at the second change would give a contended word one operation per round. Instead a
checkpoint precedes each stage that changes a word again.

Nodes load words directly, so an ordered batch needs a fence between any two of its changes. Batches of
different nodes share those fences, but `put_batch` with 8 nodes still reached only 1.8M/s on a busy
machine, with a third of the pool process's time at the fences. Its commits are independent, and with
`execute_unordered` it reached 10.6M/s in the next run. Another fifth of the samples were stalls in the
encoding of responses between non-temporal stores, so a batch is now encoded first. The gain of that by
itself was lost in the noise.

A pool process on a new host first flushed all control words, which took over 20 s for the 16 GiB of a
4 TiB pool. It now flushes each 64 KiB at its first access.

## Who may serve, and who may confirm

A lease for the pool process is unsafe, because a paused one resumes its stores. So the claim has no
timeout, and only its host or an operator ends it.

A host first recognised its own earlier boots by its machine id and name. The first two QEMU guests had
the same of both, as cloned machines do, so each would have confirmed the other's death. Hosts now
create a random token on first use.

A node id cannot attach again during its quarantine. Its request ring is part of what the old
process can still write, and one bit of the port word then describes the whole quarantine. A pin of a
segment can use the same bit: it holds until `allows_takeover` is true for its incarnation.

## Two simulators

Running the mailbox code under the rack simulator would have spent nearly all steps on polling, and its
checkers attribute each word to the running thread. So one simulator checks that the native code gives
the contract, and the rack simulator checks the library on that contract.

The first found nothing. One of its 24 mutants survived: without the fence after the responses, the next
poll's fence does the same. The Spin model has no such poll and keeps that variant.

The second found two leaks in recovery. A segment that was taken over after its quarantine was never
queued for cleaning. And a stray store to a recovery word during a quarantine left the segment with its
dead owner for ever.

`torture` failed once, because it expected a restart of the pool process to cut every link, as over TCP.
On a native pool it now requires that a restart fences nobody.

## A thousand nodes

These runs of `torture` shared 32 cores with several hundred other runnable threads.

| Version | Result |
|---|---|
| The pool process at nice -15 | Failed: fences took up to 4.0 s, and 74 healthy nodes were fenced. The real-time lease threads spun while the thread that they waited for had no core |
| Its thread at a real-time priority above theirs | Fences within 1.13 s, but its restart fenced all 1,000 nodes. Every waiting thread polled each 2 ms, which left the new process no processor time |
| Waiters sleep for a quarter of their wait so far, up to 50 ms | Passed, with the failed seed and with a new one. Recovery took at most 1.16 s |

On an idle machine that version passed two runs of three. In the third, healthy nodes were fenced in
their first incarnation. The suspected cause is page faults, as in [sealed-prefixes.md](sealed-prefixes.md),
so a native node now maps its request ring and the existing huge pages when it attaches.

## A million seeds

The native simulator passed 1,000,000 seeds. The rack simulator failed 9 of 1,000,000 on the native
device. In four, a joining node's first lease was one epoch ahead of its first section, because the two
read the replicated epoch differently; that is fixed. Four leaked a closed segment, and in one an
allocation waited for too long. Those five were not traced to a cause, and pass on later code.

Prefetching a put's buckets, to warm their address translations, gained nothing: 3.3 us against 3.2 us.

## Fences that nothing needed

Counters in the pool process, with 8 nodes and batches of 64, showed about 140 operations in a round, at
270 cycles each: 20 for the flushes, 68 for the request lines, 70 for the words and 100 for the commit.
A round had 13 stages, although `put_batch` needs one.

The first guess was the garbage counts, an ordered batch with a load after each addition. Unordering
them left 12 stages: in a pool of 5 GiB they are few. Sampling the ordered operations showed only the
cleaner's slot changes. With both unordered, three alternating runs gave 11.7, 8.6 and 11.0M/s against
6.6, 7.3 and 9.1M/s, on a machine with 50 to 100 runnable threads.

With single puts, a fifth of the pool process's samples were at the locked increment of the progress
counter, which waited for the round's responses to land. It now follows the next poll's fence. One
node's put took 3.7 us either way.

A joining node took page faults on the request lines and its ring after it had loaded its first lease,
on pages that hundreds of other processes fault at the same time. It now takes them before. Whether that
was the cause of the false fences at 1,000 nodes is not known: a run with 250 nodes had none before.

## Speed at the release 6075d56

These are medians of three runs on a shared file, with 32 idle virtual cores.

| What | Target | Measured | Command |
|---|---|---|---|
| One publish | Under 3 us | 2.5 us | `native_benchmark` |
| Publishes in batches of 32 | 10M/s | 7.4M/s | `native_benchmark` |
| Tundra's load on 32 nodes | All of it, with 2 cores in the pool process | 80% of it, with 1 core | `rackpool replay --transport native` |

## Sleeps, rounds and priorities

Three commits followed that release. Their first measurements were lost, so only the first has a gain by itself.

- **315a350, with the yield of 057bcb5.** The pool process yielded for about 70 us every 1,024 rounds, and a node spun
  for only 40 us. So each yield put every waiting thread to sleep, and on a full machine each then waited for a core.
  Nodes now spin for 150 us, and the yield comes every 4,096 rounds. In the alternating run of the next section, steps
  of over 80 us cost 9.1 us per step with the old values, and 5.4 to 8.1 us in the ten variants with the new ones.
- **057bcb5** lets one fence complete both the responses and the next poll's flushes.
- **4eb6d48** changes mappings at real-time priority. All nodes of a host share the file's `i_mmap_rwsem`, and wait for it
  while they hold the `mmap_lock` that their lease threads need.

A review found one defect. If the agent boosted a late section right after a mapping change had read its thread's priority,
the end of that change ended both boosts, and the agent never boosted that section again. It now checks the priority on each tick.

`torture` was then confined to 2 cores of a machine with 100 to 270 runnable threads. With 8 nodes and no privilege it passed
its one run. With 32 nodes it passed nine runs of ten, and four of four without 315a350 and 4eb6d48. **The failed run
had 8 false fences,** at a third of the others' throughput, and was not diagnosed, because its history was not kept.
24 busy loops on the same cores did not reproduce it.

These are all runs of `rackpool torture --transport native --duration 30s` with the native code of c3871e1, on 32 cores that other work shared.
None had a violation.

| Nodes | Seed | Fences | Slowest fence, recovery (ms) |
|---|---|---|---|
| 32 | 1869891502 | 109 | 1,194, 1,199 |
| 32 | 21591920 | 111 | 1,020, 1,024 |
| 32 | 4169037015 | 104 | 1,022, 1,027 |
| 1,000 | 2827854383 | 1,517 | 1,156, 1,163 |
| 1,000 | 3442445741 | 1,779 | 1,126, 1,136 |
| 1,000 | 1325374422 | 1,524 | 1,129, 1,149 |

## Why the index load falls behind beside container starts

A step of the load is a batch of 30 lookups and 3 single puts, and 20M lookups/s are 667,000 steps/s. Timers in the
threads gave these means, in one run each on 32 virtual cores:

| Threads | Beside | Batch | One put | Cores used | Threads that wait for a core | M lookups/s |
|---|---|---|---|---|---|---|
| 32 | Nothing | 10.0 us | 5.2 us | 18.6 | 1.0 | 19.9 |
| 32 | 8 s of local starts, then 8 s of the rack's | 10.6 us | 5.5 us | 16.8 | 9.8 | 20.0, then 10.8 to 17.1 |
| 16 | The same | 9.4 us | 4.4 us | 12.8 | 2.3 | 17.5 to 18.8, then 10.1 to 16.4 |

So the machine is out of cores. The load needs 17 to 19, the pool process one, and 11.1 first starts/s at 1.4 s each
need 15. The guess that the pool process was the limit was wrong: it serves 2M operations/s here, and 14 to 23M/s in batches.
A third of a step is spinning for its three responses, and another third is the flush and reload of about 190 lines.
In a rack, each node has its own cores for that.

These changes were switched on in turn, for 7 ms each, during the run with 16 threads. None was kept.

| Change | Batch (ns) | Put (ns) |
|---|---|---|
| None | 9,384 | 4,399 |
| Load a second bucket only after a miss in the first | 9,140 | 4,407 |
| Prefetch the stamps | 9,334 | 4,439 |
| Flush a put's buckets before its object is written | 9,377 | 4,544 |
| Poll 3 idle ports fewer, and the host requests in every eighth round | 9,414 | 4,319 |
| Wait for 800 ns before the first poll of a response | 9,368 | 4,400 |
| Do not poll a port in the round after its response | 9,393 | 4,390 |
| Do not flush a single consumed request line | 9,406 | 4,403 |
| Never yield | 9,404 | 4,383 |

## Copies in the pool process

Six threads that sent batches of 128 additions to random words saturated the pool process. Its profile had stalls where a
response line, a request and a write were built on the stack and then copied with wider loads. Building them in place won seven of
seven alternating runs on a busy machine, by a median of 22.7M/s against 13.8M/s for each run's second best 40 ms. An earlier series
had the old code at up to 20M/s, so that overstates the gain. A hash table of 8 KiB instead of 128 KiB, and prefetching words 16 lines ahead of
their execution, gained nothing.

## Each flush and fence, removed in turn

Each of the 42 flushes and fences was removed in turn for 1,000 seeds. Many that the simulator detected had no mutant, and about half survived:

- The simulated cache evicted a line at 2% of all loads, so a polling loop needed no flush. Half of the runs now evict nothing.
  The unchanged code passes those too.
- The workload never called `invalidate`, or `execute_unordered` with only loads. It now does.

That gave 19 more mutants, and all are detected. `trust_cached_heartbeat` needs the most seeds, about 2,500. These have none:

- The fences after a request, a host request, a heartbeat, a host record's field, the claim of version 0.1 and the replay of the log.
  A later fence or system call of the same thread completes those stores too.
- The flushes before loads of the pool id, the standby's heartbeat and the claim of version 0.1, and that of old host requests in a new pool
  process. The simulator replaces no pool, and runs no old version.
- The flush in `HostTable::load_node_words`, before the loads of departures and of the nodes' hosts. Its removal survived 10,000 seeds.

The flushes in `NativeFabric::load_lines`, `HostTable::load_word` and ordered loads got their mutants later.

## Speed after these changes

Each row is one run of `bench/native/benchmark.py` on 32 virtual cores. The pool process used one core.

| Code | Machine | Put (us) | Batches (M/s) | Index load (M lookups/s) | Replay: share of the offered lookups |
|---|---|---|---|---|---|
| cc54738, with timers | Idle | 2.46 | 9.1 | 19.9 | 99.2% |
| 1882161 | 25 to 45 runnable threads | 3.12 | 12.3 | 19.9 | 97.3%, not sustained |
| 1882161 | The same | 2.89 | 15.4 | 19.9 | 99.4% |
| 1882161 | The same | 3.20 | 11.7 | 20.0 | 99.9% |
| c3871e1, which has the same native code | Idle | 2.54 | 9.2 | 20.0 | 100.0% |
| c3871e1 | Idle | 2.53 | 10.3 | 20.0 | 100.0% |
| c3871e1 | Idle | 2.41 | 10.2 | 19.9 | 100.0% |

The last three are the stored results. They alternated with their parent, which still copied its messages: 9.0, 9.9 and 8.9M/s, and
2.34, 2.35 and 2.38 us. So building in place gains 13% in batches, in the median. A single put was 0.03 to 0.19 us slower in each pair, although a bare atomic was not.
