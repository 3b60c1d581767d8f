# A clean stop of the pool process fenced every node although a standby waited

**Found by** the test of clients' histories, a model-run test.

**Symptom.** On a native pool file with an index of 600 million keys, the takeover after SIGTERM took 3.4 to 5.2 s.

**Cause.** The stopping process synchronised the file and checksummed the index while it held the lock that the standby needs.

**Fix.** If a standby's heartbeat has changed in the last 0.5 s, the process releases the pool without that step. If no process claims the pool within
another 0.5 s, it claims the pool again and synchronises it. So the last pool process always does.

**Tests.** `test_standby_handover.py`.

**Cost.** A stop that coincides with that of the standby takes 0.5 s longer.
