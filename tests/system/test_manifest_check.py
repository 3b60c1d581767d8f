"""A node whose state has a defect hands out no mount with another tenant's layers."""

import os
import shutil
from pathlib import Path

import grpc
import pytest

from container_fixtures import (  # noqa: F401
    LIBC, create_registry, push_shell_image, requires_containers, run_in_layer_namespace, run_shell)
from node_records import list_leases, replace_holder_data
from rack_driver import EXIT_CORRUPT
from test_layer_mounts import OLD_KERNEL_SOURCE, mount_snapshot, preload_library, unpack_image
from test_snapshot_service import connect_snapshot_service  # noqa: F401

pytestmark = requires_containers

MS_BIND = 0x1000
MISMATCH = "do not match the image's manifest"
# Reports the device's number as f_fsid, as EROFS does before Linux 6.10.
OLD_STATFS_SOURCE = r"""
#include <sys/stat.h>
#include <sys/statfs.h>
int statfs(const char* path, struct statfs* file_system) {
  struct stat status;
  if (syscall(SYS_statfs, path, file_system) != 0 || stat(path, &status) != 0) return -1;
  memcpy(&file_system->f_fsid, &status.st_dev, sizeof status.st_dev);
  return 0;
}
"""


@pytest.fixture(name="images")
def push_tenant_images(registry):
    """The tenants a and b have one common layer, and one private layer each."""
    return {tenant: push_shell_image(registry, {f"secret-of-{tenant}": tenant.encode()},
                                     name=tenant) for tenant in "ab"}


def replace_tree_table(rack):
    """Stores b's tree table, whose checksum is valid, under the name of a's."""
    [own], [other] = ([path for path in rack.directory.glob("nodes/0/images/tables/erofs*")
                       if f"secret-of-{tenant}".encode() in path.read_bytes()] for tenant in "ab")
    rack.inject_fault("kill", 0)
    own.unlink()
    shutil.copy(other, own)


def cover_layer(layers_directory):
    """Mounts b's layer on the mount point of a's."""
    [own], [other] = (layers_directory.glob(f"*/secret-of-{tenant}") for tenant in "ab")
    assert LIBC.mount(bytes(other.parent), bytes(own.parent), None, MS_BIND, None) == 0


def assert_only_tenant_a_is_refused(rack, images):
    for command in (["mount", images["a"]], ["run", images["a"], "--", "ls"]):
        rack.expect_error(EXIT_CORRUPT, MISMATCH, *command, tenant="a")
    assert (rack.mount_image(images["b"], tenant="b") / "secret-of-b").exists()


@pytest.mark.parametrize("first_command", ["pull", "mount"])
def test_table_of_another_layer_is_refused_after_a_restart(make_rack, images, first_command):
    rack = make_rack(nodes=1)
    rack.run_command(first_command, images["a"], tenant="a")
    rack.run_command("pull", images["b"], tenant="b")
    replace_tree_table(rack)
    rack.inject_fault("restart", 0)
    assert list(rack.directory.glob("nodes/0/mount/root/*/secret-of-b")) == []
    assert_only_tenant_a_is_refused(rack, images)


def test_mount_of_another_layer_is_refused(make_rack, images):
    rack = make_rack(nodes=1)
    for tenant in "ab":
        rack.run_command("run", images[tenant], "--", "ls", tenant=tenant)
    run_in_layer_namespace(rack, lambda: cover_layer(Path("/layers")))
    assert_only_tenant_a_is_refused(rack, images)


def test_mount_of_another_layer_is_refused_before_linux_6_10(make_rack, images, tmp_path,
                                                             monkeypatch):
    preload_library(OLD_KERNEL_SOURCE + OLD_STATFS_SOURCE, tmp_path, monkeypatch)
    test_mount_of_another_layer_is_refused(make_rack, images)


def test_record_with_the_number_of_another_layer_is_not_trusted(make_rack, images):
    rack = make_rack(nodes=1)
    roots = [rack.mount_image(images[tenant], tenant=tenant) for tenant in "ab"]
    own, other = sorted(list_leases(rack, "tree"))
    rack.inject_fault("kill", 0)
    replace_holder_data(rack, own,
                        other.holder_data.split()[0] + " " + own.holder_data.split(maxsplit=1)[1])
    rack.inject_fault("restart", 0)
    assert "damaged leases" not in rack.read_log(0)
    for tenant, root in zip("ab", roots):
        assert rack.mount_image(images[tenant], tenant=tenant) == root
        assert [path.read_text() for path in root.glob("secret-*")] == [tenant]
        assert run_shell(rack, images[tenant], "cat /secret-*", tenant=tenant) == tenant


@pytest.mark.parametrize("defect", ["table", "mount"])
def test_no_snapshotter_call_returns_another_layer(snapshots, registry, tmp_path, defect):
    rack = snapshots.rack
    parents = {tenant: unpack_image(snapshots, registry, {f"secret-of-{tenant}": b"x"}, tenant)
               for tenant in "ab"}
    for tenant in "ab":
        snapshots.get_mount("View", tenant, parents[tenant])
    if defect == "table":
        replace_tree_table(rack)
        snapshots.restart_node()
    else:
        run_in_layer_namespace(rack, lambda: cover_layer(Path("/layers")))
    for call in [("Mounts", "a"), ("Prepare", "new", parents["a"]), ("View", "new", parents["a"])]:
        with pytest.raises(grpc.RpcError) as error:
            snapshots.get_mount(*call)
        assert MISMATCH in error.value.details()
    with mount_snapshot(snapshots.get_mount("Mounts", "b"), tmp_path / "root") as root:
        assert os.listdir(root) == ["secret-of-b"]


def test_wrong_mount_on_the_host_is_covered_with_the_checked_one(snapshots, registry, tmp_path):
    rack = snapshots.rack
    for name in "ab":
        snapshots.get_mount(
            "View", name, unpack_image(snapshots, registry, {f"secret-of-{name}": b"x"}, name))
        rack.mount_image(f"{registry.host}/{name}")
    for name in ("layers", "root"):
        cover_layer(rack.directory / "nodes/0/mount" / name)
    assert os.listdir(rack.mount_image(f"{registry.host}/a")) == ["secret-of-a"]
    with mount_snapshot(snapshots.get_mount("Mounts", "a"), tmp_path / "root") as root:
        assert os.listdir(root) == ["secret-of-a"]
