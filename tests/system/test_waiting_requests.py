"""Requests that wait, in numbers beyond each fixed limit of a daemon or a pool process."""

import os
import socket
import subprocess
from contextlib import ExitStack

import pytest

from rack_driver import EXIT_OTHER, IS_SANITIZED, needs_root, wait_until
from test_large_pool_waits import delay_system_call

DESCRIPTOR_LIMIT = 256


def start_limited_rack(rack, **options):
    command = rack.build_command("up", nodes=2, pool_size="64MiB", **options)
    subprocess.run(["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *command], check=True)
    return rack


def count_node_threads(rack):
    return len(os.listdir(f"/proc/{rack.get_node_status(0)['pid']}/task"))


def check_waiters_block_nothing(rack, lock_count, waiter_count, expected_thread_count):
    holders = [rack.spawn_command("lock", index, "--", "sh", "-c", "echo; exec cat", node=1)
               for index in range(lock_count)]
    for holder in holders:
        assert holder.stdout.readline() == b"\n"
    waiters = [subprocess.Popen(rack.build_command("lock", index % lock_count, "--", "true"))
               for index in range(waiter_count)]
    wait_until(lambda: count_node_threads(rack) >= expected_thread_count
               or any(waiter.poll() for waiter in waiters), timeout_s=120)

    rack.put_value("key", b"value")
    assert rack.get_value("key") == b"value"
    rack.run_command("lock", "free", "--", "true")
    rack.run_command("lock", 0, "--", "true", tenant="other")
    rack.expect_error(EXIT_OTHER, "", "lock", 0, "--", "true", timeout="100ms")
    assert [waiter.returncode for waiter in waiters if waiter.poll() is not None] == []

    for holder in holders:
        holder.communicate()
    assert {process.wait(timeout=120) for process in holders + waiters} == {0}
    assert "fenced" not in rack.read_all_logs()


@pytest.mark.skipif(IS_SANITIZED, reason="1,100 sanitized processes need too much memory")
def test_1100_lock_waiters_block_no_other_request(rack):
    check_waiters_block_nothing(rack, lock_count=1, waiter_count=1100, expected_thread_count=1100)


@needs_root
@pytest.mark.parametrize("system_call, delay", [("sendto", "10ms"), ("clone3", "150ms")])
def test_slow_accepting_thread_fails_no_request(rack, tmp_path, system_call, delay):
    """The delays stand for slow heartbeats to thousands of clients, and for slow thread starts."""
    holder = rack.spawn_command("lock", "held", "--", "sh", "-c", "echo; exec cat", node=1)
    assert holder.stdout.readline() == b"\n"
    thread_count = count_node_threads(rack) + 30
    earlier_waiters = [rack.spawn_command("lock", "held", "--", "true") for _ in range(30)]
    wait_until(lambda: count_node_threads(rack) >= thread_count)
    with delay_system_call([rack.get_node_status(0)["pid"]], system_call, delay,
                           tmp_path / "strace.log", calls="1+"):
        check_waiters_block_nothing(rack, 1, 60, thread_count + 60)
    for process in [holder, *earlier_waiters]:
        process.communicate()
        assert process.returncode == 0
    assert "DELAYED" in (tmp_path / "strace.log").read_text()


@pytest.mark.parametrize("lock_count, options", [
    (1, {}), (20, {"transport": "tcp", "pool_threads": 2})], ids=["mapped", "tcp"])
def test_more_waiters_than_descriptors_block_no_other_request(create_rack, lock_count, options):
    rack = start_limited_rack(create_rack(), **options)
    check_waiters_block_nothing(rack, lock_count, DESCRIPTOR_LIMIT + 10, expected_thread_count=55)


def test_connections_without_a_request_only_delay_other_requests(create_rack):
    rack = start_limited_rack(create_rack())
    with ExitStack() as stack:
        for _ in range(DESCRIPTOR_LIMIT + 10):
            connection = stack.enter_context(socket.socket(socket.AF_UNIX))
            connection.connect(str(rack.directory / "nodes/0/control.sock"))
        rack.put_value("key", b"value")
    assert rack.get_value("key") == b"value"
