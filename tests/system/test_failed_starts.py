"""A start that a port in use prevents names that cause, and succeeds when it is repeated."""

import socket
from contextlib import ExitStack

import pytest

from outage_faults import enter_network_namespace
from rack_driver import EXIT_OTHER, needs_root

pytestmark = needs_root

# Each test has a network namespace of its own.
PORT = 7470


@pytest.fixture(autouse=True)
def isolate_network():
    with enter_network_namespace():
        yield


def test_up_names_a_port_that_is_in_use(create_rack):
    with socket.create_server(("127.0.0.1", PORT)):
        create_rack().expect_error(EXIT_OTHER, f"127.0.0.1:{PORT}: Address already in use", "up",
                                   devices=3, pool_size="64MiB", listen=f"127.0.0.1:{PORT}")


def test_repeated_resize_starts_the_nodes_that_have_failed(make_rack):
    rack = make_rack(1, "64MiB", None, gateway_listen=f"127.0.0.1:{PORT}")
    # About half of the nodes join the pool before their gateway fails.
    added_nodes = range(1, 9)
    with ExitStack() as stack:
        for node in added_nodes:
            stack.enter_context(socket.create_server(("127.0.0.1", PORT + node)))
        rack.expect_error(EXIT_OTHER, "failed to start", "resize", nodes=added_nodes.stop)
    rack.run_command("resize", nodes=added_nodes.stop)
    rack.put_value("key", b"value")
    for node in added_nodes:
        assert rack.get_value("key", node=node) == b"value"
