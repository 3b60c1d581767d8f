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
