"""The library keeps working at a limit, a bad argument or a foreign SIGBUS."""

import resource
import time

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401
from rack_driver import list_processes, wait_until

CLIENT_SOURCE = "library.cc"


@pytest.fixture
def rack(make_rack):
    return make_rack(1, "64MiB", "fast")


@pytest.fixture
def tcp_rack(make_rack):
    return make_rack(1, "64MiB", "fast", transport="tcp")


def test_page_reader_works_at_thread_limit(rack, start_client):
    assert start_client(rack, "read_pages_at_thread_limit").read_line() == "ok"


def test_join_returns_error_in_deleted_working_directory(rack, start_client):
    assert start_client(rack, "join_in_deleted_directory").read_line() == "error"


def test_oversized_page_batch_is_invalid_argument(rack, start_client):
    assert start_client(rack, "look_up_too_many_pages").read_line() == "invalid_argument"


def test_sigbus_handler_with_nodefer_receives_second_fault(rack, start_client):
    assert start_client(rack, "handle_two_bus_errors").read_line() == "ok"


def test_ignored_sigbus_with_resethand_stays_ignored(rack, start_client):
    assert start_client(rack, "ignore_three_bus_errors").read_line() == "ok"


@pytest.mark.parametrize("transport", ["file", "native"])
def test_node_rejoins_under_address_space_limit(make_rack, start_client, tmp_path, transport):
    rack = make_rack(1, "1GiB", "fast", index_capacity=4096, pool_file=tmp_path / "pool",
                     transport=transport)
    assert start_client(rack, "rejoin_with_address_space_limit", 1 << 30).read_line() == "ok"


@pytest.mark.parametrize("transport, scenario", [
    ("file", "join_again_with_address_space_limit"),
    ("native", "join_with_address_space_limit"),
    ("native", "join_again_with_address_space_limit")])
def test_join_needs_three_mappings(make_rack, start_client, tmp_path, transport, scenario):
    rack = make_rack(1, "4GiB", "fast", index_capacity=4096, pool_file=tmp_path / "pool",
                     transport=transport)
    assert start_client(rack, scenario, 15 << 30).read_line() == "ok"


@pytest.mark.parametrize("transport", ["file", "native"])
def test_fenced_sessions_keep_failing_while_their_pool_is_unmapped(make_rack, start_client,
                                                                   transport):
    rack = make_rack(1, "64MiB", "fast", transport=transport)
    assert start_client(rack, "use_sessions_across_fences").read_line() == "ok"


def test_get_over_tcp_allocates_no_memory(tcp_rack, start_client):
    assert start_client(tcp_rack, "count_allocations_of_get").read_line() == "0"


def test_tcp_node_stays_attached_at_descriptor_limit(tcp_rack, start_client):
    assert start_client(tcp_rack, "add_threads_at_descriptor_limit").read_line() == "ok"


def test_fenced_tcp_sessions_keep_no_descriptor(tcp_rack, start_client):
    assert start_client(tcp_rack, "count_descriptors_of_fenced_sessions").read_line() == "0"


@pytest.mark.deadline
def test_call_does_not_wait_for_an_optional_connection(tcp_rack):
    [pool_pid] = set(list_processes(tcp_rack.directory)) & set(list_processes("rackpool-pool\0"))
    limits = resource.prlimit(pool_pid, resource.RLIMIT_NOFILE)
    # New connections stay in the backlog, while existing ones work.
    resource.prlimit(pool_pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    try:
        start_time = time.monotonic()
        tcp_rack.put_value("key", b"value")
        # Within a lease, as a rollback must be, which makes the same calls.
        assert time.monotonic() - start_time < 2
    finally:
        resource.prlimit(pool_pid, resource.RLIMIT_NOFILE, limits)


def test_heal_accepts_an_application_that_a_cut_has_fenced(rack, start_client):
    assert start_client(rack, "stay_joined").read_line() == "joined"
    application_id = rack.get_status()["nodes"][1]["id"]
    rack.inject_fault("cut", application_id)
    wait_until(lambda: len(rack.get_status()["nodes"]) == 1)
    rack.inject_fault("heal", application_id)
    wait_until(lambda: [node["state"] for node in rack.get_status()["nodes"]] == ["live"] * 2)
