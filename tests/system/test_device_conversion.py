"""A pool of one device becomes a pool of several, and keeps all that it holds."""

import itertools
import signal
import subprocess

import pytest

from container_fixtures import (  # noqa: F401
    compute_sha256, create_registry, generate_bytes, push_shell_image)
from device_fixtures import (assert_values, get_status, inject_device_fault, put_values,
                             wait_for_repair)
from device_machines import create_machines, format_addresses  # noqa: F401
from expected_failures import expect_promise, is_true_within
from image_builder import Entry, build_layer
from outage_faults import enter_network_namespace
from rack_driver import (EXIT_CORRUPT, EXIT_NOT_FOUND, EXIT_UNAVAILABLE, EXIT_USAGE, Rack,
                         needs_root, wait_until)
from stored_files import Machine, take_token
from test_device_lineage import ETCD_URL, run_etcd
from test_migration import expect_converted_pool, extract_pool_file, link_pool_file  # noqa: F401

pytestmark = pytest.mark.cores(2)


def stop_rack(rack):
    rack.run_command("down", "--keep-pool", reap_timeout=0)


@pytest.mark.parametrize("transport", ["file", "tcp"])
def test_up_converts_the_pool(make_rack, transport):
    rack = make_rack(2, "64MiB", transport="tcp" if transport == "file" else "file")
    values = put_values(rack)
    rack.put_value("lasting", b"value", ttl="1h")
    rack.put_value("expiring", b"value", ttl="3s")
    token, pool_id = take_token(rack), rack.get_status()["pool"]["id"]
    stop_rack(rack)
    rack.expect_error(EXIT_USAGE, "the existing pool has 64", "up", devices=3, pool_size="128MiB")
    assert "converted" in rack.run_command("up", devices=4, pool_threads=1,
                                           transport=transport).stderr
    wait_for_repair(rack, 4)
    inject_device_fault(rack, "erase", 0)
    assert rack.get_status()["pool"]["id"] == pool_id
    assert_values(rack, values)
    assert 3000 < float(rack.run_command("ttl", "lasting").stdout) < 3600
    wait_until(lambda: rack.run_command("get", "expiring", check=False).returncode
               == EXIT_NOT_FOUND)
    assert take_token(rack) > token
    # More than the pool holds, so the converted segments are cleaned and reused.
    for _ in range(24):
        values |= put_values(rack, count=9)
    assert_values(rack, values)
    rack.run_command("down", reap_timeout=0)
    rack.assert_removed()


@needs_root
def test_pages_are_not_fetched_again(make_rack, registry):
    rack = make_rack(2, "128MiB")
    data = generate_bytes(16 << 20, 0)
    image = push_shell_image(registry, build_layer([Entry("file", data)], "none"))
    rack.run_command("pull", image, node=1)
    stop_rack(rack)
    rack.run_command("up", devices=3, pool_threads=1)
    output = rack.run_command("run", image, "--", "sha256sum", "/file", node=0).stdout
    assert output.split()[0].decode() == compute_sha256(data)
    assert rack.get_metrics()["rackpool_registry_blob_bytes_total"] == 0


def test_pool_file_of_a_release_is_converted_and_then_refused(create_rack, pool_file):
    rack = create_rack()
    link_pool_file(rack, pool_file)
    stop_rack(rack)
    assert "no longer used" in rack.run_command("up", devices=3, pool_threads=1).stderr
    expect_converted_pool(rack)
    rack.run_command("check")
    other_rack = create_rack()
    other_rack.expect_error(EXIT_CORRUPT, "converted to several", "up", pool_file=pool_file)
    other_rack.run_command("restore", pool_file)
    expect_converted_pool(other_rack.start_nodes(pool_file=pool_file))


def test_pool_in_use_is_not_converted(make_rack):
    rack = make_rack(2, "16MiB")
    rack.put_value("key", b"value")
    result = rack.run_command("pool", "--detach", devices=3, check=False)
    assert "cannot convert the pool" in result.stderr
    assert rack.get_value("key", node=1) == b"value"
    rack.put_value("key", b"later")


def test_native_pool_is_refused_and_kept(make_rack):
    rack = make_rack(2, "16MiB", None, transport="native")
    rack.put_value("key", b"value")
    stop_rack(rack)
    rack.expect_error(EXIT_USAGE, "native pool cannot be converted", "up", devices=3)
    rack.run_command("up", transport="native")
    assert rack.get_value("key") == b"value"


@needs_root
@pytest.mark.parametrize("reboots", [False, True])
@pytest.mark.parametrize("has_pool_file", [False, True])
def test_conversion_is_killed_after_each_step(create_rack, tmp_path, has_pool_file, reboots):
    machines = [Machine(tmp_path / "machine")]
    rack = Rack(create_rack().directory, machines[-1].program)
    try:
        rack.start_nodes(2, "32MiB", pool_file=tmp_path / "pool" if has_pool_file else None)
        values, token = put_values(rack, count=5), take_token(rack)
        stop_rack(rack)
        # A sync of one of these ends each step.
        paths = [rack.directory, rack.directory / "nodes", (rack.directory / "pool").resolve()]
        for count in itertools.count(1):
            result = subprocess.run(
                ["strace", "-o", tmp_path / "trace", "-e", "trace=fsync",
                 *(f"--trace-path={path}" for path in paths),
                 "-e", f"inject=fsync:signal=KILL:when={count}",
                 *rack.build_command("up", devices=3, pool_threads=1)])
            assert result.returncode in (0, -signal.SIGKILL)
            if not (rack.directory / "pool").is_symlink():
                break
            if reboots:
                machines[-1].close()
                machines.append(Machine(tmp_path / f"machine-{count}"))
                rack.program = machines[-1].program
        assert count > 5
        stop_rack(rack)
        rack.run_command("up", pool_threads=1)
        wait_for_repair(rack, 3)
        assert_values(rack, values)
        assert take_token(rack) > token
    finally:
        rack.run_command("down", reap_timeout=0)
        machines[-1].close()
    rack.assert_removed()


