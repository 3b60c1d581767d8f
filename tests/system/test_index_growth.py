"""rackpool resize --index-capacity."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from ctypes import byref, c_size_t

import pytest

from rack_driver import EXIT_FULL, EXIT_USAGE, IS_SANITIZED, wait_until
from test_consistent_export import Key, Ledger
from test_migration import extract_pool_file  # noqa: F401

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")

CAPACITY = 200
MIB = 1 << 20
BACK_ENDS = {
    "file": {"transport": "file"},
    "native": {"transport": "native", "cache_mode": "fast"},
    "tcp": {"transport": "tcp"},
    "tcp-devices": {"transport": "tcp", "devices": 3, "pool_threads": 1},
    "file-devices": {"transport": "file", "devices": 3, "pool_threads": 1},
}


def try_put(client, index):
    name = b"%d" % index
    key = Key(b"default", name, len(name))
    return client.library.rackpool_put(client.session, byref(key), name, c_size_t(len(name)), None,
                                       None) == 0


def put_keys(client, begin, end):
    assert [index for index in range(begin, end) if not try_put(client, index)] == []


def expect_keys(rack, count, **options):
    assert sorted(map(int, rack.run_command("list", **options).stdout.split())) == [*range(count)]
    assert rack.get_value(str(count - 1), **options) == b"%d" % (count - 1)
    rack.run_command("check")


def get_capacity(rack):
    return rack.get_status()["pool"]["index_capacity"]


@pytest.mark.parametrize("back_end", BACK_ENDS)
def test_full_index_grows_sixteenfold_under_load(make_rack, back_end):
    options = {"nodes": 2, "pool_size": "128MiB", "index_capacity": CAPACITY, **BACK_ENDS[back_end]}
    rack = make_rack(**options)
    is_finished = threading.Event()
    with Ledger(rack) as client, ThreadPoolExecutor(1) as executor:
        count = 0
        while try_put(client, count):
            count += 1
        assert CAPACITY <= count <= 2 * CAPACITY

        def overwrite_keys():
            while not is_finished.is_set():
                put_keys(client, 0, CAPACITY)

        load = executor.submit(overwrite_keys)
        try:
            rack.run_command("resize", index_capacity=16 * CAPACITY)
        finally:
            is_finished.set()
        load.result()
        put_keys(client, count, 16 * CAPACITY)
    expect_keys(rack, 16 * CAPACITY, node=1)
    assert "was fenced" not in rack.read_all_logs()

    rack.run_command("down", "--keep-pool")
    rack.start_nodes(**options)
    assert get_capacity(rack) == 16 * CAPACITY
    expect_keys(rack, 16 * CAPACITY)


def test_levels_survive_the_loss_of_each_device(make_rack):
    rack = make_rack(2, "256MiB", index_capacity=CAPACITY, **BACK_ENDS["tcp-devices"])
    rack.run_command("resize", index_capacity=1_000_000)
    with Ledger(rack) as client:
        put_keys(client, 0, 1000)
    for device in range(3):
        wait_until(lambda: rack.get_status()["pool"]["is_redundant"])
        rack.run_command("fault", "erase", device=device)
        rack.run_command("fault", "restart", device=device)
        expect_keys(rack, 1000)


def test_grown_index_is_exported_converted_and_imported(make_rack, tmp_path):
    rack = make_rack(2, "64MiB", index_capacity=CAPACITY, tenant_quota_percent=100)
    rack.run_command("resize", index_capacity=2000)
    with Ledger(rack) as client:
        put_keys(client, 0, 2200)
    rack.run_command("export", tmp_path / "backup")
    rack.run_command("erase", "--all")
    rack.run_command("import", tmp_path / "backup")
    expect_keys(rack, 2200)
    rack.run_command("down", "--keep-pool")
    rack.run_command("up", devices=3, pool_threads=1, index_capacity=2000)
    expect_keys(rack, 2200)


def test_migrated_index_grows(make_rack, pool_file):
    rack = make_rack(pool_file=pool_file)
    capacity, value = get_capacity(rack), rack.get_value("key-2", tenant="b")
    rack.run_command("resize", index_capacity=16 * capacity)
    with Ledger(rack) as client:
        put_keys(client, 0, 3 * capacity)
    assert rack.get_value("key-2", tenant="b") == value
    expect_keys(rack, 3 * capacity)


def test_refused_request_changes_nothing(make_rack):
    rack = make_rack(1, "32MiB", index_capacity=CAPACITY)
    rack.expect_error(EXIT_USAGE, "is 199, but must be from 200", "resize", index_capacity=199)
    rack.expect_error(EXIT_FULL, "from 200 to 4000000 needs 6", "resize", index_capacity=4_000_000)
    rack.expect_error(EXIT_FULL, "at most 34359738368", "resize", index_capacity=2**35 + 1)
    assert get_capacity(rack) == CAPACITY
    rack.run_command("resize", index_capacity=4_000_000, pool_size="256MiB")
    assert get_capacity(rack) == 4_000_000


@pytest.mark.parametrize("back_end", ["file", "native", "tcp"])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_interrupted_command_leaks_no_segment(make_rack, back_end, signal_number):
    """The pool has room for only one such level."""
    capacity = 20 * MIB
    rack = make_rack(2, "512MiB", index_capacity=CAPACITY, **BACK_ENDS[back_end])

    def get_used_bytes():
        pool = rack.get_status()["pool"]
        return pool["capacity_bytes"] - pool["free_bytes"]

    with rack.spawn_command("resize", index_capacity=capacity) as command:
        try:
            wait_until(lambda: get_used_bytes() > 0, interval_s=0)
            command.send_signal(signal_number)
            wait_until(lambda: (get_capacity(rack), get_used_bytes() // (16 * MIB))
                       in [(CAPACITY, 0), (capacity, 20)])
            rack.run_command("resize", index_capacity=capacity)
        finally:
            command.kill()
    assert get_capacity(rack) == capacity
    with Ledger(rack) as client:
        put_keys(client, 0, 1000)
    expect_keys(rack, 1000)
