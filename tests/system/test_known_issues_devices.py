"""Open defects of a pool of several devices."""

import subprocess

import pytest

from device_fixtures import (get_status, inject_device_fault, list_incarnations, start_devices,
                             wait_for_put, wait_for_repair)
from expected_failures import expect_promise, is_true_within, mark_known_issue
from rack_driver import needs_root
from test_large_pool_waits import delay_system_call, find_thread

pytestmark = pytest.mark.cores(2)


@mark_known_issue("A restored shard has lost the results of its requests.")
def test_restart_of_both_members_fences_no_node(make_rack):
    rack = start_devices(make_rack, 3)
    incarnations = list_incarnations(rack)
    for kind in ("kill", "restart"):
        rack.run_command("fault", kind, "--pool")
    wait_for_repair(rack, 3)
    wait_for_put(rack)
    expect_promise(list_incarnations(rack) == incarnations, "the nodes were fenced")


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


@needs_root
@mark_known_issue("A map names a new replica only once all of its memory is allocated.")
def test_repair_begins_before_the_whole_replica_is_allocated(make_rack, tmp_path):
    def count_replicas():
        return sum(device["replica_count"] for device in get_status(rack)["devices"][:3])

    rack = start_devices(make_rack, 4)
    wait_for_repair(rack, 4)
    thread_ids = [find_thread(device["pid"], "device-files")
                  for device in get_status(rack)["devices"][:3]]
    # Every step of an allocation but the first stands for those of tens of GiB.
    with delay_system_call(thread_ids, "fallocate", "600s", tmp_path / "strace.log", calls="2+"):
        replica_count = count_replicas()
        inject_device_fault(rack, "kill", 3)
        has_begun = is_true_within(lambda: count_replicas() > replica_count, timeout_s=5)
    wait_for_repair(rack, 3)
    expect_promise(has_begun, "no copy has begun 5 s after the failure")
