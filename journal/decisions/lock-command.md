# Ending a lock command's processes

## Problem

`rackpool lock NAME -- COMMAND` gave its child a parent-death signal and nothing more. Most commands
are shell scripts, so the work is done by grandchildren. They kept running without the lock after
the client was killed. After a loss of the lock even the child kept running, unless the user had
passed `--terminate-on-loss`, and a paused node was not noticed at all while the command ran, because
`poll` had no timeout. The tests missed all three: their command was `exec cat`, a single process.

## Options

| Option | Why not |
|---|---|
| A process group for the command, killed as one | A background group cannot read the terminal, `setsid` leaves it, and a killed client signals nobody |
| A pid namespace or a cgroup | Needs root or delegation, and a namespace changes what the command sees |
| Let descendants inherit the connection, as `flock` does with its descriptor | Covers a killed client but not a fence, and one stray daemon holds the lock for ever |
| Make the client a subreaper | SIGKILL of the client defeats it. After `job & exec rackpool lock` it also has children that are not the command's |

These were rejected by reasoning and not built.

## Choice

The client forks a supervisor, which is a subreaper and shares the connection. When the client dies,
the lock is lost or a signal ends the command, the supervisor kills its children until it has none.
The connection closes only then, so after a killed client the next holder never overlaps. The flag is
gone: running without the lock is no use of a lock.

The tests now use a grandchild in a session of its own, and check that it is gone at the moment when
the next holder has the lock.

## Two commands under one lock

That design left two holes. A paused node was fenced after 1 s, but its client gave up only after 5 s of
silence, so two commands ran for 3.7 s. And a supervisor that was itself stopped or killed ended nothing
but its direct child. I had written that no timeout could remove the first. That is true of a timeout
alone: a node that is cut off, restarted or leaving is revoked at once. It takes two parts.

**The next holder must wait.**

| Option | Why not |
|---|---|
| A fixed delay after each revocation | 1 s to the fence and 1.3 s more exceed the promised 2 s, and library locks would pay too |
| A marker value in the index while a command runs | It needs space in a full pool, and shows as a tenant |
| A heartbeat counter in the lock word | The word has no spare bits, and a waiter that arrives late would start counting late |
| **Chosen:** the epoch of the last extension, beside the lock word | Each node already knows when it saw each epoch. The wait overlaps the wait for the fence, and a late waiter does not wait at all |

**The kernel must do the killing,** because every process of ours may be stopped. A POSIX timer that sends
SIGKILL ends the supervisor even then. For its descendants:

| Option | Why not |
|---|---|
| A pid namespace, with the supervisor as its init | `kill $(cat pidfile)` and `$$` change their meaning, and default container profiles refuse it |
| `cgroup.kill` | Some running process must write it |
| A pipe with `F_SETOWN` and `F_SETSIG` of SIGKILL | It covers one process group, and `setsid` leaves that |
| **Chosen:** `PTRACE_O_EXITKILL`, inherited by every fork | It needs no privilege and changes no id. It excludes debuggers, and setuid programs for users other than root, hence `--no-trace` |

The rejected options were not built. A nested `rackpool lock` is itself traced, so it creates its command with
`CLONE_UNTRACED`. The daemon keeps the lock of a client that vanished until the last extension ends, because
a dying supervisor's socket closes before the kernel signals its tracees.

## What remains

A paused virtual machine stops the timer too, and a process in uninterruptible sleep completes its system
call. The fencing token covers these.
