"""A fault or a load of one node has no more than its documented effect."""


import pytest

from known_issue_fixtures import provide_clients  # noqa: F401
from test_full_file_system import MIB

CLIENT_SOURCE = "containment.cc"


def test_stray_store_into_cleaner_buffer_damages_no_saved_value(make_rack, start_client):
    rack = make_rack(1, "64MiB", None)
    assert start_client(rack, "put_interleaved_values").read_line() == "exit code 0"
    # The stray stores may crash or fence this client, so its result is not asserted.
    start_client(rack, "overwrite_with_stray_stores").read_line()
    assert start_client(rack, "count_lost_values").read_line() == "0"


def test_many_sessions_stay_within_the_byte_quota(make_rack, start_client):
    rack = make_rack(1, "256MiB", None, tenant_quota_percent=25, index_capacity=400_000)
    # The quota, 3% of the pool, and a segment each for the daemon and the two applications.
    max_bytes = 256 * MIB * 28 // 100 + 3 * rack.get_status()["pool"]["segment_bytes"]
    value_bytes = start_client(rack, "fill_quota", 1000).read_line()
    assert value_bytes.isdigit()
    assert int(value_bytes) <= max_bytes


@pytest.mark.deadline
def test_puts_in_many_sections_at_the_byte_quota_do_not_fence_the_node(make_rack, start_client):
    rack = make_rack(1, "1GiB", None, tenant_quota_percent=25, index_capacity=2_000_000)
    client = start_client(rack, "put_in_sections_at_quota", 256, 1000)
    client.close_input()
    assert client.read_line(timeout_s=120).isdigit()
    assert client.read_line(timeout_s=120) == "ok"


@pytest.mark.deadline
def test_puts_in_sections_at_the_byte_quota_do_not_fence_a_slow_node(make_rack, start_client):
    rack = make_rack(1, "1GiB", None, tenant_quota_percent=25, index_capacity=2_000_000)
    client = start_client(rack, "put_in_sections_at_quota", 4, 1000)
    rack.inject_fault("delay", client.read_line(timeout_s=120), by="45ms")
    client.close_input()
    assert client.read_line() == "ok"


def test_allocation_succeeds_after_leave_under_a_data_limit(make_rack, start_client):
    rack = make_rack(1, "1GiB", None)
    assert start_client(rack, "allocate_after_leave", 512 * MIB).read_line() == "ok"


def test_application_rejoins_after_a_fence_under_a_data_limit(make_rack, start_client):
    rack = make_rack(1, "1GiB", None)
    client = start_client(rack, "rejoin_after_fence", 512 * MIB)
    assert client.read_line() == "ok"
    application_id = rack.get_status()["nodes"][1]["id"]
    rack.inject_fault("cut", application_id)
    rack.inject_fault("heal", application_id)
    assert client.read_line() == "ok"


@pytest.mark.deadline
def test_slow_atomic_publish_does_not_block_another_tenant(make_rack, start_client):
    rack, duration_ms = make_rack(2, "128MiB", None), 10_000
    rack.run_command("leave", node=1)
    rack.inject_fault("delay", 1, by="20ms")
    start_client(rack, "publish_contended_keys", 1)
    start_client(rack, "overwrite_contended_keys")
    blocked_ms = start_client(rack, "measure_blocked_time", duration_ms).read_line()
    assert blocked_ms.isdigit()
    assert int(blocked_ms) < duration_ms / 4
