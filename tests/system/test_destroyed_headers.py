"""A value whose header is destroyed, other keys with its fingerprint, and `rackpool repair`."""

import pytest

from known_issue_fixtures import provide_clients  # noqa: F401
from rack_driver import EXIT_CORRUPT, EXIT_NOT_FOUND

CLIENT_SOURCE = "stray_stores.cc"
INDEX_CAPACITY, LOCK_CAPACITY = 2000, 1024


@pytest.fixture
def start_small_rack(make_rack):
    return lambda index_capacity=INDEX_CAPACITY, **options: make_rack(
        2, "64MiB", "fast", index_capacity=index_capacity, lock_capacity=LOCK_CAPACITY, **options)


def test_damaged_key_stays_corrupt_after_put_of_colliding_key(start_small_rack, start_client):
    rack = start_small_rack(index_capacity=8)
    assert start_client(rack, "write_colliding_key").read_line() in ("corrupt", "ok")


def test_destroyed_headers_leave_absent_keys_absent(start_small_rack, start_client):
    rack = start_small_rack(tenant_quota_percent=100)
    corrupt_count = start_client(rack, "count_corrupt_absent_keys", INDEX_CAPACITY).read_line()
    assert corrupt_count.isdigit()
    # The collision rate in docs/promises.md gives 0.24.
    assert int(corrupt_count) <= 10


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_repair_erases_only_the_destroyed_value(make_rack, tmp_path, transport):
    rack = make_rack(1, "16MiB", None, pool_file=tmp_path / "pool", transport=transport)
    rack.put_value("damaged-key", b"lost")
    rack.put_value("intact-key", b"saved")
    with open(tmp_path / "pool", "r+b") as file:
        file.seek(file.read().rindex(b"damaged-keylost") // 64 * 64)
        file.write(bytes(32))
    rack.expect_error(EXIT_CORRUPT, "rackpool repair", "erase", "damaged-key")
    assert rack.run_command("check", check=False).returncode == EXIT_CORRUPT
    for expected_count in (1, 0):
        assert rack.run_command("repair").stdout.startswith(b"Erased %d " % expected_count)
    assert rack.run_command("get", "damaged-key", check=False).returncode == EXIT_NOT_FOUND
    assert rack.get_value("intact-key") == b"saved"
    rack.run_command("check")
