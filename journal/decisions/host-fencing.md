# Surviving any host of a native pool

## The problem

When the pool process's host died, every node was fenced after 2 s, and the rack stayed down until an
operator acted. When any other host died, its segments and pins stayed quarantined, nothing named the
host, and each node id needed a command of its own.

## The claim to serve

The first claim was the fast path of Lamport's mutex, in three shared lines. It cannot be released
automatically. A process that has decided to release it may pause, and then erase the next holder's
claim. Hosts that contend can also all lose, which left the gate closed until an operator cleared it.

| Option | Verdict |
|---|---|
| A lease, as in sanlock | It needs a hardware watchdog on each host, because a paused pool process resumes its stores |
| The same three lines, with a generation | A late store can still move the generation back |
| **A token for each host, and marks** | Chosen |

A host stores a random token in its own record, and serves if it then sees no other. Nobody else ever
clears a token. Whoever knows that its process has ended stores the token's complement beside it, and
whoever has powered a host off stores the complement of its boot. Both stay true for ever, so a late
store can only hide a newer mark, which is then stored again.

Records are allocated with Lamport's splitter, because there may be no pool process to ask. A machine's
next boot reuses its record. Two processes of one host can each win a record. A file lock would prevent
that, but a paused holder would then block every join on its host, so all code accepts duplicates.

## Who confirms a death on the serving host

The plan was that any process there does, and also kills a pool process that hangs. But a host may run
nothing else, and an application in another pid namespace cannot name the process. So the pool process
forks a watchdog, which holds a pidfd. It kills only while a standby is waiting, since otherwise a pause
would become an outage. Nodes still confirm a death, for the case that both processes are killed.

## Who runs the agent

A rack-wide lock for the fencing host fails when its holder dies: breaking it needs a fence. Instead a
host announces its target and then checks that nobody targets it. That excludes every cycle, and a third
host can still fence a dead fencer. The price: of two hosts, one that resumes after the other has died
while fencing it waits for an operator.

The target was first a boot. But an agent powers off whichever boot is running, so a host that had
rebooted could have fenced its own fencer. It is now a name.

Pacemaker's `make_args` passes `action`, `nodename`, the plug and the device's parameters on the standard
input. The agents' `process_input` ignores that input if there is any argument, so the command takes
none. They split a plug at commas and strip quotation marks, so those bytes of a name are encoded.

## What the simulator found

| Finding | Change |
|---|---|
| The first host to resume after a stall powered off the only other host that held a port | Every host that fell silent at the same time counts against the quorum |
| The same, when its process had just started and had not seen the third host run | They count even if they were never seen running. A retired host should therefore be fenced once by name |
| A node recorded that it was leaving, its host died, and its port stayed quarantined | It records that only after its unmapping and flush, and any pool process then releases it. This also covers a node that leaves while no pool process serves |
| A dead claim in a host's second record outlasted a clean stop of the next pool process | A process that claims clears all its host's records |

The mutants `load_off_mark_before_port` and `depart_before_flush` survived 3,000 seeds until they slept
inside their windows. The first also needed slower nodes: the workload had used all its slots before the
first host was fenced.

## A second reading of the back end

| Defect | Change |
|---|---|
| A child of `fork` kept its parent's file lock | A fork handler closes it. A lock that only a `MADV_DONTFORK` mapping holds needs no handler, but ends only with the address space, which can be after the successor's start |
| Only a destructor ended a leaving node's quarantine, and the daemon runs none | The revocation of the own port does it |
| A link of a pool that had been formatted again released the new pool's live incarnation of the same number | Requests check the pool's id |
| A second process could read the host's token before the first had written it | A file lock |

## On guests

With emulated processors, a lease of 10 s and a saturated machine, `status` on another guest showed full
recovery 0.7 to 1.7 s after the agent's success, in eight failures. That includes the command's own time.

In one run the daemon on the serving guest was fenced before any fault, and its log was lost. The cause is
not known. That guest has one emulated core, of which the idle pool process takes 29%, and its programs
were not cached. The script now caches them and prints the logs.

A stall of all guests for 25 s ran no agent. The history checker reported the two calls that spanned it as
blocked, since an external fault cannot be declared a pause. The stall now precedes the history.

## A third reading: names

The agent powers off a name, and its success is credited to a boot. Each way in which the two can differ
releases memory that is in use.

| Case | Change |
|---|---|
| A container registers first, or runs a service | A process outside the kernel's initial UTS namespace stores its name as provisional, and no agent gets that. A service in the initial namespace renames all records of its boot on each poll |
| A host freezes halfway through a rename | The name is provisional while it is written |
| A host whose units are stopped has the same name | Every boot that is not marked off makes the name ambiguous, not only one in use |
| `fence_host_map` lacks the name, or has a plug twice | The first fails without running the agent, and the second is refused at the start |
| A clone has the token and the name of a running host, and took it for its own earlier boot | A process watches an earlier boot's heartbeat for 500 ms before it reuses the record. A frozen original still passes |
| The target resumes, and the agent powers off another host | A success counts only if the heartbeat has stopped. The wait of 500 ms applies only if it changed during the agent's run |
| A rename changed the identity of the next process, and orphaned the host's pins | The identity uses the boot's first name, which is kept under `/run` |

