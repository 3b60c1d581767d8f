"""Open defects of a pool of several devices. Each needs at least two devices to fail together."""

import subprocess
import time

import pytest

from device_fixtures import inject_device_fault, list_incarnations, start_devices, wait_for_repair
from expected_failures import expect_promise, mark_known_issue
from rack_driver import wait_until

pytestmark = pytest.mark.cores(2)


def wait_for_put(rack):
    wait_until(lambda: rack.run_command("put", "key", input=b"", check=False).returncode == 0)


@mark_known_issue("A restored shard has lost the results of its requests.")
def test_restart_of_both_members_fences_no_node(make_rack):
    rack = start_devices(make_rack, 3)
    incarnations = list_incarnations(rack)
    for kind in ("kill", "restart"):
        rack.run_command("fault", kind, "--pool")
    wait_for_repair(rack, 3)
    wait_for_put(rack)
    expect_promise(list_incarnations(rack) == incarnations, "the nodes were fenced")


@mark_known_issue("A node without peers counts a wait for a shard against its own lease.")
def test_only_node_outlasts_a_long_failover(make_rack):
    rack = start_devices(make_rack, 3, node_count=1)
    incarnations = list_incarnations(rack)
    for device in (0, 1):
        inject_device_fault(rack, "pause", device)
    time.sleep(3)
    for device in (0, 1):
        inject_device_fault(rack, "resume", device)
    wait_for_repair(rack, 3)
    wait_for_put(rack)
    expect_promise(list_incarnations(rack) == incarnations, "the node detached itself")


@mark_known_issue("A node's calls wait for a shard for 30 s, so that it keeps its locks.")
def test_command_fails_promptly_while_a_shard_is_silent(make_rack):
    rack = start_devices(make_rack, 3)
    for device in (0, 1):
        inject_device_fault(rack, "pause", device)
    try:
        rack.run_command("put", "key", input=b"", check=False, timeout_s=6)
    except subprocess.TimeoutExpired:
        expect_promise(False, "the command has not returned after 6 s")
    finally:
        for device in (0, 1):
            inject_device_fault(rack, "resume", device)
