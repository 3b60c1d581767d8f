"""Known issues: a timeout expires too early, too late or never.

A failed set-up calls pytest.fail, which the expected AssertionError does not cover.
"""

import time

import pytest

from known_issue_fixtures import TIMED_OUT, provide_clients  # noqa: F401

CLIENT_SOURCE = "page_loads.cc"


@pytest.mark.deadline
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="The first lock waits for the extensions that another pool may have had.")
def test_first_lock_of_a_pool_returns_within_its_timeout(make_rack):
    rack = make_rack(1, "16MiB", None)
    start_time = time.monotonic()
    rack.run_command("lock", "name", "--", "true", timeout="0", check=False)
    assert time.monotonic() - start_time < 1


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="A waiting reader takes a load over after a stall of 10 s.")
def test_page_is_loaded_once_while_its_loader_stalls(make_rack, start_client):
    rack = make_rack(1, "64MiB", None)
    first = start_client(rack, "read_page_with_stalled_loader")
    if [first.read_line(), first.read_line()] != ["ready", "loading"]:
        pytest.fail("the first reader did not call its loader")
    second = start_client(rack, "read_page_with_stalled_loader")
    if second.read_line() != "ready":
        pytest.fail("the second reader did not join")
    assert second.read_line(timeout_s=60) == TIMED_OUT
