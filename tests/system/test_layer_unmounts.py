"""No layer's name shows an empty mount point, even if a full disk refuses a rename."""

import os
import subprocess
import sys

import pytest

from container_fixtures import create_registry, list_host_mounts, requires_containers  # noqa: F401
from expected_failures import PromiseViolation, expect_promise
from image_builder import build_image
from rack_driver import wait_until
from test_layer_mounts import ID_MAP_LABELS, MOUNT_POINT_POLL_SOURCE, preload_library, unpack_image
from test_mount_namespaces import get_top_layer
from test_snapshot_service import Snapshots
from test_tree_restore import kill_node_and_keeper

pytestmark = requires_containers

# While the mount directory has a file "fault", a rename to a path that matches $FAULT_PATTERN fails
# and appends a byte to that file. An unmount returns after 100 ms, so that the poller sees it.
FULL_DISK_SOURCE = r"""
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int renameat(int source_directory, const char* source, int target_directory, const char* target) {
  // A new mount is renamed relative to its subdirectory.
  const char* fault_path = fnmatch("*.new", source, 0) == 0 ? "../fault" : "fault";
  const int file = fnmatch(getenv("FAULT_PATTERN"), target, 0) != 0
                       ? -1 : openat(target_directory, fault_path, O_WRONLY | O_APPEND);
  if (file < 0)
    return syscall(SYS_renameat2, source_directory, source, target_directory, target, 0);
  write(file, "1", 1);
  close(file);
  errno = ENOSPC;
  return -1;
}
int umount2(const char* path, int flags) {
  const int result = syscall(SYS_umount2, path, flags);
  if (result == 0) usleep(100000);
  return result;
}
"""


@pytest.mark.parametrize("event", ["removal", "lost_mount"])
@pytest.mark.parametrize("fault_pattern", ["layers/*.old", "*.old"], ids=["directory", "disk"])
def test_failed_rename_exposes_no_empty_mount_point(make_rack, registry, tmp_path, monkeypatch,
                                                    fault_pattern, event):
    preload_library(FULL_DISK_SOURCE, tmp_path, monkeypatch)
    monkeypatch.setenv("FAULT_PATTERN", fault_pattern)
    rack = make_rack(nodes=1)
    snapshots = Snapshots(rack)
    with snapshots.channel:
        parent = unpack_image(snapshots, registry, {"file": b""})
        layer_path = get_top_layer(snapshots.get_mount("View", "view", parent, **ID_MAP_LABELS))
        fault_file = rack.directory / "nodes/0/mount/fault"
        fault_file.touch()
        with subprocess.Popen([sys.executable, "-c", MOUNT_POINT_POLL_SOURCE, layer_path],
                              text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as poller:
            poller.stdout.readline()
            try:
                if event == "removal":
                    snapshots.remove_snapshot("view")
                    wait_until(fault_file.read_text)
                else:
                    kill_node_and_keeper(rack)
                # A start removes the mounts that no snapshot uses.
                restart = rack.run_command("fault", "restart", node=0, check=False)
                assert fault_file.read_text()
            finally:
                fault_file.unlink()
            assert restart.returncode == 0 or fault_pattern == "*.old", restart.stderr
            rack.inject_fault("restart", 0)
            layer_name = os.path.basename(layer_path)
            wait_until(lambda: not any(os.path.basename(path).startswith(layer_name)
                                       for path in list_host_mounts(rack)))
            assert poller.communicate()[0].split() == []


def test_node_starts_beside_an_unused_mount_that_it_cannot_rename(make_rack, registry, tmp_path,
                                                                  monkeypatch):
    preload_library(FULL_DISK_SOURCE, tmp_path, monkeypatch)
    monkeypatch.setenv("FAULT_PATTERN", "*.old")
    rack = make_rack(nodes=1)
    images = [registry.push_image(name, build_image([{name: b"text"}])) for name in ("a", "b")]
    unused_root, used_root = map(rack.mount_image, images)
    fault_file = rack.directory / "nodes/0/mount/fault"
    fault_file.touch()
    try:
        rack.run_command("remove", images[0])
        wait_until(fault_file.read_text)
        rack.inject_fault("restart", 0)
        assert (used_root / "b").read_bytes() == b"text"
    finally:
        fault_file.unlink()
    rack.inject_fault("restart", 0)
    assert str(unused_root) not in list_host_mounts(rack)


@pytest.mark.xfail(raises=PromiseViolation, strict=True,
                   reason="A start must rename a lost mount before it unmounts that.")
def test_node_starts_beside_a_lost_mount_that_it_cannot_rename(make_rack, registry, tmp_path,
                                                               monkeypatch):
    """A btrfs with full metadata refuses every rename."""
    preload_library(FULL_DISK_SOURCE, tmp_path, monkeypatch)
    monkeypatch.setenv("FAULT_PATTERN", "*.old")
    rack = make_rack(nodes=1)
    rack.mount_image(registry.push_image("data", build_image([{"data": b"text"}])))
    kill_node_and_keeper(rack)
    fault_file = rack.directory / "nodes/0/mount/fault"
    fault_file.touch()
    try:
        restart = rack.run_command("fault", "restart", node=0, check=False)
    finally:
        fault_file.unlink()
    assert restart.returncode == 0 or "before its unmount: No space left" in rack.read_log(0)
    expect_promise(restart.returncode == 0, restart.stderr)


def test_down_removes_the_mounts_that_it_cannot_rename(make_rack, registry, tmp_path, monkeypatch):
    preload_library(FULL_DISK_SOURCE, tmp_path, monkeypatch)
    monkeypatch.setenv("FAULT_PATTERN", "*.old")
    rack = make_rack(nodes=1)
    rack.mount_image(registry.push_image("data", build_image([{"data": b"text"}])))
    snapshots = Snapshots(rack)
    with snapshots.channel:
        snapshots.get_mount("View", "view", unpack_image(snapshots, registry, {"file": b""}))
    fault_file = rack.directory / "nodes/0/mount/fault"
    fault_file.touch()
    try:
        rack.run_command("down", reap_timeout=0)
    finally:
        fault_file.unlink(missing_ok=True)
    assert not list_host_mounts(rack)


def test_mount_path_returns_when_the_disk_has_space(make_rack, registry, tmp_path, monkeypatch):
    preload_library(FULL_DISK_SOURCE, tmp_path, monkeypatch)
    monkeypatch.setenv("FAULT_PATTERN", "*[0-9]")
    rack = make_rack(nodes=1)
    root = rack.mount_image(registry.push_image("data", build_image([{"data": b"text"}])))
    kill_node_and_keeper(rack)
    fault_file = rack.directory / "nodes/0/mount/fault"
    fault_file.touch()
    try:
        rack.inject_fault("restart", 0)
        wait_until(lambda: "cannot mount tree" in rack.read_log(0))
        assert not root.exists()
    finally:
        fault_file.unlink()
    wait_until(root.exists)
    assert (root / "data").read_bytes() == b"text"
