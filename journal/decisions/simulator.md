# The deterministic simulator

## Problem

The host's caches are coherent and most races last one instruction, so tests with real processes pass on a broken
protocol. The goal was a million seeds in about four core-hours, with evidence that the checkers can fail.

## Design choices

| Choice | Options | Why |
|---|---|---|
| Threads | Boost's `fiber`, or the `fcontext` primitive under it | `fiber` unwinds a stack when destroyed, and a crashed node must never run a destructor |
| Scheduling | Pick a random runnable thread per step, or give each step a duration | Leases need time anyway. With durations, a preemption of n ticks lets exactly a grace period pass, and the deadlines can be checked in the same run |
| Leaks of crashed nodes | An arena behind `operator new`, a fork per seed, or a fork per 32 seeds | An arena breaks static objects and the address sanitizer. A batch bounds the leak, shares the page faults, and turns an assertion or a spin into one failed seed |
| Revocation | Drop every operation once the port leaves `attached`, or let one in flight land until `revoked` | The second is what the mapped file does. It is also the only way to tell `revoking` from `revoked` |
| Reuse checker | Trust the core's "block referenced" events, or shadow the index words that reach the pool | The shadow knows every block that a section *could* follow, so it reports a short grace period without waiting for a wrong byte |
| Preemption | Uniform over steps, or inverse to the frequency of the step's site | Agent ticks are most of the steps. A site is a step, its predecessor and the API call, so each pair gets about the same number of preemptions. Faults use the same sample |
| Deadlines | Excuse any preempted node, or bound its preemptions | Half of the seeds give each node a budget of a sixth of `renew_deadline`, and accept no fence without a fault |

A seed takes about 44,000 steps and 9 ms. Hashing the wait channels was the only optimisation that was needed.

## What the mutants taught

The first version caught 42 of the first 49 mutants in 3,000 seeds each. None of the seven was harmless.

| Mutant | Missing | Failing seeds before | After |
|---|---|---|---|
| `wait_inside_section` | The workload never wrote inside a section | 0 of 3,000 | 30 of 910 |
| `skip_minimum_lag` | A stall of the whole machine, which excuses no fence | 0 of 3,000 | 30 of 953 |
| `free_lock_of_revoking_holder` | `revoking` lasted one step; it now lasts up to two ticks | 0 of 3,000 | 28 of 5,000 |
| `skip_epoch_reload` | The `grace_period` checker. A wrong byte needs a stale line, a stamp and a reuse inside one section | 0 of 3,000 | 30 of 211 |
| `scan_slots_before_epoch_store` | The same | 0 of 3,000 | 30 of 2,047 |
| `skip_lock_attempt_mutex` | Workloads that do little but lock, and steps of several round trips | 0 of 3,000 | 3 of 5,000; 17 of 2,000 lock-heavy seeds |
| `commit_outside_section` | A check for the precondition of ABA: the expected block was freed since the slot's load | 0 of 8,000 | 30 of 1,060 |

Two mutants that were added later needed something else:

- Reading the records before the epoch in the lease scan is equivalent to the original: the scanner's own record is in the
  minimum, and it is never later than the epoch that the scanner read first. It was replaced by
  `load_first_epoch_before_attach`, which breaks the other half of the argument about joining nodes.
- `install_fill_after_invalidate` survived 9,000 seeds. It needs a speculative fill of a free block that stays in flight
  across that block's publication. A seeded test of the cache alone catches it at once.

Stamps wrap after 2^18 epochs, which would take 8 million steps. The `epoch_jumps` fault adds up to 140,000 epochs at a time
instead, and catches `keep_wrapped_stamps` in 13 of 4,000 seeds.

The rarest mutants fail 1 seed in 4,000, which is too slow for CI and too sensitive to unrelated changes. Storing a known seed for
each would go stale with every change of the core. Instead the test skips seeds whose configuration lacks the relevant fault or
operation. That brought each to about 1 in 250 or better, against a limit of 10,000 seeds.

## Findings

### Defects of the core

1. **The first lease began after the attach** (seed 8966 and four others in the first 20,000). A node that paused right after
   its attach read its clock only when it resumed, so with nobody left to fence it, it stayed attached past `lease_duration`.
   No stale byte was possible, since nobody had revoked it. The clock is now read before the attach.
2. **Inserters of one key cleared each other** (seeds 0 and 1 with 1,000 nodes; never seen with up to 300). Each wrote a
   tentative word and then cleared the others, at one round trip each, while new ones arrived. All 16 slots filled, the lock
   table looked full, and one cold page was loaded 71 and 177 times. With 500 nodes on one lock, a bad run cleared 14,501 words and
   took 500 round trips instead of 60. An inserter now yields to a tentative rival, and clears it only after 8 round trips without
   a change. The first attempt to reproduce it for the index, with 96 and then 500 threads of one node, failed: the node's
   own mutexes spread them out.

   The fix made the races of the insert protocol much rarer: `ignore_failed_clear` fell from 30 of 179 seeds to 11 of 3,000. Yielding is not
   needed for safety, so three of five small racks run without it.
3. **A lost eviction mark** (seed 3747, once values waited up to five leases). A page segment that was marked between its claim and its
   arrival in the heap was never evicted, yet counted as about to be free. Owners now read the marks for as long as any node waits.

### Limits of the design

- **A destroyed header and a second key with the same fingerprint** (seeds 10, 91, 161, 238 and 269, with 1 to 4 fingerprint
  bits). The object's key is unreadable, so it stands for both keys: the absent one reads as `corrupt`, and writing it replaces the
  damaged object. No intact value is lost and no wrong byte is returned. The alternative is a damaged value that can never be
  overwritten. Seeds with damage now give each key its own 16-bit fingerprint.
