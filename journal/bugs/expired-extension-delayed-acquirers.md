# A dead holder's extension delayed acquirers that it did not concern

**Found by** the history check (a new node), and the test of the library (other locks).

**Symptom.** A node that had just joined waited 1.5 s for the lock of a holder that had died long before. And while a dead holder's
extension lasted, a lock of another name waited for it too, if it chose the same slot.

**Cause.** A node measured the age of an epoch only by its own observations, which begin at its join. A grant and its extension stay in their
slot after the lock word is erased, and the next acquirer took any grant in its slot for a conflict.

**Fix.** Epochs are at least `tick_interval` apart, so an extension has also ended once enough of them have passed. Publishing the ticker's
deadline was rejected: one more word that a stray store could advance. An acquirer that finds another lock's grant in its slot takes another slot.

**Tests.** `test_new_node_acquires_lock_of_long_dead_holder_at_once` and `LockRecoveryTest.ExtensionOfARevokedHolderBlocksNoOtherLock`.

**Cost.** None.

**Limit.** While no node runs, no epoch passes. The first node after such a pause still waits for the rest of the extension, because hosts share no clock.
The pool has the same bytes whether the holder was cut off an hour ago or a moment ago, and in the second case its command still runs. So no rule that reads only
the pool can grant the lock sooner.
