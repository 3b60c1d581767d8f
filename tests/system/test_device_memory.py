"""Devices whose memory is too small for two full copies of the pool."""

import os
import subprocess
import time
from contextlib import closing, contextmanager

import pytest

import container_fixtures
from device_fixtures import (assert_values, get_status, inject_device_fault, needs_library,
                             put_values, start_devices, wait_for_repair)
from expected_failures import expect_promise, mark_known_issue
from rack_application import Application
from rack_driver import BUILD_DIRECTORY, EXIT_FULL, needs_root, wait_until
from test_device_pages import push_files
from test_layer_mounts import preload_library

create_registry = container_fixtures.create_registry

pytestmark = [needs_root, pytest.mark.deadline, pytest.mark.cores(2)]

DEVICE_COUNT = 3
VALUE = "x" * 100_000
# The thread of a device that measures the available memory waits while $PAUSE_PATH exists.
PAUSED_MEASUREMENT_SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
FILE* fopen64(const char* path, const char* mode) {
  char thread_name[16];
  prctl(PR_GET_NAME, thread_name);
  while (strstr(thread_name, "memory-budget") && access(getenv("PAUSE_PATH"), F_OK) == 0)
    usleep(10000);
  return fopen(path, mode);
}
"""


def measure_used_bytes(rack):
    status = os.statvfs(rack.directory / "device-memory")
    return (status.f_blocks - status.f_bfree) * status.f_frsize


def limit_memory(rack, spare_mib):
    """The devices share one tmpfs."""
    size = measure_used_bytes(rack) + (spare_mib << 20)
    subprocess.run(["mount", "-o", f"remount,size={size}",
                    (rack.directory / "device-memory").resolve()], check=True)


def start_limited_devices(make_rack, spare_mib, **options):
    rack = start_devices(make_rack, DEVICE_COUNT, segment_size="2MiB", **options)
    wait_for_repair(rack, DEVICE_COUNT)
    limit_memory(rack, spare_mib)
    return rack


@contextmanager
def open_application(rack):
    with closing(Application(BUILD_DIRECTORY / "lib/librackpool.so", rack)) as application:
        assert [application.call("join"), application.call("open_session")] == ["ok", "ok"]
        yield application


def put_sparse_values(application, indexes):
    """A quarter of each segment stays linked, so none is cleaned without a demand."""
    for index in indexes:
        key = f"key{index}" if index % 4 == 0 else "overwritten"
        assert application.call("put", key, VALUE) == "ok"


@needs_library
def test_values_evict_the_pages_that_hold_their_memory(make_rack):
    rack = start_limited_devices(make_rack, 24)
    with open_application(rack) as application:
        assert int(application.call("read_pages", 40)) == 40 << 20
        for index in range(100):
            assert application.call("put", f"key{index}", VALUE) == "ok"


@needs_library
def test_overwrites_reuse_the_memory_of_garbage_until_values_fill_it(make_rack):
    rack = start_limited_devices(make_rack, 24)
    with open_application(rack) as application:
        put_sparse_values(application, range(400))
        assert "full" in (application.call("put", f"more{index}", VALUE) for index in range(400))
    rack.expect_error(EXIT_FULL, "too little free memory", "put", "large", input=bytes(1 << 20))
    assert rack.get_value("key0") == VALUE.encode()


@needs_library
def test_outdated_measurements_do_not_let_writers_take_the_reserve_of_cleaners(
        make_rack, tmp_path, monkeypatch):
    pause_path = tmp_path / "pause"
    monkeypatch.setenv("PAUSE_PATH", str(pause_path))
    preload_library(PAUSED_MEASUREMENT_SOURCE, tmp_path, monkeypatch)
    rack = start_limited_devices(make_rack, 9)
    with open_application(rack) as application:
        # Each device budgets the memory of all four segments until its next measurement.
        time.sleep(0.5)
        pause_path.touch()
        # A segment holds 20 values, so the last of these needs a fourth segment.
        put_sparse_values(application, range(61))
        pause_path.unlink()
        put_sparse_values(application, range(61, 100))


@needs_library
def test_pages_of_a_redundant_pool_have_two_copies_after_a_shortage(make_rack):
    rack = start_limited_devices(make_rack, 0)
    with open_application(rack) as application:
        application.call("read_pages", 8)
        limit_memory(rack, 256)
        wait_until(lambda: application.call("read_pages", 8) == "0")
        for device in range(2):
            inject_device_fault(rack, "erase", device)
            inject_device_fault(rack, "restart", device)
            wait_for_repair(rack, DEVICE_COUNT)
            assert application.call("read_pages", 8) == "0"


@pytest.mark.parametrize("transport", ["tcp", "file"])
def test_reads_of_lost_pages_take_no_memory_from_the_survivors(make_rack, registry, transport):
    rack = start_limited_devices(make_rack, 32, pool_size="256MiB", transport=transport)
    image, _ = push_files(registry, "none")
    rack.run_command("pull", image, node=1)
    values = put_values(rack)
    # A killed device keeps its memory.
    inject_device_fault(rack, "kill", 2)
    limit_memory(rack, 2)
    used_bytes = measure_used_bytes(rack)
    rack.run_command("check")
    assert measure_used_bytes(rack) < used_bytes + (1 << 20)
    assert [device["state"] for device in get_status(rack)["devices"]][:2] == ["serving"] * 2
    assert_values(rack, values)


def test_pool_becomes_redundant_after_a_restart_of_all_devices(make_rack):
    rack = start_limited_devices(make_rack, 12, pool_size="192MiB")
    values = put_values(rack)
    limit_memory(rack, 4)
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    rack.run_command("up", pool_threads=1)
    wait_for_repair(rack, DEVICE_COUNT)
    assert_values(rack, values)


def test_pool_becomes_redundant_after_a_restart_of_one_device(make_rack):
    rack = start_limited_devices(make_rack, 12, pool_size="192MiB")
    values = put_values(rack)
    limit_memory(rack, 4)
    inject_device_fault(rack, "restart", 0)
    wait_for_repair(rack, DEVICE_COUNT)
    assert_values(rack, values)


@mark_known_issue("A new tail needs a whole shard before its head releases the pages.")
def test_pool_full_of_pages_becomes_redundant_after_a_restart(make_rack, registry):
    rack = start_limited_devices(make_rack, 16, pool_size="96MiB")
    rack.run_command("pull", push_files(registry, "none")[0], node=1)
    limit_memory(rack, 1)
    for kind in ("kill", "restart"):
        for device in range(DEVICE_COUNT):
            inject_device_fault(rack, kind, device)
    deadline = time.monotonic() + 12
    while not get_status(rack)["pool"]["is_redundant"]:
        expect_promise(time.monotonic() < deadline, "some shards keep one copy")
        time.sleep(0.2)
