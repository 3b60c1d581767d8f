"""Known issue: a native node's saved values stay writable while its sealing is blocked.

The marker is not strict, because a processor with protection keys blocks the store.
"""

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401

CLIENT_SOURCE = "stray_stores.cc"


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Sealing waits for the address-space lock, and a put does not.")
def test_native_value_is_sealed_while_a_mapping_is_populated(make_rack, start_client):
    rack = make_rack(2, "64MiB", None, transport="native")
    assert start_client(rack, "store_during_populate").read_line() == "exit code 0"
    assert rack.get_value("key", check=False) == b"saved"
