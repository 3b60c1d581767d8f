"""A container keeps its files while its restarted node cannot download their lost tables."""

import contextlib
import hashlib
import socket

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, start_shell)
from node_records import list_image_records
from rack_driver import wait_until
from test_tree_restore import delete_tables

pytestmark = requires_containers


@pytest.mark.parametrize("fault", ["connection_refused", "image_removed"])
def test_container_survives_a_registry_outage_at_the_node_start(make_rack, registry, fault):
    rack, contents = make_rack(2, "64MiB"), b"contents" * 100_000
    reference = push_shell_image(registry, {"data": contents})
    container = start_shell(rack, reference, "read line; sha256sum /data")
    try:
        rack.inject_fault("kill", 0)
        delete_tables(rack)
        registry.stop_server()
        with contextlib.ExitStack() as stack:
            if fault == "image_removed":
                stack.enter_context(socket.create_server(("127.0.0.1", registry.port)))
            rack.inject_fault("restart", 0)
            wait_until(lambda: "cannot restore tree" in rack.read_log(0))
            if fault == "image_removed":
                rack.run_command("remove", reference, node=0)
                assert list_image_records(rack)
        registry.start_server()
        # It returns once the pending tree is served.
        rack.mount_image(reference)
        output = container.communicate(b"\n", timeout=60)[0]
        assert hashlib.sha256(contents).hexdigest() in str(output)
    finally:
        container.kill()
        container.wait()
