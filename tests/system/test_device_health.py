"""`is_redundant` holds only while a failover would succeed, and a sick device stops no call."""

import base64
import ctypes
import itertools
import json
import subprocess
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from device_fixtures import (assert_values, get_status, inject_device_fault, list_incarnations,
                             needs_library, put_values, run_clients, start_devices, wait_for_repair)
from device_machines import create_machines  # noqa: F401
from outage_faults import enter_network_namespace
from rack_driver import needs_root, wait_until
from slow_proxy import SlowProxy
from test_device_lineage import ETCD_URL, run_etcd
from test_disk_failures import fill_file_system, run_shell

pytestmark = [needs_root, pytest.mark.cores(2)]

CLONE_NEWNS = 0x20000


@pytest.fixture(name="mount_disk")
def create_disks(tmp_path):
    """Returns a function that gives a rack directory a file system that is too small for etcd."""
    racks = []

    def mount_disk(rack):
        image = tmp_path / f"disk{len(racks)}"
        rack.directory.mkdir()
        run_shell(f"mkfs.ext4 -q {image} 48M && mount -o loop {image} {rack.directory} && "
                  f"rmdir {rack.directory}/lost+found && chmod 700 {rack.directory}")
        racks.append(rack)
        return rack

    yield mount_disk
    for rack in racks:
        print(rack.read_all_logs()[-10_000:])
        rack.run_command("down", reap_timeout=0, check=False)
        run_shell(f"umount --lazy {rack.directory}")


@contextmanager
def fail_disk(rack, fault):
    run_shell({"read_only": "mount -o remount,abort", "hung": "fsfreeze --freeze"}[fault]
              + f" {rack.directory}")
    try:
        yield
    finally:
        if fault == "hung":
            run_shell(f"fsfreeze --unfreeze {rack.directory}")


def is_redundant(rack):
    return get_status(rack)["pool"]["is_redundant"]


def get_device(rack, device):
    return get_status(rack)["devices"][device]


@needs_library
@pytest.mark.parametrize("fault", ["read_only", "hung"])
def test_device_with_a_failed_disk_is_excluded_before_the_next_failure(machines, mount_disk, fault):
    mount_disk(machines.racks[1])
    client = machines.start_pool().client
    with run_clients(client), fail_disk(machines.racks[1], fault):
        wait_until(lambda: get_device(client, 1)["state"] == "failed")
        assert get_device(client, 1)["disk_problem"]
        assert "The disk of device 1: " in client.run_command("status").stdout.decode()
        wait_until(lambda: is_redundant(client))
        inject_device_fault(machines.racks[0], "kill", 0)
        assert_values(client, machines.values)
    if fault == "hung":
        wait_until(lambda: get_device(client, 1)["replica_count"] != 0)


@needs_library
@pytest.mark.parametrize("fault", ["read_only", "hung"])
def test_devices_keep_serving_beside_their_failed_shared_disk(create_rack, mount_disk, fault):
    rack = mount_disk(create_rack()).start_nodes(2, "64MiB", devices=3, pool_threads=1)
    with run_clients(rack), fail_disk(rack, fault):
        wait_until(lambda: not is_redundant(rack))
        # Exceeds the time after which a device with a disk of its own is excluded.
        time.sleep(3)
        status = get_status(rack)
        assert not status["pool"]["is_redundant"]
        assert all(device["state"] == "serving" and device["disk_problem"]
                   and device["replica_count"] for device in status["devices"])
    if fault == "hung":
        wait_until(lambda: is_redundant(rack))


def test_private_etcd_replaces_a_member_beside_a_full_disk(create_rack, mount_disk):
    rack = mount_disk(create_rack()).start_nodes(2, "64MiB", devices=4, pool_threads=1)
    values = put_values(rack)
    fill_file_system(rack.directory / "filler")
    inject_device_fault(rack, "kill", 0)
    wait_for_repair(rack, 3)
    assert_values(rack, values)


def test_spare_whose_member_fails_yields_to_the_next(make_rack, tmp_path, monkeypatch):
    program = tmp_path / "etcd"
    program.write_text("""#!/bin/sh
case "$*" in *--listen-client-urls=https://127.0.0.2:7480*) echo broken member; exit 1;; esac
exec /usr/bin/etcd "$@"
""")
    program.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    with enter_network_namespace():
        rack = start_devices(make_rack, 5, pool_size="64MiB", listen="127.0.0.2:7470")
        inject_device_fault(rack, "kill", 0)
        wait_for_repair(rack, 4)
        assert get_device(rack, 4)["has_etcd_member"]
        assert "broken member" in rack.read_all_logs()
        rack.run_command("down", reap_timeout=0)


def call_etcd(method, **request):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{ETCD_URL}/v3/{method}", json.dumps(request).encode()) as response:
        return json.load(response)


