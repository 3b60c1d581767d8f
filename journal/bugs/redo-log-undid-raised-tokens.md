# The redo log undid the raised tokens of a native pool file

**Found by** the model-run test of the operator's tools.

**Symptom.** A native pool file was stopped while an application took locks, and then copied. After the original had been used again, the copy
repeated the original's fencing token on another boot, in 4 of 12 attempts.

**Cause.** The first writer of a stopped file repairs its port words and raises its token counters. The pool process then repeated the last round
from the redo log, which a stop leaves valid. If that round had incremented a counter, the counter fell back. The same replay attached a port again
that `down` had detached, if the attach was the last round. `fence --pool-process` on a stopped file marked it as in use without raising its
tokens at all.

**Fix.** `RedoLog::flush_to_file` completes the last round and then zeroes the log's header. It precedes the repair and the raise, while the use
mark is pending, so the next writer repeats all three after a kill. It needs nothing from the release that stopped the file. `down` calls it
before it detaches applications, and `fence --pool-process` prepares a stopped file like any other writer. `restore` already zeroed the log, and
the conversion of format 2 zeroes it or writes a new file.

| Rejected option | Reason |
|---|---|
| Invalidating the log in `shut_down` | Earlier releases have left files with a valid log |
| Skipping the replay for a stopped file | `down` also marks the file of a killed pool process, whose last round may be incomplete |

**Remains.** If an earlier release's `down` detached a port whose attach was the last round, that round attaches it again. That incarnation has
executed no operation, so it holds nothing.

**Test.** The four tests in `tests/fabric/native_stopped_file_test.cc` fail without the fix. With it, the case that showed the bug repeats a token
in 0 of 12 attempts.

**Cost.** The start on a stopped native file makes one system call for each word and response of one round; not timed. The format is unchanged.
