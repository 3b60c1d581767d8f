"""No step of a change of the private etcd cluster lets one failure cost the quorum."""

from contextlib import contextmanager

import pytest

from device_fixtures import (assert_values, get_status, inject_device_fault, needs_library,
                             put_values, run_clients, start_devices, wait_for_repair)
from etcd_fixtures import EtcdCluster, install_etcd_program  # noqa: F401
from rack_driver import EXIT_UNAVAILABLE, wait_until

pytestmark = pytest.mark.cores(2)

STAYING_DEVICE, DRAINED_DEVICE, JOINING_DEVICE = 2, 1, 3
# By the role in which it holds a joiner, the request to the joiner's own member that must fail.
REFUSED_PATHS = {"learner": "/v3/maintenance/status", "voter": "/v3/cluster/member/remove"}


def test_joiner_does_not_vote_and_is_replaced_after_its_failure(etcd_program, make_rack):
    rack = start_devices(make_rack, 4)
    wait_for_repair(rack, 4)
    cluster = EtcdCluster(rack)
    etcd_program.block_file.touch()
    inject_device_fault(rack, "kill", 2)
    assert cluster.wait_for_member(3) == {0: "voter", 1: "voter", 3: "learner"}

    inject_device_fault(rack, "kill", 3)
    inject_device_fault(rack, "restart", 2)
    assert cluster.wait_for_member(2) == {0: "voter", 1: "voter", 2: "learner"}

    inject_device_fault(rack, "restart", 3)
    etcd_program.block_file.unlink()
    wait_until(lambda: list(cluster.list_roles().values()) == ["voter"] * 3)
    wait_for_repair(rack, 4)


@contextmanager
def hold_drain(etcd_program, rack, cluster, joiner_role):
    """Drains DRAINED_DEVICE until JOINING_DEVICE has `joiner_role`. Yields the refused paths."""
    with etcd_program.run_proxy(cluster, JOINING_DEVICE) as refused_paths:
        refused_paths.add(REFUSED_PATHS[joiner_role])
        with rack.spawn_command("device", "drain", str(DRAINED_DEVICE)) as command:
            try:
                wait_until(lambda: cluster.list_roles().get(JOINING_DEVICE) == joiner_role)
                assert command.poll() is None
            finally:
                command.kill()
        yield refused_paths


@needs_library
@pytest.mark.deadline
@pytest.mark.parametrize("victim", [STAYING_DEVICE, DRAINED_DEVICE, JOINING_DEVICE],
                         ids=["staying", "drained", "joining"])
@pytest.mark.parametrize("joiner_role", REFUSED_PATHS)
def test_device_fails_while_a_drained_member_is_replaced(etcd_program, make_rack, joiner_role,
                                                         victim):
    rack = start_devices(make_rack, 4)
    wait_for_repair(rack, 4)
    cluster = EtcdCluster(rack)
    values = put_values(rack)
    with hold_drain(etcd_program, rack, cluster, joiner_role) as refused_paths, run_clients(rack):
        status = get_status(rack)
        inject_device_fault(rack, "erase", victim)
        wait_until(lambda: get_status(rack)["pool"]["has_two_copies"])
        assert not status["devices"][DRAINED_DEVICE]["is_drained"]
        assert not status["pool"]["is_redundant"]

        refused_paths.clear()
        if victim != DRAINED_DEVICE:
            inject_device_fault(rack, "restart", victim)
        wait_for_repair(rack, 3)
        rack.run_command("device", "drain", str(DRAINED_DEVICE))
        assert cluster.list_roles() == dict.fromkeys([0, STAYING_DEVICE, JOINING_DEVICE], "voter")
        assert_values(rack, values)


