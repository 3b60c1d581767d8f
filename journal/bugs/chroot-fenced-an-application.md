# An application that called `chroot` was fenced for ever

**Found by** the test of the rack directory's fixes, a model-run test. It was a regression; 0.2.0 did not have it.

**Symptom.** Within 100 ms of `chroot`, every call of a joined application failed with `fenced`.

**Cause.** `PoolWatch` took `ENOENT` for the pool's path as proof that the file was deleted.

**Fix.** The watch records the root directory in which it resolved its paths, and ignores them under another root.
A descriptor of the pool's directory would have kept the watch working, but it lets a process escape from its root,
and keeps the memory of a detached pool.

**Test.** `test_replaced_pool.py::test_application_is_not_fenced_after_chroot`.

**Cost.** After `chroot`, an application does not notice that its pool file was moved or deleted by hand, as in 0.2.0.
