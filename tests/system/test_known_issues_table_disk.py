"""Known issue: beyond 64 MiB of tables, a node trusts a disk from which it has read them back."""

import fcntl
import os
import struct

import pytest

from container_fixtures import create_registry, push_shell_image, requires_containers  # noqa: F401
from rack_driver import wait_until
from test_table_disk_failures import (  # noqa: F401
    FILES, has_released_copies, mount_table_disk, push_large_tables, read_files, reclaim_tables,
    start_rack_with_table_disk)

pytestmark = requires_containers

FIBMAP, BLOCK_BYTES = 1, 4096


def zero_blocks_on_disk(disk, path):
    with open(path, "rb") as file, open(disk.image, "r+b") as image:
        os.fsync(file.fileno())
        for index in range(path.stat().st_size // BLOCK_BYTES):
            [block] = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", index)))
            if block != 0:
                os.pwrite(image.fileno(), bytes(BLOCK_BYTES), block * BLOCK_BYTES)


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A mapped table is not verified when the kernel reads a page again.")
def test_files_are_intact_after_the_disk_changes_a_verified_table(disk, rack, registry):
    image = push_shell_image(registry, FILES)
    rack.mount_image(image)
    tables = list(disk.tables.iterdir())
    rack.mount_image(push_large_tables(registry))
    wait_until(lambda: has_released_copies(rack), timeout_s=60)
    for table in tables:
        zero_blocks_on_disk(disk, table)
        with open(table, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    reclaim_tables(rack)
    assert read_files(rack, image)
