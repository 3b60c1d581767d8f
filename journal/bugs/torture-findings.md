# What the independent check found

The check was written from the promises and the public headers ([torture-checker.md](../decisions/torture-checker.md)).
No run has returned a stale, torn or foreign byte. These are the findings, in the order found. Most
runs shared their 32 cores with compilers, at load averages from 80 to 1,300.

## In the system

| # | Symptom | Found by | Outcome |
|---|---|---|---|
| 1 | A node that joins right after its predecessor was killed and reaped gets `conflict`, 30 times of 30 | `SuccessorOfKilledNodeDoesNotInheritItsLock` | Fixed. The port's file lock was held by the mapping, and Linux 7.3 released a multi-threaded process's address space 20 to 55 ms after `waitpid` (0.1 ms with one thread) |
| 2 | With 256 KiB segments every page cache read fails: the page does not fit | `SourceLargerThanPoolReadsCorrectlyBesideValues` | Fixed |
| 3 | A test that reads 20 MiB twice and fills an 8 MiB pool takes 49 s; my guess was that each miss waits for an allocation | The same test | **Open.** It passes, but takes 18 s on the file and 90 s over TCP. Which step is slow has not been measured |
| 4 | On a pool full of pages, page reads have a p99 of 470 ms with no fault, and block for 3.3 s while another node is paused | Latencies in a kept history | Eviction now runs ahead of demand. Not measured again here |
| 5 | `put` returns `full` although values take under 1% of the pool: 16,329 times in 60 s at 1,000 nodes | The count of refusals | Fixed: values have priority over pages and wait for eviction |
| 6 | A conditional publish on a damaged value returns `conflict` although nobody wrote | `linearizability`, once in about 60 scribbles | Fixed: it returns `corrupt` |
| 7 | Recovery takes 2.02 s if the revoking node fails before it adopts: nobody else adopted until that node was fenced too | `recovery_deadline`, in 2 of 3 failures of a quarter of the rack | Fixed: the next ticking node finishes it |
| 8 | Over TCP at 1,000 nodes, a node's first allocation takes about 1,000 round trips (20 s) and a recovery 5 s | `liveness`, `recovery_deadline` | Fixed; see 11 for what remains |
| 9 | A joining node is fenced before its lease thread has run | `false_fence`, under the thread sanitizer and overload | The joining thread now gets a priority boost |
| 10 | A healthy node's value becomes `corrupt` through another node's wild stores. It had given up a sparse segment, and the ticking node had merged that into a writable one | `damage_containment`: 8 values in 437 scribbles at 256 nodes | Fixed: such values move into a segment that is sealed and verified before the commit. 1,032 scribbles in the long runs then damaged no other node's value |
| 11 | Over TCP at 1,000 nodes on one machine that other jobs also load, the rack collapses: calls block for 20 to 80 s, and up to 582 healthy nodes are fenced | `liveness`, `false_fence` | Fixed; see [thousand-nodes-over-tcp.md](../decisions/thousand-nodes-over-tcp.md). Three runs of `d958b58` passed, two of them under overload. One of three runs of `f2cc354` failed; see 17 |
| 12 | A node that is detached during a revocation still reports `fenced_peer`, although the peer lives on | `failure_after_fence`, twice during 11 | Fixed. Not reproduced again, because it needs the overload of 11 |
| 13 | The docs promised that lost memory is always detected, while a hole in the index alone reads as absent keys | Reading the docs against each other | Fixed: empty slots are not zero ([lost-index-memory.md](../decisions/lost-index-memory.md)) |
| 14 | At 1,000 nodes, reads of the hottest source block for 22 s. Two of two long runs ended on a blocked call, after 29 s and 218 s; runs of 60 s and less had passed | `liveness` | A convoy: each holder of the load lock waited 0.7 s for space, and each handover counted as progress. Changed in `28fc6f8`. The second run's call was not identified, and one false fence during the first run's teardown is unexplained |
| 15 | With the bulk load at 1,000 nodes on 20 cores, 1,261 and 1,418 healthy nodes are fenced while the kernel first touches the pool's pages | `false_fence` | At first only the test populated its pool. Now `up` does too; see [slow-networks.md](../decisions/slow-networks.md) |
| 16 | The first pacing of read sections made a `get` on a rack of 3 nodes take 50, 203, 543 and 1,083 ms with 5, 20, 30 and 50 ms of injected delay, and no test covered it | Reading the change, then `rackpool fault delay` | The pause now scales with the rack's threads, and has a test. Not measured again here |
| 17 | On `f2cc354`, three of seven runs fence 1, 495 and 827 healthy nodes, and two of them miss deadlines by up to 35 s | `false_fence`, both deadlines, `liveness` | First attributed to lack of processor time. That was the trigger; [the diagnosis](#diagnosis-of-the-three-failures-of-f2cc354) finds three defects in the system and one in the check |
| 18 | The pool process accepts only protocol version 2, so nodes cannot be upgraded one at a time from version 1 | Reading the change | Not changed; to be stated in the upgrade instructions |
| 19 | On `5442302`, both runs of 1,000 nodes behind a slow link fence healthy nodes, 1 and 2 | `false_fence` | **Open**, within the documented limits; see [the check of that commit](#the-check-of-5442302) |

## In the check itself

| Symptom | Cause and change |
|---|---|
| `check_attached` succeeded 0.2 ms after another thread's read returned `fenced`. I reported it as a defect, with three guesses about the library, all wrong | A section read took its end from `find` and its outcome from the later `load`. A failure now has its own end; a success keeps the tight one |
| The rule for `corrupt` did not match the system | It excused any wild store for a revoked writer and none for a live one. For ten minutes it followed the documented limit instead (the scribbler wrote the value or adopted segments since), which would have hidden finding 10. With the system fixed, only the writer's own wild stores are excused |
| 984 false fences after an aborted run | The controller killed and reaped the nodes one by one, and the remaining ones fenced them |
| The audit on several machines found values that it had not read | It began at the first moment with no live node, which a fault can cause. It now waits for three leases |
| Two threads of a paused node read a newer value | The test paused the node before they had opened their sessions, so they belonged to the next incarnation |
| Tests with an open section took 60 s and ended in a fence | The writer waited for the reader, as designed. It now allocates inside a section, where nothing waits |
| The test of images under faults hung | It started `rackpool fault restart` from a process with open files in the dead node's mount, and the child blocked in closing them. The readers are now processes of their own |
| Half of the offered load was dropped | Clients blocked in page reads (finding 4). The first client of each node no longer reads pages |

## The runs at 1,000 nodes

At `d123618` both 10-minute runs failed: after 29 s, three page reads had blocked for 20 to 22 s, with one
false fence while the run was being ended; after 218 s, one unidentified call had blocked for 20 s. The
first was a convoy under a load lock ([eviction.md](../decisions/eviction.md)). The one run after that fix, at
`fc9e882`, passed with 24,712 faults.

## The check of `d958b58`

### The changes to the system

Reading every change to the core and the TCP transport since `8100370` found no defect against P1 to P8. These
were my suspicions, and all were wrong:

| Suspicion | Why it is safe |
|---|---|
| The scan's new filter skips the blocks of an abandoned segment, which would then be freed | Every segment that can be claimed is also unrecovered, and the filter selects those |
| One store of adjacent evacuated copies crosses into another segment | The device checks the permission of each segment in a write |
| A copy loads its last word first, so the scan's one test of that word misses a detachment | The device checks the port after the copy, and then overwrites all of it |
| The pool process sends lines straight from the pool after a revocation | The revocation waits for the send, and the last line of a response leaves only after the attachment check |
| Frames that are installed early outlive a lost link | Each was acknowledged while the port was attached, and the loss fails the whole call |

Mapping every statement of the manual to a test left seven groups without one; [promises.md](../../docs/promises.md)
lists them. A throwaway program confirmed the limits of 1,024 sessions and 48 applications, the forwarding of `SIGBUS`
and the rule for `fork`.

### The changes to the tests

| Change | As strict as before? |
|---|---|
| Faults reuse a TLS connection and are injected at real-time priority | Yes. Deadlines start earlier, and the intervals that excuse a fence are shorter |
| Machines other than the reference sample only the epoch | Yes. The checks never used the rest of those samples |
| The final audit runs on 16 threads | Yes. It reads and erases the same keys, with the same checks |
| The pool is populated before a bulk load on the mapped file | **No.** No check changed, but the run avoids a failure that the defaults keep (finding 15) |
| `NewWorkingSetDisplacesAnOldOne` is back at five passes | Yes. It equals its first version, and passed 150 times of 150 |
| The simulator's `false_fence`, `liveness` and `fault_box` checks | Stricter. Each change removes an excuse or adds a condition |

### The runs

[The tables](#the-runs-of-earlier-commits) are below. Each command ran once, and all passed, as did 1,000,000 new
simulator seeds and all 68 mutants. With the default fault rate, the bulk load at 32 nodes reached only 17.0M lookups
a second, so one more run with `--faults-per-s 1` was added, which reached 22.7M.

The audits of the bulk runs logged up to 452 `corrupt` values, in runs with up to 98 bursts of wild stores. Only those of
the sampled keys, one in 251, are traced to their writer's stores; the bulk runs do not judge the others.

## The check of `f2cc354`

Runs on separate machines led to further changes: tables travel without their empty words, and page loads and
attachment checks are paced differently. Reading them found no defect against P1 to P8. Seven runs followed, and
three failed ([the tables](#the-runs-of-earlier-commits)). None returned a wrong byte. The candidates for the cause:

| Candidate | For | Against |
|---|---|---|
| The virtual machine was slow | In the TCP run at 32 nodes, under constant load, the epochs in a `renew_deadline` fell from the nominal 62 to between 21 and 36 after 30 s, although the ticking thread has real-time priority. The simulator's tests took 43 s instead of 22 s. The machine had 10,800 s of steal time since its boot, and the separate virtual machines had 43% in that period | Steal time was not sampled during the runs |
| The simulator ran beside all seven runs, at idle priority. That was my mistake: it was meant to end before the third | On saturated cores, an idle-priority holder of a kernel lock can block any thread. On `d958b58` it had ended before the TCP and bulk runs at 1,000 nodes | On `d958b58` the TCP run at 32 nodes passed 10 minutes beside it, and so did the mapped file at 1,000 nodes for 3 minutes |
| A regression in the TCP changes | Two of the three failures are over TCP | The worst is on the mapped file, which those changes hardly touch, and both overload runs over TCP passed |

To test the third, the three commands ran once more each on `f2cc354`, alone, with steal time recorded. All passed, at
7.5 to 14.0% of steal time and at the rates of `d958b58`: 7,071, 4,686 and 23.0M lookups a second, where the failed runs had
achieved 4,546, 2,360 and 4.06M. So the commit is not slower, and the failures are attributed to lack of processor time.

That is an inference. The second runs drew new seeds and removed the first two candidates together, and one pass does not
exclude a rare defect. The failed runs do show what such starvation costs: hundreds of false fences, and deadlines missed by
tens of seconds.

## Diagnosis of the three failures of `f2cc354`

The repeats explained nothing, so the nodes' logs were merged into timelines, and each suspected mechanism was reproduced
with 32 nodes on one core. The histories were not kept, so fault times are known only for the printed violations.

### What the logs show

| | TCP, 32 nodes | TCP, 1,000 nodes | Bulk load on the file, 1,000 nodes |
|---|---|---|---|
| Epochs in a `renew_deadline`, nominal | 62 | 16 | 31 |
| Lag of expired records in epochs, which measures the tick rate | 63 at first, 13 to 32 in the 60 s around the false fence | 7 to 14, median 10 | 19 or more, median 24 |
| From a revocation to the victim's `fenced` event, which a thread of normal priority logs: median, maximum | 0.07 s, 3.7 s | 0.22 s, 4.4 s | 1.8 s, 30 s |
| From `fenced` to `joined`: median, maximum | 0.37 s, 3.1 s | 2.5 s, 8.4 s | 1.3 s, 39 s |
| Revocations that more than one node reported | 38 of 331 | 61 of 900 | 56 of 2,376 |

The third row includes paused nodes, whose pauses lasted up to 2.5 s.

| Run | Seconds after the first join | Events |
|---|---|---|
| TCP, 1,000 | 0 to 20 | The nodes join. About 200 revocations are reported before the last first join, so before any fault |
| | 35 to 38 | The quarter-rack fault, and the two pauses with late fences |
| | 55 to 61 | Expiries in groups of up to 61, at lags of 7 and 8, the slowest ticks of the run |
| Bulk, 1,000 | 0 to 88 | The first joins take 47 s. 373 records expire before the faults begin, dated from the first quarter-rack fault |
| | 104, 135, 143 | A quarter of the rack fails, then the whole rack, then a quarter |
| | 160 | 14 joins in different processes end within 0.2 s with leases that have already expired |

**The machine never stalled as a whole at 1,000 nodes.** Over TCP no two consecutive events are more than 0.5 s apart. On the file
the longest gap under load is 1.4 s, apart from the whole-rack fault. Ticks, scans and revocations continued, while threads of
normal priority waited for seconds. Whether steal time or the simulator took their processor time remains unknown.

### The causes

| # | Defect | Evidence | Fix |
|---|---|---|---|
| A | In the check: `kill(pid, SIGSTOP)` wakes one thread, of normal priority. Until it runs, the real-time agent renews the lease, and `SIGCONT` discards a pending stop. The deadline still counts from the `kill` | **Proven for the 19.8 s.** Node 749 was "paused" at 18913.575. Its record never expired, while scans expired 181 others. It was revoked 19,812 ms later, 69 ms after it logged its detachment. All five printed late fences are pauses. Beside 500 busy threads, a test program's real-time thread ran for 1,147 ms after one of four `kill` calls, and after none of four `tgkill` calls. **Inferred for the 36.7 s**, which is not among the printed cases | Send `SIGSTOP` to each thread with `tgkill` |
| B | Priority inversion on the cache's `SequenceLock`. A boosted section waits for a holder of normal priority, which nothing boosts outside a section. The waiter polls every 20 µs at real-time priority, and so takes processor time from the holder | **Reproduced.** 9 of 10 sampled stacks of long-boosted threads were in `wait_until_unlocked`; the other was in an injected delay. **Inferred** as the main cause of the 827 false fences, since the logs do not name the thread that held a lease back | A real-time waiter boosts the holder, and backs off exponentially |
| C | A section is boosted after a number of epochs, but its lease expires after a time. With slow ticks the boost comes too late: at a lag of 13 with 32 nodes over TCP | **Reproduced.** The one false fence at 32 nodes had a lag of exactly 13, the lowest of its run. **Inferred** as a cause at 1,000 nodes over TCP, where the boost takes 4 of the 7 to 10 epochs and the deferred renewal one more | Boost the sections that are older than the epoch seen `renew_deadline / 5` ago |
| D | The first lease's epoch and start time are read before `MappedFabric::attach` opens, locks and maps the file | **Proven from the logs, not reproduced.** Two nodes attached with a lease that was 544 epochs old, at least 17 s, and 30 detached themselves within 0.8 s of joining. The common release points to a kernel lock; the pool inode's `i_mmap_rwsem`, which each `mmap` and `munmap` takes, is a guess | Map first, and read the epoch and the clock just before `Device::attach` |

### Reproductions

Each is `taskset -c CORE rackpool torture --nodes 32 --duration 25s --faults delay --faults-per-s 0.05` with the flags below. From the
fifth second, a process with 300 busy threads runs on the same core and in the same session for 18 to 20 s. The fixes were
prototypes on `f2cc354`. Each figure is the number of false fences in one run.

| Flags and conditions | `f2cc354` | Fix B | Fixes B and C |
|---|---|---|---|
| `--cache-mode fast --bulk-lookups-per-s 8e5 --bulk-updates-per-s 8e4 --bulk-keys 100000` | 17, 20 | 0, 0 | |
| `--transport tcp --operations-per-s 300`, with the pool process stopped for 65 ms of every 80 ms | 12 | 29 | 0, 0 |
| The same without the busy threads | 0 | | |
| `--transport tcp` at 300 and at 8,000 operations a second, with the pool process not stopped | 0, 0 | | |

### Wrong guesses, and what remains open

| Guess | Result |
|---|---|
| Signals or `membarrier` delayed revocations by tens of seconds | Other revocations completed throughout, and node 749's was prompt once its port was detached |
| A storm of backup scans and duplicate revocations | At most 7 nodes reported revocations in any second, and at most 4 reported the same one |
| Real-time throttling | It is off: `sched_rt_runtime_us` equals the period |
| Autogroups cancel the pool process's nice value | The process sets its autogroup's value too |
| The agent blocked on `mmap_lock`, `malloc` or a mutex | No sample of the reproduction showed it. The logs cannot exclude it at 1,000 nodes |

`TcpLink::mutex_` and `LinkCache::pending_mutex_` have no priority inheritance either, but no sample caught them. The groups of expiries
over TCP would also fit a delayed event loop of the pool process, which the logs cannot show. The blocked calls of 20 s and more
were not traced, and the prototypes did not run at 1,000 nodes.

## The fixes of A and B

All figures are from a 32-core AMD EPYC virtual machine that other jobs also loaded.

### A: stopping every thread

`rack::stop_all_threads` sends `SIGSTOP` to the process and then to each of its threads. The first of them to run starts the
group stop. `torture` and `replay` had the flaw. `rackpool fault pause` returned only once every thread had stopped, so it was
correct but late; it uses the same function. No check changed, and deadlines still count from before the first signal.

`PauseTest` needs no overload. Its process's main thread waits for a `CLONE_VFORK` child, so it is chosen for the signal and
cannot handle it, like a thread without a processor.

### B: priority inheritance for the cache's lock

Speed is that of `index_load` with one node, 1,000,000 uniform keys, batches of 32 and 30,000 updates a second, relative to the
old lock. Alternating runs varied by a factor of 1.9, so both programs ran at the same time on one core, five times for each series.

| Option | Speed: median, range | Outcome |
|---|---|---|
| The prototype: the waiter calls `set_priority_boost` on the holder | Not measured | Rejected. Its end of the boost can cancel the holder's section boost, the agent skips a section that is boosted this way, and a holder that is preempted before it stores its id cannot be found |
| The waiter waits with a timeout on a private priority-inheriting futex that names the holder, which does nothing | Not built | Rejected. The holder keeps the priority after its unlock, and the kernel's waiter spins while that thread runs |
| The lock is a `PriorityInheritingMutex` (below) | 0.90, 0.89 to 0.91 | Rejected. I had guessed that the compare-and-swap in `unlock` would be free after the one in `lock`. With a plain store in its place, the speed was 0.98 |
| The lock word holds the thread id and is released by a plain store. A real-time waiter locks a second, priority-inheriting futex on the holder's behalf, and `unlock` tests that word | 0.96, 0.95 to 0.99 | |
| The same, and a batch reads its thread id once | 0.98, 0.94 to 1.02 | **Chosen.** Position-independent code reads thread-local storage through a call |
| The same, with the id and the sequence in one 64-bit word | 0.97, 0.93 to 0.99 | No gain |

So batched lookups lose about 2.5%. Single lookups did not change: 1.00, from 0.99 to 1.07.

The kernel keeps an inherited priority apart from the thread's policy and removes it when the wait ends, so neither kind of boost can
end the other. Without a fence, `unlock` can miss a waiter that has just arrived. The waiter therefore sleeps for 20 µs and checks the holder
again before it blocks, for at most 1 s. Mutual exclusion does not depend on that. `membarrier` would close the window formally, but needs
a registration and takes a kernel mutex.

The reproduction with the bulk load and 300 busy threads, as above:

| Lock | False fences in each run | Samples of threads that stayed boosted or blocked for 300 ms |
|---|---|---|
| The old one | 16 (counted in the nodes' logs), 8 | 37, 17 |
| `PriorityInheritingMutex` | 0, 0 | 0, 0 |
| The chosen one, with the fix of C | 0, 0 | 0, 0 |

### The other locks

Millions of acquisitions a second on 4 cores, with about 50 ns inside the lock; the median of three runs:

| Threads | Time outside the lock | `std::mutex` | `PTHREAD_PRIO_INHERIT` | `PriorityInheritingMutex` |
|---|---|---|---|---|
| 1 | 0 | 17.7 | 15.5 | 21.1 |
| 6 | 0 | 8.2 | 0.02 | 5.5 |
| 6 | 1 µs | 2.3 | 0.01 | 3.4 |
| 6 | 11 µs | 0.35 | 0.02 | 0.36 |
| 64 | 0 | 4.6 | 0.02 | 5.3 |
| 64 | 1 µs | 2.1 | 0.02 | 3.3 |
| 64 | 11 µs | 0.35 | 0.02 | 0.51 |

The pthread mutex is 17 to 400 times slower under contention, because the kernel transfers it to a waiter that has yet to wake up.
In `PriorityInheritingMutex`, only real-time threads wait that way. It is now the core's `Mutex`. With it, publishes ran at 0.99 (uniform keys)
and 1.00 (Zipf) of their former speed, on one thread. With 16 threads on 3 cores, four alternating runs gave 1.45 to 1.97M a second
before and 1.77 to 2.10M after.

| Lock | Taken with a deadline by | Inherits |
|---|---|---|
| `LinkCache::pending_mutex_`, `TcpLink::mutex_` | Sections, recovery; the agent when it detaches | Yes. The link notifies its condition variable only at the connection limit, because that takes a `std::mutex` |
| A connection's mutex | Any thread that opens it or detaches the link | Yes |
| `Port::permission_mutex_`, the mapped link's `registration_mutex_` | Recovery; every thread when it registers, the fencer too | Yes |
| The heap's, the thread caches' and their registry's, `claim_mutex_`, the lock table's and its queue's | A section in which the program writes or locks | Yes |
| `adopted_mutex_`; `NodeCore::mutex_` | Recovery; a joining thread | Yes |
| `TcpLink::lease_mutex_` | Only the agent and the fencer, which have one priority | Not needed |
| `SpareConnection::mutex_` | A joining thread | No. It guards one pointer exchange |
| The `writing` lines of `LinkCache`, and the wait for one of 256 connections | Sections, recovery | **No.** They are waits for another thread's round trip, with no owner that the kernel knows |
| A second lock that a thread with an inherited priority waits for, such as the heap's under a thread cache's | A section in which the program allocates | **No.** That thread waits as a normal one |
| The locks of `malloc`, OpenSSL and the kernel, and of the program's `on_event` | All | **No** |

## A late store under the thread sanitizer

`FencingTest.CallThatWasPausedAfterItsLeaseCheckHasNoEffect/file` once found a damaged value under the thread sanitizer,
and passed 150 further runs there and 300 without it. The sanitizer intercepts `sigaction` and defers asynchronous handlers, so a
stopped thread finished its copy before the revocation handler replaced the mapping. That was known, and the revocation
trials were compiled out under it. Enabled, they gave late stores in 7 of 300 trials.

Excluding one more test would have left the hole in every application that is built with the sanitizer. The library now installs
the handler through the C library's `__sigaction`, which is not intercepted, and the handler is not instrumented. The trials run
under the sanitizer, and 900 stopped and 900 running ones gave no late store.

## The check of `5442302`

Each command ran once; [the list of runs](#all-runs-of-5442302) and [simulator.md](../decisions/simulator.md) have the figures.
The nine runs of `rackpool torture` passed. The audits of the bulk runs logged up to 301 `corrupt` values, of which only the
sampled keys are judged. Both runs of `slow_network.py` failed `false_fence`, and no other check.

### The three false fences

Times are seconds relative to the revocation, from the nodes' histories. In each case one client had just held the load's longest
section: `find`, a load of the header, a nested `get` and a load of the rest.

| Run | Node | Section open, at least | Lag in epochs | Conditions |
|---|---|---|---|---|
| Dips to 12,000 packets a second | 96 | -1.68 to -0.48 | 5 | In a dip. The rack's median load from a view rose from 2 to 431 ms |
| The same | 46 | -1.69 to -0.49 | 5 | In another dip, with a median of 432 ms |
| Defaults | 985 | -0.52 to -0.16 | 7 | The epoch did not advance for 0.57 s. Samples of it over loopback, which has no rate limit, took 109 to 282 ms. Steal time over the run was 25.5% |

The first two are proven: the sections outlasted `renew_deadline`. Pacing admits a section by the delay that has been measured
so far, and cannot shorten one that is open when the link's rate halves. Samples of the epoch over loopback stayed below 40 ms.
The one passing run with dips in [slow-networks.md](../decisions/slow-networks.md) was therefore no proof that dips are safe.

The third is inferred. A history does not show when a call's pause ends and its section opens. The record's lag fits a section that
opened about 1.3 s before the fence, just before the pool process slowed down.

### The changes

Reading the last three commits found no defect against P1 to P8. Removing the exclusion from `revocation_test.cc` only adds trials
under the thread sanitizer. With that of g++ 12, they gave no late store in 300 stopped and 300 running trials, and the control
with the flag alone did give one. The record of a node's departure excuses a fence for one lease, as every
other fault does. These smaller points come from reading alone:

| Point | Effect |
|---|---|
| The bound on the pause of a load lock's `is_loaded` belongs to the caller's session, and the image store's callbacks take another session | On a congested link each of their lookups can still pause for 4 s, which delays a takeover or a timeout |
| No test is aimed at a download that lasts longer than `stall_timeout` and must keep its lock | A defect in the new interval between progress reports would fetch a layer twice, unnoticed |
| The `SIGBUS` handler honours `SA_RESETHAND` for an ignored signal too, and resets the saved action without synchronisation | A second `SIGBUS` that is sent to such a program kills it |
| `populate_pool` ignores the result of `madvise`, and no test checks that the pool is populated | `up` can leave a sparse pool silently |
| promises.md says that waiting for a processor alone fences no node with `CAP_SYS_NICE` | The locks without priority inheritance, above, are exceptions |

## The runs of earlier commits

On 32 virtual cores of an AMD EPYC. Each row is one run, and [the list of runs](#all-runs-of-5442302) defines `BULK` and `TCP_BULK`.
In these commits `torture` populated its pool only for a bulk load on the mapped file, and `up` did not.

### Commit `92fbf29`

The last two runs shared the machine with each other.

| `rackpool torture` with | Lookups/s, updates/s | Faults | Slowest fence, recovery | Steal time | Result |
|---|---|---|---|---|---|
| `--nodes 1000 --transport tcp --duration 1m --operations-per-s 4000` | 4,897, 2,420 | 2,441 | 1,060 ms, 1,075 ms | 4.2% | Passed |
| `--nodes 1000 BULK` | 21.7M, 2.19M | 2,442 | 1,126 ms, 1,231 ms | 0.5% | Passed |
| `--nodes 32 --transport tcp --duration 40s --operations-per-s 8000` | 7,213, 3,851 | 174 | 1,066 ms, 1,069 ms | 1.1% | Passed |
| `--nodes 32 --duration 40s` | 18,246, 9,587 | 183 | 1,019 ms, 1,026 ms | 1.1% | Passed |

### Commit `f2cc354`

It precedes one change to when a node other than the ticking one scans the leases. These seven runs shared the machine with the simulator, at idle priority. There are signs of heavy steal time
meanwhile; [the check of that commit](#the-check-of-f2cc354) lists them.

| `rackpool torture` with | Lookups/s, updates/s | Faults | Slowest fence, recovery | Result |
|---|---|---|---|---|
| `--nodes 32 --duration 2m` | 16,321, 8,551 | 449 | 1,236 ms, 1,237 ms | Passed |
| `--nodes 32 --transport tcp --duration 2m --operations-per-s 8000` | 4,546, 2,399 | 432 | 1,470 ms, 1,683 ms | **Failed:** 1 false fence |
| `--nodes 1000 --transport tcp --duration 1m --operations-per-s 4000` | 2,360, 1,170 | 464 | 19.8 s, 20.3 s | **Failed:** 495 false fences, 2 late fences, 5 late recoveries, blocked calls; no final audit |
| `--nodes 32 BULK` | 18.2M, 1.83M | 237 | 1,325 ms, 1,367 ms | Passed |
| `--nodes 1000 BULK` | 4.06M, 0.42M | 1,707 | 36.7 s, 37.1 s | **Failed:** 827 false fences, 17 late fences, 20 late recoveries, blocked calls; no final audit |
| `--nodes 32 TCP_BULK --bulk-keys 100000` | 324,286, 40,366 | 164 | 1,076 ms, 1,082 ms | Passed |
| `--nodes 1000 TCP_BULK --bulk-keys 100000` | 56,181, 26,023 | 1,722 | 1,113 ms, 1,123 ms | Passed |

The three failed commands then ran once more each, alone and with new random seeds:

| `rackpool torture` with | Lookups/s, updates/s | Faults | Slowest fence, recovery | Steal time | Result |
|---|---|---|---|---|---|
| `--nodes 32 --transport tcp --duration 2m --operations-per-s 8000` | 7,071, 3,831 | 455 | 1,048 ms, 1,105 ms | 14.0% | Passed |
| `--nodes 1000 --transport tcp --duration 1m --operations-per-s 4000` | 4,686, 2,407 | 2,432 | 1,096 ms, 1,164 ms | 10.4% | Passed |
| `--nodes 1000 BULK` | 23.0M, 2.31M | 2,622 | 1,304 ms, 1,331 ms | 7.5% | Passed |

### Commit `d958b58`

It precedes the sparse encoding of tables over TCP and two changes to the pacing of congested links. The three
10-minute runs shared the machine with each other. They and the 5-minute run also shared it with the simulator, at idle priority.

| `rackpool torture` with | Lookups/s, updates/s | Faults | Slowest fence, recovery | Result |
|---|---|---|---|---|
| `--nodes 32 --duration 10m` | 18,735, 9,840 | 2,367 | 1,278 ms, 1,280 ms | Passed |
| `--nodes 256 --duration 10m` | 24,858, 13,110 | 9,036 | 1,195 ms, 1,199 ms | Passed |
| `--nodes 1000 --duration 5m` | 27,374, 13,890 | 12,271 | 1,288 ms, 1,297 ms | Passed |
| `--nodes 32 --transport tcp --duration 10m --operations-per-s 8000` | 7,215, 3,860 | 2,265 | 1,224 ms, 1,242 ms | Passed |
| `--nodes 1000 --transport tcp --duration 2m --operations-per-s 4000` | 4,976, 2,469 | 4,427 | 1,072 ms, 1,116 ms | Passed |
| `--nodes 32 BULK` | 17.0M, 1.71M | 238 | 1,020 ms, 1,177 ms | Passed |
| `--nodes 32 BULK --faults-per-s 1` | 22.7M, 2.28M | 108 | 1,047 ms, 1,194 ms | Passed |
| `--nodes 1000 BULK` | 22.9M, 2.30M | 2,735 | 1,095 ms, 1,269 ms | Passed |
| `--nodes 32 TCP_BULK --bulk-keys 100000` | 644,258, 72,403 | 176 | 1,076 ms, 1,128 ms | Passed |
| `--nodes 1000 TCP_BULK --bulk-keys 100000` | 67,144, 28,914 | 1,684 | 1,132 ms, 1,158 ms | Passed |
| `--nodes 1000 TCP_BULK --bulk-keys 1000000` | 36,913, 21,894 | 1,603 | 1,150 ms, 1,195 ms | Passed |

### The simulator

On the same machine, under other load.

| Commit | Runs | Violations | Processor time per run |
|---|---|---|---|
| `92fbf29` | 250,000 seeds from 74,000,000, with `--require-coverage` | 0 | 12 ms |
| `92fbf29` | `ctest -L simulator`: all 68 mutants, the crash points and the fixed seeds | 0; every mutant detected | |
| `f2cc354` | 600,000 seeds from 73,000,000 | 1: a fence that was 1 ms late, which `92fbf29` fixes | 11 ms |
| `d958b58` | 1,000,000 seeds from 70,000,000, with `--require-coverage` | 0 | 13 ms |
| `d958b58` | `ctest -L simulator`: all 68 mutants, the crash points and the fixed seeds | 0; every mutant detected | |
| `9873f56` | 1,000 seeds from 20,000,000 with `--node-count 32` | 0 | 64 ms |
| `9873f56` | 100 with `--node-count 256` | 0 | 0.9 s |
| `9873f56` | 12 with `--node-count 1000` | 0 | 8 s |
| `9873f56` | 7,140 crash cases, with `--schedule-count 3` | 0 | 1.5 ms |

## All runs of 5442302

These are all runs of commit `5442302` on a single virtual machine of 32 AMD EPYC cores, with random seeds. Each row
is one run, and rates are those achieved. No run returned a wrong byte.
**Three of the five runs behind a slow network fenced healthy nodes, and the slowest link also missed the deadlines.**

| Name | Flags |
|---|---|
| `BULK` | `--duration 1m --cache-mode fast --bulk-lookups-per-s 26e6 --bulk-updates-per-s 2.6e6` |
| `TCP_BULK` | `--transport tcp --duration 40s --cache-mode fast --operations-per-s 4000 --bulk-lookups-per-s 20e6 --bulk-updates-per-s 2e6` |

The last two runs shared the machine with each other. The others ran one at a time.

| `rackpool torture` with | Lookups/s, updates/s | Faults | Slowest fence, recovery | Steal time | Result |
|---|---|---|---|---|---|
| `--nodes 1000 BULK` | 23.5M, 2.36M | 2,701 | 1,095 ms, 1,199 ms | 0.7% | Passed |
| `--nodes 32 BULK --faults-per-s 1` | 23.1M, 2.32M | 112 | 1,017 ms, 1,137 ms | 0.4% | Passed |
| `--nodes 32 BULK` | 19.1M, 1.92M | 240 | 1,019 ms, 1,155 ms | 0.1% | Passed |
| `--nodes 1000 TCP_BULK --bulk-keys 100000` | 75,684, 29,423 | 1,729 | 1,105 ms, 1,114 ms | 1.1% | Passed |
| `--nodes 32 TCP_BULK --bulk-keys 100000` | 631,906, 71,267 | 169 | 1,067 ms, 1,099 ms | 2.2% | Passed |
| `--nodes 1000 --duration 1m` | 27,350, 13,897 | 2,709 | 1,100 ms, 1,157 ms | 0.2% | Passed |
| `--nodes 1000 --transport tcp --duration 1m --operations-per-s 4000` | 4,997, 2,530 | 2,463 | 1,336 ms, 1,377 ms | 1.7% | Passed |
| `--nodes 32 --duration 90s` | 19,210, 10,051 | 340 | 1,197 ms, 1,204 ms | 4.4% | Passed |
| `--nodes 32 --transport tcp --duration 90s --operations-per-s 8000` | 7,489, 3,959 | 359 | 1,075 ms, 1,123 ms | 4.4% | Passed |

### Behind a slow network

`bench/network/slow_network.py` runs 1,000 nodes over TCP for a minute, behind a link of 24,000 packets a second, and cuts
250 of them off twice. `--slow-packets-per-s` sets the link's rate in 2 s of every 5 s.

| `slow_network.py` with | Lookups/s, updates/s | Faults | Slowest fence, recovery | Steal time | Result |
|---|---|---|---|---|---|
| Its defaults | 1,078, 536 | 500 | 955 ms, 1,121 ms | 25.5% | **Failed:** 1 false fence |
| `--slow-packets-per-s 12000` | 667, 336 | 500 | 964 ms, 974 ms | 3.4% | **Failed:** 2 false fences |
| `--duration 40 --packets-per-s 22000 --slow-packets-per-s 10500` | 651, 323 | 500 | 1,329 ms, 1,343 ms | About 10% | Passed |
| The same again | 629, 322 | 500 | 1,291 ms, 1,299 ms | About 10% | Passed |
| `--duration 40 --packets-per-s 18000 --slow-packets-per-s 9000` | 495, 244 | 500 | **2,266 ms, 2,525 ms** | About 10% | **Failed:** late fences and recoveries; about 10 false fences |

The last three runs had 16 cores, beside another such run. At 9,000 packets a second the leases alone fill the link.

In the first two runs, each of the three fenced nodes had just held a read section of several round trips, and rejoined. In the second run, the link slowed
to about 0.4 s a round trip, and both sections lasted at least 1.2 s, which is beyond the
[limit of a section](../../docs/promises.md#deadlines). In the first, the pool process took up to 0.3 s to answer even over loopback; steal
time is the inferred cause.

### What these runs do not cover

- The longest lasted 90 s. The runs of 10 minutes above were not repeated on this commit.
- Over TCP one machine serves 0.4 to 3.2% of the offered bulk lookups, so those rows check
  overload, not 20M lookups/s. [slow-networks.md](../decisions/slow-networks.md) has the runs on separate machines.
- Like `up`, the runs populate their pool. They do not cover the [first touch of a sparse pool file](../../docs/promises.md#deadlines).
