"""Known issues: waits that grow with the size of the pool."""

import pytest

from device_fixtures import needs_library
from expected_failures import expect_promise, mark_known_issue
from rack_driver import needs_root
from test_large_pool_waits import join_application

pytestmark = [needs_root, pytest.mark.cores(2)]


@needs_library
@mark_known_issue("A node that could not reserve addresses for a growth must map the pool again.")
def test_resize_fences_no_node_with_an_address_space_limit(make_rack):
    rack = make_rack(1, "64MiB", None)
    with join_application(rack, address_space_bytes=4 << 30) as application:
        assert application.call("put", "key", "before") == "ok"
        rack.run_command("resize", pool_size="128MiB")
        reply = application.call("put", "key", "after")
    expect_promise(reply == "ok", f"the put returned {reply}")
