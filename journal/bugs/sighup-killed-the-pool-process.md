# SIGHUP killed the pool process before it marked its file

**Found by** the test of the operator's tools, a model-run test.

**Symptom.** After an orderly reboot, `up` refused the pool file of a `tcp` or `native` rack from a login shell.

**Cause.** systemd stops a session with SIGTERM and then SIGHUP. The pool process did not handle the second signal.

**Fix.** SIGHUP stops it cleanly, as it does a node, unless the signal was ignored at its start, as under `nohup`.

**Test.** `test_stop_before_reboot.py`: `test_sighup_stops_the_pool_process_cleanly`.

**Cost.** None.
