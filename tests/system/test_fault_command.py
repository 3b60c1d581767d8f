"""rackpool fault and leave, and what commands and logs say about a failed node."""

import os
import re
import time

import pytest

from rack_driver import (EXIT_CORRUPT, EXIT_NOT_FOUND, EXIT_UNAVAILABLE, EXIT_USAGE, is_running,
                         wait_until)


@pytest.mark.parametrize("transport", ["file", "tcp"])
@pytest.mark.parametrize("fault, repair", [("kill", "restart"), ("pause", "resume"),
                                           ("cut", "heal"), ("stall", "heal")])
def test_failed_node_is_unavailable_until_it_rejoins(make_rack, transport, fault, repair):
    rack = make_rack(transport=transport)
    rack.put_value("key", b"old", node=1)
    incarnation = rack.get_node_status(1)["incarnation"]
    rack.inject_fault(fault, 1)
    rack.wait_for_state(1, "fenced")
    rack.put_value("key", b"new")
    rack.expect_error(EXIT_UNAVAILABLE, "", "put", "key", input=b"refused", node=1, timeout_s=30)
    rack.inject_fault(repair, 1)
    rack.wait_for_state(1, "live")
    assert rack.get_node_status(1)["incarnation"] != incarnation
    assert rack.get_value("key", node=1) == b"new"
    rack.run_command("check")


def test_fence_is_logged_and_counted(rack):
    incarnation = rack.get_node_status(1)["incarnation"]
    rack.inject_fault("pause", 1)
    wait_until(lambda: re.search(rf"fenced node 1 \(incarnation {incarnation}\): \w",
                                 rack.read_log(0) + rack.read_log(2)))
    assert rack.get_metrics()['rackpool_pool_nodes{state="fenced"}'] == 1
    assert re.search(rb"HIT RATIO\n1 +fenced", rack.run_command("top", count=1).stdout)
    rack.inject_fault("resume", 1)
    wait_until(lambda: re.search(rf"incarnation {incarnation}\) was fenced: \w", rack.read_log(1)))
    wait_until(lambda: rack.get_metrics(1)["rackpool_node_fences_total"] == 1)


def test_values_survive_the_death_of_every_node(rack):
    for node in range(3):
        rack.put_value(f"key-{node}", b"value %d" % node, node=node)
    pids = [node["pid"] for node in rack.get_status()["nodes"]]
    rack.run_command("fault", "kill", "--all")
    assert not any(map(is_running, pids))
    assert {(node["pid"], node["state"]) for node in rack.get_status()["nodes"]} == {
        (None, "fenced")}
    assert b"Values: 3" in rack.run_command("check").stdout
    rack.expect_error(EXIT_UNAVAILABLE, "not running", "fault", "pause")
    rack.inject_fault("restart", 2)
    assert [rack.get_value(f"key-{node}", node=2) for node in range(3)] == [
        b"value 0", b"value 1", b"value 2"]


def test_only_node_is_fenced_while_it_is_paused(make_rack):
    rack = make_rack(nodes=1)
    rack.inject_fault("pause", 0)
    assert rack.get_node_status(0)["state"] == "fenced"
    rack.inject_fault("resume", 0)
    rack.put_value("key", b"value")
    assert rack.get_node_status(0)["state"] == "live"


def test_restart_replaces_a_running_or_paused_process(rack):
    rack.inject_fault("pause", 2)
    pids = [node["pid"] for node in rack.get_status()["nodes"]]
    rack.run_command("fault", "restart", "--all")
    assert not any(map(is_running, pids))
    assert [node["state"] for node in rack.get_status()["nodes"]] == ["live"] * 3


def test_delayed_node_answers_no_sooner_than_its_delay(make_rack):
    rack = make_rack(renew_deadline="30s")
    rack.inject_fault("delay", 1, by="100ms")
    start_time = time.monotonic()
    rack.put_value("key", b"value", node=1)
    assert time.monotonic() - start_time >= 0.1
    rack.inject_fault("heal", 1)
    assert rack.get_value("key") == b"value"


