"""Any one device may fail: no value is lost or stale, no node is fenced, and calls resume."""

import json
import shutil
import ssl
import subprocess
import time
import urllib.request

import pytest

import container_fixtures
from container_fixtures import compute_sha256, generate_bytes, push_shell_image, start_shell
from device_fixtures import (assert_values, get_memory_directory, get_status, inject_device_fault,
                             list_incarnations, needs_library, put_values, run_clients,
                             start_devices, wait_for_put, wait_for_repair)
from image_builder import Entry, build_layer
from outage_faults import enter_network_namespace
from rack_driver import needs_root, wait_until

create_registry = container_fixtures.create_registry

pytestmark = [pytest.mark.deadline, pytest.mark.cores(2)]

# The arguments of `rackpool fault` that begin and end each fault.
FAULTS = {"kill": (["kill"], "restart"), "pause": (["pause"], "resume"),
          "erase": (["erase"], "restart"), "cut": (["cut"], "heal"),
          "cut_in": (["cut", "--direction=in"], "heal"),
          "cut_out": (["cut", "--direction=out"], "heal")}


def find_etcd_leader(rack):
    for device in rack.get_status()["devices"]:
        if not device["has_etcd_member"]:
            continue
        directory = rack.directory / f"nodes/device-{device['id']}/etcd"
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.load_cert_chain(directory / "client.pem")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                             urllib.request.HTTPSHandler(context=context))
        host, port = device["address"].split(":")
        url = f"https://{host}:{int(port) + 1}/v3/maintenance/status"
        status = json.load(opener.open(url, b"{}"))
        if status.get("leader") == status["header"]["member_id"]:
            return device
    return None


def wait_for_etcd_leader(rack):
    return wait_until(lambda: find_etcd_leader(rack))


@needs_library
@pytest.mark.parametrize("fault", FAULTS)
def test_fault_of_the_etcd_leader_and_then_of_another_device(make_rack, fault):
    rack = start_devices(make_rack, 4)
    values = put_values(rack)
    begin_arguments, ending_kind = FAULTS[fault]
    leader = wait_for_etcd_leader(rack)["id"]
    with run_clients(rack) as clients:
        rack.run_command("fault", *begin_arguments, device=leader)
        wait_for_repair(rack, 3)
        assert get_status(rack)["devices"][leader]["state"] == "failed"
        clients.wait_for_every_key()
        inject_device_fault(rack, ending_kind, leader)
        wait_for_repair(rack, 4)
        # The device that has returned now gets copies again.
        rack.run_command("fault", *begin_arguments, device=(leader + 1) % 4)
        wait_for_repair(rack, 3)
    assert_values(rack, values)
    inject_device_fault(rack, ending_kind, (leader + 1) % 4)


@needs_library
def test_is_redundant_requires_three_etcd_voters(make_rack):
    rack = start_devices(make_rack, 3)
    with run_clients(rack):
        inject_device_fault(rack, "kill", 2)
        wait_for_repair(rack, 2)
        assert not get_status(rack)["pool"]["is_redundant"]
        inject_device_fault(rack, "restart", 2)
        status = wait_until(lambda: (status := get_status(rack))["pool"]["is_redundant"] and status)
        assert [device["has_etcd_member"] for device in status["devices"]] == [True] * 3
        inject_device_fault(rack, "kill", 1)


@needs_library
def test_two_devices_fail_for_good_one_after_the_other(make_rack):
    rack = start_devices(make_rack, 4)
    values = put_values(rack)
    with run_clients(rack):
        for device in (0, 1):
            inject_device_fault(rack, "erase", device)
            wait_for_repair(rack, 3 - device)
    assert_values(rack, values)


@needs_library
def test_each_device_returns_with_old_memory_and_an_old_disk(make_rack, tmp_path):
    rack = start_devices(make_rack, 3)
    with run_clients(rack) as clients:
        for device in range(3):
            directories = [get_memory_directory(rack, device),
                           rack.directory / f"nodes/device-{device}/etcd"]
            inject_device_fault(rack, "kill", device)
            for index, directory in enumerate(directories):
                subprocess.run(["cp", "-a", directory, tmp_path / f"{device}-{index}"], check=True)
            inject_device_fault(rack, "restart", device)
            wait_for_repair(rack, 3)
            clients.wait_for_every_key()
            inject_device_fault(rack, "kill", device)
            for index, directory in enumerate(directories):
                shutil.rmtree(directory)
                subprocess.run(["mv", tmp_path / f"{device}-{index}", directory], check=True)
            inject_device_fault(rack, "restart", device)
            wait_for_repair(rack, 3)
    rack.run_command("check")


@needs_library
@needs_root
def test_packets_to_the_etcd_leader_are_lost(make_rack):
    with enter_network_namespace():
        rack = start_devices(make_rack, 3)
        host = wait_for_etcd_leader(rack)["address"].split(":")[0]
        with run_clients(rack):
            subprocess.run(["tc", "-batch", "-"], check=True, text=True, input=f"""
                class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 9000
                qdisc add dev lo parent 1:1 pfifo limit 0
                filter add dev lo parent 1: u32 match ip dst {host} flowid 1:1""")
            wait_for_repair(rack, 2)
            subprocess.run("tc filter del dev lo parent 1:".split(), check=True)
            wait_for_repair(rack, 3)
        rack.run_command("down", reap_timeout=0)


