# Recovery, and the Spin models

## Who recovers

Giving each failed node to its successor spreads the adopted segments, but 250 simultaneous failures
would then scan the index up to 250 times. The ticking node adopts everything with one scan, and is
also where sparse segments are merged. The price is 16 bytes of private memory per adopted object on
one node.

## A recovering node that fails

Torture measured 2,015 and 2,021 ms from a failure to its rollback, against a promise of 2 s:

```
0.0 s  A fails
1.0 s  B revokes A, claims its segments, and fails
2.0 s  C revokes B, and only then scans
```

The wrong assumption was that rolling back needs ownership. Clearing a tentative slot is safe for
anybody, so the next ticking node now does it at once for all unscanned segments, and a word in the
control region says how many revoked incarnations are rolled back. Only the return of space waits for
B's fence. The recovery thread also got real-time priority, below the lease threads.

## A joining node

A record left by the previous incarnation would look expired, and an empty one would need a timer
that restarts with each change of ticker. The attach therefore takes the first lease word as an
argument, so the record is valid from the moment the port counts.

## Two threads, one lock word

A lock word names only the node. While the lock protocol was being written down, this turned up:
thread 1's tentative word is cleared by a rival, thread 2 writes the identical word, and thread 1
commits it without a valid reread. Attempts with one fingerprint now take turns within a node.
`locks.pml` with `SKIP_ATTEMPT_MUTEX` confirms the violation.

## The models

| Model | States | Variants that fail |
|---|---|---|
| `insert.pml` | 894,851 | 3 |
| `epochs.pml` | 13,422,261 | 9 |
| `adoption.pml` | about 37,000 | 5 |
| `locks.pml` | about 864,000 | 4 |

The first versions let inserters retry and readers loop, under breadth-first search, and did not finish
in 100 s. A retry is only another inserter, and two readers of one read each already cover a stamp that
one leaves for the other, so both loops went.

## Three ticking nodes in a row

One simulator seed in a million (40711270) missed the recovery deadline. With a tick of 42 ms, the
ticking node was cut off with the victim, its successor's clock stopped before it was cut off too, and
the third crashed just after the revocation. The three takeovers, of 3 to 6 ticks each, cost 200, 240 and
270 ms of the one second of slack. Long ticks now wait 2 to 3 intervals. No delay bounds an unlimited
series of such failures; promises.md says so.

## The scan's speed

With Tundra's load at 1,000 nodes, a recovery of an index of 4 million keys took 2,053 ms. The scan tested
each word for emptiness and then for its segment, and in a half-full table the first branch is a coin flip. It now
first lists, without a branch, the words that point into a segment under recovery. In the index benchmark, where
every key is adopted and so the filter saves least, the rate went from 42M to 59M slots a second; those
are single runs, hours apart. The same torture load then had a slowest recovery of 1,269 ms, but on 32 cores
instead of 20 and with a populated pool, so that gain is not the scan's alone. Several threads were not tried.

## A rejoin that postponed a fence

One of 600,000 seeds (73034800) missed the fence deadline by 1 ms. Two nodes were cut, and the ticking node's clock
had stopped, so the fence depended on another node's backup scan. One of the two rejoined just before that scan was
due. That raised the safe epoch, which counts as a sign that some node is scanning, and the whole delay began again.
The time for which the remaining record has been overdue now counts towards the new delay, down to a quarter of it.
Scanning at once was rejected: on a slow network the safe epoch always rises late, and all nodes would scan together.
The seed now fences 85 ms before the deadline, and 250,000 new seeds passed.
