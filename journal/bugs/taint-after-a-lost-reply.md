# A healthy node kept its taint after a lost reply

**Found by** the test of the connectors.

**Symptom.** The API server applied the taint, but kubectl timed out. The taint stayed for 52 s after the node had recovered.

**Cause.** The service took a failed command to have changed nothing.

**Fix.** After a failure the applied state is unknown, so the next check reads the node again.

**Test.** `test_taint_is_removed_after_a_lost_reply` in `test_health_faults.py`.

**Cost.** None.
