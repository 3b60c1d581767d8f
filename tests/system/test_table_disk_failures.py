"""A node's tables are on a disk that loses writes, and the kernel reclaims their pages."""

import contextlib
import ctypes
import os
import re
from pathlib import Path

import pytest

from container_fixtures import (  # noqa: F401
    LIBC, create_registry, generate_bytes, push_shell_image, requires_containers)
from image_builder import Entry, build_image, make_symlink
from rack_driver import wait_until
from test_disk_failures import ThinDisk, lock_cached_pages, run_shell

pytestmark = requires_containers

SYS_PROCESS_MADVISE, MADV_PAGEOUT = 440, 21
# kRetainedCopyBytes in table_store.cc.
RETAINED_COPY_BYTES = 64 << 20
# Their tree table is large enough to be mapped.
FILES = {f"data/{index}": generate_bytes(100, index) for index in range(3000)}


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
    rack = make_rack(nodes=1, pool_size="256MiB", cache_mode=None)
    # The node creates this directory for its first image.
    directory = rack.directory / "nodes/0/images"
    directory.mkdir(mode=0o700)
    (directory / "tables").symlink_to(disk.tables)
    return rack


def push_large_tables(registry):
    """Returns an image whose layer table and tree table together exceed RETAINED_COPY_BYTES."""
    links = [make_symlink(f"link{index}", f"{index:04000}") for index in range(9000)]
    # The size of the layer raises the limit of its tables.
    padding = Entry("padding", generate_bytes(1 << 20))
    return registry.push_image("large", build_image([[*links, padding]]))


def list_table_mappings(rack):
    """Returns the start, the end and the private bytes of each mapped table."""
    text = Path(f"/proc/{rack.get_node_status(0)['pid']}/smaps").read_text()
    pattern = r"^(\w+)-(\w+) [^\n]*/disk/tables/.*?^Anonymous: +(\d+) kB"
    return [(int(start, 16), int(end, 16), int(size_kib) << 10)
            for start, end, size_kib in re.findall(pattern, text, re.MULTILINE | re.DOTALL)]


def has_released_copies(rack):
    return sum(size for _, _, size in list_table_mappings(rack)) <= RETAINED_COPY_BYTES


def reclaim_tables(rack):
    """Does to the node's mapped tables what memory pressure does."""
    process = os.pidfd_open(rack.get_node_status(0)["pid"])
    try:
        for start, end, _ in list_table_mappings(rack):
            vector = (ctypes.c_ulong * 2)(start, end - start)
            LIBC.syscall(SYS_PROCESS_MADVISE, process, vector, ctypes.c_ulong(1), MADV_PAGEOUT, 0)
    finally:
        os.close(process)


def read_files(rack, image):
    """Returns whether a new container reads the right bytes."""
    names = list(FILES)[::100]
    result = rack.run_command("run", image, "--", "cat", *names, check=False)
    return result.stdout == b"".join(FILES[name] for name in names)


@pytest.mark.parametrize("has_large_tables", [False, True])
def test_files_are_intact_after_a_failed_write_back(disk, rack, registry, has_large_tables):
    image = push_shell_image(registry, FILES)
    with disk.fail_writes():
        rack.mount_image(image)
    # The node's own fdatasync succeeds: the error has been reported, and the disk works again.
    for table in disk.tables.iterdir():
        with open(table, "rb") as file, contextlib.suppress(OSError):
            os.fsync(file.fileno())
    if has_large_tables:
        with contextlib.ExitStack() as stack:
            for table in disk.tables.iterdir():
                stack.enter_context(lock_cached_pages(table))
            rack.mount_image(push_large_tables(registry))
            wait_until(lambda: has_released_copies(rack), timeout_s=60)
    assert list_table_mappings(rack)
    reclaim_tables(rack)
    assert read_files(rack, image)
    assert ("keeping a table in memory" in rack.read_log(0)) == has_large_tables
