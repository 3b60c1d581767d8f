# `remove` broke a container that had the image's mount as a volume

**Found by** the second test of the connectors, after a lead from an earlier test.

**Symptom.** With `run -v "$(rackpool mount model):/model"`, the container's reads failed with `EIO` after `rackpool remove model`.

**Cause.** `run` locks only its own image's tree, so the node saw no user of the other tree and stopped serving it.

**Fix.** Before the node detaches a tree that has a `mount` path, it searches every mount namespace for that overlay at another path.
A lock in `run` would not cover containerd's or Docker's volumes.

**Test.** `test_volume_stays_readable_after_its_image_is_removed` in `tests/system/test_container_layers.py`.

**Cost.** That search takes place at `remove`, and then about once a second until the volume is gone. The `mount` path stays that long.
