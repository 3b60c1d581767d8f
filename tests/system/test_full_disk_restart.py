"""A node restarts while its rack directory's file system is full."""

import contextlib
import itertools
import os

import pytest

from container_fixtures import create_registry, requires_containers  # noqa: F401
from image_builder import build_image
from rack_driver import Rack
from test_disk_failures import fill_file_system, run_shell
from test_tree_restore import kill_node_and_keeper

pytestmark = requires_containers


@pytest.fixture(name="rack", params=["xfs", "ext4"])
def start_rack_on_own_file_system(request, tmp_path):
    disk, mount_point = tmp_path / "disk.img", tmp_path / "disk"
    mount_point.mkdir()
    # XFS needs 300 MiB.
    run_shell(f"truncate -s 300M {disk} && mkfs.{request.param} -q {disk} && "
              f"mount -o loop {disk} {mount_point}")
    rack = Rack(mount_point / "rack")
    try:
        yield rack.start_nodes(1, "32MiB", None)
    finally:
        rack.run_command("down", "--purge", reap_timeout=0, check=False)
        run_shell(f"umount --lazy {mount_point}")
        disk.unlink()


def use_all_space(directory):
    with open(directory / "filler", "ab") as file, contextlib.suppress(OSError):
        status = os.statvfs(directory)
        os.posix_fallocate(file.fileno(), 0, max(status.f_bavail * status.f_frsize - (1 << 20), 1))
    fill_file_system(directory / "filler")
    with contextlib.suppress(OSError):
        for index in itertools.count():
            (directory / str(index)).touch()


def test_node_restarts_on_a_full_disk_with_its_mounts(rack, registry):
    images = [registry.push_image(f"app{index}", build_image([{"file": b"%d" % index}]))
              for index in range(10)]
    roots = [rack.mount_image(image) for image in images]
    rack.put_value("key", b"saved")
    for kill_node in (lambda: rack.inject_fault("kill", 0), lambda: kill_node_and_keeper(rack)):
        kill_node()
        use_all_space(rack.directory.parent)
        rack.inject_fault("restart", 0)
        assert rack.get_value("key") == b"saved"
        assert [int((root / "file").read_bytes()) for root in roots] == list(range(10))
    rack.run_command("remove", images[0])
    assert images[0] not in rack.run_command("images").stdout.decode()
