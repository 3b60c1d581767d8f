"""A successful stop of several devices leaves snapshots that the next start accepts."""

import os
import re
import shutil
import signal
import subprocess
import time

import pytest

import test_missing_pool
from device_fixtures import get_status, inject_device_fault, wait_for_repair
from expected_failures import expect_promise, mark_known_issue
from rack_driver import EXIT_CORRUPT, EXIT_OTHER, RACKPOOL, Rack, needs_root, wait_until
from stored_files import copy_file
from test_kept_pool import keep_pool, list_session_pids, log_out, needs_strace, run_as_root

pytestmark = [needs_root, pytest.mark.cores(2)]
unprivileged_rack = test_missing_pool.unprivileged_rack
OPTIONS = {"nodes": 1, "pool_size": "64MiB", "devices": 3, "pool_threads": 1}


def save_value(rack, **options):
    shutil.copy(RACKPOOL.with_name("rackpool-device"), rack.directory.parent)
    rack.run_command("up", **OPTIONS | options)
    rack.put_value("key", b"saved")


def remove_files_of_running_devices(machine):
    """As logind, which leaves the directory in which the devices at once recreate their records."""
    subprocess.run(["nsenter", "--mount", f"--target={machine.process.pid}", "sh", "-ec",
                    "mv /dev/shm/rackpool-* /dev/shm/deleted; rm -r /dev/shm/deleted; "
                    "rm -f /dev/shm/.rackpool-sessions-*/*"], check=True)


def assert_restarts(rack, **options):
    rack.run_command("up", **OPTIONS | options)
    assert rack.get_value("key") == b"saved"
    rack.run_command("check")


@pytest.mark.parametrize("transport", ["tcp", "file"])
def test_down_saves_running_devices_after_a_logout(unprivileged_rack, transport):
    rack, machine = unprivileged_rack
    save_value(rack, transport=transport)
    remove_files_of_running_devices(machine)
    keep_pool(rack)
    log_out(machine)
    assert_restarts(rack)