Refusing every duplicate name at the join was rejected: racks without an agent work with duplicates, and
did in the last release. Counting a name as ambiguous only if both hosts were seen running together would spare a
reinstalled host one `fence --host`, but misses a namesake that stopped first. Not detectable: a wrong map, or a
namesake that has never used the pool, while the target stays frozen.

## Stalls and reboots that end host by host

The quorum protected the rack only until half of it was back.

| Option | Verdict |
|---|---|
| Never fence a host that this process has not seen running | A serving host that does not survive a power cycle then needs an operator |
| A delay counted from the fencer's boot | It misses stalls, and units that are started late |
| **Ten minutes for a host that nobody saw fail** | Chosen |

A gap of a lease between two polls discards all observations, including the heartbeats just loaded
(`rack_stall.pml`). A fencer that lacks the quorum at the timeout forgets that it saw the host run. One that does
see a failure records that in the host's record, so restarting the services, for example to correct the agent's
password, does not start the ten minutes.

The simulator failed 9 of the first 111,000 seeds. In four, a stalled host held nothing until the resumed pool process
executed its attach, so its quorum had never been checked. In five, the traces showed record indices of 42 to 151, presumably
from contenders that lost one splitter after another in step; a poll of that table counts as a stall. They now back off.

## Leases when the serving host dies

Nodes could keep their leases only by blocking every write until the agent returns, which may take a minute or never
happen. The fence is what makes a node degraded, so that it reads from the registry instead. So they still lose the lease. By its
log, a guest's daemon rejoined 0.12 s after the agent's success, and 0.36 s with all guests on two busy cores.

## One emulated core

A shell loop took 1.3 to 1.7 s in an idle guest with one core, 3.4 s beside the pool process, and 7.7 to 11.7 s beside
a node too. A node's start took 17.7 s, and once missed its timeout of 20 s. With two cores the loop took 1.1 to 1.3 s
throughout, and the start 1.8 s (one run each, on a machine whose load varied). The real-time polling thread runs ahead of every
lease thread, and wakes 5,000 times a second. That is the likely cause of the unexplained fence above, which was on the
serving guest, but the fence itself was not reproduced.

The reference's final audit took 51 s, because it appended each record through 9P, and takes about 8 s in the guest's memory.

## A fourth reading

| Defect | Change |
|---|---|
| The watchdog stops together with the pool process, as after `systemctl kill -s STOP`. The node's heartbeats then kept the agent from running, so the rack stayed down | The node detects the hang too |
| `/healthz` named no silent host while it answered 503 | It names them in both answers |
| A new pool process flushed the open segments of every node that had lost its lease, and every survivor flushed the dead host's | A host flushes only for its own dead processes. With 32 hosts and 2.3 GB written, the median recovery went from 0.13 to 0.09 s (four each, at worst 0.30 and 0.25 s), which is within the noise. The removed work grows with the open segments |

The pool process now reports progress by extending a POSIX record lock, which replaces the page that it shared with its watchdog.
The kernel gives any other process the length and the pid in one call. A heartbeat in the pool would not name the process. Counting
a stalled server's host as silent would also cover a process that cannot be killed, but would power off a host for a paused unit.
An unkillable pool process therefore still needs an operator.

The detector first counted 16 polls. A node polls every 125 to 250 ms for its heartbeat, so with a lease over 6 s it killed too
early: after about 3 s with `--renew-deadline 120s`. It now sums the elapsed time, at most one nominal interval for each poll.

## Takeovers without emulation

These ran on a pool file with the default lease of 2 s, at load averages of 90 to 260 on 32 cores. Three pool processes took turns
under a checked history, and no node was fenced. Without a standby, pauses of up to 1.7 s fenced none either.

| Fault, 25 times each | Median until a standby serves | Worst |
|---|---|---|
| Kill | 0.02 s | 0.04 s |
| Kill, with the watchdog | 0.03 s | 0.05 s |
| Stop | 0.70 s | 0.74 s |
| Stop, with the watchdog | 0.78 s | 0.84 s |

