# `list | head` left a stopped rack's file marked as in use

**Found by** the test of the operator's tools, a model-run test of 0.2.0.

**Symptom.** After `rackpool list | head`, or Ctrl-C during an `export`, on a stopped rack, the pool file was
refused after the next reboot.

**Cause.** These commands join as a node, which marks the file. The signal ended the process without a leave.
A leave alone was not enough either: the file was marked as clean only once the last session was destroyed,
and a thread that is blocked on a pipe keeps its session.

**Fix.** `InterruptibleNode` leaves the rack and then raises the signal, so exit codes are as before. A node on the
`file` back end gives up its mapping and its file locks when it leaves, whatever sessions remain. Turning the signals
into a stop request would have needed every read and write of these commands to be interruptible.

**Test.** `tests/system/test_interrupted_commands.py`.

**Cost.** One thread in `list`, `tenants`, `export`, `import` and `erase --all`. A signal waits for the leave, which on
a stopped rack writes the file to its disk. A second signal after 1 s does not wait.
