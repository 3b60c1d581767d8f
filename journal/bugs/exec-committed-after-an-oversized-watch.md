# `EXEC` committed after an oversized `WATCH`

**Found by** the test of the gateway, a model-run test.

**Symptom.** After a `WATCH` with a key of 2 MiB had failed, `EXEC` overwrote another client's value.

**Cause.** The parser refuses an oversized request before its command is looked up, so the watch never counted as failed.

**Fix.** The parser keeps the name of an oversized request. If that is `WATCH`, or has not arrived yet, the next `EXEC` aborts.

**Cost.** None.

**Test.** `test_exec_aborts_after_an_oversized_watch`.
