# A new start used the unverified tree of a replaced signer

**Found by** a model-run review of the code.

**How it showed.** A node restarted with another key for the repository, while a fill was pending. The next pull logged that it ignored the index, and still started on that index's tree.

**Cause.** `find_running_fill` matched a restored fill by tenant, repository and manifest alone.

**Fix.** It also verifies the fill's statement with the current keys, which costs one signature check. Running containers keep their tree until the verdict, because a routine change of keys must kill none.

**What remains.** From the code: a pod that starts without a pull still uses its namespace's unverified record.

**Test:** `LazyStartTest.StartAfterAKeyChangeIgnoresThePendingTreeOfTheOldSigner`.
