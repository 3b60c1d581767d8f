# `down` failed beside a paused keeper

**Found by** the review of the journal.

**Symptom.** With the mount keeper stopped by SIGSTOP, `down --force` failed after 10 s, and left the mounts and the pool.

**Cause.** Only the keeper's reply named its pid.

**Fix.** The keeper calls `listen` again, so that `SO_PEERCRED` names it, and `remove_mount` sends it SIGCONT. Killing it would lose the
namespace descriptors that the cleanup needs. A paused keeper of version 0.2.0 or older is still not found.

**Test.** `test_paused_keeper.py`.

**Cost.** None.
