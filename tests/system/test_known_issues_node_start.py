"""Known issues: a registry delays a node's start."""

import socket

import pytest

from container_fixtures import create_registry, requires_containers  # noqa: F401
from image_builder import build_image
from test_blocked_reads import provide_processes, wait_for_exit  # noqa: F401
from test_tree_restore import delete_tables

pytestmark = requires_containers


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A node downloads a retired tree's lost tables before it listens.")
def test_upgraded_node_serves_values_while_a_registry_stalls(make_rack, registry, start_process):
    rack = make_rack(2, "32MiB")
    rack.mount_image(registry.push_image("app", build_image([{"file": b"contents"}])))
    rack.inject_fault("kill", 0)
    delete_tables(rack)
    # Releases up to 0.2.0 did not write this file.
    next(rack.directory.glob("nodes/0/*/trees/*/current")).unlink()
    registry.stop_server()
    with socket.create_server(("127.0.0.1", registry.port)):
        restart = start_process(rack.build_command("fault", "restart", node=0))
        wait_for_exit(restart)
        exit_code = wait_for_exit(start_process(rack.build_command("put", "key", node=0)))
    wait_for_exit(restart, timeout_s=60)
    assert exit_code == 0