@needs_library
@pytest.mark.deadline
@pytest.mark.parametrize("has_joiner_failed", [False, True])
def test_fourth_voter_is_removed_after_a_cancelled_drain(etcd_program, make_rack,
                                                         has_joiner_failed):
    rack = start_devices(make_rack, 4)
    wait_for_repair(rack, 4)
    cluster = EtcdCluster(rack)
    with hold_drain(etcd_program, rack, cluster, "voter") as refused_paths, run_clients(rack):
        address = get_status(rack)["devices"][DRAINED_DEVICE]["address"]
        with rack.spawn_command("device", "add", address) as command:
            try:
                wait_until(lambda: get_status(rack)["devices"][DRAINED_DEVICE]["replica_count"])
            finally:
                command.kill()
        assert len(cluster.list_roles()) == 4
        assert not get_status(rack)["pool"]["is_redundant"]
        if has_joiner_failed:
            inject_device_fault(rack, "kill", JOINING_DEVICE)
        refused_paths.clear()
        wait_for_repair(rack, 4 - has_joiner_failed)
        assert cluster.list_roles() == dict.fromkeys(
            [0, STAYING_DEVICE, DRAINED_DEVICE if has_joiner_failed else JOINING_DEVICE], "voter")
        inject_device_fault(rack, "kill", STAYING_DEVICE)


@needs_library
@pytest.mark.deadline
@pytest.mark.parametrize("cause", ["addition", "failure"])
def test_pool_is_redundant_only_once_the_third_member_votes(etcd_program, make_rack, cause):
    rack = start_devices(make_rack, 2 if cause == "addition" else 4)
    etcd_program.block_file.touch()
    if cause == "addition":
        with rack.spawn_command("device", "add") as command:
            try:
                wait_until(lambda: get_status(rack)["pool"]["has_two_copies"])
                assert not get_status(rack)["pool"]["is_redundant"]
                etcd_program.block_file.unlink()
                assert command.wait(60) == 0
            finally:
                command.kill()
    else:
        inject_device_fault(rack, "kill", 2)
        wait_until(lambda: get_status(rack)["pool"]["has_two_copies"])
        assert not get_status(rack)["pool"]["is_redundant"]
        etcd_program.block_file.unlink()
    with run_clients(rack):
        wait_until(lambda: get_status(rack)["pool"]["is_redundant"])
        inject_device_fault(rack, "kill", 0)


def test_drain_times_out_with_two_serving_devices_and_finishes_with_three(etcd_program, make_rack):
    rack = start_devices(make_rack, 4)
    wait_for_repair(rack, 4)
    cluster = EtcdCluster(rack)
    with hold_drain(etcd_program, rack, cluster, "learner") as refused_paths:
        inject_device_fault(rack, "kill", JOINING_DEVICE)
        refused_paths.clear()
        rack.expect_error(EXIT_UNAVAILABLE, "no progress for 30 s, and continue the change",
                          "device", "drain", str(DRAINED_DEVICE))
        assert cluster.list_roles()[DRAINED_DEVICE] == "voter"
        assert not get_status(rack)["devices"][DRAINED_DEVICE]["is_drained"]

        inject_device_fault(rack, "restart", JOINING_DEVICE)
        wait_for_repair(rack, 3)
        assert get_status(rack)["devices"][DRAINED_DEVICE]["is_drained"]


def test_drained_devices_are_replaced_one_at_a_time_and_can_be_stopped(make_rack):
    rack = start_devices(make_rack, 5)
    wait_for_repair(rack, 5)
    cluster = EtcdCluster(rack)
    commands = [rack.spawn_command("device", "drain", str(device)) for device in (1, 2)]
    for command in commands:
        _, error_text = command.communicate(timeout=120)
        assert command.returncode == 0, error_text
    assert cluster.list_roles() == dict.fromkeys([0, 3, 4], "voter")
    for device in (1, 2):
        inject_device_fault(rack, "kill", device)
    assert [(device["state"], device["is_drained"]) for device in get_status(rack)["devices"]] == (
        [("serving", False)] + [("draining", True)] * 2 + [("serving", False)] * 2)
    assert rack.run_command("status").stdout.count(b" draining (drained) ") == 2
