"""A container keeps its files while its restarted node cannot download their lost tables."""

import contextlib
import hashlib
import os
import socket
import time

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, start_shell)
from image_builder import build_image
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


def restart_without_tables(rack, registry):
    rack.inject_fault("kill", 0)
    delete_tables(rack)
    registry.stop_server()
    rack.inject_fault("restart", 0)
    wait_until(lambda: "cannot restore tree" in rack.read_log(0))


@pytest.fixture(name="rack")
def start_rack_without_registry_retries(make_rack, tmp_path):
    config = tmp_path / "rackpool.toml"
    config.write_text("[registry]\nmax_attempts = 1\n")
    return make_rack(2, "32MiB", config=config)


def test_read_between_restore_attempts_uses_the_registry(rack, registry):
    reference = push_shell_image(registry, {"data": b"contents" * 10_000})
    root = rack.mount_image(reference)
    container = start_shell(rack, reference, "read line")
    try:
        with open(root / "data", "rb") as file:
            restart_without_tables(rack, registry)
            # The attempts start after 0, 1, 3 and 7 s.
            time.sleep(4)
            registry.start_server()
            assert os.pread(file.fileno(), 8, 0) == b"contents"
    finally:
        container.kill()
        container.communicate()


def test_open_file_of_a_mount_path_is_readable_after_the_restore(rack, registry):
    contents = b"contents" * 10_000
    reference = registry.push_image("app", build_image([{"data": contents}]))
    with open(rack.mount_image(reference) / "data", "rb") as file:
        restart_without_tables(rack, registry)
        registry.start_server()
        assert (rack.mount_image(reference) / "data").read_bytes() == contents
        assert os.pread(file.fileno(), 8, 0) == b"contents"
