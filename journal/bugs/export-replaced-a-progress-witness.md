# An export replaced the progress witness of a pool file

**Found by** the model-run test of the fixes to the operator's tools.

**Symptom.** `export POOL_FILE.progress` exited with 0, and removed the counter by which a stale pool file is recognised after a reboot.

**Cause.** The command protected only the pool file itself.

**Fix.** It exits with 2 if the resolved path is that of a pool file plus `.progress`.

**Test.** `test_export_refuses_to_replace_a_progress_witness`.

**Cost.** None.