def test_sigterm_saves_running_devices_after_a_logout(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    pids = [device["pid"] for device in rack.get_status()["devices"]]
    rack.run_command("leave")
    remove_files_of_running_devices(machine)
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    log_out(machine)
    keep_pool(rack)
    assert_restarts(rack)


def test_down_stops_no_device_with_deleted_files_on_a_full_disk(unprivileged_rack):
    rack, machine = unprivileged_rack

    def run_in_machine(script):
        subprocess.run(["nsenter", "--mount", f"--target={machine.process.pid}", "sh", "-ec",
                        script, rack.directory], check=True)

    # The etcd members fit, but the pool does not even without them.
    run_in_machine('mkdir "$0"; mount -t tmpfs -o size=600m,uid=65534,mode=700 none "$0"')
    save_value(rack, pool_size="640MiB")
    remove_files_of_running_devices(machine)
    rack.expect_error(EXIT_OTHER, "stays only in its running devices", "down", "--keep-pool")
    assert len(list_session_pids(machine)) >= 3
    run_in_machine('mount -o remount,size=2g "$0"')
    keep_pool(rack)
    assert_restarts(rack, pool_size="640MiB")


@pytest.mark.parametrize("is_paused", [False, True])
def test_restart_keeps_the_values_after_a_logout(unprivileged_rack, is_paused):
    rack, machine = unprivileged_rack
    save_value(rack)
    remove_files_of_running_devices(machine)
    if is_paused:
        inject_device_fault(rack, "pause", 1)
    rack.run_command("fault", "restart", "--pool")
    assert wait_until(lambda: rack.run_command("get", "key", check=False).stdout, 60) == b"saved"


def test_failed_device_is_repaired_after_a_logout(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack, devices=4)
    wait_for_repair(rack, 4)
    remove_files_of_running_devices(machine)
    inject_device_fault(rack, "kill", 1)
    wait_for_repair(rack, 3)
    keep_pool(rack)
    log_out(machine)
    assert_restarts(rack, devices=4)


@mark_known_issue("S24")
def test_failed_device_of_a_file_pool_is_repaired_after_a_logout(unprivileged_rack):
    def has_two_copies():
        status = get_status(rack)
        return status["devices"][1]["replica_count"] == 0 and status["pool"]["has_two_copies"]

    rack, machine = unprivileged_rack
    save_value(rack, devices=4, transport="file")
    wait_for_repair(rack, 4)
    remove_files_of_running_devices(machine)
    inject_device_fault(rack, "kill", 1)
    wait_until(lambda: "cannot add a replica" in rack.read_all_logs() or has_two_copies())
    assert rack.get_value("key") == b"saved"
    expect_promise(has_two_copies(), "the devices can create no replica")


def copy_rack(rack, *program):
    copy = Rack(rack.directory.with_name("copy"), *program)
    subprocess.run(["cp", "-a", rack.directory, copy.directory], check=True)
    return copy


def test_down_in_a_copy_of_the_rack_directory_leaves_the_original(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    keep_pool(rack)
    copy = copy_rack(rack, machine.program)
    assert_restarts(rack)
    copy.run_command("down", reap_timeout=0)
    copy.assert_removed()
    assert rack.get_value("key") == b"saved"
    keep_pool(rack)
    assert_restarts(rack)


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_snapshots_outlast_a_start_of_a_copy_of_the_rack_directory(create_rack, has_rebooted):
    rack = create_rack()
    rack.run_command("up", **OPTIONS)
    rack.put_value("key", b"saved")
    keep_pool(rack)
    if has_rebooted:
        subprocess.run(["umount", rack.directory / "device-memory.tmpfs"], check=True)
    copy = copy_rack(rack)
    try:
        assert_restarts(copy)
        copy.put_value("key", b"of the copy")
    finally:
        copy.run_command("down", reap_timeout=0)
    refusal_count = 0
    while (result := rack.run_command("up", **OPTIONS, check=False)).returncode != 0:
        assert "has started from a copy of it" in result.stderr
        os.unlink(re.search(r'and delete "(.+?)"', result.stderr)[1])
        refusal_count += 1
    assert refusal_count > 0
    assert rack.get_value("key") == b"saved"


def test_user_loads_the_snapshots_that_root_has_saved(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    run_as_root(rack, machine, "down", "--keep-pool", "--reap-timeout=0").check_returncode()
    log_out(machine)
    assert_restarts(rack)


def save_value_and_reboot(rack):
    rack.run_command("up", **OPTIONS)
    rack.put_value("key", b"saved")
    keep_pool(rack)
    subprocess.run(["umount", rack.directory / "device-memory.tmpfs"], check=True)


def test_failed_start_keeps_snapshots_that_have_lost_their_link(create_rack):
    rack = create_rack()
    save_value_and_reboot(rack)
    (rack.directory / "device-memory").unlink()
    assert rack.run_command("up", credentials="/missing", check=False).returncode != 0
    rack.run_command("up")
    assert rack.get_value("key") == b"saved"
    rack.run_command("down", reap_timeout=0)
    rack.assert_removed()


def test_up_waits_while_a_device_keeps_loading(create_rack):
    """A pipe in place of the snapshot's id holds device 0 beyond the timeout of about 22 s."""
    rack = create_rack()
    save_value_and_reboot(rack)
    id_path = rack.directory / "nodes/device-0.snapshot/snapshot-id"
    snapshot_id = id_path.read_bytes()
    id_path.unlink()
    os.mkfifo(id_path)
    with rack.spawn_command("up", **OPTIONS) as process:
        with id_path.open("wb") as pipe:
            for _ in range(26):
                with (rack.directory / "device-memory/0/progress").open("ab") as file:
                    file.write(bytes(4096))
                time.sleep(1)
            pipe.write(snapshot_id)
        assert process.wait() == 0, process.stderr.read()
    assert rack.get_value("key") == b"saved"


@needs_strace
def test_conversion_is_killed_between_the_removals_of_its_links(create_rack, tmp_path):
    rack = create_rack().start_nodes(1, "64MiB", None, pool_file=tmp_path / "pool")
    rack.put_value("key", b"saved")
    keep_pool(rack)
    result = subprocess.run(["strace", "-o/dev/null", f"-P{rack.directory}/nodes/pool",
                             "-einject=unlink:signal=KILL", *rack.build_command("up", **OPTIONS)])
    assert result.returncode == -signal.SIGKILL and not (rack.directory / "pool").is_symlink()
    assert_restarts(rack)


def test_copy_from_before_a_conversion_is_stale(create_rack, tmp_path):
    pool_file = tmp_path / "pool"
    rack = create_rack().start_nodes(1, "64MiB", None, pool_file=pool_file)
    keep_pool(rack)
    copy_file(pool_file, tmp_path / "copy")
    rack.run_command("up", **OPTIONS)
    rack.run_command("down", reap_timeout=0)
    copy_file(tmp_path / "copy", pool_file)
    rack.expect_error(EXIT_CORRUPT, "is stale", "up", pool_file=pool_file)
