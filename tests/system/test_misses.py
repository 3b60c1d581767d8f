"""Over a network, a program's miss goes straight to its page, and falls back to a lookup."""

import os

import pytest

from container_fixtures import create_registry, evict_pages, requires_containers  # noqa: F401
from image_builder import Entry, build_image, build_layer
from rack_driver import wait_until

pytestmark = requires_containers

FILE_COUNT = 200


def count_misses(rack):
    metrics = rack.get_metrics()
    return {kind: metrics[f"rackpool_image_{kind}_misses_total"]
            for kind in ("buffered", "located", "looked_up")}


def read_uncached(path):
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file.read()


def mount_files(rack, registry):
    """Returns the contents by path, in an order in which the node reads no next file ahead."""
    entries = [Entry(f"{index:03}", os.urandom(1 + index * 499)) for index in range(FILE_COUNT)]
    root = rack.mount_image(registry.push_image("app", build_image([build_layer(entries)])))
    return {root / f"{index:03}": entries[index].data for index in reversed(range(FILE_COUNT))}


def wait_for_locations(rack, path):
    def is_read_without_lookup():
        before = count_misses(rack)
        read_uncached(path)
        after = count_misses(rack)
        return after["looked_up"] == before["looked_up"] and after["located"] > before["located"]

    wait_until(is_read_without_lookup)


@pytest.mark.parametrize("devices", [1, 4])
def test_misses_need_no_lookup_before_and_after_an_eviction(create_rack, registry, devices):
    rack = create_rack().start_nodes(2, transport="tcp", devices=devices, pool_size="128MiB")
    contents = mount_files(rack, registry)
    for is_evicted in (False, True):
        if is_evicted:
            evict_pages(rack, keeps_values=False)
        assert all(read_uncached(path) == content for path, content in contents.items())
        wait_for_locations(rack, next(iter(contents)))
