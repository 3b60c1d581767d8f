# A teardown in id order prevents a smaller pool

**Found by** the review of the fixes, a model-run test. It is a cost of [the checks against a second pool](retired-devices-started-first.md), and open as S25.

**Symptom.** `down` ran on five machines in id order, 6 s apart. An operator's etcd then prevented a pool on the first three. With private members, a fifth
device that had only been stopped later ended the new pool's devices, and their error first advised `down`, which would have deleted the pool in use.

**Cause.** Repairs move every replica to the last devices during the teardown. That map equals one of a pool whose first devices have failed in turn, where a
new pool would split the rack.

**Change.** The checks stay, because the bug that they prevent makes saved keys read as absent. The error now names first how to keep the pool.

**Test.** `test_smaller_pool_is_created_after_a_teardown_in_id_order` is an expected failure.
