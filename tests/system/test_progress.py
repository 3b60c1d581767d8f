"""Calls end, and their node stays attached, beside other writers and on slow links."""

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401

CLIENT_SOURCE = "progress.cc"


@pytest.mark.deadline
def test_large_get_batch_returns_beside_atomic_publishes(make_rack, start_client):
    client = start_client(make_rack(1, "256MiB", "fast"), "get_batch_beside_atomic_publishes")
    assert client.read_line() == "ready"
    assert client.read_line(timeout_s=4) == "ok"
