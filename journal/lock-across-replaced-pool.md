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

**What remains.** `acquire_lock` does not wait for the extensions of a pool that disappeared without `down`.
