# Replaying what a start reads

## Problem

With [EROFS mounts](layer-mounts.md) alone, the rack's first start takes about 4x the limit, which is
runc on cached local files. The container reads 384 MB in 2,500 small files and 450 mapped ranges, one
after another, and each 128 KiB costs it a round trip of about 100 us. Nine tenths of these bytes are
the same in every start, so other cores can read them while runc sets up.

Times are in ms, from an idle 32-core virtual machine with Linux 7.3, as medians of 3 to 5 starts. Equal
settings differ by about 10% between series, and by more between groups. The limit was 202 to 230.

## Gains, each by itself

| Change | Without | With |
|---|---|---|
| Replaying a trace, by file handle | 906 | 394 |
| Opening the files by path instead (between two series) | 368 | 335 |
| Large folios for long ranges | 335; second start 325 | 312; second start 239 |
| Waking a second FUSE worker after three waiting requests, not one | 347; no trace 872 | 312; no trace 797 |
| 16 replay threads and 16 workers, not 8 and 8: when the replay ends | 206 | 139 |
| Batches of 4 MiB whose ranges take turns, not one range at a time. The difference is within the noise | 315; p99 under load 922 | 292; p99 under load 833 |
| Trimming the kernel's read-ahead from a new trace: MB read for 384 | 536 | 466 |

| Tried | Result |
|---|---|
| Synchronous direct reads | 466 against 411 to 471 in that series. They would also multiply the retry timeout by the number of requests in a window |
| Spinning for 0, 400 or 1,000 us before `poll`, not 100 | 435, 323 and 359, against 394, 312 and 394. Longer spins cost 75 to 90 ms of processor time |
| 6 threads, 6 workers and 20 us of spinning, to save processor time under load | It saved 6%, and the p99 rose from 833 to 1,040 |
| Not waiting for a batch before the next | 466 against 386 to 451 in that series |
| Reading all metadata ahead through the image file | 394 against 456, which was noise. A profile showed the same waits: since Linux 7.3, EROFS caches metadata apart from its backing file |
| `RWF_NOWAIT` reads to get large folios | The calls never appeared in a profile, and the pages stayed single |

By path: a profile showed half of the container's processor time in `openat`. The limit's layers have
cached directory entries, and a file handle warms only the inode. An overlay of the replay's own warms
exactly the entries, also the missing ones, that the container's overlay will look up.

Large folios: `POSIX_FADV_WILLNEED` reads single pages, and EROFS sends 16 folios in a request. Only a
sequential reader gets larger ones, so the replay acts as one with `sendfile`, and stops two windows early.

## Where a first start's time goes

This container runs a shell and reads the common and the differing part separately.

| Step | Limit | First start | Second start |
|---|---|---|---|
| The command, and the manifest request | | 7 | 7 |
| Copying 20 MB of tables | | 10 | |
| Mounts | | 6 | 1 |
| runc, the shell and a first program | 53 | 90, beside the replay | 55 |
| The common 346 MB | 129 | 144 | 135 |
| The differing 38 MB | 20 | 79 | 89 |

The misses alone thus put a start at 1.3x. For each 128 KiB the node spends about 65 us on the pool's
simulated cache, the checksum and the kernel's copy, and the container about as much on allocating
pages and on being woken. Only a mount that maps the pool itself avoids those.

## Processor time

The first measurement was 3.3 s for a start, 12x the limit. Of that, 2.2 s was the kernel's `memcpy`
into pages that the virtual machine had never touched; on reused memory it is 60 to 170 ms. The limit
allocates nothing, so it never pays this. What remains is about 1.3 s:

| Part | ms |
|---|---|
| FUSE workers: 180 for copies and checksums, the rest for about 13,000 requests and their wake-ups | 510 |
| The replay: lookups, and allocating and charging pages | 400 |
| The container | 260 |
| Tables, including the layer tables that each node keeps for refetches | 60 to 130 |

At 11.1 starts/s that is 14 cores, beside the index load, on a machine that stands for a whole rack.
The p99 under load and faults was 833 against the limit's 308 in one run of 95 starts, or 2.7x, where
the target is 1.5x. Real programs compute more for each byte: the first starts of Python with SciPy, of
a JVM and of PostgreSQL took 1.11x, 0.99x and 1.08x the limit.

## What a trace holds

The node sees only misses. A replayed range causes no request, whether or not it is read.

| Option | Verdict |
|---|---|
| Add every start's misses | Each start adds its differing tenth, without bound |
| Keep the first trace for ever | Never follows a change, and a first `run IMAGE true` would stay |
| Record a start without a replay now and then | Each is a 4x start, which the p99 would show |
| Add what two starts in a row miss, and withhold 1 range in 61 to test it | Chosen. It costs 1.6% more misses |

Only the first container of a tree is recorded, because later ones miss exactly what is not common. A
file is named by a hash of its path, and else of its first page. Contents alone would lose the small
files whose shared page changed because of a neighbour.

## Mistakes

- A 128 KiB `thread_local` buffer in the replay made the node fail with "cannot serve metrics": the
  HTTP server's threads have 100 KiB stacks, and the node links the same object file.
- On a busy machine that returns free memory to its host, every setting looked the same.

## Pods, scans and concurrent replays

Three situations defeated the design above. After an init container, 3.5 of the main container's 33 MiB
were replayed, because only a tree's first container was recorded. One container that read its whole
image made later starts load 992 MB for 21 MB, because a trace took any large set of misses at once and
shrank by 1/61 for each update. And all replays of a node shared one queue.

| Change | Why |
|---|---|
| The first eight containers of a tree are recorded, each for 60 s | A pod has several. Nothing identifies a pod for `rackpool run`, so the rule is statistical |
| A later container's misses are accepted only if a quarter of them repeat | The union of eight replicas' differing reads overlaps the previous union by about 16 MB, which by calculation settles at 1 GB of unused ranges |
| Only a trace that no start has confirmed takes misses at once, and never half of the image | A scan is then a candidate, which the next start discards. An image that is always read whole needs two unrecorded starts |
| Three samples in a row that are mostly unused discard the trace | This covers an unusual first start that is no scan |
| The sample is withheld at the replay, and only by a start that will update the trace | Every start paid for it before, though one in a hundred reported. A range also keeps its position in the order now |
| Each tree has its own queue and threads in the replaying process | One tenant's 1.6 GB delayed another's start |

A mistake: the replay's threads now end with their queue, and the node recognised a replay's request by
its thread. Requests that outlived their thread were fetched from the registry, which
`test_replay_fetches_nothing_from_the_registry` caught. No program waits for such a request, so it fails.

## Recordings that last ten minutes

Each store is computed from the trace that its start replayed. One late miss of an old container
therefore replaced a complete trace with an old one, and could bring a discarded trace back.

| Option | Verdict |
|---|---|
| Apply the misses to the current trace | Two nodes that store in turn would each confirm their own candidates, so one scan would be replayed |
| Never store after another start has | Of two simultaneous first starts, the shorter one would win |
| Store then only if the update adds more blocks than the current trace has | Chosen. It costs one read of the trace for each store |

A pull for a pod begins a recording too. If no container followed, that counted as an unused sample, and
three such pulls discarded the trace. A recording without a container now stores nothing.

The lookups needed two bounds. Each process that waits for containerd's overlay has an inotify instance,
of which root has 128 by default, and 31 new snapshots had 31 such processes: now at most 8. And 600 files
with long paths gave a list of 2.3 MB, which each start would look up outside its cgroup: now 1 MiB.
