# A failed start of the pool process left its file marked as in use

**Found by** the model-run test of the services' fixes.

**Symptom.** After a start on a busy port, or with too few descriptors, and a reboot, `up` refused a cleanly stopped TCP
pool.

**Cause.** These errors follow the in-use mark, and nothing restored the stop mark.

**Fix.** After any failed start of the TCP server, the process marks the file as stopped, unless it has another writer.

**Tests.** `test_start_on_a_busy_port_leaves_the_file_stopped`.

**Cost.** A failed start synchronises the file.
