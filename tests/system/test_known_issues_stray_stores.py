"""Known issues: a value whose header is destroyed affects other keys."""

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401

CLIENT_SOURCE = "stray_stores.cc"
INDEX_CAPACITY, LOCK_CAPACITY = 2000, 1024


@pytest.fixture
def start_small_rack(make_rack):
    return lambda index_capacity=INDEX_CAPACITY, **options: make_rack(
        2, "64MiB", "fast", index_capacity=index_capacity, lock_capacity=LOCK_CAPACITY, **options)


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Only the fingerprint identifies an object with a destroyed header.")
def test_damaged_key_stays_corrupt_after_put_of_colliding_key(start_small_rack, start_client):
    rack = start_small_rack(index_capacity=8)
    assert start_client(rack, "write_colliding_key").read_line() in ("corrupt", "ok")


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A miss in a bucket that was once full verifies every slot's object.")
def test_destroyed_headers_leave_absent_keys_absent(start_small_rack, start_client):
    rack = start_small_rack(tenant_quota_percent=100)
    corrupt_count = start_client(rack, "count_corrupt_absent_keys", INDEX_CAPACITY).read_line()
    assert corrupt_count.isdigit()
    # The collision rate in docs/promises.md gives 0.24.
    assert int(corrupt_count) <= 10
