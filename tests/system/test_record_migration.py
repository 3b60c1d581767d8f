"""The image, mount and snapshot records of each release open, also after a crash.

Each archive has the files of a node with the two images of IMAGES: the first at a `mount` path, and
the second under the snapshot "container". Their registry no longer exists.
"""

import fcntl
import itertools
import json
import os
import subprocess
from pathlib import Path

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, receive_keeper_descriptors, requires_containers)
from image_builder import Entry, build_image
from node_records import list_image_records, list_leases, read_database_bytes
from rack_driver import is_running, wait_until
from registry_fixtures import encode_auth
from test_layer_mounts import mount_snapshot, preload_library, read_files
from test_mount import find_keeper
from test_snapshot_service import connect_snapshot_service  # noqa: F401

pytestmark = requires_containers

IMAGES = [[{"d/lower": b"1"}, {"d/upper": b"2"}], [[Entry("file", b"image")]]]
# Kills the node before its Nth write, synchronisation or deletion of a record.
CRASH_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void count_step(const char* path) {
  static int step_count;
  if (strcmp(program_invocation_short_name, "rackpool-node") == 0 &&
      (strstr(path, "/images/records") || strstr(path, "/images/unmigrated-records") ||
       strstr(path, "/trees/")) &&
      ++step_count == atoi(getenv("CRASH_STEP"))) raise(SIGKILL);
}
static void count_descriptor_step(int descriptor) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0) count_step(path);
}
ssize_t pwrite64(int descriptor, const void* bytes, size_t size, off_t offset) {
  /* The header of a frame that ends a transaction. */
  if (size == 24 && memcmp((const char*)bytes + 4, "\0\0\0", 4) != 0)
    count_descriptor_step(descriptor);
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}
int fdatasync(int descriptor) {
  count_descriptor_step(descriptor);
  return syscall(SYS_fdatasync, descriptor);
}
int unlink(const char* path) {
  if (access(path, F_OK) == 0) count_step(path);
  return syscall(SYS_unlink, path);
}
"""


@pytest.fixture(autouse=True)
def serialize_tests():
    """A node takes any mount of a tree's number for its own, and the archives fix those numbers."""
    with open(__file__, "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


def push_contents(rack, registry):
    """The extra layer keeps the pool from having the tree tables of the stored chains."""
    for layers in IMAGES:
        image = registry.push_image("contents", build_image([{"extra": b""}, *layers]))
        rack.run_command("pull", image, tenant="other")


def extract_release(rack, release):
    """Node 0 must be stopped. Returns the `mount` path."""
    directory = rack.directory / "nodes/0"
    subprocess.run(["tar", "-xzf", Path(__file__).parent / f"data/node-{release}.tar.gz",
                    "-C", directory], check=True)
    [tree] = (path for path in directory.glob("mount/trees/*")
              if not (path / "snapshotter").exists())
    return directory / "mount/root" / tree.name


def expect_migrated_records(rack, root):
    wait_until((root / "d").exists)
    assert read_files(root / "d") == {"lower": "1", "upper": "2"}
    assert [len(list_leases(rack, holder)) for holder in (
        "mount_command", "snapshotter", "tree", "snapshot")] == [1, 1, 2, 1]
    # Earlier releases refuse to start with it.
    assert (rack.directory / "nodes/0/images/records").is_file()
    assert not (rack.directory / "nodes/0/images/unmigrated-records").exists()
    assert list(rack.directory.glob("nodes/0/mount/trees/*/key")) == []


@pytest.mark.parametrize("release", ["0.1.0", "6075d56", "6d37236", "1745819"])
def test_mount_and_snapshot_of_a_release_open_with_their_owners(snapshots, registry, tmp_path,
                                                                release):
    rack = snapshots.rack
    push_contents(rack, registry)
    rack.inject_fault("kill", 0)
    root = extract_release(rack, release)
    snapshots.restart_node()
    expect_migrated_records(rack, root)
    with mount_snapshot(snapshots.get_mount("Mounts", "container"), tmp_path / "root") as files:
        assert read_files(files) == {"file": "image", "written": "container"}
    references = [image["image"] for image in json.loads(
        rack.run_command("images", "--json", tenant="default").stdout)]
    errors = [rack.run_command("remove", reference, check=False).stderr for reference in references]
    assert ["containerd uses" in error for error in errors if error] == [True]
    assert not root.exists()
    assert len(os.listdir(rack.directory / "nodes/0/mount/trees")) == 1


def test_migration_survives_a_crash_at_each_step(make_rack, registry, tmp_path, monkeypatch):
    rack = make_rack(2, "32MiB")
    for layers in IMAGES:
        rack.run_command("pull", registry.push_image("contents", build_image(layers)), node=1)
    for step in itertools.count(1):
        rack.run_command("leave", node=0)
        subprocess.run(["rm", "-rf", "images", "snapshots", "mount/trees"], check=True,
                       cwd=rack.directory / "nodes/0")
        root = extract_release(rack, "1745819")
        with monkeypatch.context() as patch:
            preload_library(CRASH_SOURCE, tmp_path, patch)
            patch.setenv("CRASH_STEP", str(step))
            rack.run_command("fault", "restart", node=0, check=False)
        is_complete = not (rack.directory / "nodes/0/images/unmigrated-records").exists()
        rack.inject_fault("restart", 0)
        expect_migrated_records(rack, root)
        if is_complete:
            break
    assert step > 15


def test_unreadable_record_is_migrated_by_a_later_start(make_rack, registry):
    rack = make_rack(1, "32MiB")
    push_contents(rack, registry)
    rack.inject_fault("kill", 0)
    root = extract_release(rack, "1745819")
    [record] = (path for path in rack.directory.glob("nodes/0/images/records/*")
                if b"mounted" in path.read_bytes())
    contents = record.read_bytes()
    record.unlink()
    # Reading address 0 of a process fails with EIO.
    record.symlink_to("/proc/self/mem")
    rack.inject_fault("restart", 0)
    record = record.parent.with_name("unmigrated-records") / record.name
    assert len(list_leases(rack, "snapshotter")) == 1 and record.is_symlink()
    record.unlink()
    record.write_bytes(contents)
    rack.inject_fault("restart", 0)
    expect_migrated_records(rack, root)


def test_first_release_loses_the_credentials_of_other_registries(make_rack):
    rack = make_rack(1, "32MiB")
    rack.inject_fault("kill", 0)
    extract_release(rack, "0.1.0")
    keychain = json.dumps({"auths": {"other.invalid": {"auth": encode_auth("user", "unused")}}})
    for path in rack.directory.glob("nodes/0/images/records/*"):
        # CBOR's text strings of 12 bytes, and of up to 255.
        contents = path.read_bytes()
        assert b'\x6c{"auths":{}}' in contents
        path.write_bytes(contents.replace(b'\x6c{"auths":{}}',
                                          bytes([0x78, len(keychain)]) + keychain.encode()))
    rack.inject_fault("restart", 0)
    assert len(list_image_records(rack)) == 2
    assert encode_auth("user", "unused").encode() not in read_database_bytes(rack)


def test_mount_of_an_earlier_keeper_is_replaced_at_the_same_path(make_rack, registry):
    rack = make_rack(1, "32MiB")
    root = rack.mount_image(registry.push_image("app", build_image([{"file": b"contents"}])))
    keeper_pid = find_keeper(rack)
    rack.inject_fault("kill", 0)
    with receive_keeper_descriptors(rack) as descriptors:
        # The size of the request journal includes its version.
        os.ftruncate(descriptors[1], os.fstat(descriptors[1]).st_size - 1)
    rack.inject_fault("restart", 0)
    assert not is_running(keeper_pid)
    assert (root / "file").read_bytes() == b"contents"
