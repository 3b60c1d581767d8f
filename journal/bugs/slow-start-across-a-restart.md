# A slow start lost its layers after a node's restart

**Found by** a model-run review of the code.

**Symptom.** A shim that took 25 s failed with `ENOENT` if the node restarted meanwhile with over 64 layers mounted.

**Cause.** The list of overlays that containerd has yet to mount is in memory, so inherited layers expired after 20 s.

**Fix.** Inherited layers get the 5 minutes of an expected overlay.

**Test.** `test_layers_of_a_slow_start_outlast_a_restart_of_the_node`.

**Cost.** After a restart, unused layers stay in the host's namespace 5 minutes longer.
