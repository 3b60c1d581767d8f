"""A commit loses no files when its reply is lost, or when the machine loses power afterwards."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

import pytest

from test_snapshot_service import (  # noqa: F401
    ACTIVE, COMMITTED, Snapshots, connect_snapshot_service)

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def collect_garbage(snapshots, known_names):
    """Does what containerd's garbage collection does."""
    for name in snapshots.list_snapshots().keys() - known_names:
        snapshots.remove_snapshot(name)
    snapshots.call_method("Cleanup", "Empty")


def read_committed_file(snapshots, name):
    return Path(snapshots.get_mount("View", "view", name).source, "saved").read_text()


@pytest.mark.parametrize("key", ["default/1/app", "default/1/extract-data"])
def test_commit_that_containerd_rolls_back_keeps_active_snapshot(snapshots, key):
    mount = snapshots.get_mount("Prepare", key, color="red")
    Path(mount.source, "saved").write_text("confirmed")
    snapshots.commit_snapshot("name", key)
    snapshots.restart_node()
    assert snapshots.get_mount("Mounts", key) == mount
    collect_garbage(snapshots, {key})
    snapshots.restart_node()
    assert snapshots.list_snapshots() == {key: (ACTIVE, "", {"color": "red"})}
    assert Path(mount.source, "saved").read_text() == "confirmed"


@pytest.mark.parametrize("known_name", ["first", "second"])
def test_repeated_commit_keeps_the_name_that_containerd_knows(snapshots, known_name):
    """The handler of a cancelled call can finish after that of the call which repeats it."""
    Path(snapshots.get_mount("Prepare", "key").source, "saved").write_text("confirmed")
    for name in ("first", "first", "second"):
        snapshots.commit_snapshot(name, "key")
    # containerd can have looked the key up before the commit.
    snapshots.get_mount("Mounts", "key")
    snapshots.restart_node()
    collect_garbage(snapshots, {known_name})
    assert snapshots.list_snapshots() == {known_name: (COMMITTED, "", {})}
    assert read_committed_file(snapshots, known_name) == "confirmed"


def test_files_are_deleted_with_their_last_name(snapshots):
    snapshots.get_mount("Prepare", "key")
    snapshots.commit_snapshot("name", "key")
    collect_garbage(snapshots, set())
    assert list(snapshots.directory.glob("data/*")) == []


@pytest.mark.parametrize("key", ["default/1/app", "default/1/extract-1 layer"])
def test_committed_files_survive_power_loss(make_rack, tmp_path, key):
    rack, disk_path = make_rack(nodes=1), tmp_path / "disk.img"
    snapshots = Snapshots(rack)
    snapshots.directory.mkdir()
    subprocess.run(["mkfs.ext4", "-q", disk_path, "16M"], check=True, capture_output=True)
    mount_command = ["mount", "-o", "loop", disk_path, snapshots.directory]
    subprocess.run(mount_command, check=True)
    try:
        files = Path(snapshots.get_mount("Prepare", key).source)
        (files / "saved").write_text("confirmed")
        (files / "directory").mkdir()
        (files / "directory/file").write_text("nested")
        (files / "directory/link").symlink_to("file")
        os.mkfifo(files / "fifo")
        snapshots.commit_snapshot("name", key)
        descriptor = os.open(snapshots.directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        rack.inject_fault("kill", 0)
        subprocess.run(["umount", snapshots.directory], check=True)
        # Another test's mount namespace may keep the failed file system, so this mounts a copy.
        disk_bytes = disk_path.read_bytes()
        disk_path.unlink()
        disk_path.write_bytes(disk_bytes)
        subprocess.run(mount_command, check=True)
        snapshots.restart_node()
        assert read_committed_file(snapshots, "name") == "confirmed"
        assert (files / "directory/link").read_text() == "nested"
        assert (files / "fifo").is_fifo()
    finally:
        snapshots.channel.close()
        subprocess.run(["umount", "--lazy", snapshots.directory], check=True)


@pytest.mark.parametrize("depth, syncs_file_system", [(2, False), (25, True)])
def test_commit_syncs_other_snapshots_only_beyond_path_max(snapshots, tmp_path, depth,
                                                           syncs_file_system):
    subprocess.run(["mkdir", "-p", "/".join(["x" * 200] * depth)], check=True,
                   cwd=snapshots.get_mount("Prepare", "key").source)
    tracer = subprocess.Popen(["strace", "-f", "-o", tmp_path / "calls", "-e", "trace=syncfs", "-p",
                               str(snapshots.rack.get_node_status(0)["pid"])],
                              stderr=subprocess.PIPE)
    try:
        assert b"attached" in tracer.stderr.readline()
        snapshots.commit_snapshot("name", "key")
    finally:
        tracer.terminate()
        tracer.communicate()
    assert ("syncfs(" in (tmp_path / "calls").read_text()) == syncs_file_system
    collect_garbage(snapshots, set())
