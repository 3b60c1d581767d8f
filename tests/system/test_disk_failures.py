"""A pool file on ext4 whose file system is full, or whose disk fails writes for a while."""

import contextlib
import mmap
import os
import random
import signal
import subprocess
import time

import pytest

from rack_driver import EXIT_CORRUPT, EXIT_OTHER, IS_SANITIZED, is_running, needs_root, wait_until
from stored_files import Machine, kill_pool_holder, zero_page

pytestmark = needs_root

VALUES = {f"key-{seed}": random.Random(seed).randbytes(500_000) for seed in range(8)}


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def fill_file_system(path):
    """ext4 releases reserved blocks at each write-back, so one failed write does not fill it."""
    with open(path, "ab", buffering=0) as file:
        for block_bytes in (1 << 20, 4096, 4096, 4096):
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(block_bytes))
            os.fsync(file.fileno())


class ThinDisk:
    """ext4 on a loop device. While `store` is full, the first write to a block fails."""

    def __init__(self, directory):
        self.store, self.mount_point = directory / "store", directory / "disk"
        self.store.mkdir()
        self.mount_point.mkdir()
        image = self.store / "image"
        run_shell(f"mount -t tmpfs -o size=66m store {self.store} && truncate -s 64M {image} && "
                  f"mkfs.ext4 -q -m 0 -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 {image} && "
                  f"fallocate -l 64M {image} && mount -o loop {image} {self.mount_point} && "
                  f"fstrim {self.mount_point}")

    @contextlib.contextmanager
    def fail_writes(self, ends_with_sync=True):
        """The sync also writes any new block of metadata, whose loss makes ext4 read-only."""
        run_shell(f"sync --file-system {self.mount_point} && fstrim {self.mount_point}")
        fill_file_system(self.store / "filler")
        yield
        if ends_with_sync:
            subprocess.run(["sync", "--file-system", self.mount_point], stderr=subprocess.DEVNULL)
        (self.store / "filler").unlink()


def lock_cached_pages(path):
    """Returns a mapping that keeps the kernel from evicting the only copy of an unwritten page."""
    map_locked = 0x2000
    with open(path, "rb") as file:
        return mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | map_locked, mmap.PROT_READ)


def drop_cached_pages(path):
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@pytest.fixture(name="disk")
def mount_thin_disk(tmp_path):
    disk = ThinDisk(tmp_path)
    yield disk
    run_shell(f"umount --lazy {disk.mount_point} {disk.store}")


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_new_pool_file_can_be_exported_from_a_full_file_system(disk, make_rack, tmp_path,
                                                               transport):
    rack = make_rack(nodes=1, pool_size="32MiB", pool_file=disk.mount_point / "pool",
                     transport=transport, cache_mode=None)
    rack.put_value("key", b"saved")
    fill_file_system(disk.mount_point / "filler")
    assert "Exported values: 1" in rack.run_command("export", tmp_path / "backup").stderr
    (disk.mount_point / "filler").unlink()


@pytest.mark.parametrize("transport, event", [
    ("file", None), ("tcp", None), ("native", None), ("file", "foreign_sync"), ("file", "kill"),
    ("file", "leave")])
def test_down_reports_lost_writes_and_restore_repeats_them(disk, create_rack, tmp_path, transport,
                                                           event):
    pool_file = disk.mount_point / "pool"
    options = {"pool_file": pool_file, "transport": transport}
    rack = create_rack().start_nodes(nodes=1, pool_size="32MiB", cache_mode=None, **options)
    locked_pages = lock_cached_pages(pool_file)
    with disk.fail_writes():
        for key, value in VALUES.items():
            rack.put_value(key, value)
    if event == "foreign_sync":
        # No description that is opened from now on learns of the error.
        assert subprocess.run(["sync", pool_file], capture_output=True).returncode != 0
    if event == "kill":
        pid = rack.get_node_status(0)["pid"]
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not is_running(pid))
    if event == "leave":
        rack.expect_error(EXIT_OTHER, "failed writes", "leave", node=0)

    result = rack.run_command("down", check=False)
    assert result.returncode != 0 and "failed writes" in result.stderr
    with contextlib.closing(Machine(tmp_path / "rebooted")) as machine:
        rebooted_rack = type(rack)(tmp_path / "rack", machine.program)
        try:
            rebooted_rack.expect_error(EXIT_CORRUPT, "may have lost writes", "up", **options)
        finally:
            rebooted_rack.run_command("down", check=False)

    # A second stop does not forget the error, and the values can be exported before it.
    rack.start_nodes(**options)
    rack.run_command("export", tmp_path / "backup")
    assert "failed writes" in rack.run_command("down", check=False).stderr

    rack.run_command("restore", pool_file)
    locked_pages.close()
    drop_cached_pages(pool_file)
    rack.start_nodes(**options)
    assert [key for key, value in VALUES.items() if rack.get_value(key) != value] == []
    rack.run_command("down")


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_file_is_refused_once_its_unwritten_pages_are_lost(disk, create_rack, transport):
    pool_file = disk.mount_point / "pool"
    options = {"pool_file": pool_file, "transport": transport}
    rack = create_rack().start_nodes(nodes=1, pool_size="32MiB", cache_mode=None, **options)
    with lock_cached_pages(pool_file):
        with disk.fail_writes():
            rack.put_value("key", VALUES["key-0"])
        assert "failed writes" in rack.run_command("down", check=False).stderr
        # What a remount or an eviction does to a page that was not written.
        zero_page(pool_file, pool_file.read_bytes().index(VALUES["key-0"][:64]))

        rack.expect_error(EXIT_CORRUPT, "has lost the writes", "up", **options)
        rack.run_command("restore", pool_file)
    rack.start_nodes(**options).run_command("down")


