"""Known issues: pods under containerd, and differences from its overlayfs snapshotter."""

import ctypes
import fcntl
import os
import subprocess
import uuid
from pathlib import Path

import grpc
import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, start_shell)
from containerd_driver import NODE_NAMESPACE, Pod
from containerd_fixtures import POOL_LAYERS, start_cluster  # noqa: F401
from rack_driver import EXIT_USAGE, list_processes

pytestmark = requires_containers

FS_IOC_GETFLAGS = 0x80086601
STATX_ATTR_IMMUTABLE = 0x10
NODE_NETWORK = {"security_context": {"namespace_options": {"network": NODE_NAMESPACE}}}


def run_pod(containerd, namespace, linux=NODE_NETWORK, runtime_handler=""):
    name = uuid.uuid4().hex
    config = {"metadata": {"name": name, "uid": name, "namespace": namespace},
              "log_directory": str(containerd.directory), "linux": linux}
    return Pod(containerd.runtime.call_method("RunPodSandbox", "RunPodSandboxRequest", "Id",
                                              config=config, runtime_handler=runtime_handler).id,
               config)


def get_rpc_error(function, *arguments, **options):
    """Returns the message of the call's error, or None if it succeeds."""
    try:
        function(*arguments, **options)
        return None
    except grpc.RpcError as error:
        return error.details()


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="containerd has no blobs of pool layers, so the merge refuses the file.")
def test_merged_config_runs_a_runtime_with_its_own_snapshotter(cluster):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version="1.7")
    with open(containerd.directory / "base.toml", "a") as base_file:
        base_file.write(f"""
            containerd.runtimes.other.runtime_type = "io.containerd.runc.v2"
            containerd.runtimes.other.snapshotter = "native"
            containerd.runtimes.other.options.Root = "{containerd.directory}/runc"
            """)
    result = rack.run_command("containerd-config", containerd_version="1.7", check=False,
                              merge=containerd.directory / "base.toml")
    is_refused = result.returncode == EXIT_USAGE and "native" in result.stderr
    if result.returncode != 0 and not is_refused:
        pytest.fail(f"the merge failed for another reason: {result.stderr}")
    assert result.returncode == 0, result.stderr
    containerd.write_config(rack.get_node_status(0)["snapshotter_socket"])
    containerd.stop_process()
    containerd.start_process()
    containerd.run_pod()
    assert rack.get_metrics()[POOL_LAYERS] == 1
    assert get_rpc_error(run_pod, containerd, "default", runtime_handler="other") is None


def list_file_with_du(root):
    assert b"/image-file\n" in subprocess.run(["du", "-ax", f"{root}/"], capture_output=True).stdout


def open_for_direct_io(root):
    os.close(os.open(root / "image-file", os.O_RDONLY | os.O_DIRECT))


def copy_file_range(root):
    with open(root / "image-file", "rb") as source, open(root / "copy", "wb") as target:
        os.copy_file_range(source.fileno(), target.fileno(), 4096)


def read_inode_flags(root):
    with open(root / "image-file", "rb") as file:
        fcntl.ioctl(file, FS_IOC_GETFLAGS, bytes(8))


def check_not_immutable(root):
    status = (ctypes.c_uint64 * 32)()
    assert ctypes.CDLL(None).statx(0, bytes(root / "image-file"), 0, 0, status) == 0
    assert not status[1] & STATX_ATTR_IMMUTABLE


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="A layer is its own EROFS file system.")
@pytest.mark.parametrize("call", [list_file_with_du, open_for_direct_io, copy_file_range,
                                  read_inode_flags, check_not_immutable])
def test_call_on_an_unmodified_file_works_as_on_overlayfs(make_rack, registry, call):
    image, marker = push_shell_image(registry, {"image-file": bytes(4096)}), uuid.uuid4().hex
    container = start_shell(make_rack(1, "32MiB"), image, f"read line # {marker}")
    try:
        roots = [Path(f"/proc/{pid}/root") for pid in list_processes(marker)]
        call(next(root for root in roots if os.path.isfile(root / "image-file")))
    except OSError as error:
        raise AssertionError(f"{call.__name__} failed: {error}") from error
    finally:
        container.communicate()
