"""Known issues: the library at resource limits."""

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401

CLIENT_SOURCE = "library.cc"


@pytest.fixture
def rack(make_rack):
    return make_rack(1, "64MiB", "fast")


@pytest.fixture
def tcp_rack(make_rack):
    return make_rack(1, "64MiB", "fast", transport="tcp")


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A fenced session keeps its three mappings of the pool.")
def test_node_rejoins_under_address_space_limit(make_rack, start_client, tmp_path):
    rack = make_rack(1, "1GiB", "fast", index_capacity=4096, pool_file=tmp_path / "pool")
    assert start_client(rack, "rejoin_with_address_space_limit", 1 << 30).read_line() == "ok"


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="OpenSSL allocates memory for each TLS record.")
def test_get_over_tcp_allocates_no_memory(tcp_rack, start_client):
    assert start_client(tcp_rack, "count_allocations_of_get").read_line() == "0"


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A failure to open an additional connection detaches the link.")
def test_tcp_node_stays_attached_at_descriptor_limit(tcp_rack, start_client):
    assert start_client(tcp_rack, "add_threads_at_descriptor_limit").read_line() == "ok"
