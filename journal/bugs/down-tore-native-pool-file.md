# `down` beside an application tore a native pool file

**Found by** the test of the operator's tools. It was a regression of the change that made `down` fence applications.

**Symptom.** After a plain `down` with an application attached, the file was refused as torn after a reboot, and so was any copy.

**Cause.** The pool process stored its checksum, and `down` then detached the application. That changed a port word, which the checksum covers.

**Fix.** `down` verifies the file and takes the pool process's lock, which marks it as in use. After the detachment it stores a new checksum. A file that
fails the verification gets no mark, so a torn one stays refused. Detaching before the pool process stops was rejected, because it may have stopped earlier.

**Test.** `test_down_with_pool_file.py`: `test_native_file_matches_its_checksum_after_down_beside_an_application`.

**Cost.** In that case `down` synchronises the file again, and a pool process of another rack directory cannot start meanwhile.
