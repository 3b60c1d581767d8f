"""Racks of several devices, and clients that check every answer while the devices fail."""

import itertools
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import pytest

from rack_application import Application
from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, wait_until

MAX_CALL_DURATION_S = 2
# Enough for every shard of four devices to hold some.
KEY_COUNT = 64

# The sanitizers' runtimes cannot be loaded into Python.
needs_library = pytest.mark.skipif(IS_SANITIZED, reason="loads librackpool.so into Python")


def read_steal_time_s():
    with open("/proc/stat") as file:
        return int(file.readline().split()[8]) / os.sysconf("SC_CLK_TCK")


def start_devices(make_rack, device_count, node_count=2, pool_size="128MiB", **options):
    return make_rack(node_count, pool_size, devices=device_count, pool_threads=1, **options)


def get_status(rack):
    """A pool that is unavailable still reports its devices."""
    return json.loads(rack.run_command("status", "--json", check=False).stdout)


def inject_device_fault(rack, kind, device, **options):
    rack.run_command("fault", kind, device=device, **options)


def wait_for_repair(rack, serving_count):
    """Waits for two copies of every shard, and for all of etcd's members."""
    def is_repaired():
        status = get_status(rack)
        devices = [device for device in status["devices"] if device["state"] == "serving"]
        return (status["pool"]["is_redundant" if serving_count >= 3 else "has_two_copies"]
                and len(devices) == serving_count
                and all(device["reaches_etcd"] for device in devices)
                and sum(device["has_etcd_member"] for device in devices) >= min(3, serving_count))
    wait_until(is_repaired, timeout_s=60, interval_s=0.1)


def wait_for_put(rack):
    wait_until(lambda: rack.run_command("put", "key", input=b"", check=False).returncode == 0)


def get_memory_directory(rack, device):
    return Path(rack.directory / "device-memory" / str(device))


def list_incarnations(rack):
    return [(node["state"], node["incarnation"]) for node in rack.get_status()["nodes"]]


def put_values(rack, prefix="key", count=12):
    """Returns values that are large enough to reach several shards."""
    values = {f"{prefix}{index}": os.urandom(1 << 20 if index % 4 == 0 else 100)
              for index in range(count)}
    for index, (key, value) in enumerate(values.items()):
        rack.put_value(key, value, node=index % 2)
    return values


def assert_values(rack, values):
    for index, (key, value) in enumerate(values.items()):
        assert rack.get_value(key, node=(index + 1) % 2) == value, key
    rack.run_command("check")


class Clients:
    """One application overwrites keys with rising numbers, and another one reads them.

    Each call must succeed in time, on a session that is never reopened, and return no stale value.
    """

    def __init__(self, writer, reader, max_call_duration_s):
        self.writer, self.reader = writer, reader
        self.max_call_duration_s = max_call_duration_s
        self.saved_numbers = {}
        self.call_counts = {writer: 0, reader: 0}
        self.is_stopped = False
        self.futures = []

    def call(self, application, *request):
        start_time_s, initial_steal_time_s = time.monotonic(), read_steal_time_s()
        reply = application.call(*request)
        assert (time.monotonic() - start_time_s
                < self.max_call_duration_s + read_steal_time_s() - initial_steal_time_s), request
        self.call_counts[application] += 1
        time.sleep(0.002)
        return reply

    def write_values(self):
        for number in itertools.takewhile(lambda _: not self.is_stopped, itertools.count()):
            key = f"counter{number % KEY_COUNT}"
            assert self.call(self.writer, "put", key, str(number)) == "ok"
            self.saved_numbers[key] = number

    def read_values(self):
        while not self.is_stopped:
            self.wait_for_calls(self.writer, 1)
            for key in list(self.saved_numbers):
                saved_number = self.saved_numbers[key]
                assert int(self.call(self.reader, "get", key)) >= saved_number

    def wait_for_calls(self, application, count):
        expected_count = self.call_counts[application] + count
        wait_until(lambda: self.call_counts[application] >= expected_count or self.is_stopped
                   or any(future.done() for future in self.futures), timeout_s=60)

    def wait_for_every_key(self):
        for application in (self.writer, self.reader):
            self.wait_for_calls(application, KEY_COUNT)
        for future in self.futures:
            if future.done():
                future.result()


@contextmanager
def run_clients(rack, max_call_duration_s=MAX_CALL_DURATION_S):
    """Also asserts that no node is fenced."""
    with ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor(2))
        applications = [
            stack.enter_context(closing(Application(BUILD_DIRECTORY / "lib/librackpool.so", rack)))
            for _ in range(2)]
        for application in applications:
            assert [application.call("join"), application.call("open_session")] == ["ok", "ok"]
        incarnations = list_incarnations(rack)
        clients = Clients(*applications, max_call_duration_s)
        clients.futures = [executor.submit(clients.write_values),
                           executor.submit(clients.read_values)]
        try:
            clients.wait_for_every_key()
            yield clients
            clients.wait_for_every_key()
        finally:
            clients.is_stopped = True
        for future in clients.futures:
            future.result()
        assert list_incarnations(rack) == incarnations
