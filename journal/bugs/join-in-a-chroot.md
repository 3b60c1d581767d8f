# A join failed in a `chroot` without libraries

**Found by** a model-run test of the earlier fixes.

**Symptom.** On `file` without protection keys, the writer process did not start.

**Cause.** Its executable file needs the dynamic loader and the C and C++ libraries.

**Fix.** The library also contains a static executable file, which a node starts if the first fails. Using only that one would take
1.4 MB of memory for each node, and fail under a small `RLIMIT_FSIZE`.

**Tests.** `test_application_joins_in_a_chroot_without_libraries`.

**Cost.** The library grows by 1.4 MB, and the build needs `libc.a` and `libstdc++.a`.
