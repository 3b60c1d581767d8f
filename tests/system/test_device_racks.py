"""Starting, stopping and inspecting a rack of several devices."""

import os
import shutil
import signal
import subprocess
from contextlib import contextmanager

import pytest

from device_fixtures import (assert_values, get_memory_directory, get_status, inject_device_fault,
                             put_values, start_devices, wait_for_repair)
from outage_faults import enter_network_namespace
from rack_driver import (EXIT_CORRUPT, EXIT_FULL, EXIT_UNAVAILABLE, EXIT_USAGE,
                         is_running, needs_root, wait_until)
from registry_fixtures import create_certificate

pytestmark = pytest.mark.cores(2)


def list_fields(rack, name):
    return [device[name] for device in get_status(rack)["devices"]]


def wait_for_nodes(rack, values):
    """A restart of all members of a shard fences the nodes, which then rejoin."""
    key = next(iter(values))
    for node in range(2):
        wait_until(lambda: rack.run_command("put", key, input=values[key], node=node,
                                            check=False).returncode == 0)


def test_status_metrics_and_down(make_rack):
    rack = start_devices(make_rack, 4)
    wait_for_repair(rack, 4)
    devices = rack.get_status()["devices"]
    assert [device["id"] for device in devices] == [0, 1, 2, 3]
    assert all(is_running(device["pid"]) for device in devices)
    assert b"DEVICE  STATE" in rack.run_command("status").stdout
    wait_until(lambda: rack.get_metrics()["rackpool_pool_redundant"] == 1)
    inject_device_fault(rack, "kill", 3)
    device = get_status(rack)["devices"][3]
    assert (device["state"], device["pid"]) == ("failed", None)
    wait_until(lambda: rack.get_metrics()['rackpool_pool_devices{state="failed"}'] == 1)
    inject_device_fault(rack, "pause", 2)
    rack.run_command("down", reap_timeout=0)
    rack.assert_removed()


def test_one_device_is_reported_without_redundancy(make_rack):
    status = make_rack(1, "16MiB", transport="tcp").get_status()
    assert status["devices"] == [{"id": 0, "state": "serving", "pid": status["pool"]["pid"]}]
    assert status["pool"]["is_redundant"] is False
    assert status["pool"]["has_two_copies"] is False


@pytest.mark.parametrize("device_count", [2, 3])
def test_kept_pool_survives_down_and_a_reboot(make_rack, device_count, tmp_path):
    rack = start_devices(make_rack, device_count)
    values, pool_id = put_values(rack), rack.get_status()["pool"]["id"]
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    rack.expect_error(EXIT_UNAVAILABLE, "only running devices", "export", tmp_path / "export")
    rack.expect_error(EXIT_USAGE, f"the existing pool has {device_count} devices", "up", devices=5)
    rack.expect_error(EXIT_USAGE, "the existing pool has 128", "up", pool_size="64MiB")
    has_snapshots = (rack.directory / "nodes/device-0.snapshot").exists()
    # A rack directory on a tmpfs gets no snapshot.
    for device in range(device_count if has_snapshots else 0):
        shutil.rmtree(get_memory_directory(rack, device))
    rack.run_command("up")
    assert rack.get_status()["pool"]["id"] == pool_id
    assert_values(rack, values)
    assert list(rack.directory.glob("nodes/*.snapshot")) == []
    rack.run_command("export", tmp_path / "export")
    rack.run_command("erase", "--all")
    rack.run_command("import", tmp_path / "export")
    rack.run_command("repair")
    assert_values(rack, values)


