"""Allocations under a cgroup's memory limit, which the OOM killer would otherwise enforce."""

import time

import pytest

from device_fixtures import needs_library, start_devices, wait_for_repair
from rack_driver import EXIT_FULL, wait_until
from test_device_memory import open_application, put_sparse_values
from test_layer_mounts import MOCK_CGROUP_SOURCE, preload_library

LIMIT_MIB = 600


@pytest.fixture(name="set_usage")
def mock_cgroup(tmp_path, monkeypatch):
    """Returns a function that sets the usage of the cgroup of all later processes, in MiB."""
    monkeypatch.setenv("MOCK_ROOT", str(tmp_path))
    preload_library(MOCK_CGROUP_SOURCE, tmp_path, monkeypatch)
    directory = tmp_path / "sys/fs/cgroup"
    directory.mkdir(parents=True)
    (directory / "memory.max").write_text(str(LIMIT_MIB << 20))

    def set_usage(usage_mib):
        (directory / "next").write_text(str(usage_mib << 20))
        (directory / "next").replace(directory / "memory.current")

    return set_usage


def test_resize_beyond_the_unused_memory_of_the_cgroup_is_refused(set_usage, make_rack):
    """The executor of `file` has the same grower, but is static and so ignores the mock."""
    rack = make_rack(2, "128MiB", transport="tcp")
    rack.put_value("key", b"value")
    set_usage(400)
    rack.expect_error(EXIT_FULL, "the memory of its machine", "resize", pool_size="320MiB")
    rack.run_command("resize", pool_size="192MiB")
    assert rack.get_value("key") == b"value"


def test_devices_refuse_writes_at_the_limit_of_their_cgroup(set_usage, make_rack):
    rack = start_devices(make_rack, 3, segment_size="2MiB")
    wait_for_repair(rack, 3)
    rack.put_value("key", b"value")
    set_usage(LIMIT_MIB - 10)

    def put_large_value(key):
        return rack.run_command("put", key, input=bytes(1 << 20), check=False).returncode

    assert EXIT_FULL in (put_large_value(f"key{index}") for index in range(50))
    assert rack.get_value("key") == b"value"
    set_usage(0)
    wait_until(lambda: put_large_value("last") == 0)


@needs_library
def test_cleaners_reclaim_garbage_after_other_processes_took_their_reserve(set_usage, make_rack):
    rack = start_devices(make_rack, 3, segment_size="2MiB")
    wait_for_repair(rack, 3)
    with open_application(rack) as application:
        put_sparse_values(application, range(40))
        # That is 9 MiB into the headroom. The devices measure it every 50 ms.
        set_usage(LIMIT_MIB - 60)
        time.sleep(0.5)
        put_sparse_values(application, range(40, 45))
