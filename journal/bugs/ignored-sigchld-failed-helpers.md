# A credential helper failed if SIGCHLD was ignored

**Found by** a model-run test of the earlier registry fixes. The pull reported a timeout.

**Cause.** The kernel reaped the helper, so `waitpid` failed. Only `run`, `lock` and the rack commands reset the
signal.

**Fix.** `rackpool` resets it when it starts.

**Test.** `test_credential_helper_works_if_sigchld_is_ignored`.

**Cost.** None.