def test_restart_of_all_devices_keeps_every_value_despite_one_old_memory(make_rack, tmp_path):
    rack = start_devices(make_rack, 3)
    values = put_values(rack)
    wait_for_repair(rack, 3)
    subprocess.run(["cp", "-a", get_memory_directory(rack, 0), tmp_path / "old"], check=True)
    values = put_values(rack)
    get_token = ("lock", "name", "--", "sh", "-c", "echo $RACKPOOL_FENCING_TOKEN")
    token = int(rack.run_command(*get_token).stdout)
    wait_for_repair(rack, 3)
    rack.run_command("fault", "kill", "--pool")
    shutil.rmtree(get_memory_directory(rack, 0))
    subprocess.run(["mv", tmp_path / "old", get_memory_directory(rack, 0)], check=True)
    rack.run_command("fault", "restart", "--pool")
    wait_for_repair(rack, 3)
    wait_for_nodes(rack, {"probe": b""})
    assert_values(rack, values)
    assert int(rack.run_command(*get_token).stdout) > token


def test_lost_shards_are_named_and_no_key_is_absent(make_rack, tmp_path):
    rack = start_devices(make_rack, 4)
    values = put_values(rack, count=24)
    wait_for_repair(rack, 4)
    rack.run_command("fault", "kill", "--pool")
    # The root shard is on devices 0 and 1.
    for device in (2, 3):
        inject_device_fault(rack, "erase", device)
    rack.run_command("fault", "restart", "--pool")
    lost_shards = wait_until(lambda: get_status(rack)["pool"]["lost_shards"])
    pool_status = get_status(rack)["pool"]
    assert not pool_status["is_redundant"] and not pool_status["has_two_copies"]

    def names_lost_shard(result):
        return result.returncode == EXIT_CORRUPT and any(
            f"shard {shard} (" in result.stderr for shard in lost_shards)

    # A node that has rejoined before the loss was known is fenced once more.
    wait_until(lambda: names_lost_shard(rack.run_command("put", "new-key", input=b"", check=False)))
    for command in (["check"], ["repair"], ["list"], ["erase", next(iter(values))]):
        result = rack.run_command(*command, check=False)
        assert names_lost_shard(result), result.stderr
    results = {key: rack.run_command("get", key, check=False) for key in values}
    survivors = {key: result.stdout for key, result in results.items() if result.returncode == 0}
    assert survivors == {key: values[key] for key in values if not names_lost_shard(results[key])}

    def assert_survivors_are_exported(export_path):
        result = rack.run_command("export", export_path, check=False)
        assert names_lost_shard(result), result.stderr
        # Segments are chosen at random, so all values may have been in the lost shard.
        if survivors:
            new_rack = make_rack(2, "128MiB")
            new_rack.run_command("import", export_path)
            assert_values(new_rack, survivors)

    assert_survivors_are_exported(tmp_path / "export")
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    warning = rack.run_command("up").stderr
    assert "'rackpool export'" in warning and "rackpool down" not in warning
    assert_survivors_are_exported(tmp_path / "export-after-restart")


def wait_for_lost_shard(rack, shard):
    pool = wait_until(lambda: (pool := get_status(rack)["pool"])["has_two_copies"] and pool
                      or shard in pool["lost_shards"] and pool)
    assert shard in pool["lost_shards"]


def change_every_shard(rack):
    """Each shard after the root has a sixth of the index."""
    for index in range(128):
        rack.put_value(f"key{index}", b"value")


def test_old_memory_beside_empty_memory_is_not_served(make_rack, tmp_path):
    rack = start_devices(make_rack, 3)
    wait_for_repair(rack, 3)
    subprocess.run(["cp", "-a", get_memory_directory(rack, 1), tmp_path / "old"], check=True)
    change_every_shard(rack)
    rack.run_command("fault", "kill", "--pool")
    # Shard 1 is on devices 1 and 2.
    for device in (1, 2):
        inject_device_fault(rack, "erase", device)
    subprocess.run(["mv", tmp_path / "old", get_memory_directory(rack, 1)], check=True)
    rack.run_command("fault", "restart", "--pool")
    wait_for_lost_shard(rack, 1)


