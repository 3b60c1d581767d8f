"""The library does not end its process at a limit, a bad argument or a foreign SIGBUS."""

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401

CLIENT_SOURCE = "library.cc"


@pytest.fixture
def rack(make_rack):
    return make_rack(1, "64MiB", "fast")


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
