# A paused `run` started its container without a layer

**Found by** the second test of the connectors, after a lead from the code.

**Symptom.** `rackpool run` was paused after the node's reply, while the node and its keeper died and the next node mounted the
layers again. Its container lacked the top layer, and saw files that the layer replaces or deletes.

**Cause.** `run` cloned each layer's path from the new keeper's namespace, where a mount point exists before its mount.

**Fix.** `run` fails unless each clone is an EROFS mount. It needs no identity: a layer's number is not reused while the tree's
record exists, and the tree's marker has a random name.

**Test.** `test_run_refuses_a_layer_that_is_not_mounted` in `tests/system/test_container_layers.py`.

**Cost.** One `fstatfs` for each layer of a start.
