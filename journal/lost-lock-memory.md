# Lost memory in the lock tables let a second command start

**Found by** the review of the journal.

**Symptom.** After holes were punched in the lock words and the grants, a waiting `rackpool lock` started at once. The first
command ran until its next extension failed.

**Cause.** A free word, a free grant and a missing extension are all zero, like lost memory.

**Fix.** Before the daemon grants a lock to a command, it reads the extensions of the lock's two buckets. It waits for each
recent one that has no grant of another lock. The last extension of each line is a canary. If that is zero, the extensions
may be lost too, so the daemon sets every missing canary to the current epoch, and waits for that like any extension. The
first holder cannot extend its lock without its words, so its command is dead by then.

The canary is an extension because 0.2.0 ignores an old one. It reports any value in the words or grants as damage unless that
is zero or names an incarnation, so a nonzero free word needs a new pool format. If an older node clears a canary, the result
is one needless wait.

**Tests.** `test_lost_lock_memory_starts_no_second_command`, in `test_lock_records.py`.

**Cost.** Two more round trips for each `rackpool lock`, and none for the library. The first `rackpool lock` of a pool reads the
extensions, 256 KiB by default, and waits 1.5 s.

**What remains.** `acquire_lock` still succeeds after both words of a held lock are lost. The first holder gets `corrupt` from
its next call, and has the lower token. No wait can help a holder that never extends, so this needs the new format.
`test_lost_lock_memory_gives_no_second_application_the_lock` is expected to fail.
