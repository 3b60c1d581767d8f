# A failed write-back left no evidence after a kill of the executor (partly open, D3)

- **Found by** a model-run review of the journal.
- **Symptom.** A write-back of a `pool.file` fails, the executor is killed before its next check, another program receives the error, and the kernel
  evicts the page. The stop succeeds, and the file lacks the write.
- **Cause.** Linux reports the error to each description that was open at the time, and otherwise only to the first that asks. Only executors asked.
- **Fix for `file`.** The node that replaces the executor asks on the description that it has had since its join, and records the error.
- **Fix for a pool process.** [A holder](../decisions/pool-holder.md) has the file open beside it. After a kill, it synchronises the file and records any error.
- **What stays.** If the holder, or every node of a `file` pool, is killed too, `fsync` reports nothing, and the disk's older page is consistent in itself.
  A second reader found that `syncfs` on a new descriptor still returns the error. But the kernel keeps one mark for the whole file system: another file's error
  would refuse an intact pool, and one `syncfs` of another program erases the mark. After that, a lost write and a write that was never made leave the same bytes and the same kernel state.
  Certain detection would need a checksum of every page outside the file, updated atomically with each store. Refusing every file
  whose writer was killed would break the promise that values survive that kill.
- **A further reading** confirms that nothing can be learnt afterwards, but the checksum is possible, so this is a cost and no impossibility. Lost objects already read as `corrupt`. For the words, one sum of
  hashes in the session record would do, verified only after a kill that left no holder. Each thread would have to record its pending change before each atomic, and every other writer of the file would have to
  maintain the sum: `resize`, the stop of a killed pool, the raising of tokens, and executors of 0.3.0, which cannot. One omission refuses an intact pool after a kill, which is worse than this issue. It was not built.
- **Cost.** One system call after each launch of an executor, and those of the holder.
- **Tests.** `test_node_reports_a_failed_write_back_that_its_killed_executor_missed` and `test_stop_reports_a_failed_write_back_after_a_kill_of_the_pool_process`;
  `test_stop_reports_a_failed_write_back_while_no_process_had_the_file_open` is a strict expected failure.
  `test_down_repeats_the_failed_writes_that_only_another_program_saw` now kills the holder too, which would otherwise see the error first.
