# Container start and file walks through FUSE

The FUSE tree that this entry tunes was replaced by [layer mounts](layer-mounts.md). The spinning and
the read-ahead across files remain.

## Problem

A container from an image in the pool is to start within 1.5x of runc on a warm local directory. The
first version took 1.8x on a node that had never seen the image, and reading every file took 4x.

All figures are from an idle 32-core virtual machine unless they say otherwise. The image has 1.7 GB
in 75,759 files, and the container starts Python and imports five modules.

## Where a start's time goes

The first guess was FUSE round trips. It was wrong: a start makes only 372 requests (118 lookups, 113
`getxattr`, 103 reads of 15.7 MB in all), and a second start, which makes none, still took 1.4x.

| Part | Time |
|---|---|
| runc and Python, as on a local directory | 100 ms |
| Two registry requests, and the tree's copy to the node | 24 ms the first time, about 10 ms later |
| FUSE requests | about 30 ms |
| Unmounting overlayfs and deleting the bundle | 10 to 30 ms on ext4 (loaded machine) |
| Starting `rackpool`, its mount namespace and overlayfs | about 6 ms |

overlayfs asks for `trusted.overlay.metacopy` once per file. Answering `ENOSYS` would stop that, but
for the whole mount, and file capabilities would stop working. It stays.

## Settings, one at a time

Times in ms: the median first start of 13, and one run of each walk. Each group is one series; equal
settings differ by up to 40% between series, so compare only within a group.

| Setting | First start | Stat all | Read all | Read all, 8 processes |
|---|---|---|---|---|
| No spinning before `poll` | 179 | 2,351 | 11,623 | 3,609 |
| Spin 30 us | 173 | 1,974 | 11,085 | 3,482 |
| **Spin 100 us** | 179 | 1,773 | 10,754 | 3,998 |
| Spin 1,000 us | 174 | 1,326 | 6,729 | 2,643 |
| | | | | |
| Read-ahead 128 KiB | 182 | 1,335 | 7,192 | 2,830 |
| Read-ahead 512 KiB | 185 | 1,582 | 7,881 | 2,813 |
| **Read-ahead 2 MiB** | 164 | 1,342 | 6,780 | 2,678 |
| 512 KiB, `READDIRPLUS_AUTO` | 181 | 1,962 | 7,571 | 3,700 |
| | | | | |
| **Bundle removed in the background** | 172 | 1,452 | 7,137 | 2,783 |
| Bundle removed before the exit | 186 | 1,414 | 7,474 | 2,673 |
| Second worker woken for reads from 32 KiB (**128 KiB**) | 165 | 1,328 | 6,939 | 2,577 |
| Second worker never woken for a read | 173 | 1,463 | 7,591 | 2,787 |

The 1,000 us row is probably no gain: 100 us gave the same figures in the other two series, and the
first three rows ran while the freshly built image was being written back. Spinning does nothing for
a start and shortens the stat walk by up to a quarter.

Background removal, 2 MiB read-ahead, and reading the program's file while runc sets up, together and
alternately with the version before, three runs of 31 starts each:

| | Before | After |
|---|---|---|
| First start on a node, against local runc | 1.84x, 1.82x, 1.74x | 1.58x, 1.54x, 1.64x |
| Second start | 1.38x, 1.36x, 1.27x | 1.30x, 1.25x, 1.32x |

Reading the program early was not timed by itself. What remains is the registry's two requests, which
the tenant rule needs, and the FUSE requests for libraries and modules. The next step would be to
record what an image's containers read, and to replay that while runc sets up.

## Small files

Reading every file was the worst gap: 7.3 s against 1.9 s. A profile showed the server idle and the
reader mostly being switched in and out, twice per file. Only fewer waits could help, so the server
now reads ahead across files: after three consecutive files it has the next 64 read.

| Attempt | Result |
|---|---|
| `FUSE_NOTIFY_STORE` | Not built: it can wait for a page lock that a pending read holds (see `fuse-restart.md`) |
| A second process opens files by inode number with `open_by_handle_at` | No gain: 7.3, 7.6, 6.5 s before; 7.9, 8.1, 8.0 s after |
| That process opens them by path | 40,128 small files on a loaded machine: 4.2, 3.5, 3.0 s before; 1.5, 1.6, 1.7 s after. The reader's waits fell from 80,000 to 35,000 |

A trace of the requests explained the failure: 755 files were read ahead, and the reader sent exactly
755 lookups. Opening a FUSE file by handle expires its cached directory entry, so each saved read
cost a lookup. The test of the feature had passed, because it counted bytes and not requests.

The gain is for small files only. On the idle machine, reading all 122,595 files of a 6 GB image still
takes 14.6 s against 3.3 s, of which 3.3 s is the listing. The rest has not been profiled.

The stat walk stays at 3x to 4x. It waits for one `READDIRPLUS` after another and creates an inode per file.
