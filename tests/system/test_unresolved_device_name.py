"""A device whose name does not resolve promptly must not get the nodes of a served pool fenced."""

import ctypes
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from device_fixtures import get_status, inject_device_fault, wait_for_repair
from device_machines import create_machines  # noqa: F401
from expected_failures import expect_promise
from rack_driver import needs_root, wait_until
from test_disk_failures import run_shell

pytestmark = needs_root
CLONE_NEWNS = 0x20000
ADDRESSES = ",".join(f"pool{device}.test:7470" for device in range(3))


@pytest.mark.parametrize("is_name_server_silent", [False, True], ids=["control", "trigger"])
def test_nodes_stay_attached_beside_an_unresolved_device(machines, tmp_path, is_name_server_silent):
    hosts_path, resolver_path = tmp_path / "hosts", tmp_path / "resolv.conf"

    def write_hosts(device_count):
        hosts_path.write_text("".join(f"127.0.0.{device + 2} pool{device}.test\n"
                                      for device in range(device_count)))

    def run_scenario(name_server):
        for device in range(3):
            machines.start_device(device, pool_address=ADDRESSES)
        wait_for_repair(machines.racks[0], 3)
        # The machine of device 2 fails, and its name goes with it.
        inject_device_fault(machines.racks[2], "kill", 2)
        wait_until(lambda: get_status(machines.racks[0])["pool"]["has_two_copies"])
        write_hosts(2)
        if is_name_server_silent:
            name_server.bind(("127.0.0.1", 53))
        client = machines.client
        for node in range(2):
            start = client.run_command("node", "--detach", node=node, metrics_listen="off",
                                       pool_address=ADDRESSES, credentials=machines.credentials,
                                       check=False)
            print(start.returncode, start.stderr)
        start_time, exit_codes = time.monotonic(), []
        while time.monotonic() < start_time + 12:
            exit_codes.append(client.run_command("put", "key", node=0, check=False).returncode)
            time.sleep(0.2)
        log = client.read_all_logs()
        print(exit_codes, log)
        expect_promise(not any(exit_codes) and "fenced" not in log, f"{exit_codes}\n{log[-1500:]}")

    def run_with_own_resolver():
        assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        run_shell(f"mount --make-rslave / && mount --bind {hosts_path} /etc/hosts && "
                  f"mount --bind {resolver_path} /etc/resolv.conf")
        try:
            with socket.socket(type=socket.SOCK_DGRAM) as name_server:
                run_scenario(name_server)
        finally:
            for rack in (machines.client, *machines.racks):
                rack.run_command("down", reap_timeout=0)

    write_hosts(3)
    # The default timeout is 5 s, with two attempts.
    resolver_path.write_text("nameserver 127.0.0.1\noptions timeout:2 attempts:1\n")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_with_own_resolver).result()
