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
