"""A tenant at its share of fs.mount-max does not affect the starts of other tenants' pods."""

import subprocess

import grpc

from container_fixtures import create_registry, requires_containers  # noqa: F401
from containerd_fixtures import build_data_image, start_cluster  # noqa: F401
from image_builder import build_image
from rack_driver import Rack
from stored_files import Machine
from test_known_issues_containerd import get_rpc_error
from test_layer_mounts import ID_MAP_LABELS, unpack_image
from test_snapshot_service import Snapshots

pytestmark = requires_containers

MOCK_LIMIT_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
FILE* fopen64(const char* path, const char* mode) {
  FILE* (*open_file)(const char*, const char*) = dlsym(RTLD_NEXT, "fopen64");
  return open_file(strcmp(path, "/proc/sys/fs/mount-max") == 0 ? LIMIT_PATH : path, mode);
}
"""


def test_pull_beyond_the_mount_share_fails_no_other_tenants_start(cluster, tmp_path, monkeypatch):
    (tmp_path / "mount-max").write_text("40\n")
    subprocess.run(["gcc", "-shared", "-fPIC", f'-DLIMIT_PATH="{tmp_path}/mount-max"', "-xc", "-",
                    "-o", tmp_path / "preload.so"], input=MOCK_LIMIT_SOURCE.encode(), check=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "preload.so"))
        cluster.start_rack(nodes=1)
    containerd, registry = cluster.start_containerd(0, version="2"), cluster.registry
    image, expected = build_data_image(1)
    reference = registry.push_image("app", image)
    pod = containerd.run_pod("alice")
    layers = [{f"file{index}": b"text"} for index in range(19)]
    containerd.pull_image(registry.push_image("other", build_image(layers)), True, "bob")
    image_id = containerd.pull_image(reference, True, "alice")
    try:
        containerd.pull_image(reference, True, "bob")
    except grpc.RpcError as error:
        assert "fs.mount-max" in error.details()
    assert containerd.run_container(pod, image_id, ["sha256sum", "/data"]) == expected
    containerd.pull_image(cluster.sandbox_image, True, "bob")
    containerd.run_pod("alice")


def test_id_mapped_mounts_count_towards_the_tenants_share(create_rack, registry, tmp_path):
    machine = Machine(tmp_path / "machine")
    rack = Rack(create_rack().directory, machine.program)
    try:
        # Only the node's mount namespace shows this value. The kernel's limit is unchanged.
        (tmp_path / "mount-max").write_text("10\n")
        subprocess.run(["nsenter", "--mount", f"--target={machine.process.pid}", "mount", "--bind",
                        tmp_path / "mount-max", "/proc/sys/fs/mount-max"], check=True)
        snapshots = Snapshots(rack.start_nodes(1, "32MiB", None))
        with snapshots.channel:
            parent = unpack_image(snapshots, registry, {"file": b"text"})
            snapshots.get_mount("Prepare", "first", parent, **ID_MAP_LABELS)
            for index in range(10):
                get_rpc_error(snapshots.get_mount, "Prepare", str(index), parent, **ID_MAP_LABELS)
        mount_count = len(list(rack.directory.glob("nodes/0/mount/layers/m*")))
    finally:
        rack.run_command("down", "--purge", reap_timeout=0, check=False)
        machine.close()
    assert mount_count <= 5
