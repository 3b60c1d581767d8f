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
from image_builder import build_image
from node_records import list_image_records, list_leases, read_database_bytes
from rack_driver import wait_until
from registry_fixtures import Registry, encode_auth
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


@pytest.mark.parametrize("command", ["remove", "down"])
def test_removal_survives_power_loss(create_rack, tmp_path, command):
    rack = create_rack()
    disk_path, copy_path = tmp_path / "disk.img", tmp_path / "copy.img"
    subprocess.run(["mkfs.ext4", "-q", disk_path, "32M"], check=True, capture_output=True)
    with (Registry(tmp_path / "registry", {"alice": "password"}) as registry,
          mount_disk(disk_path) as mount_point):
        rack.directory = mount_point / "rack"
        rack.start_nodes(1, "32MiB")
        image = registry.push_image("app", build_image([{"file": b"contents"}]))
        rack.mount_image(image, auth_file=registry.write_auth_file("alice"))
        subprocess.run(["sync", "--file-system", mount_point], check=True)
        try:
            assert encode_auth("alice", "password").encode() in read_database_bytes(rack)
            rack.run_command(command, *([image] if command == "remove" else []))
            # The file has what the file system has written so far.
            shutil.copyfile(disk_path, copy_path)
        finally:
            rack.run_command("down")
    with mount_disk(copy_path) as mount_point:
        rack.directory = mount_point / "rack"
        if command == "remove":
            assert list_image_records(rack) == list_leases(rack, "tree") == []
            assert encode_auth("alice", "password").encode() not in read_database_bytes(rack)
        else:
            assert not rack.directory.exists()


def test_snapshot_removal_survives_power_loss(create_rack, tmp_path):
    rack = create_rack()
    disk_path, copy_path = tmp_path / "disk.img", tmp_path / "copy.img"
    subprocess.run(["mkfs.ext4", "-q", disk_path, "64M"], check=True, capture_output=True)
    with mount_disk(disk_path) as mount_point:
        rack.directory = mount_point / "rack"
        try:
            rack.start_nodes(1, "16MiB").put_value("key", b"saved")
            rack.run_command("down", "--keep-pool", reap_timeout=0)
            assert (rack.directory / "nodes/pool.snapshot/pool").exists()
            subprocess.run(["sync", "--file-system", mount_point], check=True)
        finally:
            rack.run_command("down", reap_timeout=0)
        shutil.copyfile(disk_path, copy_path)
    with mount_disk(copy_path) as mount_point:
        assert not (mount_point / "rack/nodes/pool.snapshot").exists()
