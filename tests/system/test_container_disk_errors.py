"""Containers after a failed write-back of an unrelated file on the rack directory's disk."""

import fcntl
import os
import struct
import subprocess

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, run_shell, start_shell)
from expected_failures import expect_promise, mark_known_issue
from test_disk_failures import fill_file_system, mount_thin_disk  # noqa: F401

pytestmark = requires_containers

FIBMAP = 1
BLOCK_BYTES = 4096
WRITE_AND_SYNC = "echo written | dd of=/tmp/file conv=fsync && cat /tmp/file"


@pytest.fixture(name="rack")
def start_rack_with_bundles_on_disk(disk, make_rack):
    rack = make_rack(1, "32MiB")
    source, target = disk.mount_point / "containers", rack.directory / "nodes/0/containers"
    source.mkdir()
    target.mkdir()
    subprocess.run(["mount", "--bind", source, target], check=True)
    yield rack
    subprocess.run(["umount", "--lazy", target], check=True)


def fail_one_write_back(disk):
    """Only one data block lacks space in the store, so the file system stays consistent."""
    with open(disk.mount_point / "unrelated", "wb", buffering=0) as file:
        file.write(b"1" * BLOCK_BYTES)
        os.fsync(file.fileno())
        [block_number] = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", 0)))
        assert block_number > 0
        subprocess.run(["fallocate", "--punch-hole", f"--offset={block_number * BLOCK_BYTES}",
                        f"--length={BLOCK_BYTES}", disk.store / "image"], check=True)
        fill_file_system(disk.store / "filler")
        os.pwrite(file.fileno(), b"2" * BLOCK_BYTES, 0)
        with pytest.raises(OSError):
            os.fsync(file.fileno())
    (disk.store / "filler").unlink()


def test_container_starts_after_a_failed_write_back(disk, rack, registry):
    fail_one_write_back(disk)
    assert run_shell(rack, push_shell_image(registry), WRITE_AND_SYNC) == "written\n"
    # The start has not consumed the report of the error.
    assert subprocess.run(["sync", "--file-system", disk.mount_point]).returncode != 0


@mark_known_issue("A volatile overlay returns any write-back error of its file system from fsync.")
def test_fsync_in_a_running_container_ignores_an_unrelated_write_back_error(disk, rack, registry):
    container = start_shell(rack, push_shell_image(registry), f"read line; {WRITE_AND_SYNC}")
    fail_one_write_back(disk)
    output, errors = container.communicate(b"\n", timeout=60)
    expect_promise(output == b"written\n", errors)
