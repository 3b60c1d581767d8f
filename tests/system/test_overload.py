"""A node refuses queued starts and pulls while its TCP link is congested."""

import subprocess
from contextlib import contextmanager

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, generate_bytes, push_shell_image, requires_containers)
from image_builder import build_image, build_layer
from outage_faults import delay_link
from rack_driver import EXIT_UNAVAILABLE, wait_until
from slow_proxy import SlowProxy

pytestmark = [requires_containers, pytest.mark.deadline]

# The shared permits of a node, and the tenant's reserved one.
PERMIT_COUNT = 9
QUEUE_TIMEOUT_S = 10


@contextmanager
def hold_load_permits(rack, registry):
    """Runs slow pulls that hold all permits of node 0, and asserts that each of them succeeds."""
    layers = [build_layer({"data": generate_bytes(4 << 20, seed)}, "none")
              for seed in range(PERMIT_COUNT)]
    images = [registry.push_image(f"slow{index}", build_image([layer]))
              for index, layer in enumerate(layers)]
    with SlowProxy(registry.port, bytes_per_second=32e3) as proxy:
        pulls = [rack.spawn_command("pull", image.replace(registry.host, proxy.host))
                 for image in images]
        try:
            wait_until(lambda: all(proxy.list_request_times(layer.digest) for layer in layers))
            yield
        finally:
            proxy.bytes_per_second = 1e12
            outputs = [pull.communicate(timeout=120) for pull in pulls]
    assert [pull.returncode for pull in pulls] == [0] * PERMIT_COUNT, outputs


def test_queued_start_is_refused_on_a_congested_link(make_rack, registry):
    rack = make_rack(2, "256MiB", None, transport="tcp")
    arguments = ["run", push_shell_image(registry), "--", "sh", "-c", "exit 0"]
    with hold_load_permits(rack, registry), delay_link(rack, 0, "30ms"):
        start = rack.spawn_command(*arguments)
        stderr = start.communicate(timeout=60)[1]
    assert start.returncode == EXIT_UNAVAILABLE, stderr
    assert b"the node is overloaded" in stderr
    rack.run_command(*arguments)


def test_queued_start_has_no_timeout_on_a_healthy_link(make_rack, registry):
    rack = make_rack(2, "256MiB", None, transport="tcp")
    with hold_load_permits(rack, registry):
        start = rack.spawn_command("run", push_shell_image(registry), "--", "sh", "-c", "exit 0")
        with pytest.raises(subprocess.TimeoutExpired):
            start.wait(QUEUE_TIMEOUT_S + 2)
    stderr = start.communicate(timeout=60)[1]
    assert start.returncode == 0, stderr


def test_starts_on_a_congested_link_are_admitted_two_at_a_time_or_refused(make_rack, registry):
    """One of these starts alone takes over 30 s at this delay."""
    rack = make_rack(2, "256MiB", None, transport="tcp")
    images = [push_shell_image(registry, build_layer({"data": generate_bytes(4 << 20, seed)},
                                                     "none"), name=f"app{seed}")
              for seed in range(4)]
    with delay_link(rack, 0, "50ms"):
        starts = [rack.spawn_command("run", image, "--", "sh", "-c", "exit 0") for image in images]
        # After 20 s, `torture` reports a call as blocked.
        wait_until(lambda: sum(start.poll() is None for start in starts) <= 2, timeout_s=20)
    errors = b"".join(start.communicate(timeout=120)[1] for start in starts)
    assert sorted(start.returncode for start in starts) == [0, 0] + [EXIT_UNAVAILABLE] * 2, errors
    assert errors.count(b"the node is overloaded") == 2