def test_two_old_memories_are_not_served(make_rack, tmp_path):
    """Unlike `fault erase`, a direct replacement leaves the session records."""
    rack = start_devices(make_rack, 3)
    wait_for_repair(rack, 3)
    for device in (1, 2):
        subprocess.run(["cp", "-a", get_memory_directory(rack, device), tmp_path], check=True)
    change_every_shard(rack)
    rack.run_command("fault", "kill", "--pool")
    for device in (1, 2):
        directory = get_memory_directory(rack, device)
        shutil.rmtree(directory)
        subprocess.run(["mv", tmp_path / str(device), directory], check=True)
    rack.run_command("fault", "restart", "--pool")
    wait_for_lost_shard(rack, 1)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_device_that_left_before_a_power_failure_is_not_served(make_rack, signal_number):
    rack = start_devices(make_rack, 3)
    wait_for_repair(rack, 3)
    rack.put_value("key", b"old")
    status = rack.get_status()
    process_id = status["devices"][1]["pid"]
    os.kill(process_id, signal_number)
    wait_until(lambda: not is_running(process_id))
    wait_for_repair(rack, 2)
    rack.put_value("key", b"new")
    get_token = ("lock", "name", "--", "sh", "-c", "echo $RACKPOOL_FENCING_TOKEN")
    token = int(rack.run_command(*get_token).stdout)
    rack.run_command("fault", "kill", "--pool")
    for device in (0, 2):
        inject_device_fault(rack, "erase", device)
    rack.run_command("fault", "restart", "--pool")
    wait_for_repair(rack, 3)
    wait_for_nodes(rack, {"probe": b""})
    assert rack.get_status()["pool"]["id"] != status["pool"]["id"]
    assert rack.run_command("get", "key", check=False).stdout == b""
    assert int(rack.run_command(*get_token).stdout) > token


def test_pool_without_any_memory_is_replaced(make_rack):
    rack = start_devices(make_rack, 3)
    pool_id = rack.get_status()["pool"]["id"]
    rack.run_command("fault", "kill", "--pool")
    for device in range(3):
        inject_device_fault(rack, "erase", device)
    rack.run_command("fault", "restart", "--pool")
    wait_for_repair(rack, 3)
    wait_for_nodes(rack, {"key": b"value"})
    assert rack.get_status()["pool"]["id"] != pool_id


