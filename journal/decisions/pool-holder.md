# A second process holds the pool file

## Problem

Three losses had one cause: when the writer of a pool ended, no process had the file open any more.

| Bug | What the open file would have kept |
|---|---|
| [A stop beside a full disk after a logout](../bugs/stop-after-logout-hides-full-disk.md) | The memory of the deleted file, until the disk has space |
| [A logout after a kill](../bugs/logout-after-a-killed-pool-process.md) | The same, until it is saved |
| [An unseen write error](../bugs/write-error-that-no-process-saw.md) | The error, which Linux reports to each description that was open |

## Design

The writer forks `pool-holder` before its session begins (`src/core/pool/pool_holder.h`). So the executor of an application has one too, and no
command has to start it. The holder has its own session, name and arguments, so that a signal for the writer misses it.

- **A user's pool in memory.** After the writer's end, the holder stays until the snapshot is current, the pool is given up, or a newer holder exists. At the
  file's deletion or at `SIGTERM`, it ends the interrupted session and saves the snapshot. A command that finds the file missing requests a save and waits for
  the result, through locks of the snapshot directory.
- **A pool process's file on a disk.** After a kill, the holder synchronises the file, records any error, and exits. The executor of a `file` pool needs none,
  because each node has the file open.

## Options

| Option | Why not |
|---|---|
| Check the free space before the stop | The space can vanish after the check, a quota or an I/O error passes it, and it does nothing for a kill |
| The writer copies the deleted file back into `/dev/shm` | It needs the memory twice, and the next logout deletes the copy. Linux cannot link a deleted file again |
| A process that `up` starts, like the supervisor | A pool that only applications use would have none |
| Commands open the holder's descriptor in `/proc` | The executor is not dumpable, and may be in another PID namespace |
| A socket for requests | It needs an inode on the full disk, or an abstract name that any user can take |
| The holder repeats a failed save every second | Each attempt fills the disk |
| `syncfs` after an interrupted session, for write errors | It waits for all dirty data of the file system, reports other files' errors, and one other `syncfs` consumes the evidence |

## Costs

One more process for those pools. That of a pool in memory wakes ten times a second. Under systemd, the restart of a killed pool process with a `pool.file` on a disk
waits for the write-back of its dirty pages. A write error after a kill now fails the stop until `restore`, even if the pages are still cached, as any other write error does.
