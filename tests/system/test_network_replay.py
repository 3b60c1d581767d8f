"""Over TCP, the node answers the requests of a trace's replay in large batches."""

import pytest

from container_fixtures import (  # noqa: F401
    compute_sha256, count_served_bytes, create_registry, generate_bytes, push_shell_image,
    requires_containers, run_shell, start_shell)
from rack_driver import wait_until
from test_start_traces import end_recording

pytestmark = requires_containers

MIB = 1 << 20
USED_CONTENTS = generate_bytes(32 * MIB)
# The shell reads less than this.
SHELL_BYTES = 6 * MIB


@pytest.fixture(name="image")
def push_image(registry):
    return push_shell_image(registry, {"used": USED_CONTENTS, "unused": bytes(64 * MIB)})


def make_traced_rack(make_rack, image, **options):
    rack = make_rack(2, cache_mode="fast", **options)
    run_shell(rack, image, "cat /used > /dev/null")
    end_recording(rack, image, node=0)
    return rack


def start_reader(rack, image):
    return start_shell(rack, image, "read line; sha256sum /used", node=1)


def finish_reader(container):
    assert container.communicate(b"\n")[0].decode()[:64] == compute_sha256(USED_CONTENTS)


def test_replay_caches_the_trace_and_no_more(make_rack, image):
    rack = make_traced_rack(make_rack, image, transport="tcp")
    container = start_reader(rack, image)
    wait_until(lambda: count_served_bytes(rack, 1) >= 0.95 * len(USED_CONTENTS))
    finish_reader(container)
    assert count_served_bytes(rack, 1) < len(USED_CONTENTS) + SHELL_BYTES


def test_next_node_process_answers_the_queued_requests(make_rack, image):
    rack = make_traced_rack(make_rack, image, transport="tcp")
    rack.run_command("pull", image, node=1)
    rack.inject_fault("delay", 1, by="30ms")
    container = start_reader(rack, image)
    wait_until(lambda: count_served_bytes(rack, 1) > MIB)
    rack.inject_fault("kill", 1)
    rack.inject_fault("heal", 1)
    rack.inject_fault("restart", 1)
    finish_reader(container)
