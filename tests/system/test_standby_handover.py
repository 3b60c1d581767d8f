"""Of the pool processes of a native pool file, only the last one synchronises it."""

import contextlib
import os
import signal
import subprocess
import time

import pytest

from rack_driver import is_running, needs_root, wait_until
from stored_files import CLEAN_STATE, get_session_record, read_superblock
from test_disk_failures import VALUES, lock_cached_pages, mount_thin_disk  # noqa: F401
from test_lost_pages import take_token
from test_native_failover import find_executor, is_serving


def start_pool_processes(create_rack, pool_file):
    server, standby = create_rack(), create_rack()
    for rack in server, standby:
        rack.run_command("pool", "--detach", "--standby", pool_file=pool_file, nodes=2,
                         pool_size="64MiB")
    # The server samples the standby's heartbeat every 25 ms.
    time.sleep(0.5)
    return server, standby


def stop_pool_process(rack):
    pid = rack.get_status()["pool"]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_running(pid))


def is_synchronised(pool_file):
    return read_superblock(pool_file).state == CLEAN_STATE


@pytest.mark.deadline
def test_clean_stop_leaves_the_synchronisation_to_the_standby(create_rack, tmp_path):
    pool_file = tmp_path / "pool"
    server, standby = start_pool_processes(create_rack, pool_file)
    node = create_rack()
    node.run_command("node", "--detach", node=0, pool_file=pool_file)
    token = take_token(node)
    stop_pool_process(server)
    wait_until(lambda: is_serving(standby))
    # A start on a synchronised file raises the tokens to the clock's nanoseconds.
    assert 0 < take_token(node) - token < 1000
    node.run_command("down")
    stop_pool_process(standby)
    assert is_synchronised(pool_file)


def test_clean_stop_synchronises_the_file_if_the_standby_has_just_died(create_rack, tmp_path):
    pool_file = tmp_path / "pool"
    server_pid, standby_pid = (rack.get_status()["pool"]["pid"]
                               for rack in start_pool_processes(create_rack, pool_file))
    os.kill(standby_pid, signal.SIGKILL)
    os.kill(server_pid, signal.SIGTERM)
    wait_until(lambda: not is_running(server_pid))
    assert is_synchronised(pool_file)


@needs_root
def test_standby_takes_over_after_the_session_record_was_deleted(create_rack, tmp_path):
    pool_file = tmp_path / "pool"
    server, standby = start_pool_processes(create_rack, pool_file)
    get_session_record(pool_file).unlink()
    stop_pool_process(server)
    wait_until(lambda: is_serving(standby))
    stop_pool_process(standby)
    assert is_synchronised(pool_file)


@needs_root
@pytest.mark.parametrize("is_killed", [False, True])
def test_takeover_preserves_a_write_back_error(disk, create_rack, is_killed):
    """Only the server can record the error, or with `is_killed` only the standby."""
    pool_file = disk.mount_point / "pool"
    server, standby, node = create_rack(), create_rack(), create_rack()

    def start_pool_process(rack):
        rack.run_command("pool", "--detach", "--standby", pool_file=pool_file, nodes=1,
                         pool_size="32MiB")

    start_pool_process(server)
    if is_killed:
        start_pool_process(standby)
    node.run_command("node", "--detach", node=0, pool_file=pool_file)
    with lock_cached_pages(pool_file):
        with disk.fail_writes():
            node.put_value("key", VALUES["key-0"])
        # A file description that is opened after this call does not report the error.
        assert subprocess.run(["sync", pool_file], capture_output=True).returncode != 0
        if not is_killed:
            start_pool_process(standby)
            time.sleep(0.5)
        os.kill(server.get_status()["pool"]["pid"], signal.SIGKILL if is_killed else signal.SIGTERM)
        wait_until(lambda: is_serving(standby))
        stop_pool_process(standby)
        assert not is_synchronised(pool_file)
        results = [rack.run_command("down", check=False) for rack in (node, server, standby)]
        assert "failed writes" in results[-1].stderr


@pytest.mark.deadline
def test_down_of_a_killed_pool_process_leaves_the_pool_to_a_slow_standby(create_rack, tmp_path):
    pool_file = tmp_path / "pool"
    server, standby = start_pool_processes(create_rack, pool_file)
    node = create_rack()
    node.run_command("node", "--detach", node=0, pool_file=pool_file)
    incarnation, executor_pid = node.get_node_status(0)["incarnation"], find_executor(standby)
    os.kill(executor_pid, signal.SIGSTOP)
    server.run_command("fault", "kill", "--pool")
    with server.spawn_command("down", reap_timeout=0):
        time.sleep(0.15)
        with contextlib.suppress(ProcessLookupError):
            os.kill(executor_pid, signal.SIGCONT)
    node.put_value("key", b"saved")
    assert node.get_node_status(0)["incarnation"] == incarnation
