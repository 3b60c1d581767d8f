# A failed write-back left no evidence after a kill of the executor (partly open, D3)

- **Found by** a model-run review of the journal.
- **Symptom.** A write-back of a `pool.file` fails, the executor is killed before its next check, another program receives the error, and the kernel
  evicts the page. The stop succeeds, and the file lacks the write.
- **Cause.** Linux reports the error to each description that was open at the time, and otherwise only to the first that asks. Only executors asked.
- **Fix for `file`.** The node that replaces the executor asks on the description that it has had since its join, and records the error.
- **What stays.** If no process had the file open, as after a kill of a TCP pool's process, `fsync` reports nothing, and the disk's older page
  is consistent in itself. Certain detection would need a checksum of every page outside the file, updated atomically with each store. Refusing every file
  whose writer was killed would break the promise that values survive that kill. Neither was tried.
- **Partly fixable.** A second reader found that the kernel does keep a trace: `syncfs` on a new descriptor returns the error. It also reports other
  files' errors, and another program's `syncfs` can consume it. No fix with it was tried.
- **Cost.** One system call after each launch of an executor.
- **Tests.** `test_node_reports_a_failed_write_back_that_its_killed_executor_missed`;
  `test_stop_reports_a_failed_write_back_while_no_process_had_the_file_open` is a strict expected failure.
