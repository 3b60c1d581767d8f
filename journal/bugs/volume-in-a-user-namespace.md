# An image's `VOLUME` had the wrong owner in a user namespace

**Found by** the model-run test of the connectors.

**Symptom.** The volume belongs to user 65534.

**Cause.** The snapshotter returns id-mapped layers. To copy a volume, CRI only removes the options `uidmap` and `gidmap`
from the reply, and then maps the copy, so the owners are mapped twice.

**Rejected options,** checked against containerd's source and not built:

| Option | Why not |
|---|---|
| Return `uidmap` and `gidmap` with the layers' paths | Since 2.0.7 and 2.1.5, `doPrepareIDMappedOverlay` clones the layers' common directory, without `AT_RECURSIVE` in 2.0 to 2.2. Each layer is a mount, so the container would get empty layers |
| Answer CRI's call with unmapped layers | Its `Mounts` request equals that of the task's start |
| Omit the capability `remap-ids` | containerd then copies the whole image for each such pod, which `test_pod_in_user_namespace_copies_no_file` forbids |
| Set `ignore_image_defined_volumes` | The volume becomes read-only under `readOnlyRootFilesystem`, for all pods |

**Fix.** CRI's snapshots get the two options, and symbolic links as lower directories. The links lie 32 levels below
`data/ID/links`, ascend 32 levels, and continue with the path of an id-mapped layer. containerd's clone of their directory is
shallower, so there the ascent ends at `/` and reaches the mapped layer. Without the options there is no clone, and the
ascent ends at `data/ID/links`, where the same path is a link to the plain layer. By their source, versions that map each
lower directory follow the link and map the plain layer; only 2.1.9 was run.

**Test.** `test_volume_in_a_user_namespace_keeps_its_owner`.

**Cost.** About 40 directories for each such container, and two links for each layer. The snapshots' file system must support
id-mapped mounts, as for the overlayfs snapshotter.
