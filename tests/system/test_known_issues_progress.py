"""Known issues: calls that starve, miss a deadline, or get a healthy node fenced."""

import subprocess
import time

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401
from rack_driver import wait_until
from test_progress import run_slow_export

CLIENT_SOURCE = "progress.cc"


@pytest.mark.deadline
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="Every TCP rack allows 1.5 s, not only one of over 64 nodes.")
def test_small_tcp_rack_fences_open_section_after_renew_deadline(make_rack, start_client):
    rack = make_rack(2, "64MiB", "fast", transport="tcp")
    duration_ms = start_client(rack, "hold_read_section").read_line()
    assert duration_ms.isdigit()
    assert int(duration_ms) < 1400


@pytest.mark.deadline
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="A fence takes several consecutive round trips after the deadline.")
def test_slow_survivor_fences_paused_node_within_the_lease(make_rack):
    rack = make_rack(2, "64MiB", "fast", transport="tcp")
    rack.inject_fault("delay", 0, by="150ms")
    rack.inject_fault("pause", 1)
    start_time = time.monotonic()
    try:
        wait_until(lambda: rack.get_node_status(1)["state"] != "live", timeout_s=8)
        assert time.monotonic() - start_time < 2
    finally:
        rack.inject_fault("resume", 1)
        rack.inject_fault("heal", 0)


@pytest.mark.deadline
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="Only running nodes measure the age of a lock's extension.")
def test_first_node_takes_the_lock_of_a_long_dead_holder_at_once(make_rack):
    rack = make_rack(1, "64MiB", "fast")
    with subprocess.Popen(rack.build_command("lock", "job", "--", "sh", "-c", "echo; sleep 30"),
                          stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        rack.inject_fault("kill", 0)
    time.sleep(2)  # Longer than the holder's extension of 1.5 s.
    rack.inject_fault("restart", 0)
    start_time = time.monotonic()
    rack.run_command("lock", "job", "--", "true")
    assert time.monotonic() - start_time < 1


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="An export that lags behind atomic publishes is cancelled or fenced.")
def test_very_slow_export_completes_beside_atomic_publishes(make_rack, start_client):
    assert run_slow_export(make_rack, start_client, "60ms") == 0
