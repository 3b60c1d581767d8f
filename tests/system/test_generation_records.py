"""A stale or torn pool file is refused after a reboot, a restore or a change of its inode."""

import contextlib
import shutil
import subprocess
from pathlib import Path

import pytest

from rack_application import Application
from rack_driver import BUILD_DIRECTORY, EXIT_CORRUPT, EXIT_OTHER, IS_SANITIZED, Rack, needs_root
from stored_files import PAGE_BYTES, Machine, copy_file, read_superblock, zero_page
from test_missing_pool import unprivileged_rack  # noqa: F401
from test_stray_stores import PoolFile

pytestmark = needs_root


@pytest.fixture(name="disk")
def mount_disk(tmp_path):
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
    index_position = PoolFile(rack).index
    contents[index_position:index_position + PAGE_BYTES] = bytes(PAGE_BYTES)
    if is_new_file:
        # ext4 gives the copy the same inode number.
        pool_file.unlink()
    pool_file.write_bytes(contents)
    rack.expect_error(EXIT_CORRUPT, "is torn", "up", pool_file=pool_file)


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
def test_application_without_a_main_thread_refuses_a_stale_file(disk, create_rack, tmp_path):
    rack, pool_file = create_rack(), disk / "pool"
    create_stale_copy(rack, pool_file, tmp_path / "copy")
    copy_file(tmp_path / "copy", pool_file)
    with contextlib.closing(Application(BUILD_DIRECTORY / "lib/librackpool.so", rack)) as process:
        assert process.call("exit_main_thread") == "ok"
        assert process.call("join") == "corrupt"


def test_older_copy_of_the_whole_directory_is_refused_after_a_reboot(disk, create_rack, tmp_path):
    rack, pool_file = create_rack(), disk / "directory/pool"
    pool_file.parent.mkdir()
    write_value(rack, pool_file, b"old")
    shutil.copytree(pool_file.parent, tmp_path / "copy")
    write_value(rack, pool_file, b"new")
    shutil.rmtree(pool_file.parent)
    shutil.copytree(tmp_path / "copy", pool_file.parent)
    with contextlib.closing(Machine(tmp_path / "machine")) as machine:
        Rack(rack.directory, machine.program).expect_error(EXIT_CORRUPT, "is stale", "list")


def test_torn_copy_into_a_stopped_file_on_tmpfs_is_refused(make_rack):
    rack = make_rack(1, "16MiB")
    rack.put_value("key", b"saved")
    index_position = PoolFile(rack).index
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    zero_page(rack.directory / "pool", index_position)
    rack.expect_error(EXIT_CORRUPT, "is torn", "up")


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_only_a_pool_on_a_disk_needs_its_record(create_rack, tmp_path, monkeypatch, transport):
    rack, options = create_rack(), {"pool_file": tmp_path / "pool", "transport": transport}
    rack.start_nodes(1, "16MiB", None, **options).put_value("key", b"saved")
    rack.run_command("down", reap_timeout=0)
    superblock = read_superblock(options["pool_file"])
    monkeypatch.setenv("RACKPOOL_STATE_DIRECTORY", str(tmp_path / "state"))
    rack.expect_error(EXIT_OTHER, "RACKPOOL_STATE_DIRECTORY", "up", **options)
    assert read_superblock(options["pool_file"]) == superblock
    create_rack().start_nodes(1, "16MiB", None, transport=transport).put_value("key", b"saved")

    # As on another machine, which has no record of the file.
    (tmp_path / "state").mkdir()
    assert rack.start_nodes(1, "16MiB", None, **options).get_value("key") == b"saved"


def test_records_of_a_user_are_in_var_tmp_by_default(unprivileged_rack, monkeypatch):  # noqa: F811
    rack, machine = unprivileged_rack
    monkeypatch.delenv("RACKPOOL_STATE_DIRECTORY")
    subprocess.run(["nsenter", "--mount", f"--target={machine.process.pid}",
                    "mount", "-t", "tmpfs", "none", "/var/tmp"], check=True)
    pool_file = rack.directory.with_name("pool")
    create_stale_copy(rack, pool_file, rack.directory.with_name("copy"))
    assert Path(f"/proc/{machine.process.pid}/root/var/tmp/rackpool-generations-65534",
                str(read_superblock(pool_file).instance_id)).exists()
    copy_file(rack.directory.with_name("copy"), pool_file)
    rack.expect_error(EXIT_CORRUPT, "is stale", "up", pool_file=pool_file)
