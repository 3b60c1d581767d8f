# A consistent export

## Problem

An export was a scan, so beside transfers every restored ledger had the wrong sum. It had to hold all or none of each
atomic publish, succeed under a steady stream of them, still stream, and keep its memory constant.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Fail if the commit count has changed | No backup of a ledger would ever succeed |
| Pause transactions for the scan | Up to 12 s at 100M keys, or as long as a pipe blocks. `put_atomic` times out after 2 s |
| Transactions save the old values in the pool | Doubles the index slots of the touched keys, and leaks them if the export dies |
| Transactions log their keys as pages | Evicts images, and a missing record is either an eviction or a crash |
| A ring or a dirty bitmap in the unused control words | 184 words: the ring overflows in 100 us, and at 100M keys each bit covers 8,500 of them |
| **The descriptors are the log** | They already name each new object, and a writer can leave one alone until it has been read |

The export registers as a follower, and reads again each key that a transaction has published. These amendments follow
the scanned values in the file. At the end it stops acknowledging, so that the descriptors run out and the amendments
converge. That needs neither a pause word nor an abort.

An amendment may erase its key, so it needs the key's name, which is only in an object that may already be replaced.
The follower therefore holds a read section, whose epoch it advances at each poll. This is the one section in which
RackPool allocates and writes a file, and on purpose: a follower that stalls must be cut off so that transactions
continue, and the lease already does that. Reading the objects unprotected would need a heartbeat, and fail whenever a
segment was reused.

## Results

5M keys of 8 bytes, three threads of transfers, one run each on a busy machine:

| Accounts in use | Export | File | Transfers/s before, and in the export's half second | Longest `put_atomic` |
|---|---|---|---|---|
| None | 0.39 s | | | |
| 1,000 | 0.47 s | 135.0 MB | 1,198,000 and 476,000 | 7 ms |
| 5M | 0.37 s | 136.6 MB | 990,000 and 336,000 | 36 ms |

No transfer failed, and both restored sums were right.

An export's peak private memory, one run each, to `/dev/null`:

| Keys | Alone | Beside two threads of transfers | Longest `put_atomic` |
|---|---|---|---|
| 1,000 | 3 MiB | 5 MiB | 7 ms |
| 1M | 8 MiB | 14 MiB | 6 ms |
| 10M | 10 MiB | 14 MiB | 6 ms |
| 100M | 7 MiB, 2.3 s | 13 MiB, 2.5 s | 5 ms |

## A follower that is slow but alive

The lease cuts off only a follower that stalls. One that works through a backlog advances its section after each MiB,
and acknowledges nothing until it is done. With transactions of 16 MB, writers waited 0.53 s on a fast disk, and
nothing bounded that wait below their timeout.

| Option | Verdict |
|---|---|
| Acknowledge one descriptor at a time | The end of the export must still drain all of them |
| The export gives up after a time | It cannot know whether a writer waits, or for how long one has been overtaken |
| **A writer that has used three quarters of its timeout removes the follower** | No `put_atomic` outside a read section times out for an export, whatever the cause |

Half of the timeout was tried first. It coincides with the fence of a stalled follower, whose error then varied. A much
shorter wait would fail every export whose thread is descheduled, so a stopped export still delays writers for 1 s.

A removed follower is alive, so it checks its registration after each poll and before it acknowledges. The registration
has a serial number, because the next follower with that word may belong to the same incarnation.

Writing the temporary file inside the section was wrong after all: a disk that stalled for 1 s got the export fenced.
Another thread now writes it, from a queue of at most 128 MiB. Each block of 256 KiB waits up to 20 ms for the previous
one, which slows the writers down, so that the queue lasts about 10 s with small values.

## Torture's exports

Their cases were counted with those of batches. Counted alone, 8 nodes completed 8 to 16 in 20 s. Each checked one
group and hardly overlapped a publish, so none of 14 noticed `ignore_followers`. An export now checks all groups, and
pauses between its parts.
