# An application that outlived `down` left the pool file marked as in use

**Found by** the test of the rack directory's fixes, a model-run test.

**Symptom.** An application closed its session a second after `down`. After a reboot, `up` refused the file.

**Cause.** `down` waits only 500 ms for a fenced application to unmap the file. The application marked the file only in
a `leave` while attached, and through the rack's link, which `down` had removed.

**Fix.** When a link to a mapped pool is destroyed and its path no longer leads to the file, it verifies and marks the
file through the descriptor that it already has.

**Remains.** If the fenced application is killed before its node has closed the link, the file stays marked as in use. An `up` and
a `down` before the reboot mark it. `down` cannot mark it earlier: a fenced application's writer lock looks like that of a joining node which has
seen the in-use mark but not yet locked its incarnation. That node, also of a released version, would then write to a file that is marked as complete.

**Test.** `test_replaced_pool.py::test_file_opens_after_a_reboot_if_its_fenced_application_has_left`.

**Cost.** Two `stat` calls for each destroyed link. Closing the last session of such an application waits for the disk.