- **A forged lease that the rack catches up with** (seed 17921). The forged epoch was 100,000 ahead, and an epoch jump passed it
  before any scan. It was then a well-formed lease, and ended the protection of the forger's own section. No observer can tell such a word
  from a true one, so forged epochs now stay 2^32 ahead.

### Defects of the simulator

- A fence was called false when the node's pause ended before its attach completed (seed 2059 and eight others, after the first fix
  above). The checker now uses the documented definition: no fault in the preceding `lease_duration`.
- The linearizability search exceeded its bound with 38 concurrent writers of one key (seed 17576), which counts as a failure. Values that
  nobody observed are interchangeable, so the search now tries only the one that returned first; the whole seed takes 0.1 s. The search
  is tested against every permutation of 20,000 small histories. Hundreds of writers are still too many, so large racks spread a burst
  over several keys.
- Wild stores were attributed to the incarnation at the start of the fault, which could be replaced before the first store (13 of 300,000
  seeds). They are now attributed by thread.
- The timeout of one call was applied to a burst of eight (seed 443543). With one page segment for four readers, each page waited for a
  grace period and one read took 20 renew deadlines, but calls kept returning. The timeout now restarts with each call.

### Review of those changes

Each was read again against its promise, separately from the work that made it. Three were weaker than their false alarms required.

| Change | Verdict | Now |
|---|---|---|
| A fault in the preceding `lease_duration` excuses a fence | Too wide: it also excused a second fence of the incarnation that joined after the fault had ended | The fault must overlap the incarnation's lease, which begins with the attempt to join, not at the attach |
| Wild stores are attributed by thread | Right. But one wild store excused any later fence of that incarnation, for ever | No such excuse: the fault's own window suffices |
| The timeout restarts with each call | Too wide: any call or port change on any node restarted it, so it only detected a rack in which everything hung. The 20 s read of seed 10800567 was the convoy that torture found later ([eviction.md](eviction.md)) | Each task has its own timeout, which only its own calls restart |
| Unobserved values are merged in the search | As strict: no precondition can tell them apart, and a pruned order can only raise an alarm | Unchanged |

A wild store also excused `corrupt` whichever node had written the value, so P6 was not checked for adopted values. The block checker now remembers each
object's first writer. No object may be linked in a writable segment of another incarnation, and only the writer's own wild stores excuse `corrupt`.
`adopt_as_writable` and `publish_merge_before_sealing` fail in the first five seeds. `skip_merge_read_back` took about 7,000 seeds with wild stores, 56 s, since a copy
is exposed for a few steps; a fault that waits for an evacuation's next line brought that to 0.4 s. The stricter checks found nothing in 300,000 new seeds.

## Coverage

With `gcov`, 1,500 seeds reached 91% of the lines of the `.cc` files from `membership` to `page_cache`. The rest was argument checks, mutants, joins without a
node id, a replaced pool, thread priorities and the direct path's streamed reads. Reading the report also showed that the simulated link never
claimed to be remote, so a lookup's shortcut for acknowledged round trips, which replaces its attachment check, had not run at all. Two in five seeds now use such a link;
30,000 of them found nothing.

Builds with g++ 12 and with clang 19 under the sanitizers gave the same step count and history hash for each of three seeds. That needs every random draw in a
statement of its own, since the order in which arguments are evaluated differs.

## The last campaigns

The first ran 900,000 of the planned 1,000,000 seeds: at idle priority, beside the torture runs, it got about nine cores. The core was fixed again meanwhile, and
there was time for 320,000 seeds on the result, none of which failed.
One seed of the first failed: 10800567, with `liveness`. Page reads were returning every 3 s, but only the start of a call advanced the checkers' clock, so the
timeout of seed 443543 never restarted. Returns now advance it too, which changes no schedule, and the seed passes. Both seeds show a real cost, although no promise covers it: when
an extent is larger than the space left for pages, its readers take turns under its load lock, and each waits for evictions. With 20 readers and a tick of 42 ms, one read took more than 20 s.

| Commit | Seeds | Result |
|---|---|---|
| `9873f56` | 900,000, with 39 billion steps and 2.8 million faults | One false `liveness` alarm (10800567), a defect of that checker |
| `c866b99` | 320,000 | No violation |
| `60d86b0` | 1,000,000 | A recovery past its deadline (40711270); see [recovery-and-models.md](recovery-and-models.md) |
| `b3e0f0e` | 800,000 | A false fence (50056068); see [eviction.md](eviction.md) |
| `d1aaefb` | 1,000,000 | No violation |

## A false leak after damage

Seed 130273833 failed the leak check in a Clang build: the atomic publish that takes the pool's last 21 segments returned `full`. I first
blamed the longer life of idle segments, but it failed without that change too. In the trace, claims of two free segments requested an
audit, in a seed that injects damage. The audits took 0.2 s, and neither segment was free again within the publish's timeout of 0.5 s. With
damage, the check now waits until only the saved values' segments are in use, and repeats the publish once. It is as strict for a leak, but
accepts any first refusal in such a seed.

The seed had passed a few commits earlier, because a schedule point is identified by its line number, and two had moved. Seeds that use
`put_batch` also differ between GCC and Clang: `workload.cc` draws two of that call's arguments in an unspecified order. That is not fixed.

## A false spin

Under the address sanitizer, the three seeds of `large_remote_rack` took 162 to 173 s, against 24 s without it. On a busy machine, seed 6
was then reported as a thread that spun without a step. The timer had limited a seed's whole processor time to 120 s, which asserted
speed. Steps now restart it, and the step limit bounds a run that keeps taking them.
