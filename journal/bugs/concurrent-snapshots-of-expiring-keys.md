# Concurrent snapshots of expiring keys make each other fail

**Found by** the model-run review of the fixes to the core. It is open, as F27. It is a regression of [the fix of a wrong answer](snapshot-hid-a-renewed-value.md),
which stays because that bug was worse.

**How it shows.** A TCP rack has 4 nodes with 1 ms of delay. 8 connections repeat one `MGET` of 30,000 keys that expire over 60 s, and nobody writes.

| Build and load | `MGET`s in 25 s | Median | `TRYAGAIN` |
|---|---|---|---|
| With that fix, two runs | 50, 48 | 5.0 s | 11, 9 |
| An earlier build without it, two runs | 87, 84 | 2.5 s | 0 |
| One reader | 30 | 0.7 s | 0 |
| No key expires | 386 | 0.5 s | 0 |

Without a delay, 1 of 84 `MGET`s of 16 connections failed, and none of 4 connections. No answer was wrong.

**Cause.** `hide_overdue_values` discards a valid pass unless the call itself erases every overdue version. Concurrent readers race for the same versions, and can all
lose, each for a part of them. A snapshot then needs the tenant's one reservation, so the readers take turns. `Session::get_snapshot` has no deadline, and keeps repeating.

In the test's scenario, with five seeds, 33 to 44% of 8 readers' snapshots need over eight attempts, and none of a single reader's. With an experimental build that ignores
the conflict, and so allows the wrong answer, 1 to 8% do.

**No fix was attempted.** This code has had two wrong fixes, and a third could not have been reviewed. Two designs are untried:

- Only a conditional write that checked the expiry before the snapshot's time request can make hiding wrong, and it holds a read section until its commit. So a snapshot
  that, after a conflict, waits for a grace period between its time request and its last pass need not erase those very versions itself.
- A count of the puts that replace an expiring value could distinguish them from the erases of expired values. The conflict matters only after such a put.

**Test:** `KnownExpiryIssueTest.ConcurrentSnapshotsOfExpiringKeysSeldomTimeOut`, an expected failure.
