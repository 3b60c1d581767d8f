# An interrupted first start on NFS left an unusable pool file

**Found by** a model-run test of the operator's tools.

**Symptom.** On a file system without `O_TMPFILE`, every start after an interrupted first one refused the pool file, until it was deleted.

**Cause.** There the file was formatted under its final name.

**Fix.** It is formatted as `FILE.rackpool-new-RANDOM`, and linked to its name once it is durable. The next creation deletes such
leftovers. Without hard links, the name is reserved by an empty file just before a rename.

**Test.** `test_failed_first_start.py::test_interrupted_first_start_without_o_tmpfile_can_be_repeated`, with `EOPNOTSUPP` injected by strace.
It has not run on NFS.

**Cost.** With neither `O_TMPFILE` nor hard links, a kill between those two calls still leaves an empty file.
