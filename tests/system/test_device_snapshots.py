"""A successful stop of several devices leaves snapshots that the next start accepts."""

import os
import shutil
import signal
import subprocess

import pytest

import test_missing_pool
from rack_driver import EXIT_OTHER, RACKPOOL, needs_root
from test_kept_pool import keep_pool, list_session_pids, log_out, run_as_root
from test_missing_pool import remove_shared_memory

pytestmark = [needs_root, pytest.mark.cores(2)]
unprivileged_rack = test_missing_pool.unprivileged_rack
OPTIONS = {"nodes": 1, "pool_size": "64MiB", "devices": 3, "pool_threads": 1}


def save_value(rack, **options):
    shutil.copy(RACKPOOL.with_name("rackpool-device"), rack.directory.parent)
    rack.run_command("up", **OPTIONS, **options)
    rack.put_value("key", b"saved")


def assert_restarts(rack):
    rack.run_command("up", **OPTIONS)
    assert rack.get_value("key") == b"saved"
    rack.run_command("check")


@pytest.mark.parametrize("transport", ["tcp", "file"])
def test_down_saves_running_devices_after_a_logout(unprivileged_rack, transport):
    rack, machine = unprivileged_rack
    save_value(rack, transport=transport)
    remove_shared_memory(machine)
    keep_pool(rack)
    log_out(machine)
    assert_restarts(rack)


def test_sigterm_saves_running_devices_after_a_logout(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    pids = [device["pid"] for device in rack.get_status()["devices"]]
    rack.run_command("leave")
    remove_shared_memory(machine)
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

    run_in_machine('mkdir "$0"; mount -t tmpfs -o size=1g,uid=65534,mode=700 none "$0"')
    save_value(rack)
    remove_shared_memory(machine)
    run_in_machine('fallocate -l $(($(df -B1 --output=avail "$0" | tail -1) - 9000000)) "$0/fill"')
    rack.expect_error(EXIT_OTHER, "stays only in its running devices", "down", "--keep-pool")
    assert len(list_session_pids(machine)) >= 3
    run_in_machine('rm "$0/fill"')
    keep_pool(rack)
    assert_restarts(rack)


def test_user_loads_the_snapshots_that_root_has_saved(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    run_as_root(rack, machine, "down", "--keep-pool", "--reap-timeout=0").check_returncode()
    log_out(machine)
    assert_restarts(rack)
