"""Known issues: a timeout expires too early, too late or never.

A failed set-up calls pytest.fail, which the expected AssertionError does not cover.
"""

import os
import signal
import time

import pytest

from known_issue_fixtures import TIMED_OUT, provide_clients  # noqa: F401

CLIENT_SOURCE = "page_loads.cc"


@pytest.mark.deadline
@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Up to a quarter of renew_deadline of a stall counts against a lease.")
def test_stall_of_all_nodes_does_not_count_against_a_lease(make_rack):
    rack = make_rack(2, "64MiB", None, renew_deadline="4s")
    observer, before = rack.get_node_status(0), rack.get_node_status(1)
    # Node 1 is silent for 3.5 s while node 0 runs, and for 1.5 s while it does not.
    os.kill(before["pid"], signal.SIGSTOP)
    time.sleep(3.2)
    os.kill(observer["pid"], signal.SIGSTOP)
    time.sleep(1.5)
    os.kill(observer["pid"], signal.SIGCONT)
    time.sleep(0.3)
    os.kill(before["pid"], signal.SIGCONT)
    after = rack.get_node_status(1)
    assert (after["state"], after["incarnation"]) == ("live", before["incarnation"])


@pytest.mark.deadline
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="The first lock waits for the extensions that another pool may have had.")
def test_first_lock_of_a_pool_returns_within_its_timeout(make_rack):
    rack = make_rack(1, "16MiB", None)
    start_time = time.monotonic()
    rack.run_command("lock", "name", "--", "true", timeout="0", check=False)
    assert time.monotonic() - start_time < 1


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A waiting reader takes a load over after a stall of 10 s.")
def test_page_is_loaded_once_while_its_loader_stalls(make_rack, start_client):
    rack = make_rack(1, "64MiB", None)
    first = start_client(rack, "read_page_with_stalled_loader")
    if [first.read_line(), first.read_line()] != ["ready", "loading"]:
        pytest.fail("the first reader did not call its loader")
    second = start_client(rack, "read_page_with_stalled_loader")
    if second.read_line() != "ready":
        pytest.fail("the second reader did not join")
    assert second.read_line(timeout_s=15) == TIMED_OUT
