"""No start with wrong settings, no second process and no other rack takes a device's replicas."""

import shutil
import subprocess
from contextlib import contextmanager

import pytest

from device_fixtures import get_status, inject_device_fault, start_devices, wait_for_repair
from device_machines import create_machines, format_addresses  # noqa: F401
from expected_failures import expect_promise, mark_known_issue
from rack_driver import EXIT_OTHER, needs_root, wait_until

pytestmark = [needs_root, pytest.mark.cores(2)]

ETCD_URL = "http://127.0.0.1:2379"


def read_files(rack):
    return {path: path.read_bytes() for path in rack.directory.glob("nodes/device-*.map")}


def wait_for_log(rack, text):
    wait_until(lambda: text in rack.read_all_logs())


@contextmanager
def run_etcd(data_directory):
    with subprocess.Popen(
            ["etcd", f"--data-dir={data_directory}", f"--listen-client-urls={ETCD_URL}",
             f"--advertise-client-urls={ETCD_URL}", "--unsafe-no-fsync", "--heartbeat-interval=10",
             "--election-timeout=100"], stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


def test_rack_directory_refuses_another_role_or_id(machines):
    machines.start_pool()
    machines.stop_devices(1)
    rack = machines.racks[1]
    files = read_files(rack)
    for command in (["up"], ["pool", "--detach"]):
        rack.expect_error(EXIT_OTHER, "other devices on other machines", *command)
    options = machines.get_options(2, pool_address=format_addresses([0, 2, 1]))
    rack.expect_error(EXIT_OTHER, "holds device 1 of a pool of 3 devices, and not device 2",
                      "pool", "--detach", **options)
    assert read_files(rack) == files
    machines.start_device(1)
    machines.assert_pool_is_whole()


def test_rack_of_all_devices_refuses_to_start_one_with_other_peers(make_rack, machines):
    rack = start_devices(make_rack, 3, pool_size="64MiB")
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    rack.expect_error(EXIT_OTHER, "holds device 1 of a pool of 3 devices, at ", "pool", "--detach",
                      **machines.get_options(0))


def test_fork_with_empty_peers_stops_only_its_own_device(machines):
    machines.start_pool()
    machines.stop_devices(0)
    wait_for_repair(machines.client, 2)
    other_addresses = format_addresses([0, 8, 9])
    peers = [machines.create_rack() for _ in range(2)]
    for device, rack in enumerate([machines.racks[0], *peers]):
        rack.run_command("pool", "--detach",
                         **machines.get_options(device, pool_address=other_addresses))
    wait_until(lambda: get_status(peers[0])["pool"]["lost_shards"])
    machines.stop_devices(0)
    for rack in peers:
        rack.run_command("down")

    machines.start_device(0)
    for rack in machines.racks:
        wait_for_log(rack, "run 'rackpool down' for the device whose memory is obsolete")
    machines.assert_pool_is_whole(serving_count=2)
    machines.stop_devices(0, keeps_pool=False)
    machines.start_device(0)
    machines.assert_pool_is_whole()


def test_second_process_of_a_device_is_refused_or_ends(machines):
    machines.start_pool()
    duplicate = machines.create_rack()
    options = machines.get_options(2, listen=format_addresses([9]))
    duplicate.expect_error(EXIT_OTHER, "another process already serves as device 2",
                           "pool", "--detach", **options)
    duplicate.assert_removed()
    # The command cannot see a paused process, and waits for a response from its address.
    inject_device_fault(machines.racks[2], "pause", 2)
    with duplicate.spawn_command("pool", **options) as process:
        wait_until(lambda: b"is listening" in process.stderr.readline())
        inject_device_fault(machines.racks[2], "resume", 2)
        _, errors = process.communicate(timeout=30)
    assert process.returncode == 1 and b"this process is a duplicate of device 2" in errors
    machines.assert_pool_is_whole()


def test_backup_of_an_earlier_pool_in_the_operators_etcd_replaces_no_pool(machines, tmp_path):
    with run_etcd(tmp_path / "etcd"):
        machines.start_pool(etcd=ETCD_URL)
    machines.client.run_command("down", reap_timeout=0)
    machines.stop_devices(0, 1, 2, keeps_pool=False)
    shutil.copytree(tmp_path / "etcd", tmp_path / "backup")
    with run_etcd(tmp_path / "etcd"):
        machines.start_pool()
    machines.stop_devices(0, 1, 2)
    machines.stop_devices(2, keeps_pool=False)
    with run_etcd(tmp_path / "backup"):
        machines.start_devices()
        machines.assert_pool_is_whole()


def test_up_reports_that_the_devices_have_lost_the_pool(make_rack):
    rack = start_devices(make_rack, 3, pool_size="64MiB")
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    assert "gone with its values" not in rack.run_command("up").stderr
    rack.run_command("fault", "kill", "--pool")
    for device in range(3):
        inject_device_fault(rack, "erase", device)
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    assert "gone with its values" in rack.run_command("up", devices=3, pool_size="64MiB").stderr


def test_empty_device_with_earlier_settings_joins_after_a_restart_of_all(machines):
    machines.start_pool().add_device()
    wait_for_repair(machines.client, 4)
    machines.stop_devices(0, 1, 2, 3)
    machines.stop_devices(0, keeps_pool=False)
    machines.start_devices()
    machines.assert_pool_is_whole(serving_count=4)


def retire_original_devices(machines):
    """Returns the pool's id."""
    machines.start_pool()
    for device in range(3):
        machines.add_device()
        machines.client.run_command("device", "drain", device)
    pool_id = get_status(machines.client)["pool"]["id"]
    machines.stop_devices(0, 1, 2, keeps_pool=False)
    return pool_id


def test_retired_devices_that_start_first_wait_for_the_serving_ones(machines):
    pool_id = retire_original_devices(machines)
    machines.client.run_command("down", reap_timeout=0)
    machines.stop_devices(3, 4, 5)
    for device in range(3):
        machines.start_device(device)
    # Each device must look for the serving ones, whose addresses only the kept map has.
    for rack in machines.racks[:3]:
        wait_for_log(rack, "device 5: ")
    for device in range(3, 6):
        machines.start_device(device)
    wait_for_repair(machines.racks[0], 6)
    assert get_status(machines.racks[0])["pool"]["id"] == pool_id
    machines.start_nodes(serving_count=6)
    machines.assert_pool_is_whole(serving_count=6)


def test_erased_drained_devices_join_the_pool_instead_of_creating_another(machines):
    pool_id = retire_original_devices(machines)
    assert read_files(machines.racks[2])
    machines.stop_devices(0, 1, 2, keeps_pool=False)
    assert not any(read_files(rack) for rack in machines.racks[:3])
    for device in range(3):
        machines.start_device(device)
    wait_for_repair(machines.racks[0], 6)
    assert get_status(machines.racks[0])["pool"]["id"] == pool_id
    machines.assert_pool_is_whole(serving_count=6)


def start_wiped_devices_alone(machines):
    machines.stop_devices(0, 1, 2, keeps_pool=False)
    machines.stop_devices(3, 4, 5)
    for device in range(3):
        machines.start_device(device)


def test_second_pool_serves_no_node_of_the_first_and_stops_when_that_returns(machines):
    def get_conflict_file(device):
        return machines.racks[device].directory / f"nodes/device-{device}.conflict"

    def list_stopped_devices():
        """A device that a false suspicion has left without replicas need not stop."""
        devices = [device for device in range(3) if get_conflict_file(device).exists()]
        return devices if len(devices) >= 2 else None

    pool_id = retire_original_devices(machines)
    wait_until((machines.client.directory / "nodes/rackpool.devices").exists)
    start_wiped_devices_alone(machines)
    wait_for_repair(machines.racks[0], 3)
    second_pool_id = get_status(machines.racks[0])["pool"]["id"]
    assert second_pool_id != pool_id
    machines.client.run_command("down", "--keep-pool", reap_timeout=0)
    machines.client.run_command("node", "--detach", node=0, metrics_listen="off", check=False,
                                pool_address=format_addresses(range(3)),
                                credentials=machines.credentials)
    wait_for_log(machines.client, "only a second pool of 3 devices answers")
    machines.client.run_command("down", "--keep-pool", reap_timeout=0)

    machines.start_device(5)
    stopped_device = wait_until(list_stopped_devices)[0]
    wait_for_log(machines.racks[stopped_device], "which is a second pool: device 5 has")
    machines.stop_devices(0, 1, 2, 5)
    machines.racks[stopped_device].expect_error(EXIT_OTHER, "which is a second pool", "pool",
                                                "--detach", **machines.get_options(stopped_device))
    # The second pool has kept its memory.
    for device in range(3):
        get_conflict_file(device).unlink(missing_ok=True)
        machines.start_device(device)
    wait_for_repair(machines.racks[0], 3)
    assert get_status(machines.racks[0])["pool"]["id"] == second_pool_id

    for device in range(3, 6):
        machines.start_device(device)
    wait_until(list_stopped_devices)
    machines.stop_devices(0, 1, 2, keeps_pool=False)
    for device in range(3):
        machines.start_device(device)
    machines.start_nodes(serving_count=6)
    machines.assert_pool_is_whole(serving_count=6)


def test_wiped_retired_devices_find_their_pool_in_the_operators_etcd(machines, tmp_path):
    with run_etcd(tmp_path / "etcd"):
        machines.options["etcd"] = ETCD_URL
        pool_id = retire_original_devices(machines)
        start_wiped_devices_alone(machines)
        wait_for_log(machines.racks[0], "has moved from these 3 devices to later ones")
        assert not any(read_files(rack) for rack in machines.racks[:3])
        for device in range(3, 6):
            machines.start_device(device)
        machines.wait_for_repair(machines.racks[0], 6)
        assert get_status(machines.racks[0])["pool"]["id"] == pool_id
        machines.assert_pool_is_whole()


@mark_known_issue("Nothing tells an empty device that its pool has moved to other devices.")
def test_wiped_retired_devices_that_start_first_create_no_second_pool(machines):
    pool_id = retire_original_devices(machines)
    machines.client.run_command("down", reap_timeout=0)
    machines.stop_devices(0, 1, 2, keeps_pool=False)
    machines.stop_devices(3, 4, 5)
    for device in range(3):
        machines.start_device(device)
    wait_for_repair(machines.racks[0], 3)
    expect_promise(get_status(machines.racks[0])["pool"]["id"] == pool_id, "a second pool serves")


def test_grown_rack_starts_empty_with_its_original_settings_after_a_power_failure(create_rack):
    options = {"devices": 3, "nodes": 2, "pool_size": "64MiB", "pool_threads": 1}
    rack = create_rack()
    rack.run_command("up", **options)
    rack.run_command("device", "add")
    wait_for_repair(rack, 4)
    for fault in ("pause", "erase"):
        for device in range(4):
            inject_device_fault(rack, fault, device)
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    assert "created an empty one" in rack.run_command("up", **options).stderr
    wait_for_repair(rack, 4)
