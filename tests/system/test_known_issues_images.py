"""Known issues: an image's bytes are read more often, or later, than necessary."""

import select

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, generate_bytes, push_shell_image, requires_containers, start_shell)
from expected_failures import expect_promise, mark_known_issue

pytestmark = [requires_containers, pytest.mark.cores(2)]

MIB = 1 << 20


@mark_known_issue("The keeper holds the requests of a dead node for its next process.")
def test_uncached_read_ends_while_its_node_is_dead(make_rack, registry):
    rack = make_rack(1, "64MiB", None)
    image = push_shell_image(registry, {"data": generate_bytes(MIB)})
    container = start_shell(rack, image, "read line; read line < /data; echo")
    rack.inject_fault("kill", 0)
    container.stdin.write(b"\n")
    container.stdin.flush()
    has_returned = bool(select.select([container.stdout], [], [], 5)[0])
    rack.inject_fault("restart", 0)
    container.communicate()
    expect_promise(has_returned, "the read has not returned after 5 s")