A temporary build took each process's host identity from its environment, which gave 32 hosts with 64 nodes and no pins. After the
agent's success, all survivors were live and nothing was quarantined within a median of 0.07 s for the serving host (8 failures, at
worst 0.25 s), and 0.05 s for another (8 failures, 0.10 s). One of these runs found a [false violation](torture-checker.md#a-false-violation-between-machines).

## Guests on a busy machine

Two cores brought back the `int3` panic of [zero-copy-containers.md](zero-copy-containers.md). Toggling `kernel.sched_schedstats` beside
a busy pipe reproduced it in 12 s, and did not in 40 s with `thread=single`. These are all runs of `guest_failover.py --guests 2 --short`,
at load averages of 45 to 300. An asterisk marks one that was confined to two of the busy cores.

| Configuration | Runs |
|---|---|
| Two cores | 228 s; a panic* |
| `thread=single` | 375 s. With a smaller image, as in all later rows: a start timed out; 489 s* |
| One core with `highres=off`, where the pool process's polling takes only 8% | 265 s, 257 s, 373 s*. One node's start took 22 s |
| **Two cores, with a permanent container that starts in the idle guest** | 187 s. A kprobe on `__jump_label_update` still showed four patches, at the first TCP connection |
| **The same, with a TCP connection** | 306 s*, with no later patch; a start timed out at a load of 300 |
| **The same, without `--detach` and its timeout of 20 s** | 169 s, 247 s*, 153 s |

The full runs, with three failing guests, all passed. The times are from emulation. A second program polled the device's file every
10 ms, because `status` itself took up to 4 s in a guest, and the script's own figures (0.5 to 3.8 s) include that.

| Run | From the off mark, which follows the agent's exit, to the release of the pins | From the power-off, which the agent must still notice |
|---|---|---|
| 1, without the faults of the agent and the fencing host | Not measured, 0.47, 0.82 s | 1.61, 1.88 s |
| 2 | 0.19, 0.32, 0.67, 0.17, 0.15 s | 0.39, 0.52, 0.97, 0.34, 0.23 s |
| 3, at a load of up to 300 | 1.18, 0.30, 1.74, 0.16, 0.21 s | 1.44, 0.87, 2.08, 0.32, 0.50 s |
| 4 | 0.26, 0.11, 0.14, 0.16, 0.08 s | 0.36, 0.22, 0.25, 0.20, 0.23 s |

## Kernel patches in every guest

That workaround left the other tests' guests exposed, and its own guests booted and caused the patches with both cores online.
Every guest now boots with `maxcpus=1`. One with more cores makes the connection and starts the container first, which takes
4 to 5 s. `thread=single` would exclude every such race, but brings starts close to their timeout, as above.

Kprobes on `__jump_label_update`, `arch_static_call_transform` and `bpf_arch_text_poke` ran in all seven guests of the three tests
with two cores. They showed one patch each, of `apic_use_ipi_shorthand`, as the second core came online. With `no_ipi_broadcast=1`,
a guest started six cores without it. A test that enables another kernel feature can cause a new patch.

## The campaign with frozen hosts

Seeds from 1,000,000 on ran: 276,000 before the flushes were removed, and over 700,000 after. On average, a seed resumes one frozen
host. Seed 1866807 missed a liveness check, and none broke a safety check. In it, nine processes used 38 host records while they
registered, in spite of the backoff. A poll of that table then took a median of 6.5 ms, and one in five exceeded the simulated lease of
6.9 ms and counted as a stall, so the grace period never ended. A real lease is at least 2 s by default.

## Wasted host records

Of those 38 records, 27 had no winner and 8 were duplicates. A contender overwrote the candidate, found the gate closed, and went to the
next record without a backoff, where it did the same. None checked whether its host had a record by then.

The simulator had avoided most of this by starting the daemons first. These are the records that three hosts used, in 1,802 runs each:

| Allocation, each row adding to the last | Daemons first: median, worst | All processes at once |
|---|---|---|
| Before | 4, 26 | 21, at least 30 |
| A backoff from 1 ms after every loss, and then a search for the host's own record | 5, 12 | 7, 16 |
| Only the last candidate closes the gate, and the others retry the same record | 4, 12 | 6, 13 |
| It first waits 200 µs for the others' stores, as in Fischer's mutex | 4, 10 | 4, 10 |
| **500 µs, and a backoff from 2 ms** | 4, 7 | 3, 7 |

Only a machine's first registration waits, and exclusion still rests on the splitter alone. Since a record is retried, a lost store
must end the loop: it leaves the previous candidate in place. Faster polls would have hidden the symptom, while contention still used up
the 2,048 records.

The simulator now starts all processes at once. Seed 1866807 fails at `e54c692`, but later commits had already changed its schedule.
With the new start and the old allocation, seed 1789 uses 53 records and misses a liveness check.

## A million seeds after that fix

| Native back end of | `rackpool-native-simulator` seeds | Failures | Processor time per seed |
|---|---|---|---|
| `64aeb33` | 1,000,000 from 3,000,000 | 0 | 12 ms |
| `a3ddb7a` | 100,000 from 4,000,000 | 0 | 11 ms |

As before, 30% of the seeds simulate the rack without an operator, in which hosts freeze. In the first campaign, 1,081,628 frozen hosts
resumed, 150,200 racks stalled, and 163,860 hosts lost the device. Agents powered off 530,360 hosts, 163,237 of them while they ran, and
failed 80,521 times.

With that fix, the mutant `trust_cached_heartbeat` survived. Eight heartbeats share a line, which a host's own store refreshes, and only
wasted records had ever moved a host to the second line. These campaigns therefore hardly cover heartbeats in separate lines.
Every eighth seed now starts with seven unused records. It catches the mutant in 137 runs, and 40,000 seeds from 4,100,000 passed.