def test_etcd_that_refuses_writes_clears_is_redundant(make_rack, tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", "2000000")
    with enter_network_namespace(), run_etcd(tmp_path / "etcd"):
        rack = start_devices(make_rack, 3, pool_size="64MiB", etcd=ETCD_URL)
        wait_until(lambda: is_redundant(rack))
        first = call_etcd("maintenance/status")
        second = wait_until(lambda: (status := call_etcd("maintenance/status"))
                            and int(status["raftIndex"]) > int(first["raftIndex"]) + 3 and status)
        assert second["header"]["revision"] == first["header"]["revision"]

        with pytest.raises(urllib.error.HTTPError):
            for _ in itertools.count():
                call_etcd("kv/put", key="AA==", value=base64.b64encode(bytes(200_000)).decode())
        wait_until(lambda: not any(item["reaches_etcd"] for item in get_status(rack)["devices"]))
        assert not is_redundant(rack)
        assert_values(rack, put_values(rack))
        rack.run_command("down", reap_timeout=0)


def test_two_devices_are_not_redundant_with_the_operators_etcd(make_rack, tmp_path):
    with enter_network_namespace(), run_etcd(tmp_path / "etcd"):
        rack = start_devices(make_rack, 3, pool_size="64MiB", etcd=ETCD_URL)
        inject_device_fault(rack, "kill", 0)
        pool = wait_until(lambda: (pool := get_status(rack)["pool"])["has_two_copies"] and pool)
        assert not pool["is_redundant"]
        rack.run_command("down", reap_timeout=0)


def test_two_etcd_members_restart_while_another_device_is_down(make_rack):
    rack = start_devices(make_rack, 4)
    values = put_values(rack)
    inject_device_fault(rack, "kill", 3)
    wait_for_repair(rack, 3)
    for kind in ("kill", "restart"):
        for device in (0, 1):
            inject_device_fault(rack, kind, device)
    wait_for_repair(rack, 3)
    inject_device_fault(rack, "restart", 3)
    wait_for_repair(rack, 4)
    for node in range(2):
        wait_until(lambda: rack.run_command("put", "probe", node=node, check=False).returncode == 0)
    assert_values(rack, values)


def start_nodes(machines, addresses):
    for node in range(2):
        machines.client.run_command("node", "--detach", node=node, metrics_listen="off",
                                    pool_address=",".join(addresses),
                                    credentials=machines.credentials)
    machines.wait_for_nodes()


@needs_library
def test_status_on_another_machine_neither_hides_nor_ends_an_isolation(machines):
    addresses = [f"127.0.0.1:{port}" for port in (7470, 7480, 7490)]
    for device in range(3):
        machines.start_device(device, pool_address=",".join(addresses))
    observer = machines.racks[0]
    wait_for_repair(observer, 3)
    with SlowProxy(7490, 1 << 40) as proxy:
        start_nodes(machines, [*addresses[:2], proxy.host])
        rule = f"INPUT -p tcp --dport {proxy.server_address[1]} -j DROP"
        with run_clients(machines.client):
            run_shell(f"iptables -w -A {rule}")
            wait_until(lambda: get_device(observer, 2)["replica_count"] == 0)
            wait_until(lambda: get_status(observer)["pool"]["has_two_copies"])
            assert get_device(observer, 2)["state"] == "failed"
        # The nodes are idle now.
        run_shell(f"iptables -w -D {rule}")
        wait_for_repair(observer, 3)


def test_nodes_follow_a_device_to_its_new_ip_address(machines, create_rack, tmp_path):
    hosts_path = tmp_path / "hosts"
    addresses = [f"pool{device}.test:7470" for device in range(3)]

    def write_hosts(*numbers):
        hosts_path.write_text("".join(f"127.0.0.{number} pool{device}.test\n"
                                      for device, number in enumerate(numbers)))

    def replace_device():
        for device in range(3):
            machines.start_device(device, pool_address=",".join(addresses))
        wait_for_repair(machines.racks[0], 3)
        start_nodes(machines, addresses)
        values, incarnations = put_values(machines.client), list_incarnations(machines.client)
        machines.stop_devices(1, keeps_pool=False)
        write_hosts(2, 50, 4)
        machines.racks[1] = create_rack()
        machines.start_device(1, pool_address=",".join(addresses))
        wait_for_repair(machines.client, 3)
        inject_device_fault(machines.racks[0], "kill", 0)
        wait_until(lambda: get_status(machines.client)["pool"]["has_two_copies"])
        assert_values(machines.client, values)
        assert list_incarnations(machines.client) == incarnations

    def run_with_own_hosts_file():
        assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        run_shell("mount --make-rslave /")
        subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
        try:
            replace_device()
        finally:
            for rack in (machines.client, *machines.racks):
                rack.run_command("down", reap_timeout=0)

    write_hosts(2, 3, 4)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_with_own_hosts_file).result()
