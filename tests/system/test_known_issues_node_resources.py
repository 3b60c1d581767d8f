"""Known issues: a node's page buffer."""

import itertools
import os

import pytest

from container_fixtures import create_registry, requires_containers  # noqa: F401
from image_builder import build_image, build_layer
from rack_driver import IS_SANITIZED
from test_blocked_reads import MIB
from test_degraded_node import mount_images_tmpfs

pytestmark = requires_containers

PAGE_BYTES = 64 << 10


@pytest.mark.skipif(IS_SANITIZED, reason="it decompresses over 1 GiB")
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="The page buffer keeps only the latest 256 MiB.")
def test_span_above_the_page_buffer_is_fetched_at_most_twice(make_rack, registry):
    def build_page(index):
        return (index + 1).to_bytes(8, "little") * (PAGE_BYTES // 8)

    rack = make_rack(1, "32MiB", None)
    layer = build_layer({"data": b"".join(map(build_page, range(320 * MIB // PAGE_BYTES)))}, "zstd")
    with mount_images_tmpfs(rack):
        root = rack.mount_image(registry.push_image("app", build_image([layer])))
        registry.reset_counters()
        with open(root / "data", "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
            # A fetch of the span displaces its first 64 MiB from the buffer.
            for index in itertools.chain(*((4219 + start, start) for start in range(900, 0, -50))):
                if os.pread(file.fileno(), PAGE_BYTES, index * PAGE_BYTES) != build_page(index):
                    pytest.fail(f"page {index} has other contents")
                assert registry.count_blob_bytes([layer.digest]) <= 2 * layer.size
