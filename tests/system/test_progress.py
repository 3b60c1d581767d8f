"""Calls end, and their node stays attached, beside other writers and on slow links."""

import subprocess

import pytest

from known_issue_fixtures import TIMED_OUT, provide_clients, run_with_timeout  # noqa: F401

CLIENT_SOURCE = "progress.cc"


@pytest.mark.deadline
def test_large_get_batch_returns_beside_atomic_publishes(make_rack, start_client):
    client = start_client(make_rack(1, "256MiB", "fast"), "get_batch_beside_atomic_publishes")
    assert client.read_line() == "ready"
    assert client.read_line(timeout_s=4) == "ok"


def run_slow_export(make_rack, start_client, delay):
    """Returns the exit code of an export with a link `delay`, beside large atomic publishes."""
    rack = make_rack(1, "256MiB", "fast", applications=4)
    # The export takes the next application id.
    export_node_id = int(start_client(rack, "publish_large_values").read_line()) + 1
    with subprocess.Popen(rack.build_command("export", "-"), stdout=subprocess.PIPE) as export:
        export.stdout.read(1)
        rack.inject_fault("delay", export_node_id, by=delay)
        while export.stdout.read(1 << 20):
            pass
    return export.returncode


@pytest.mark.deadline
def test_slow_export_completes_beside_atomic_publishes(make_rack, start_client):
    assert run_slow_export(make_rack, start_client, "20ms") == 0


@pytest.mark.deadline
def test_put_batch_does_not_fence_slow_node(make_rack, start_client):
    rack = make_rack(1, "64MiB", "fast")
    client = start_client(rack, "put_batch_of_new_keys")
    rack.inject_fault("delay", client.read_line(), by="3ms")
    client.close_input()
    assert client.read_line() == "ok"


@pytest.mark.deadline
@pytest.mark.parametrize("scenario", ["get_absent_keys", "scan_all_keys",
                                      "insert_new_keys_atomically"])
def test_buckets_without_checksums_do_not_fence_slow_node(make_rack, start_client, scenario):
    rack = make_rack(1, "64MiB", "fast", index_capacity=1024)
    client = start_client(rack, scenario)
    rack.inject_fault("delay", client.read_line(), by="2ms")
    client.close_input()
    assert client.read_line() == "ok"


def test_atomic_publish_displaces_pages_in_small_index(make_rack, start_client):
    rack = make_rack(1, "256MiB", "fast", index_capacity=500)
    assert start_client(rack, "put_atomic_beside_pages").read_line() == "ok"


@pytest.mark.deadline
def test_atomic_publish_displaces_all_pages_in_one_attempt(make_rack, start_client):
    rack = make_rack(1, "64MiB", "fast", transport="tcp", index_capacity=1024)
    client = start_client(rack, "insert_new_keys_atomically")
    rack.inject_fault("delay", client.read_line(), by="30ms")
    client.close_input()
    assert client.read_line() == "ok"


@pytest.mark.deadline
def test_erase_of_busy_key_returns_on_slow_node(make_rack, start_client):
    rack = make_rack(1, "64MiB", "fast", transport="tcp")
    assert start_client(rack, "update_key_and_lock").read_line() == "ready"
    rack.inject_fault("delay", 0, by="20ms")
    assert run_with_timeout(rack.build_command("erase", "key"), timeout_s=6) == 0


@pytest.mark.deadline
def test_erase_returns_on_slow_node_beside_writes_after_find(make_rack, start_client):
    rack = make_rack(1, "64MiB", "fast", transport="tcp")
    assert start_client(rack, "update_key_after_find").read_line() == "ready"
    rack.inject_fault("delay", 0, by="20ms")
    assert run_with_timeout(rack.build_command("erase", "key"), timeout_s=6) == 0


@pytest.mark.deadline
def test_busy_lock_times_out_on_slow_node(make_rack, start_client):
    rack = make_rack(1, "64MiB", "fast")
    assert start_client(rack, "update_key_and_lock").read_line() == "ready"
    rack.inject_fault("delay", 0, by="10ms")
    command = rack.build_command("lock", "job", "--", "true", timeout="200ms")
    # The first command in a pool may also wait for one lock extension of 1.5 s.
    for _ in range(10):
        assert run_with_timeout(command, timeout_s=3) != TIMED_OUT
