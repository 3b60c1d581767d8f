# A handover to the standby hid a failed write-back, or left a pool file that was refused

**Found by** the test of the lost-memory fixes, a model-run test.

**Symptom.** Both cases came with the fix in `clean-stop-blocked-the-standby.md`. After SIGKILL, the second is older.

1. If the volatile witness had been deleted, SIGTERM to the serving process ended the standby too, and the file needed `restore`.
2. If another program had seen a failed write-back first, the standby later marked the file as synchronised. A remount lost 100 of 100 values.

**Cause.** The stopping process closed its file description without a synchronisation. That description held the only writer lock, which validates an
in-use mark without a witness. It also held the pending write-back error, which the standby's new description does not report.

**Fix.** Before it releases the pool, the process recreates the witness and records write-back errors. If it cannot create the witness, it synchronises
the file itself. A process that takes over records the errors of the description that it has had open since its start.

**Tests.** `test_standby_handover.py`.

**Cost.** A few system calls per takeover.

**Limits.** By the code, a witness that is deleted between the release and the takeover still causes the refusal. An error is still lost if another
program sees it first and every process that had the file open is killed.
