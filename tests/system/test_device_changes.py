"""`rackpool device add` and `drain`, and the return of a device's share, under load."""

import math
import os
import time

import pytest

from device_fixtures import (MAX_CALL_DURATION_S, assert_values, get_status, inject_device_fault,
                             needs_library, put_values, run_clients, start_devices,
                             wait_for_repair)
from outage_faults import enter_network_namespace
from rack_driver import EXIT_FULL, EXIT_UNAVAILABLE, EXIT_USAGE, needs_root, wait_until

pytestmark = [pytest.mark.deadline, pytest.mark.cores(2)]

MAX_CHANGE_WAIT_S = 0.5


def list_fields(rack, name):
    return [device[name] for device in get_status(rack)["devices"]]


def is_balanced(rack):
    counts = list_fields(rack, "replica_count")
    # Heads and tails are balanced separately. The root shard adds at most one replica to a device.
    shards_per_device = (sum(counts) // 2 - 1) / len(counts)
    return (min(counts) >= 2 * (sum(counts) // 2 // len(counts))
            and max(counts) <= 2 * math.ceil(shards_per_device) + 1)


@needs_library
@pytest.mark.parametrize("transport", ["tcp", "file"])
def test_device_is_replaced_under_load(make_rack, transport):
    rack = start_devices(make_rack, 3, transport=transport)
    values = put_values(rack)
    with run_clients(rack, MAX_CHANGE_WAIT_S) as clients:
        result = rack.run_command("device", "add")
        assert result.stdout == b"device 3 is serving\n"
        assert "device 3 holds 3 replicas" in result.stderr
        assert list_fields(rack, "state") == ["serving"] * 4
        for _ in range(2):
            assert "device 0 holds 0 replicas" in rack.run_command("device", "drain", "0").stderr
        assert list_fields(rack, "state") == ["draining"] + ["serving"] * 3
        inject_device_fault(rack, "erase", 0)
        assert get_status(rack)["pool"]["has_two_copies"]
        # Nothing waits for the drained device, and the others still tolerate a failure.
        clients.max_call_duration_s = MAX_CALL_DURATION_S
        inject_device_fault(rack, "erase", 1)
        wait_for_repair(rack, 2)
    assert_values(rack, values)


@needs_library
def test_device_that_returns_late_gets_its_share_back(make_rack):
    rack = start_devices(make_rack, 4)
    values = put_values(rack)
    inject_device_fault(rack, "erase", 2)
    wait_for_repair(rack, 3)
    with run_clients(rack):
        inject_device_fault(rack, "restart", 2)
        wait_until(lambda: is_balanced(rack))
    assert_values(rack, values)


@needs_library
@pytest.mark.parametrize("victim", [1, 2])
def test_command_and_a_device_are_killed_during_a_drain(make_rack, victim):
    rack = start_devices(make_rack, 4)
    values = put_values(rack)
    with run_clients(rack):
        command = rack.spawn_command("device", "drain", "1")
        assert b"device 1 holds" in command.stderr.readline()
        command.kill()
        command.communicate()
        inject_device_fault(rack, "erase", victim)
        inject_device_fault(rack, "restart", victim)
        wait_until(lambda: "failed" not in list_fields(rack, "state"))
        rack.run_command("device", "drain", "1")
    assert list_fields(rack, "is_drained") == [False, True, False, False]
    assert_values(rack, values)


def test_interrupted_addition_continues_and_earlier_settings_start_the_grown_pool(make_rack):
    rack = start_devices(make_rack, 3)
    values = put_values(rack)
    for delay_s in (0.02, 0.1, 0.5):
        command = rack.spawn_command("device", "add")
        time.sleep(delay_s)
        command.kill()
        command.communicate()
    assert rack.run_command("device", "add").stdout == b"device 3 is serving\n"
    assert is_balanced(rack)
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    rack.run_command("up", devices=3, pool_threads=1)
    wait_for_repair(rack, 4)
    assert_values(rack, values)


def test_refusals_change_nothing(make_rack):
    rack = start_devices(make_rack, 3)
    rack.expect_error(EXIT_FULL, "MiB of device 1: the pool needs 3 other", "device", "drain", "1")
    rack.expect_error(EXIT_USAGE, "its ids are 0 to 2", "device", "drain", "3")
    rack.expect_error(EXIT_USAGE, "needs a device's id", "device", "drain")
    host, port = list_fields(rack, "address")[0].split(":")
    rack.expect_error(EXIT_UNAVAILABLE, "cannot reach", "device", "add", f"{host}:{int(port) - 1}")
    assert list_fields(rack, "state") == ["serving"] * 3
    make_rack(1, "16MiB").expect_error(EXIT_USAGE, "several devices", "device", "add")


@needs_root
def test_other_machines_learn_a_new_device_from_the_map(create_rack, tmp_path):
    *machines, rack = [create_rack() for _ in range(5)]
    rack.run_command("credentials", tmp_path / "credentials")
    addresses = [f"127.0.0.{index + 1}:7470" for index in range(4)]
    config = tmp_path / "rackpool.toml"
    config.write_text('[pool]\nnodes = 2\nsize = "128MiB"\nthreads = 1\n'
                      f'credentials = "credentials"\naddress = "{",".join(addresses[:3])}"\n')
    with enter_network_namespace():
        for device in range(3):
            machines[device].run_command("pool", "--detach", config=config, device=device)
        wait_until(lambda: get_status(machines[0])["pool"]["is_redundant"])
        for node in range(2):
            rack.run_command("node", "--detach", config=config, node=node)
        wait_for_repair(rack, 3)
        wait_until(lambda: all(node["state"] == "live" for node in get_status(rack)["nodes"]))
        values = put_values(rack)
        rack.expect_error(EXIT_USAGE, "pass its HOST:PORT", "device", "add")
        machines[3].run_command("pool", "--detach", config=config, device=3,
                                pool_address=",".join(addresses))
        for _ in range(2):
            rack.run_command("device", "add", addresses[3])
        assert list_fields(rack, "address") == addresses
        # A replacement with the earlier settings finds the added device too.
        rack.run_command("device", "drain", "0")
        machines[0].run_command("down", reap_timeout=0)
        values["large"] = os.urandom(1 << 20)
        rack.put_value("large", values["large"])
        machines[0].run_command("pool", "--detach", config=config, device=0)
        wait_for_repair(rack, 4)
        wait_until(lambda: is_balanced(rack))
        assert_values(rack, values)
        rack.run_command("down", reap_timeout=0)
