"""A node's tables are on a disk that loses writes, changes blocks or fails reads."""

import contextlib
import fcntl
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, evict_pages, generate_bytes, push_shell_image, requires_containers)
from image_builder import build_image
from rack_driver import wait_until
from test_disk_failures import ThinDisk, drop_cached_pages, run_shell

pytestmark = requires_containers

FIBMAP, BLOCK_BYTES = 1, 4096
# Their tree table has several blocks that a mount does not read.
FILES = {f"data/{index}": generate_bytes(100, index) for index in range(12_000)}


class TableDisk(ThinDisk):
    """A larger ThinDisk that holds only the tables of node 0."""

    def __init__(self, directory):
        self.store, self.mount_point = directory / "store", directory / "disk"
        self.image = self.store / "image"
        self.store.mkdir()
        self.mount_point.mkdir()
        run_shell(f"mount -t tmpfs -o size=258m store {self.store} && "
                  f"truncate -s 256M {self.image} && mkfs.ext4 -q -m 0 -b 4096 "
                  f"-E lazy_itable_init=0,lazy_journal_init=0 {self.image} && "
                  f"fallocate -l 256M {self.image} && "
                  f"mount -o loop {self.image} {self.mount_point}")
        self.tables = self.mount_point / "tables"
        self.tables.mkdir()


@pytest.fixture(name="disk")
def mount_table_disk(tmp_path):
    disk = TableDisk(tmp_path)
    yield disk
    run_shell(f"umount --lazy {disk.mount_point} {disk.store}")


@pytest.fixture(name="rack")
def start_rack_with_table_disk(disk, make_rack):
    rack = make_rack(nodes=2, pool_size="64MiB", cache_mode=None)
    # The node creates this directory for its first image.
    directory = rack.directory / "nodes/0/images"
    directory.mkdir(mode=0o700)
    (directory / "tables").symlink_to(disk.tables)
    return rack


def read_files(rack, image):
    """Returns whether a new container reads the right bytes."""
    names = list(FILES)[::100]
    result = rack.run_command("run", image, "--", "cat", *names, check=False)
    return result.stdout == b"".join(FILES[name] for name in names)


def zero_blocks_on_disk(disk, path):
    with open(path, "rb") as file, open(disk.image, "r+b") as image:
        os.fsync(file.fileno())
        for index in range(path.stat().st_size // BLOCK_BYTES):
            [block] = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", index)))
            if block != 0:
                os.pwrite(image.fileno(), bytes(BLOCK_BYTES), block * BLOCK_BYTES)
    drop_cached_pages(path)


def test_files_are_intact_after_a_failed_write_back(disk, rack, registry):
    image = push_shell_image(registry, FILES)
    with disk.fail_writes():
        rack.mount_image(image)
    for table in disk.tables.iterdir():
        with open(table, "rb") as file, contextlib.suppress(OSError):
            os.fsync(file.fileno())
        drop_cached_pages(table)
    assert read_files(rack, image)
    assert "discarding damaged table" in rack.read_log(0)


@pytest.mark.parametrize("is_read_only", [False, True])
def test_files_are_intact_after_the_disk_changes_a_verified_table(disk, rack, registry,
                                                                  is_read_only):
    image = push_shell_image(registry, FILES)
    rack.mount_image(image)
    for table in disk.tables.iterdir():
        zero_blocks_on_disk(disk, table)
    if is_read_only:
        run_shell(f"chattr +i {disk.tables}")
    registry.reset_counters()
    assert read_files(rack, image)
    assert "discarding damaged table" in rack.read_log(0)
    assert registry.count_blob_bytes() == 0


def test_read_waits_for_the_rebuild_of_a_damaged_table(disk, rack, registry):
    root = rack.mount_image(registry.push_image("app", build_image([FILES])))
    for table in disk.tables.iterdir():
        zero_blocks_on_disk(disk, table)
    registry.stop_server()
    evict_pages(rack, keeps_values=False)
    with ThreadPoolExecutor(1) as executor:
        contents = executor.submit((root / "data/5000").read_bytes)
        wait_until(lambda: "discarding damaged table" in rack.read_log(0))
        time.sleep(1)
        assert not contents.done()
        registry.start_server()
        assert contents.result(60) == FILES["data/5000"]
