"""Open defects of devices that restart on separate machines."""

import pytest

from device_fixtures import get_status, inject_device_fault
from device_machines import create_machines, format_addresses  # noqa: F401
from expected_failures import expect_promise, is_true_within, mark_known_issue
from rack_driver import needs_root, wait_until
from test_device_lineage import ETCD_URL, run_etcd

pytestmark = [needs_root, pytest.mark.cores(2)]

RECOVERY_TIMEOUT_S = 8


@mark_known_issue("The choice of the map's key in an operator's etcd needs every device's report.")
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


@mark_known_issue("A device stores a new address only after its peers reach it at the old one.")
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
