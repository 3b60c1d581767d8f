# A new start used the unverified tree of a replaced signer

**Found by** a model-run review of the code.

**How it showed.** A node restarted with another key for the repository, while a fill was pending. The next pull logged that it ignored the index, and still started on that index's tree.

**Cause.** `find_running_fill` matched a restored fill by tenant, repository and manifest alone.

**Fix.** It also verifies the fill's statement with the current keys, which costs one signature check. Running containers keep their tree until the verdict, because a routine change of keys must kill none.

A pod that started without a pull still got that tree, from its namespace's unverified record. The snapshotter now makes the same check for a snapshot that has no tree yet,
and otherwise waits for the verification. It also waits for a record of 0.3.0, which has no statement.

**Tests:** `LazyStartTest.StartAfterAKeyChangeIgnoresThePendingTreeOfTheOldSigner` and `test_new_container_waits_for_the_verification_after_a_key_change`.
