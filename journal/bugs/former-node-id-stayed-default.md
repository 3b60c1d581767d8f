# A unit's former node id stayed the default

**Found by** the model-run test of the operator's tools.

**Symptom.** After `node.id` rose, commands addressed the former id, `leave` exited with 0 and stopped nothing, and `fault restart --all` started
the former id outside the unit.

**Cause.** The former id keeps its lock file, through which `down` finds its mounts and containers.

**Fix.** The unit's start retires that id, by giving its lock file a size of 2. The default of `--node`, `fault --all` and the image commands
skip it until its next start. Earlier releases read that size as a stop request.

**Test.** `test_former_node_id_is_not_a_default_target`.

**Cost.** An id that was changed under an earlier release, or outside a unit, stays until `down`.
