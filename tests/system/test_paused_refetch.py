"""A pause of a node does not count towards the timeout of the reads that wait for a registry."""

import time

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, evict_pages, generate_bytes, requires_containers)
from image_builder import build_image
from rack_driver import wait_until
from test_refetch_faults import start_reader

pytestmark = requires_containers

RETRY_TIMEOUT_S = 12


@pytest.mark.deadline
def test_reads_succeed_after_a_pause_longer_than_the_retry_timeout(make_rack, registry):
    rack = make_rack(2, "32MiB", None, retry_timeout=f"{RETRY_TIMEOUT_S}s")
    files = {f"data{index}": generate_bytes(4096, index) for index in range(40)}
    root = rack.mount_image(registry.push_image("app", build_image([files])))
    evict_pages(rack, keeps_values=False)
    # The node runs for only about 2 s of this outage.
    registry.stop_server()
    readers = [start_reader(root / name) for name in files]
    wait_until(lambda: rack.get_metrics()["rackpool_mount_deferred_reads_total"] >= len(files))
    rack.inject_fault("pause", 0)
    time.sleep(RETRY_TIMEOUT_S)
    rack.inject_fault("resume", 0)
    time.sleep(2)
    registry.start_server()
    outputs, errors = zip(*(reader.communicate() for reader in readers))
    assert [error for error in errors if error] == []
    assert outputs == tuple(files.values())