def test_export_to_a_device_that_fails_writes_fails(disk, make_rack):
    rack = make_rack(nodes=1, pool_size="32MiB")
    rack.put_value("key", VALUES["key-0"])
    run_shell(f"truncate -s 8M {disk.store}/backup")
    device = subprocess.check_output(["losetup", "--find", "--show", disk.store / "backup"],
                                     text=True).strip()
    try:
        fill_file_system(disk.store / "filler")
        rack.expect_error(EXIT_OTHER, f"cannot write {device}", "export", device)
    finally:
        run_shell(f"losetup --detach {device}")


def test_cleaning_on_a_full_disk_fences_no_erasing_node(disk, make_rack):
    rack = make_rack(2, "32MiB", None, pool_file=disk.mount_point / "pool")
    incarnation = rack.get_node_status(0)["incarnation"]
    for index in range(30):
        rack.put_value(f"key-{index}", bytes(200_000), node=1)
    rack.run_command("leave", node=1)
    fill_file_system(disk.mount_point / "filler")
    # Each segment becomes 9/10 garbage, so node 0 copies its last value.
    for index in range(30):
        if index % 10 != 0:
            rack.run_command("erase", f"key-{index}", check=False)
    time.sleep(3)
    status = rack.get_node_status(0)
    (disk.mount_point / "filler").unlink()
    assert (status["state"], status["incarnation"]) == ("live", incarnation)


def test_start_allocates_a_copy_with_holes_or_refuses_it(disk, make_rack):
    pool_file = disk.mount_point / "pool"
    rack = make_rack(1, "32MiB", pool_file=pool_file)
    rack.put_value("key", b"saved")
    rack.run_command("down", reap_timeout=0)
    run_shell(f"fallocate --punch-hole --offset 20M --length 8M {pool_file}")
    fill_file_system(disk.mount_point / "filler")
    result = rack.run_command("up", pool_file=pool_file, check=False)
    assert result.returncode != 0 and "No space left on device" in result.stderr
    (disk.mount_point / "filler").unlink()
    assert rack.start_nodes(pool_file=pool_file).get_value("key") == b"saved"
    assert pool_file.stat().st_blocks * 512 >= pool_file.stat().st_size


@pytest.mark.skipif(IS_SANITIZED, reason="LeakSanitizer does not work under strace")
def test_start_reports_a_failed_join_while_the_services_still_start(disk, make_rack, tmp_path):
    pool_file = disk.mount_point / "pool"
    rack = make_rack(1, "32MiB", pool_file=pool_file)
    rack.run_command("down", reap_timeout=0)
    run_shell(f"fallocate --punch-hole --offset 20M --length 8M {pool_file}")
    fill_file_system(disk.mount_point / "filler")
    # The services log their addresses between the join's error and the node's exit.
    result = subprocess.run(
        ["strace", "-f", "-o", tmp_path / "trace", "-e", "trace=listen,mount",
         "-e", "inject=listen:delay_enter=300ms", "-e", "inject=mount:delay_enter=2s",
         *rack.build_command("up", pool_file=pool_file)],
        capture_output=True, text=True, timeout=120)
    (disk.mount_point / "filler").unlink()
    assert result.returncode != 0 and "No space left on device" in result.stderr


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_running_rack_reports_a_failed_write_back_and_keeps_its_pages(disk, create_rack, transport):
    pool_file = disk.mount_point / "pool"
    rack = create_rack().start_nodes(1, "32MiB", None, pool_file=pool_file, transport=transport)
    try:
        with disk.fail_writes():
            for key, value in VALUES.items():
                rack.put_value(key, value)
        # The error is seen by another program first.
        assert subprocess.run(["sync", pool_file], capture_output=True).returncode != 0
        wait_until(lambda: "failed writes" in rack.run_command("status").stderr)
        rack.expect_error(EXIT_OTHER, "failed writes", "check")
        drop_cached_pages(pool_file)
        assert all(rack.get_value(key) == value for key, value in VALUES.items())
    finally:
        rack.run_command("down", check=False)


def test_down_repeats_the_failed_writes_that_only_another_program_saw(disk, create_rack):
    pool_file = disk.mount_point / "pool"
    options = {"pool_file": pool_file, "transport": "native"}
    rack = create_rack().start_nodes(1, "32MiB", None, **options)
    with lock_cached_pages(pool_file):
        with disk.fail_writes():
            for key, value in VALUES.items():
                rack.put_value(key, value)
            kill_pool_holder(pool_file)
            rack.run_command("fault", "kill", "--pool")
            rack.run_command("fault", "kill", "--all")
        assert subprocess.run(["sync", pool_file], capture_output=True).returncode != 0
        result = rack.run_command("down", check=False)
        # The kernel may have begun the write-back before the kill.
        if result.returncode != 0:
            assert "failed writes" in result.stderr
            rack.run_command("restore", pool_file)
    drop_cached_pages(pool_file)
    rack.start_nodes(**options)
    assert all(rack.get_value(key) == value for key, value in VALUES.items())
