"""Devices that restart on separate machines."""

import pytest

from device_fixtures import get_status, inject_device_fault
from device_machines import create_machines, format_addresses  # noqa: F401
from expected_failures import expect_promise, is_true_within
from rack_driver import needs_root, wait_until
from test_device_lineage import ETCD_URL, run_etcd, wait_for_log

pytestmark = [needs_root, pytest.mark.cores(2)]

RECOVERY_TIMEOUT_S = 60


def test_devices_with_every_copy_restart_beside_a_dead_device(machines, tmp_path):
    def is_repaired():
        status = get_status(machines.client)
        return status["devices"][2]["replica_count"] == 0 and status["pool"]["has_two_copies"]

    with run_etcd(tmp_path / "etcd"):
        machines.start_pool(etcd=ETCD_URL)
        inject_device_fault(machines.racks[2], "kill", 2)
        wait_until(is_repaired, timeout_s=60)
        machines.stop_devices(0, 1)
        for device in (0, 1):
            machines.start_device(device)
        has_resumed = is_true_within(
            lambda: get_status(machines.racks[0])["pool"]["has_two_copies"], RECOVERY_TIMEOUT_S)
    expect_promise(has_resumed, f"the pool is still down after {RECOVERY_TIMEOUT_S} s")


def test_added_device_at_a_new_address_rejoins_or_is_refused(machines):
    def is_serving_at_new_address():
        device = get_status(machines.client)["devices"][3]
        return device["address"] == format_addresses([9]) and device["state"] == "serving"

    machines.start_pool()
    machines.add_device()
    machines.stop_devices(3)
    result = machines.start_device(3, pool_address=format_addresses([0, 1, 2, 9]), check=False)
    is_refused = result.returncode != 0 and format_addresses([3]) in result.stderr
    expect_promise(is_refused or is_true_within(is_serving_at_new_address, RECOVERY_TIMEOUT_S),
                   f"device 3 does not serve, and its start exited with {result.returncode}")


def test_added_device_changes_its_address_during_a_restart_of_all(machines):
    machines.start_pool().add_device()
    machines.stop_devices(0, 1, 2, 3)
    for device in range(3):
        machines.start_device(device)
    machines.start_device(3, pool_address=format_addresses([0, 1, 2, 9]))
    machines.assert_pool_is_whole(serving_count=4)
    assert get_status(machines.client)["devices"][3]["address"] == format_addresses([9])


def test_empty_process_at_another_address_replaces_no_device_with_members(machines):
    machines.start_pool().add_device()
    # Without a majority, the pool excludes no device.
    for device in (1, 2, 3):
        inject_device_fault(machines.racks[device], "pause", device)
    duplicate = machines.create_rack()
    duplicate.run_command("pool", "--detach",
                          **machines.get_options(3, pool_address=format_addresses([0, 1, 2, 9])))
    wait_for_log(machines.racks[0], "that process lacks its replicas")
    duplicate.run_command("down")
    for device in (1, 2, 3):
        inject_device_fault(machines.racks[device], "resume", device)
    machines.assert_pool_is_whole(serving_count=4)
