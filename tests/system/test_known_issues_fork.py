"""Known issues: children of `fork` that join as nodes of their own."""

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401

CLIENT_SOURCE = "fork.cc"


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="`fork` copies an OpenSSL lock that a thread of the parent's node holds.")
def test_forked_child_joins_over_tcp(make_rack, start_client):
    rack = make_rack(1, "128MiB", None, transport="tcp", applications=16)
    assert start_client(rack, "join_in_forked_children", 3).read_line() == "ok"
