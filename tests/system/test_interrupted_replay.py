"""A replay resumes after a fence or lost pages, and a failure of its process is reported."""

import os
import signal

import pytest

from container_fixtures import (  # noqa: F401
    compute_sha256, count_served_bytes, create_registry, evict_pages, generate_bytes,
    push_shell_image, requires_containers, run_shell, start_shell)
from rack_driver import list_processes, wait_until
from test_start_traces import end_recording

pytestmark = requires_containers

MIB = 1 << 20
REQUEST_COUNT_NAME = "rackpool_mount_first_read_duration_seconds_count"
FAILURE_COUNT_NAME = "rackpool_mount_prefetch_failures_total"


def make_traced_rack(make_rack, registry, contents, **options):
    image = push_shell_image(registry, {"used": contents, "unused": bytes(2 * len(contents))})
    rack = make_rack(2, cache_mode="fast", **options)
    run_shell(rack, image, "cat /used > /dev/null")
    end_recording(rack, image, node=0)
    return rack, image


@pytest.mark.cores(2)
def test_replay_of_a_trace_resumes_after_a_fence(make_rack, registry):
    contents = generate_bytes(64 * MIB)
    rack, image = make_traced_rack(make_rack, registry, contents, transport="tcp")
    rack.run_command("pull", image, node=1)
    rack.inject_fault("delay", 1, by="100ms")
    container = rack.spawn_command("run", image, "--", "sh", "-c", "read line; sha256sum /used",
                                   node=1)
    # The replay takes over 5 s on this link.
    wait_until(lambda: count_served_bytes(rack, 1) > MIB)
    incarnation = rack.get_node_status(1)["incarnation"]
    rack.inject_fault("cut", 1)
    wait_until(lambda: rack.get_node_status(1)["state"] != "live")
    rack.inject_fault("heal", 1)
    wait_until(lambda: rack.get_node_status(1)["incarnation"] != incarnation)
    wait_until(lambda: count_served_bytes(rack, 1) > 0.9 * len(contents))
    assert container.communicate(b"\n")[0].decode()[:64] == compute_sha256(contents)


@pytest.mark.parametrize("transport", ["file", "tcp"])
def test_first_misses_of_lost_pages_start_the_refetch_of_the_trace(make_rack, registry, transport):
    contents = generate_bytes(12 * MIB)
    image = push_shell_image(registry, {"used": contents, "unused": bytes(2 * len(contents))})
    rack = make_rack(pool_size="96MiB", cache_mode="fast", transport=transport)
    rack.run_command("pull", image, node=2)
    # Node 0 stores its trace again after the eviction.
    container = start_shell(rack, image, "cat /used > /dev/null; echo; read line; id")
    container.stdout.readline()
    evict_pages(rack, keeps_values=False)
    stored_count = rack.get_metrics()["rackpool_mount_stored_traces_total"]
    container.communicate(b"\n")
    wait_until(lambda: rack.get_metrics()["rackpool_mount_stored_traces_total"] > stored_count)

    # The container reads the given 4 KiB blocks, one for each line, and then the whole file.
    container = start_shell(rack, image, """
        while read block && [ $block != end ]; do
            dd if=/used of=/dev/null bs=4096 count=1 skip=$block status=none; echo
        done; sha256sum /used""", node=2)
    wait_until(lambda: rack.get_metrics(2)["rackpool_node_page_misses_total"] >= 12 * MIB >> 17)
    # The refetch follows the trace's order, so each of these blocks is absent or has been fetched.
    for block in range(len(contents) // 4096 - 1, 0, -256):
        container.stdin.write(f"{block}\n".encode())
        container.stdin.flush()
        container.stdout.readline()
    wait_until(lambda: count_served_bytes(rack, 2) > 0.9 * len(contents))
    assert container.communicate(b"end\n")[0].decode()[:64] == compute_sha256(contents)
    # Pages that a failed request has left in the kernel's cache take one request each.
    assert rack.get_metrics(2)[REQUEST_COUNT_NAME] < len(contents) / 4096 / 2


def test_killed_prefetch_process_is_reported_and_replaced(make_rack, registry):
    contents = generate_bytes(8 * MIB)
    rack, image = make_traced_rack(make_rack, registry, contents)
    rack.run_command("prefetch", image, node=1)
    assert rack.get_metrics(1)[FAILURE_COUNT_NAME] == 0
    [pid] = list_processes(f"--prefetch\0{rack.directory}/nodes/1/")
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: f"prefetch process {pid} was killed by signal 9" in rack.read_log(1))
    assert rack.get_metrics(1)[FAILURE_COUNT_NAME] == 1

    end_recording(rack, image, node=1)
    initial_bytes = count_served_bytes(rack, 1)
    rack.run_command("prefetch", image, node=1)
    wait_until(lambda: count_served_bytes(rack, 1) >= initial_bytes + len(contents))
    assert rack.get_metrics(1)[FAILURE_COUNT_NAME] == 1
