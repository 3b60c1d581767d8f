"""Node processes during and after the load of a layer."""

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, generate_bytes, get_memory_bytes, requires_containers)
from image_builder import Entry, build_image, build_layer
from rack_driver import IS_SANITIZED, wait_until

pytestmark = requires_containers


@pytest.mark.parametrize("fault, repair", [("kill", "restart"), ("pause", "resume")])
def test_waiter_takes_over_from_a_failed_loader(rack, registry, fault, repair):
    data = generate_bytes(64 << 20)
    layer = build_layer([Entry("file", data)])
    image = registry.push_image("app", build_image([layer]))
    free_bytes = rack.get_status()["pool"]["free_bytes"]
    # The delay makes the load take many seconds, so that the fault falls inside it.
    rack.inject_fault("delay", 0, by="50ms")
    loader = rack.spawn_command("pull", image, node=0)
    wait_until(lambda: rack.get_status()["pool"]["free_bytes"] < free_bytes)
    waiters = [rack.spawn_command("pull", image, node=node) for node in (1, 2)]
    rack.inject_fault(fault, 0)

    for waiter in waiters:
        _, errors = waiter.communicate(timeout=120)
        assert waiter.returncode == 0, errors
    rack.inject_fault("heal", 0)
    rack.inject_fault(repair, 0)
    loader.communicate(timeout=120)
    rack.wait_for_state(0, "live")
    for node in range(3):
        assert (rack.mount_image(image, node=node) / "file").read_bytes() == data
    rack.run_command("check")


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer adds memory")
def test_node_returns_its_memory_after_a_load(make_rack, registry):
    entries = [Entry(f"d{index % 100}/f{index}", b"%d " % index * 200) for index in range(30_000)]
    image = registry.push_image("app", build_image([build_layer(entries)]))
    rack = make_rack(nodes=1)
    rack.run_command("pull", image)
    pid = rack.get_node_status(0)["pid"]
    wait_until(lambda: get_memory_bytes(pid, "RssAnon") < 16 << 20)
