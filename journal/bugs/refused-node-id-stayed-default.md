# A refused node id stayed the machine's default

**Found by** the test of the operator's tools.

**Symptom.** After one start with another machine's id, commands addressed that dead node, and `leave` exited with 0 and stopped nothing.

**Cause.** The refused node left its lock file, which makes it a local node.

**Fix.** A detached start rolls its files back. In the foreground, the daemon removes its lock file when a live node has its id. Preferring
a running node as the default was rejected: a repeated `leave` would then stop one node after another.

**Test.** `test_rack_directory.py`: `test_refused_node_id_does_not_become_the_default`.

**Cost.** None.