@needs_root
@pytest.mark.parametrize("direction", ["dst", "src"])
def test_device_that_reaches_its_peers_but_no_node_is_excluded(create_rack, tmp_path, direction):
    """The nodes use a second address of device 0, whose packets are then lost."""
    devices, nodes = create_rack(), create_rack()
    devices.run_command("credentials", tmp_path / "credentials")
    config = tmp_path / "rackpool.toml"
    config.write_text('[pool]\nnodes = 2\nsize = "128MiB"\nthreads = 1\n'
                      'credentials = "credentials"\n')
    addresses = "127.0.0.2:7470,127.0.0.3:7480,127.0.0.4:7490"
    with enter_network_namespace():
        for device in range(3):
            devices.run_command("pool", "--detach", config=config, pool_address=addresses,
                                device=device, listen=f"0.0.0.0:{7470 + 10 * device}")
        wait_for_repair(devices, 3)
        for node in range(2):
            nodes.run_command("node", "--detach", config=config, node=node,
                              pool_address=addresses.replace("127.0.0.2", "127.0.0.9"))
        values, incarnations = put_values(nodes), list_incarnations(nodes)
        subprocess.run(["tc", "-batch", "-"], check=True, text=True, input=f"""
            class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 9000
            qdisc add dev lo parent 1:1 pfifo limit 0
            filter add dev lo parent 1: u32 match ip {direction} 127.0.0.9 flowid 1:1""")
        values |= put_values(nodes, "later")
        wait_for_repair(nodes, 2)
        assert_values(nodes, values)
        assert list_incarnations(nodes) == incarnations
        for rack in (nodes, devices):
            rack.run_command("down", reap_timeout=0)


@needs_library
def test_false_suspicions_cost_only_time(make_rack):
    """Each pause lasts about as long as the failure timeout, and may hit a failover or a repair."""
    rack = start_devices(make_rack, 3)
    values = put_values(rack)
    with run_clients(rack, max_call_duration_s=30):
        for index in range(9):
            inject_device_fault(rack, "pause", index % 3)
            time.sleep(0.3 + 0.05 * index)
            inject_device_fault(rack, "resume", index % 3)
            time.sleep(0.1)
        wait_for_repair(rack, 3)
    assert_values(rack, values)


@needs_root
def test_container_keeps_reading_without_the_registry(make_rack, registry):
    rack = start_devices(make_rack, 4, page_copies=2)
    files = [generate_bytes(16 << 20, seed) for seed in range(3)]
    entries = [Entry(str(index), data) for index, data in enumerate(files)]
    image = push_shell_image(registry, build_layer(entries, "none"))
    rack.run_command("pull", image, node=1)
    incarnations = list_incarnations(rack)
    container = start_shell(rack, image, "while read name; do sha256sum /$name; done")
    for index, kind in enumerate(["erase", "pause", "cut"]):
        inject_device_fault(rack, kind, index)
        container.stdin.write(b"%d\n" % index)
        container.stdin.flush()
        assert container.stdout.readline().split()[0].decode() == compute_sha256(files[index])
        inject_device_fault(rack, FAULTS[kind][1], index)
        wait_for_repair(rack, 4)
    container.communicate()
    assert container.returncode == 0
    assert rack.get_metrics()["rackpool_registry_blob_bytes_total"] == 0
    assert list_incarnations(rack) == incarnations


@needs_root
def test_containers_read_from_the_registry_after_a_lost_shard(make_rack, registry):
    rack = start_devices(make_rack, 4)
    files = [generate_bytes(4 << 20, seed) for seed in range(2)]
    entries = [Entry(str(index), data) for index, data in enumerate(files)]
    image = push_shell_image(registry, build_layer(entries, "none"))
    container = start_shell(rack, image, "read line; sha256sum /0", node=0)
    wait_for_repair(rack, 4)
    rack.run_command("fault", "kill", "--pool")
    # The root shard is on devices 0 and 1.
    for device in (2, 3):
        inject_device_fault(rack, "erase", device)
    rack.run_command("fault", "restart", "--pool")
    wait_until(lambda: get_status(rack)["pool"]["lost_shards"])
    for node in range(2):
        wait_until(lambda: "lost every copy" in rack.run_command(
            "erase", "key", node=node, check=False).stderr)

    output, _ = container.communicate(b"\n")
    assert output.split()[:1] == [compute_sha256(files[0]).encode()]
    output = rack.run_command("run", image, "--", "sha256sum", "/1", node=1).stdout
    assert output.split()[0].decode() == compute_sha256(files[1])
    assert rack.get_metrics()["rackpool_node_degraded"] == 1
    address = (rack.directory / "nodes/0/metrics.address").read_text()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/healthz") as response:
        assert response.read().startswith(b"degraded: ")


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
    assert list_incarnations(rack) == incarnations
