"""A path that `rackpool mount` has printed returns after a power loss."""

import fcntl
import os
import shutil
import struct
import subprocess
from contextlib import contextmanager

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, run_shell)
from node_records import list_leases
from rack_driver import wait_until
from test_snapshot_commits import EXT4_GOING_FLAGS_NOLOGFLUSH, EXT4_IOC_SHUTDOWN
from test_tree_restore import kill_node_and_keeper

pytestmark = requires_containers


@contextmanager
def mount_disk(disk_path):
    mount_point = disk_path.with_suffix(".mount")
    mount_point.mkdir()
    subprocess.run(["mount", "-o", "loop", disk_path, mount_point], check=True)
    try:
        yield mount_point
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


def discard_unwritten_changes(mount_point):
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


@pytest.mark.parametrize("is_attached_by_run", [False, True])
def test_mount_path_survives_power_loss(make_rack, registry, tmp_path, is_attached_by_run):
    rack, image = make_rack(1, "32MiB"), push_shell_image(registry, {"data": b"contents"})
    disk_path, copy_path = tmp_path / "disk.img", tmp_path / "copy.img"
    subprocess.run(["mkfs.ext4", "-q", disk_path, "16M"], check=True, capture_output=True)
    # Only the node's database and tables are on the disk that loses power.
    images = rack.directory / "nodes/0/images"
    with mount_disk(disk_path) as mount_point:
        (mount_point / "images").mkdir()
        subprocess.run(["sync", "--file-system", mount_point], check=True)
        images.symlink_to(mount_point / "images")
        if is_attached_by_run:
            run_shell(rack, image, "id")
        root = rack.mount_image(image)
        discard_unwritten_changes(mount_point)
        kill_node_and_keeper(rack)
        shutil.copyfile(disk_path, copy_path)
        images.unlink()
    with mount_disk(copy_path) as mount_point:
        shutil.copytree(mount_point / "images", images)
    # The node has not synchronised the tree's state directory.
    shutil.rmtree(rack.directory / "nodes/0/mount/trees")
    rack.inject_fault("restart", 0)
    assert [str(tree.holder_id) for tree in list_leases(rack, "tree")] == [root.name]
    wait_until((root / "data").exists)
    assert (root / "data").read_bytes() == b"contents"
    assert rack.mount_image(image) == root
