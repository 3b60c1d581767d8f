# A killed `restore` lost own quotas and a grown node count

**Found by** the model-run test of the operator's tools.

**Symptom.** After a `SIGKILL` at about 10 of its 45 writes, the repeated `restore` exited with 0, but a tenant's quota was gone, and sometimes the
pool had its first node count again.

**Cause.** The restore zeroed all control words, and then wrote these back from its memory.

**Fix.** It zeroes only the ranges between those of `list_kept_ranges`, and overwrites the tenant table and the size words in place. The pool's time
and the signal that starts the sweep of expired values are kept too.

**Cost.** None.

**Test.** `test_restore_keeps_quotas_and_node_count_after_a_kill_at_each_write`.
