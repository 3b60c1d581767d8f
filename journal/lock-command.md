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

## What remains

- A paused node is fenced after about 1 s, but the client gives up only after 5 s of silence. The
  fencing token covers that interval, and no timeout could remove it.
- SIGKILL of the supervisor ends the command, but not the command's own children.
