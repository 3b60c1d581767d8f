# Two commands ran under one lock when the pool was replaced

**Found by** the review of the journal.

**Symptom.** A command held a lock on a paused node. After `down` and `pool`, a second command started within 0.13 s, and the
first ran for another second.

**Cause.** The next holder waits for an extension that is recorded in the pool, and a new pool has no such record.

**Fix.** Two parts, because neither side always knows of the other.

- `rackpool lock` treats a pool without the canaries of `lost-lock-memory.md` as one whose extensions are unknown, and waits
  for one extension. That covers a pool that is replaced in any way, also from another machine.
- `down` waits for one extension before it finishes deleting a pool that has an extended lock. That covers the library's
  `Lock::extend`, and a new pool with a shorter `renew_deadline`.

Rejected: making every `acquire_lock` of a new pool wait. It would break the timeouts of programs that never extend a lock,
and such a call inside a read section could only fail.

**Tests.** `test_new_pool_waits_for_the_extensions_of_another_pool` and
`test_down_waits_for_the_extensions_of_the_pool_that_it_deletes`, in `test_lock_records.py`.

**Cost.** The first `rackpool lock` of each pool takes 1.5 s, also after an upgrade or a `restore`. `down` takes 1.5 s longer if
a failed holder has left an extension.

That wait ignores `--timeout` (`test_first_lock_of_a_pool_returns_within_its_timeout`, which is expected to fail). Writing the canaries when
the pool is created, so that the wait counts from its first epoch, was tried. Two commands then overlapped in
`test_new_pool_waits_for_the_extensions_of_another_pool`, because a pool can be created before the one that it replaces stops. Failing at
the timeout would refuse a free lock.

No other fix exists. In those two tests the new pool, its rack directory and its nodes are in the same state, and only an unrelated pool differs.
So for a timeout below one extension, `lock` must do the same in both: succeed, which overlaps two commands in one test; fail, which skips a
command whose lock is free in the other; or wait. Only the wait gives no wrong answer.

## A pool that vanishes

If the file was deleted by something else, `down` could not read its extensions and did not wait, so `acquire_lock` in the next pool succeeded at once.
Every command that gives up a rack's missing pool now waits for 2 s, the default lease. That covers `down`, and a pool process or node that replaces a pool in memory.
`test_acquire_lock_waits_for_the_extensions_of_the_racks_vanished_pool` shows it. It costs 2 s in that case, also after a reboot that the rack directory survives.

A new pool in another rack directory, or one from `create_pool`, could not tell that it replaces anything. Each `Lock::extend` now first writes the pool's path to a record in
`/dev/shm`, which a release removes. `create_pool` waits until 2 s have passed since the last extension of each pool whose file is missing. So an unrelated rack delays a creation only in the 2 s
after its pool has gone with an extended lock. Each extension also opens and writes that record. `VanishedPoolTest` shows it.

| Option | Why not |
|---|---|
| Every new pool's `acquire_lock` waits at first | In the first 1.5 s of every pool, free locks would exceed their timeouts, and fail inside read sections |
| `create_pool` always takes 1.5 s | It would also cover other machines, but a start takes 40 times as long, to protect a lock of what is by name another rack |
| The first `extend` waits | A `Lock` does not know whether its thread is in a read section, where that wait fences the node |
| Each node blocks the recorded names when it joins | It was written and discarded. It misses the nodes of other machines, and an unrelated rack's lock of the same name times out |
| The record is on a disk, where a logout does not delete it | A write could wait for that disk, and let the lock end |

**Longer extensions and several devices.** The record at first lacked the extension's length, so that no rack could block the user's other pools for long. A second reader found that an
extension never exceeds 6 s. The record now has it, and the creation of a root shard waits too. A creation can thus wait for up to 6.5 s. The expected failure for a long extension required that
`acquire_lock` fail, even after the extension. `VanishedPoolTest.LockWaitsForALongExtensionOfADeletedPoolInAnotherDirectory` replaces it, and requires that the grant follow the extension's end.

**What remains (V1).** The new pool is created on another machine or by another user than the holder's, or before the old one vanishes. The holder's rack directory had no `pool` link, or a logout
deleted the record. Without a record, only an unconditional wait would help. A directory that all users share would let any user delay every other's pools.

No wait is a complete fix. A new pool has the same state whether an unrelated pool exists or vanishes later. If it vanishes
after the wait, its holder's extension overlaps the new holder all the same. To exclude that, every grant would have to ask every other pool, on any machine.

`KnownPoolFileIssueTest.LockWaitsForTheExtensionOfAPoolThatVanishesAfterItsCreation` is expected to fail.
