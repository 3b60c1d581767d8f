# A closed standard stream became the pool file

**Found by** the test of the library, a model-run test of 0.2.0.

**Symptom.** `rackpool export FILE 2>&-`, or a log line of an application that had closed its standard
streams, overwrote the header of the live pool. The command exited with 0, and `up` and `restore` then
refused the file. Over TCP the bytes went into a TLS connection, and the node was fenced.

**Cause.** `open`, `socket` and `F_DUPFD` return the lowest free number, and the library kept it.

**Fix.** `reserve_standard_descriptors` puts a placeholder on each closed standard descriptor. Every program
calls it first, and the library calls it before it creates a descriptor (`ProcessLocalDescriptor`).

- Moving a new descriptor to 3 or above leaves an interval in which another thread's log line reaches the
  pool. The placeholder has none.
- `/dev/null` as the placeholder would make `export - >&-` succeed without a backup. Even with `O_PATH`,
  `export /dev/stdout` would reopen it.
- A directory would be a way out of any container that received it as a standard stream.

The placeholder is therefore an `O_PATH` descriptor of the symbolic link `/proc/self`. Reads and writes fail
with `EBADF`, as they did before, and it is closed by `exec`.

**Tests.** `HostProcessTest.ClosedStandardStreamsStayUnusableWhileAnotherThreadLogs` and
`tests/system/test_closed_streams.py`, each on all three back ends.

**Cost.** Three `fcntl` calls for each descriptor that the library creates. A process that has a closed
standard stream needs `/proc` in order to join.
