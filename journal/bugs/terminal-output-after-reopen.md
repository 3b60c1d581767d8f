# `run --tty` lost output after the container had reopened its terminal

**Found by** the test of the containers' fixes.

**Symptom.** If a container closed its terminal and later wrote to `/dev/tty` or `/dev/console`, the text was lost
with exit code 0. With more than the terminal buffers, the container hung. Version 0.2.0 printed everything.

**Cause.** A read of the master fails with `EIO` while no process has the slave open, and the copying thread took
that for the end.

**Fix.** `run` keeps the slave open until the container's first process has ended.

**Test.** `test_output_is_copied_after_the_container_reopens_its_terminal` in
`tests/system/test_container_streams.py`.

**Cost.** One descriptor.