@needs_root
def test_pool_machine_becomes_one_of_several_devices(create_rack, tmp_path):
    machines = [create_rack() for _ in range(4)]
    pool_machine, rack = machines[1], machines[3]
    rack.run_command("credentials", tmp_path / "credentials")
    config = tmp_path / "rackpool.toml"
    config.write_text('[pool]\nnodes = 2\nsize = "64MiB"\nthreads = 1\n'
                      'credentials = "credentials"\n')
    addresses = ["127.0.0.2:7470", "127.0.0.3:7470", "127.0.0.4:7470"]
    options = {"config": config, "pool_address": ",".join(addresses)}
    with enter_network_namespace():
        pool_machine.run_command("pool", "--detach", config=config, listen=addresses[1])
        for node in range(2):
            rack.run_command("node", "--detach", config=config, node=node,
                             pool_address=addresses[1])
        values = put_values(rack)
        rack.run_command("down", reap_timeout=0)
        stop_rack(pool_machine)
        pool_machine.expect_error(EXIT_UNAVAILABLE, "start all other devices", "pool", "--detach",
                                  device=1, **options)
        for device in (0, 2, 1):
            machines[device].run_command("pool", "--detach", device=device, **options)
        wait_for_repair(pool_machine, 3)
        for node in range(2):
            rack.run_command("node", "--detach", node=node, **options)
        inject_device_fault(pool_machine, "erase", 1)
        assert_values(rack, values)
        rack.run_command("down", reap_timeout=0)


@needs_root
def test_pool_that_is_converted_to_two_machines_uses_both(create_rack, tmp_path):
    machines = [create_rack() for _ in range(2)]
    machines[0].run_command("credentials", tmp_path / "credentials")
    config = tmp_path / "rackpool.toml"
    config.write_text('[pool]\nnodes = 2\nsize = "64MiB"\nthreads = 1\n'
                      'credentials = "credentials"\n')
    addresses = [f"127.0.0.{2 + device}:7470" for device in range(len(machines))]
    with enter_network_namespace():
        machines[0].run_command("pool", "--detach", config=config, listen=addresses[0])
        machines[0].run_command("down", "--keep-pool", reap_timeout=0)
        for device in reversed(range(len(machines))):
            machines[device].run_command("pool", "--detach", device=device, config=config,
                                         pool_address=",".join(addresses))
        wait_until(lambda: get_status(machines[0])["devices"][0]["replica_count"] != 0)
        has_share = is_true_within(
            lambda: get_status(machines[0])["devices"][1]["replica_count"] != 0, timeout_s=60)
        for machine in machines:
            machine.run_command("down", reap_timeout=0)
    expect_promise(has_share, "device 1 has no shard after 60 s")


def keep_single_device_pool(machines):
    """Leaves a stopped pool with `machines.values` on the machine of device 0."""
    options = {**machines.options, "credentials": machines.credentials}
    options.pop("etcd", None)
    machines.racks[0].run_command("pool", "--detach", listen=format_addresses([0]), **options)
    for node in range(2):
        machines.client.run_command("node", "--detach", node=node, metrics_listen="off",
                                    pool_address=format_addresses([0]),
                                    credentials=machines.credentials)
    machines.values = put_values(machines.client)
    machines.client.run_command("down", reap_timeout=0)
    stop_rack(machines.racks[0])


@needs_root
def test_shards_that_move_to_the_second_of_two_devices_keep_their_values(machines):
    keep_single_device_pool(machines)
    options = {"pool_address": format_addresses(range(2))}
    for device in (1, 0):
        machines.start_device(device, **options)
    wait_until(lambda: [device["replica_count"] for device in
                        get_status(machines.racks[0])["devices"]] == [3, 2], timeout_s=60)
    for node in range(2):
        machines.client.run_command("node", "--detach", node=node, metrics_listen="off",
                                    credentials=machines.credentials, **options)
    assert_values(machines.client, machines.values | put_values(machines.client, "later"))


@needs_root
def test_conversion_beside_a_stopped_etcd_with_an_earlier_pool_keeps_its_values(machines, tmp_path):
    with run_etcd(tmp_path / "etcd"):
        machines.start_pool(etcd=ETCD_URL)
    machines.client.run_command("down", reap_timeout=0)
    machines.stop_devices(0, 1, 2, keeps_pool=False)
    keep_single_device_pool(machines)
    for device in (2, 1, 0):
        machines.start_device(device)
    with run_etcd(tmp_path / "etcd"):
        machines.start_nodes()
        machines.assert_pool_is_whole()
