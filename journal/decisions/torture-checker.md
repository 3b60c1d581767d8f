# Checking histories of real processes

## Problem

A 10-minute run at 1,000 nodes makes tens of millions of calls, and its processes are killed in the
middle of them. The check must see every call that was in flight, must not grow with the run, and
must never report a correct history: one false alarm in a campaign of 10,000 faults makes the tool
useless for qualifying a rack. It was written from the promises and the public headers, without
reading the library's layers from `membership` to `page_cache`.

## Recording

| Option | Verdict |
|---|---|
| A ring in shared memory per thread | Fastest, but a paused consumer blocks the clients, a machine's rings need a recorder that can die too, and that is a second mechanism for runs on several machines |
| A growing mapped file per thread | About 10,000 files in a run with restarts |
| One `write(2)` of a 64-byte record before and after each call, one file per node | Chosen. It survives SIGKILL and needs no synchronisation. The live and the offline check read the same files; the live one punches holes behind itself |

The system calls cost nothing that matters at 20,000 to 100,000 calls/s. At 22M calls/s only a sample
of the keys is recorded; leaving out a read is always sound, leaving out a write is not.

The watermark below which the history is complete is the start of each client's latest record. A
paused node holds it back by up to 2.5 s, which bounds the checker's memory.

## Linearizability

A search over orders (Wing and Gong, Porcupine) is exponential in the number of concurrent calls on
a key, and a paused or killed node leaves calls open for seconds on keys that see 1,000 calls/s. So
every value has a unique id, and the checker uses the zone conditions of Gibbons and Korach, which
take O(n log n). They cover reads, puts and conditional replaces. "Absent" is not unique, so erases
and inserts got further necessary conditions: a possible cause for each observation, and a matching
of inserts to absences and of erases to values.

A test compares it with an exhaustive search on 30,000 random histories of 12 calls, with a random
watermark step. It has never rejected a linearizable one.

| Version | Wrong histories rejected: reads and puts | With every kind of call |
|---|---|---|
| Zones, causes and matching | 6,851 of 6,851 | 6,451 of 7,236 (89%) |
| Plus the two rules below | 6,851 of 6,851 | 6,811 of 7,236 (94%) |

I had guessed that the misses were odd mixtures of calls. Printing the smallest ones showed two whole
classes of defect: a conditional publish that is refused for no reason, and an insert that overwrites
a concurrent put, which is exactly what a broken insert protocol would do. The first new rule found a
real defect within ten minutes (torture-findings.md).

An earlier plan kept the matching incremental, marking each value as consumed. That gives false
violations, because a later read can show that the greedy choice was wrong. Each pass therefore
redoes the matching over the retained window.

## Deadlines without flakiness

An observer samples the pool every 5 ms. If the time at which it first sees a revocation decided the
verdict, a descheduled observer would fail the run. So a deadline is missed only if a sample that
*started* after it still shows the work unfinished. The table's times are the other bound.

## Clocks on several machines

An exchange of timestamps between the recorders needs a port of its own, and fails in the partitions
under test. Instead every recorder samples the pool's epoch: a lower epoch was read before a higher
one. With 200 ppm of drift allowed, the unit test's bounds stay within 6 ms for a tick of 3 ms.

## Does the run find defects?

Each row is one temporary change to the fabric, run once at 16 nodes for 40 s with checksums on.

| Defect | Result |
|---|---|
| No invalidation | 172 `damage_containment`, 1 `view_stability`, 1 `single_load` |
| One flush in 1,000 is lost | 32 `damage_containment` |
| `is_attached` is always true for clients | 3,601 `linearizability`, 22 `failure_after_fence`, 1,527 `lock_availability`, and more |
| Compare-exchange is a load and a store about 100 ns apart | 2 `linearizability` |
| One fetch-add in 1,000 adds nothing | 14 `lock_exclusion` |
| A node's first revocation takes 1.1 s | 3 `fence_deadline`, 3 `recovery_deadline` |
| Revocation sends no signal, so one late store can land | **Missed** |
| No write permission check | **Missed** |

The late store needs a stop between two adjacent instructions and then a live block under it. A wild
store outside the fault box is about one random line per scribble, and mostly lands on a page, which
is reloaded silently. `tests/fabric` tests both directly.

## Making faults land inside calls

At 20,000 calls/s and 1,000 nodes a node is inside a call 0.02% of the time. A victim therefore runs
unpaced for 20 ms around its fault. At first that burst used the normal mix, whose sleeps and page
loads took nearly all of its time: 7 writes were interrupted by 110 faults. A burst now repeats one
randomly chosen operation.

## A false violation between machines

A run with 32 recorders reported five conditional writes of "a value that was not current". The three that it printed lay on
the boundary of a slice, and were linearizable by their raw timestamps. Clock alignment widens each machine's calls by another
amount, so a replace can appear to start before the write that it replaces. The checker decided at the replace's start that this
write was missing, and now decides at its end. The generated histories never had that order, and now do. The
checker rejects as many wrong histories as before: 7,394 of 7,893.

## Exports after a wild store

Six of 15 short runs completed no export, which failed `test_rack_keeps_every_promise`. The guess was that slow nodes
abandoned them, and two changes of the timing had not removed it. But a value that a wild store damages can outlast the
run, and each later scan ends with `corrupt`. Such an export now checks the keys that it saw, and claims nothing about the others.
All of 15 runs then completed at least seven exports.

A scan that wrongly returned `corrupt` would then have passed, and hidden a missing key. It is now a violation unless a wild
store precedes it.

## What slices cost

The checkers before and after "A false violation between machines" were compared on 400,000 histories of 12 calls with
exact clocks: the new one rejects every wrong history that the old one rejects. On 200,000 with widened calls, false violations fell
from 7,649 to 0, and rejections of the 15,087 wrong ones from 12,677 to 12,470. Four of the lost ones were read: the old checker had
rejected them only for its false reason. Both checkers can accept two overlapping calls that consume one absence or one value, if the
boundary of a slice lies between their ends. Slices of at most ten calls lose 1,293 of 46,368 wrong histories.

## A quarter rack without victims

Six of 12 runs of 15 s with eight native nodes failed as "Never injected: quarter-rack". One node must have been healthy for a
lease duration, and after the first single faults only the preferred victims were. Such a wave is now repeated once all faults
have ended. The same 12 seeds then passed, in 15 to 17 s each.
