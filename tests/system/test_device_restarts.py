"""Devices that restart on separate machines."""

import pytest

from device_fixtures import assert_values, get_status, inject_device_fault
from device_machines import create_machines, format_addresses  # noqa: F401
from expected_failures import expect_promise, is_true_within, mark_known_issue
from rack_driver import needs_root, wait_until
from test_device_lineage import ETCD_URL, retire_original_devices, run_etcd, wait_for_log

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


def test_node_with_a_recorded_device_list_follows_a_moved_device(machines):
    retire_original_devices(machines)
    wait_until((machines.client.directory / "nodes/rackpool.devices").exists)
    machines.client.run_command("down", "--keep-pool", reap_timeout=0)
    for node in range(2):
        machines.client.run_command("node", "--detach", node=node, metrics_listen="off",
                                    pool_address=format_addresses(range(3)),
                                    credentials=machines.credentials)
    machines.stop_devices(5)
    machines.start_device(5, pool_address=format_addresses([0, 1, 2, 3, 4, 9]))
    machines.wait_for_repair(machines.racks[3], 3)
    machines.wait_for_nodes()
    assert_values(machines.client, machines.values)
    # Those reads exclude a device that the nodes cannot reach.
    machines.wait_for_repair(machines.racks[3], 3)


@mark_known_issue("S25")
def test_smaller_pool_is_created_after_a_teardown_in_id_order(machines, tmp_path):
    def has_moved_replicas(device):
        status = get_status(machines.racks[4])
        return status["devices"][device]["replica_count"] == 0 and status["pool"]["has_two_copies"]

    def is_refused():
        return any("has moved from these" in rack.read_all_logs() for rack in machines.racks[:3])

    def is_created():
        return machines.racks[0].run_command("status", check=False).returncode == 0

    with run_etcd(tmp_path / "etcd"):
        machines.start_pool(etcd=ETCD_URL).add_device()
        machines.add_device()
        machines.client.run_command("down", reap_timeout=0)
        for device in range(5):
            machines.stop_devices(device, keeps_pool=False)
            if device < 3:
                wait_until(lambda: has_moved_replicas(device), timeout_s=60)
        for device in range(3):
            machines.start_device(device, pool_address=format_addresses(range(3)))
        wait_until(lambda: is_refused() or is_created(), timeout_s=60)
        expect_promise(not is_refused(), "the earlier pool's map in etcd prevents the new pool")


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
