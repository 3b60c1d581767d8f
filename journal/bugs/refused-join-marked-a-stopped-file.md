# A refused join marked a stopped pool file as in use

**Found by** the test of the rack directory's fixes, a model-run test. It was a regression; 0.2.0 did not have it.

**Symptom.** Root ran `export` on another user's stopped rack, and was refused. After a reboot, `up` refused the file,
because it "was in use when the machine restarted".

**Cause.** The step that raised the fencing tokens also marked the file, and ran before the check of the file's owner
and before the writer's lock. The pool process had the same order.

**Fix.** The tokens are raised inside `mark_in_use`, which only an admitted writer calls. See
failed-start-tore-a-stopped-file.md.

**Test.** `test_stop_before_reboot.py::test_refused_join_does_not_mark_a_stopped_file`.

**Cost.** None.
