# Two differences from containerd's overlayfs that remain

**Found by** the model-run tests of users' reports and of the connectors.

## Calls on a file that was never written

Each call was tried on Linux 7.3, in a container and on an overlay with a tmpfs as its lower layer.

| Lower layer | `du -x` | `O_DIRECT` | `copy_file_range` | `FS_IOC_GETFLAGS` | `statx` |
|---|---|---|---|---|---|
| File-backed EROFS, as now | Skips | `EINVAL` | `EXDEV` | `ENOTTY` | Immutable |
| EROFS on a loop device | Skips | Works | `EXDEV` | `ENOTTY` | Immutable |
| tmpfs, `xino=off` | Skips | Works | `EXDEV` | Works | Right |
| tmpfs, `xino=on` | Works | Works | `EXDEV` | Works | Right |

The kernel answers these calls without a request to the node. `copy_file_range` fails without RackPool too, if a layer is on
another file system than the writable one. The last two calls need another file system than EROFS. `xino=on` gives
[wrong inode numbers](../decisions/inode-numbers.md) in Node.js. Loop devices would fix `O_DIRECT`, but hide the reading thread, by which a
refetch selects its tenant's credentials. Both would replace an error with a wrong result, so neither was adopted.

**Test.** `test_call_on_an_unmodified_file_works_as_on_overlayfs`, expected to fail.

## A runtime with its own snapshotter

With containerd 1.7 and a runtime on the `native` snapshotter, `RunPodSandbox` failed because the content store lacked the
sandbox image's layer. It succeeded after `ctr content fetch` of that image. So a fix exists, but it must store every layer on
every such node: `RunPodSandbox` does not pass the proxy, and a pod may use an image that another runtime's pod pulled.
That was not built.

**Test.** `test_merged_config_runs_a_runtime_with_its_own_snapshotter`, expected to fail.
