# A failed start made a cleanly stopped pool file torn

**Found by** the test of the rack directory's fixes, a model-run test. It was a regression; 0.2.0 did not have it.

**Symptom.** After a reboot, `up` failed on a full `/dev/shm`. Every later `up` refused the file as torn.

**Cause.** The first writer raised the fencing tokens, which the checksum covers, before it replaced the clean mark.
The opposite order was wrong too: after a failure between the two steps, no writer raised the tokens.

**Fix.** `PoolFile::mark_in_use` writes the pending mark durably, raises the tokens through a `FilePreparer`, and then
writes the in-use mark. A writer that finds the pending mark repeats these steps. A file lock keeps other new writers
waiting. All three back ends take this path.

**Tests.** `test_stop_before_reboot.py`: `test_start_that_cannot_create_its_witness_does_not_change_the_file` and
`test_next_writer_raises_the_tokens_after_an_interrupted_start`.

**Cost.** None. A join of a file that is in use takes one file lock fewer.
