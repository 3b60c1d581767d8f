# An export to a failing device exited with 0

**Found by** the second test of the operator's tools, a model-run test.

**How it showed.** A thin volume whose store was full received 1 MiB of an export of 3.6 MB.

**Cause.** Only an export to a named regular file was synchronised. A device, or standard output, reports a failed write only at `fsync`.

**Fix.** Every output is synchronised. Pipes and terminals refuse that, which is no error.

**Test.** `test_an_export_fails_if_its_device_fails_the_writes`.

**Cost.** `export - > FILE` waits for the disk.
