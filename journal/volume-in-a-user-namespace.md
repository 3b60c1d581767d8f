# Open: an image's `VOLUME` has the wrong owner in a user namespace

**Found by** the model-run test of the connectors.

**Symptom.** The volume belongs to user 65534.

**Cause.** The snapshotter returns id-mapped layers. To copy a volume, CRI only removes the options `uidmap` and `gidmap`
from the reply, and then maps the copy, so the owners are mapped twice.

**Options,** checked against containerd's source and not built:

| Option | Why not |
|---|---|
| Return `uidmap` and `gidmap` | Since 2.0.7 and 2.1.5, `doPrepareIDMappedOverlay` clones the layers' common directory, without `AT_RECURSIVE` in 2.0 to 2.2. Each layer is a mount, so the container would get empty layers |
| Answer CRI's call with unmapped layers | Its `Mounts` request equals that of the task's start |
| Omit the capability `remap-ids` | containerd then copies the whole image for each such pod, which `test_pod_in_user_namespace_copies_no_file` forbids |
| Set `ignore_image_defined_volumes` | The volume becomes read-only under `readOnlyRootFilesystem`, for all pods |

**Test.** `test_volume_in_a_user_namespace_keeps_its_owner`, expected to fail.
