"""Known issues: work that a TCP link cannot carry is neither completed nor refused in time."""

import subprocess
import time
from contextlib import suppress

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, generate_bytes, push_shell_image, requires_containers)
from image_builder import build_layer
from outage_faults import delay_link

pytestmark = requires_containers

# The duration after which `torture` reports a call as blocked.
START_TIMEOUT_S = 20


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A start that does not queue for a load permit has no timeout.")
def test_starts_on_a_congested_link_end_or_are_refused(make_rack, registry):
    rack = make_rack(2, "256MiB", None, transport="tcp")
    images = [push_shell_image(registry, build_layer({"data": generate_bytes(4 << 20, seed)},
                                                     "none"), name=f"app{seed}")
              for seed in range(4)]
    with delay_link(rack, 0, "50ms"):
        starts = [rack.spawn_command("run", image, "--", "sh", "-c", "exit 0") for image in images]
        deadline = time.monotonic() + START_TIMEOUT_S
        with suppress(subprocess.TimeoutExpired):
            for start in starts:
                start.wait(deadline - time.monotonic())
        pending_count = sum(start.poll() is None for start in starts)
    for start in starts:
        start.communicate(timeout=120)
    assert pending_count == 0