def test_scribble_damages_no_value_and_fences_only_its_node(rack):
    for seed in range(8):
        rack.put_value("of-0", b"a" * 5000)
        rack.put_value("of-1", b"b" * 5000, node=1)
        rack.inject_fault("scribble", 1, seed=seed)
        assert rack.get_value("of-0", node=2) == b"a" * 5000
        assert rack.get_value("of-1", node=2) == b"b" * 5000
        wait_until(lambda: rack.run_command("get", "of-0", node=1, check=False).returncode == 0)
    assert rack.get_metrics(1)["rackpool_node_fences_total"] > 0
    assert rack.get_metrics(0)["rackpool_node_fences_total"] == 0


def test_damaged_value_reads_as_corrupt_until_it_is_overwritten(make_rack):
    rack = make_rack(nodes=2, pool_size="32MiB")
    value = os.urandom(64) * 100
    rack.put_value("key", value)
    with open(rack.directory / "pool", "r+b") as pool:
        pool.seek(pool.read().rindex(value[:128]) + 10)
        pool.write(b"damage")
    rack.expect_error(EXIT_CORRUPT, "", "get", "key", node=1)
    assert rack.run_command("check", check=False).returncode == EXIT_CORRUPT
    rack.put_value("key", value, node=1)
    assert rack.get_value("key") == value
    rack.run_command("check")


def test_leave_frees_locks_without_waiting_for_the_lease(make_rack):
    rack = make_rack(renew_deadline="2m")
    rack.put_value("key", b"value", node=1)
    holder = rack.spawn_command("lock", "name", "--", "sh", "-c", "echo held; cat", node=1)
    assert holder.stdout.readline() == b"held\n"
    rack.run_command("leave", node=1)
    assert rack.get_node_status(1)["state"] == "absent"
    rack.run_command("lock", "name", "--", "true", timeout="10s")
    holder.communicate()
    assert holder.returncode == EXIT_UNAVAILABLE
    assert rack.get_value("key") == b"value"
    rack.run_command("erase", "key")
    wait_until(lambda: (pool := rack.get_status()["pool"])["free_bytes"] == pool["capacity_bytes"])
    rack.inject_fault("restart", 1)
    rack.expect_error(EXIT_NOT_FOUND, "not found", "get", "key", node=1)


def test_bad_fault_arguments_change_nothing(rack):
    def list_processes():
        return [(node["pid"], node["incarnation"]) for node in rack.get_status()["nodes"]]

    processes = list_processes()
    for kind in ("kill", "restart", "pause", "resume", "stall", "cut", "heal", "scribble"):
        rack.expect_error(EXIT_USAGE, "unknown node 3", "fault", kind, node=3)
    rack.expect_error(EXIT_USAGE, "explode", "fault", "explode")
    rack.expect_error(EXIT_USAGE, "requires --by", "fault", "delay")
    rack.expect_error(EXIT_USAGE, "requires --by", "fault", "kill", by="1s")
    rack.expect_error(EXIT_USAGE, "is not a duration", "fault", "delay", by="250")
    rack.expect_error(EXIT_USAGE, "no pool process", "fault", "kill", "--pool")
    rack.expect_error(EXIT_USAGE, "excludes", "fault", "kill", "--all", node=1)
    assert list_processes() == processes


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
@pytest.mark.parametrize("fault", ["cut", "stall"])
def test_up_succeeds_after_down_with_a_cut_link(make_rack, tmp_path, fault, transport):
    options = {"pool_file": tmp_path / "pool", "transport": transport}
    rack = make_rack(2, "32MiB", cache_mode=None, **options)
    rack.put_value("key", b"saved")
    rack.inject_fault(fault, 1)
    rack.run_command("down", reap_timeout=0)
    rack.run_command("up", **options)
    assert rack.get_value("key", node=1) == b"saved"


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_new_application_inherits_no_delay(make_rack, transport):
    rack = make_rack(1, "16MiB", None, transport=transport)
    rack.put_value("key", b"value")
    with rack.spawn_command("import", "-") as application:
        wait_until(lambda: len(rack.get_status()["nodes"]) == 2)
        rack.inject_fault("delay", rack.get_status()["nodes"][1]["id"], by="10s")
        application.kill()
    wait_until(lambda: len(rack.get_status()["nodes"]) == 1)
    assert b"key" in rack.run_command("list").stdout
