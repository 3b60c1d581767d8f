"""A thread that stalls inside `put` does not stop the sealing and reclamation of its node."""

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401

CLIENT_SOURCE = "stalled_put.cc"

pytestmark = pytest.mark.deadline


def test_stalled_put_does_not_fill_the_pool(make_rack, start_client):
    assert start_client(make_rack(1, "64MiB", "fast"), "stall_at_first_access").read_line() == "ok"


@pytest.mark.parametrize("transport", ["file", "tcp"])
def test_node_is_fenced_and_rejoins_beside_a_stalled_append(make_rack, start_client, transport):
    client = start_client(make_rack(1, "64MiB", "fast", transport=transport), "stall_inside_append")
    assert client.read_line() in ("fenced", "outcome_unknown")
    assert client.read_line() == "ok"
