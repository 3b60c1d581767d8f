# `run` turned a read error of its standard input into the end of the input

**Found by** the test of the containers' fixes.

**Symptom.** After a reset of the connection that was its standard input, `run IMAGE -- cat` printed truncated data
and exited with 0.

**Cause.** The copying thread had no status.

**Fix.** `run` reports the error, and exits with 1 in place of 0. A terminal's hangup, the write-only descriptor of
`nohup` and a listening socket remain an ordinary end.

**Test.** `test_read_error_of_standard_input_is_an_error` in `tests/system/test_container_streams.py`.

**Cost.** `run` reads ahead, so it also reports an error in input that the container never reads.
