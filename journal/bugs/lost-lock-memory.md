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
is zero or names an incarnation. If an older node clears a canary, the result
is one needless wait.

**Tests.** `test_lost_lock_memory_starts_no_second_command`, in `test_lock_records.py`.

**Cost.** Two more round trips for each `rackpool lock`, and none for the library. The first `rackpool lock` of a pool reads the
extensions, 256 KiB by default, and waits 1.5 s.

## The library

`acquire_lock` still succeeded after both words of a held lock were lost. No wait can help a holder that never extends.

| Option | Verdict |
|---|---|
| Nonzero free words, and `corrupt` for a zero | Needs a new format, because 0.2.0 nodes write zeros. The bucket would be unusable until `restore` |
| Fence every node that holds a lock | One stray store into a canary would fence them all |
| Holders verify their locks periodically | Exclusion would depend on a timer, and an idle holder would pay for it |
| **A canary among the grants, and holders store their words again** | Built |

**Fix.** The last grant of each line is never zero. An acquirer loads it with the other grants. If it is missing, the acquirer raises
a signal, and each node's agent stores the words of the locks that it has in private memory. Two grace periods prove that every
unrevoked node has done so, and one extension covers the revoked ones. Only then does the canary become valid.

A zero therefore costs a wait and never an error. So a pool of 0.2.0 needs no conversion: its first `acquire_lock` sets the canaries.
They name a revoked incarnation there, whose grants 0.2.0 ignores. Reserving the last slot was rejected, since it lowers the capacity.

**Tests.** `LockRecoveryTest`, and `test_lost_lock_memory_gives_no_second_application_the_lock`.

**Cost.** No round trip. Each renewal loads one more word, and each lock takes a node of a private map. The first `acquire_lock` in a pool
of an earlier release waits 1.5 s, and inside a read section it fails with `timeout` for that long.

**Limits.** A node of 0.2.0 does not store its locks again. Two separate stores that zero exactly a lock's word and its grant leave the canary intact.
