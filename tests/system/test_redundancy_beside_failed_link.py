"""`is_redundant` must be false while a failed link between two devices prevents a failover."""

import time

import pytest

from device_fixtures import get_status, inject_device_fault
from device_machines import create_machines  # noqa: F401
from expected_failures import expect_promise, is_true_within
from rack_driver import RACKPOOL, needs_root, wait_until
from test_disk_failures import run_shell

pytestmark = needs_root
FIRST_GROUP_ID = 61000


@pytest.mark.parametrize("is_link_cut", [False, True], ids=["control", "trigger"])
def test_redundant_pool_survives_a_kill(machines, tmp_path, is_link_cut):
    # A group of its own identifies the packets of each device.
    for device, rack in enumerate(machines.racks):
        rack.program = tmp_path / f"rackpool-{device}"
        rack.program.write_text(f'#!/bin/sh\nexec setpriv --regid={FIRST_GROUP_ID + device} '
                                f'--clear-groups {RACKPOOL} "$@"\n')
        rack.program.chmod(0o755)
    client = machines.start_pool().client
    if is_link_cut:
        for source, target in ((1, 2), (2, 1)):
            run_shell(f"iptables -w -A OUTPUT -m owner --gid-owner {FIRST_GROUP_ID + source} "
                      f"-d 127.0.0.{target + 2} -j DROP")
        wait_until(lambda: any(not item["replica_count"] for item in get_status(client)["devices"]))
    if not is_true_within(lambda: get_status(client)["pool"]["is_redundant"], 15):
        assert is_link_cut, "the pool is not redundant, although no link has failed"
        return
    time.sleep(3)
    print(client.run_command("status").stdout.decode())
    if not get_status(client)["pool"]["is_redundant"]:
        assert is_link_cut, "the pool is not redundant, although no link has failed"
        return
    inject_device_fault(machines.racks[0], "kill", 0)
    has_resumed = is_true_within(
        lambda: client.run_command("put", "probe", node=0, check=False).returncode == 0, 15)
    inject_device_fault(machines.racks[0], "restart", 0)
    expect_promise(has_resumed, "is_redundant was true, but no put succeeded after one kill")
