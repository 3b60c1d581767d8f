"""Kills and pauses of a `file` pool's executor, under a running rack."""

import os
import signal
import time

import pytest

from rack_driver import is_running, list_processes, wait_until

MAX_PUT_DURATION_S = 0.5


def list_executors(rack):
    return list_processes(f"rackpool-executor\0{(rack.directory / 'pool').resolve()}\0")


def find_executor(rack):
    wait_until(lambda: len(list_executors(rack)) == 1)
    return list_executors(rack)[0]


def read_steal_time_s():
    with open("/proc/stat") as file:
        return int(file.readline().split()[8]) / os.sysconf("SC_CLK_TCK")


def list_incarnations(rack):
    return [node["incarnation"] for node in rack.get_status()["nodes"]]


@pytest.mark.deadline
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_puts_resume_and_no_node_is_fenced(make_rack, signal_number):
    rack = make_rack(3, "64MiB", None)
    incarnations = list_incarnations(rack)
    for index in range(5):
        executor_id = find_executor(rack)
        start_time_s, initial_steal_time_s = time.monotonic(), read_steal_time_s()
        os.kill(executor_id, signal_number)
        rack.put_value("key", b"%d" % index, node=index % 3)
        assert (time.monotonic() - start_time_s
                < MAX_PUT_DURATION_S + read_steal_time_s() - initial_steal_time_s)
        assert rack.get_value("key", node=(index + 1) % 3) == b"%d" % index
        wait_until(lambda: not is_running(executor_id))
    assert list_incarnations(rack) == incarnations
    rack.run_command("check")


def test_down_ends_the_executor_also_after_every_node_was_killed(make_rack):
    rack = make_rack(2, "64MiB", None)
    rack.put_value("key", b"saved")
    executor_id = find_executor(rack)
    rack.run_command("fault", "kill", "--all")
    rack.run_command("down", "--keep-pool")
    wait_until(lambda: not is_running(executor_id))
    rack.start_nodes(nodes=2, pool_size="64MiB", cache_mode=None)
    assert rack.get_value("key", node=1) == b"saved"
