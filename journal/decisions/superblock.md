# One superblock and one generation record

## Problem

Seven mechanisms decided whether a pool file was whole and current: a use mark, a control checksum, a witness in
`/dev/shm`, `FILE.progress`, the inode and its ctime, write-error files, and a scan for files of 0.1.0
([pool-rollback.md](pool-rollback.md)). Any node could be the last writer, so each had races of its own, and
`rackpool sync` covered the last writer's death. Twelve known issues remained. Among them, an older copy was served if
`FILE.progress` was rolled back with it, a torn copy was served on tmpfs because its inode was trusted, and a new pool's
tokens could be lower than an earlier pool's.

## Options

| Option | Verdict |
|---|---|
| The live pool is always in memory, and `pool.file` is a snapshot of its last stop | Rejected on paper. A power failure would lose every write since the start, where `restore` now salvages nearly all |
| The record in the rack directory | Rejected on paper. `down` removes that directory, root's default is on tmpfs, and two racks can use one file in turn |
| The record beside the file | That was `FILE.progress`. A snapshot of the directory or the file system rolls it back too |
| The record in `$HOME` | Rejected on paper. System users have no home, and root must find a user's record without that user's environment |
| The record in `/var/lib` for root and `/var/tmp` for others, named by a random instance id | **Built** |
| A counter of rounds in the same record, mapped | Rejected; see below |
| That counter in a second file in `/dev/shm`, which exists only during a session | **Built** |

The plan was a single record. But a killed executor must be resumed at once, and only a counter that follows every round
tells its file from a copy that was taken one acknowledged put earlier. A probe stored into a mapped page every
millisecond for 8 s:

| File system of the page | Longest store |
|---|---|
| tmpfs, three runs | 0.21, 0.39 and 0.53 ms |
| ext4 on a loop device, beside `dd` of 500 MB and `sync` in a loop, three runs | 2.7, 3.9 and 5.8 ms |
| The same ext4, frozen for 2 s, one run | 2,159 ms |

Load alone cost less than expected. But a frozen or hung root disk would stop the executor of a pool in memory, and with it
every lease. The session record also replaces the write-error files.

## Design

A session of the executor changes the superblock from `clean` to `starting`, `in_use` and `clean` again. A clean file
opens if both copies are equal, its control words have their checksum, and no record knows a later generation. A file in
use opens only in the same boot, with a session record whose round count it has reached.

- **Every open of a clean file verifies the checksum.** The cache by inode and ctime is gone, and with it the torn copy that
  it accepted. `up` and the executor each read the index once; nodes that join a served pool read none of it.
- **A missing record accepts a clean file,** which must open on another machine.
- **Tokens.** The record and the superblock hold a bound, which a session raises to the clock, and by at least a quarter
  of the elapsed nanoseconds, after 1, 2, 4 and at most 60 s. The first version reserved 10^10 tokens in advance instead.
  That put the tokens ahead of the clock, so a copy on another machine repeated them, which an existing test showed.
  New, restored and restarted pools begin above every bound on the machine. Reading the counters instead was rejected,
  since one damaged pool would then raise the tokens of all later ones to an overflow.
- **Write errors.** The executor asks for them every second, and `status` and `check` report them. It then locks the pages
  that it has mapped, because a page whose write-back failed is clean and could be evicted. After a kill nobody may have seen
  an error, so the stop of such a session writes the whole pool again.
- **Root acts on a user's records directly,** without following links there. Switching to the user's ids needed the group
  database, and failed for groups that it lacks.
- **Obsolete records.** The earlier rule guessed from device numbers whether a missing path was deleted or unmounted. Now the
  256 latest records without a file stay, whatever the reason.

For growth, the header's geometry decides where the trailer is, and a file may be longer than that. For several devices,
each file has its own instance id, superblock and records, and none of them is named by the pool id.

## What remains

- If the record is rolled back or lost too, as on another machine, nothing knows that a clean copy is old. Its tokens still
  start at the clock.
- If the executor is killed, another program consumes a write error, and the kernel evicts that page before the next stop,
  no evidence of the error is left.
- Each store into a mapped file can wait for its disk. That now stalls the one executor instead of single nodes.
