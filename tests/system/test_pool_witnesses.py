"""A stale or torn pool file is refused after a restore, an unmount or a change of its inode."""

import contextlib
import os
import subprocess
import time

import pytest

from rack_application import Application
from rack_driver import BUILD_DIRECTORY, EXIT_CORRUPT, IS_SANITIZED, Rack, needs_root
from stored_files import Machine, copy_file, list_witnesses

pytestmark = needs_root


@pytest.fixture(name="disk")
def mount_disk(tmp_path):
    """A file in memory has no durable witness."""
    disk, image = tmp_path / "disk", tmp_path / "image"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image, "128M"], check=True)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    yield disk
    subprocess.run(["umount", "--lazy", disk], check=True)


def write_value(rack, pool_file, value):
    rack.start_nodes(1, "16MiB", pool_file=pool_file).put_value("key", value)
    rack.run_command("down", "--keep-pool", reap_timeout=0)


def create_stale_copy(rack, pool_file, copy):
    write_value(rack, pool_file, b"old")
    copy_file(pool_file, copy)
    write_value(rack, pool_file, b"new")


def test_copy_from_before_a_restore_is_refused_after_a_reboot(disk, create_rack, tmp_path):
    rack, pool_file = create_rack(), disk / "pool"
    create_stale_copy(rack, pool_file, tmp_path / "copy")
    for _ in range(2):
        rack.run_command("restore", pool_file)
    copy_file(tmp_path / "copy", pool_file)
    with contextlib.closing(Machine(tmp_path / "machine")) as machine:
        rebooted_rack = Rack(rack.directory, machine.program)
        rebooted_rack.expect_error(EXIT_CORRUPT, "is stale", "list")
        rebooted_rack.run_command("restore", pool_file)
        assert rebooted_rack.run_command("list").stdout == b"key\n"


@pytest.mark.parametrize("is_new_file", [True, False])
def test_torn_copy_at_the_original_path_is_refused(disk, create_rack, is_new_file):
    rack, pool_file = create_rack(), disk / "pool"
    write_value(rack, pool_file, b"saved")
    contents = bytearray(pool_file.read_bytes())
    contents[0x401000:0x501000] = bytes(0x100000)
    if is_new_file:
        # ext4 gives the copy the same inode number.
        pool_file.unlink()
    pool_file.write_bytes(contents)
    rack.expect_error(EXIT_CORRUPT, "is torn", "up", pool_file=pool_file)


def test_new_pool_removes_only_the_witnesses_of_deleted_files(disk, create_rack, make_rack):
    hidden_file, deleted_file = disk / "hidden/pool", disk / "pool"
    hidden_file.parent.mkdir()
    witnesses = {}
    for pool_file in (hidden_file, deleted_file):
        write_value(create_rack(), pool_file, b"saved")
        [witnesses[pool_file], *_] = list_witnesses(pool_file)
    deleted_file.unlink()
    # As after an unmount, the mount point is an empty directory of another file system.
    subprocess.run(["mount", "-t", "tmpfs", "empty", hidden_file.parent], check=True)
    try:
        for witness in witnesses.values():
            os.utime(witness, (time.time() - 3600,) * 2)
        make_rack(1, "16MiB")
    finally:
        subprocess.run(["umount", hidden_file.parent], check=True)
    assert witnesses[hidden_file].exists() and not witnesses[deleted_file].exists()


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
def test_application_without_a_main_thread_refuses_a_stale_file(disk, create_rack, tmp_path):
    rack, pool_file = create_rack(), disk / "pool"
    create_stale_copy(rack, pool_file, tmp_path / "copy")
    copy_file(tmp_path / "copy", pool_file)
    for witness in list_witnesses(pool_file):
        witness.unlink()
    with contextlib.closing(Application(BUILD_DIRECTORY / "lib/librackpool.so", rack)) as process:
        assert process.call("exit_main_thread") == "ok"
        assert process.call("join") == "corrupt"