@contextmanager
def run_etcd(data_directory, certificate, key):
    """Runs one member with TLS on port 2379."""
    url = "https://127.0.0.1:2379"
    with subprocess.Popen(
            ["etcd", f"--data-dir={data_directory}", f"--listen-client-urls={url}",
             f"--advertise-client-urls={url}", "--client-cert-auth", "--unsafe-no-fsync",
             f"--trusted-ca-file={certificate}", f"--cert-file={certificate}", f"--key-file={key}",
             "--heartbeat-interval=10", "--election-timeout=100"],
            stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


@needs_root
def test_pool_serves_without_the_operators_etcd_and_refills_it(make_rack, tmp_path):
    certificate, key = create_certificate(tmp_path, "etcd")
    shutil.copy(certificate, tmp_path / "ca.pem")
    (tmp_path / "client.pem").write_bytes(certificate.read_bytes() + key.read_bytes())
    with enter_network_namespace():
        with run_etcd(tmp_path / "first", certificate, key):
            rack = start_devices(make_rack, 3, etcd="https://127.0.0.1:1,https://127.0.0.1:2379",
                                 etcd_credentials=tmp_path)
        wait_until(lambda: not any(list_fields(rack, "reaches_etcd")))
        values = put_values(rack)
        with run_etcd(tmp_path / "second", certificate, key):
            wait_until(lambda: all(list_fields(rack, "reaches_etcd")))
            inject_device_fault(rack, "restart", 0)
            wait_until(lambda: get_status(rack)["pool"]["is_redundant"])
            assert not any(list_fields(rack, "has_etcd_member"))
            assert_values(rack, values)
        rack.run_command("down", reap_timeout=0)


@needs_root
def test_etcd_url_may_end_with_a_slash(make_rack, tmp_path):
    certificate, key = create_certificate(tmp_path, "etcd")
    shutil.copy(certificate, tmp_path / "ca.pem")
    (tmp_path / "client.pem").write_bytes(certificate.read_bytes() + key.read_bytes())
    with enter_network_namespace(), run_etcd(tmp_path / "data", certificate, key):
        rack = start_devices(make_rack, 3, etcd="https://127.0.0.1:2379/",
                             etcd_credentials=tmp_path)
        wait_until(lambda: all(list_fields(rack, "reaches_etcd")))
        rack.run_command("down", reap_timeout=0)


@needs_root
def test_up_names_an_unreachable_etcd(create_rack):
    with enter_network_namespace():
        create_rack().expect_error(
            EXIT_UNAVAILABLE, "no device reaches etcd: etcd at http://127.0.0.1:1: ", "up",
            devices=3, pool_size="128MiB", pool_threads=1, etcd="http://127.0.0.1:1")


@needs_root
def test_devices_on_separate_machines_share_one_settings_file(create_rack, tmp_path):
    machines = [create_rack() for _ in range(4)]
    machines[0].run_command("credentials", tmp_path / "credentials")
    config = tmp_path / "rackpool.toml"
    config.write_text('[pool]\nnodes = 2\nsize = "128MiB"\nthreads = 1\n'
                      'credentials = "credentials"\n'
                      'address = "localhost:7470,127.0.0.2:7470,127.0.0.3:7470"\n')
    rack = machines[3]
    with enter_network_namespace():
        rack.expect_error(EXIT_USAGE, "from 0 to 2", "pool", "--detach", config=config)
        for device in (2, 0, 1):
            machines[device].run_command("pool", "--detach", config=config, device=device)
        for node in range(2):
            rack.run_command("node", "--detach", config=config, node=node)
        wait_for_repair(rack, 3)
        wait_for_nodes(rack, {"probe": b""})
        values = put_values(rack)
        # The machine is replaced with a new one.
        machines[0].run_command("down", reap_timeout=0)
        machines[0].assert_removed()
        wait_for_repair(rack, 2)
        machines[0].run_command("pool", "--detach", config=config, device=0)
        wait_for_repair(rack, 3)
        inject_device_fault(machines[1], "erase", 1)
        wait_for_repair(rack, 2)
        assert_values(rack, values)
        rack.run_command("down", reap_timeout=0)


@pytest.mark.parametrize("options, exit_code, message", [
    ({"devices": 0}, EXIT_USAGE, "1 to 64 devices, not 0"),
    ({"devices": 65}, EXIT_USAGE, "1 to 64 devices, not 65"),
    ({"transport": "file", "round_trip_latency": "1us"}, EXIT_USAGE, "has no latency profile"),
    ({"transport": "native"}, EXIT_USAGE, "needs --transport tcp or file"),
    ({"pool_file": "pool"}, EXIT_USAGE, "does not accept --pool-file"),
    ({"etcd": "127.0.0.1:2379"}, EXIT_USAGE, "is not a URL"),
    ({"pool_size": "4TiB"}, EXIT_FULL, "available")])
def test_refused_start_leaves_nothing(create_rack, options, exit_code, message):
    rack = create_rack()
    rack.expect_error(exit_code, message, "up", **{"devices": 3, **options})
    rack.assert_removed()


def test_pool_of_one_device_is_kept_apart(make_rack):
    rack = make_rack(1, "16MiB")
    rack.expect_error(EXIT_USAGE, "no pool of several devices", "fault", "kill", device=0)
    rack.expect_error(EXIT_USAGE, "requires --device", "fault", "erase")
    rack.expect_error(EXIT_USAGE, "need a native pool of one device", "node", "--detach",
                      pool_address="127.0.0.1:1,127.0.0.1:2", fsdax_device="missing")
