# `rackpool run` exited with 0 after losing output

**Found by** the test of users' reports.

**Symptom.** `rackpool run IMAGE -- cat /data > FILE` on a full disk left 8,192 of 30,000 bytes, no message and exit code 0.

**Cause.** A foreground `runc run` gives the container pipes, copies them, and ignores the errors of that copy.

**Fix.** runc starts the container detached, and `ContainerStreams` does the copying. After a write error it closes the
container's pipe or hangs up its terminal, so that the writer fails too. `run` reports the error, and exits with 1 if
the container's code was 0. `EPIPE` is no error, as for `yes | head`. Standard output and error share one pipe if they
are one file, which keeps their order.

Rejected: passing the real descriptors to the detached runc, which needs no copying. runc's `fixStdioPermissions` gives
each of those files to the container's user, and the container could open its input for writing through `/proc/self/fd/0`.

**Tests.** `test_lost_output_is_an_error` and `test_container_gets_no_file_of_the_host`, in `test_container_streams.py`.

**Cost.** Three threads in `run`, in place of a runc process for the container's lifetime. As before, `run` reads
standard input ahead, so a container that ignores its input still consumes some.
