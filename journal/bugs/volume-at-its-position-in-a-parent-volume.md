# `remove` broke a volume at its own position in a parent volume

**Symptom.** With `run -v /:/host -v P:/host/P`, where `P` is a `mount` path, reads gave `EIO` after `rackpool remove`.

**Cause.** The [search for volumes](volume-inside-another-volume.md) took every mount on the host's own mount point for a copy
of the host's mount. Nothing in the mount table distinguishes the two.

**Fix.** Only a namespace with the root of the node or of process 1 can have copies. Under any other root, the mount counts as a
volume. A container that binds `/` recursively thus keeps a removed image's path until it exits.

**Test.** `test_volume_at_its_position_in_a_parent_volume_survives_remove`.
