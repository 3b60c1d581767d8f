# An application without a main thread accepted a stale pool file

**Found by** the second history check, a model-run test.

**Symptom.** `up` refused an older copy as stale, but an application whose main thread had called `pthread_exit` read its values.

**Cause.** `/proc/self/fd` is empty in such a process. The error was ignored, so `FILE.progress` was looked up under an empty path.

**Fix.** The path comes from `/proc/thread-self/fd`, and a used pool file is refused if that fails. The creation of a
pool file had the same fault.

**Test.** `test_pool_witnesses.py::test_application_without_a_main_thread_refuses_a_stale_file`.

**Cost.** None.
