# A mount was never restored after its password had been replaced

**Found by** the test of registries and images, a model-run test. A mount's authentication file got a new password,
and then the node lost its tables, as in a power loss. Every attempt to restore the mount sent the old password.

**Cause.** Rebuilding a tree, and `prefetch`, downloaded a lost layer table with the credentials of the pull only.

**Fix.** Both try what a refetch of the same tenant tries: the authentication file, later pulls, credential helpers
and other repositories. A credential helper can now be cancelled, so that a blocked one does not delay a node's start.

**Test.** `test_mount_is_restored_with_current_credentials` and the test after it.

**Cost.** A failing rebuild takes longer, because it tries each source. While no credentials work, each retry still
sends the expired ones.
