"""A pool file after an orderly stop of its last node, and a reboot."""

import fcntl
import os
import signal
import struct
import subprocess
import time
from contextlib import closing

import pytest

from ports import reserve_port
from rack_driver import Rack, is_running, needs_root, wait_until
from stored_files import CLEAN_STATE, Machine, read_superblock, take_token

pytestmark = needs_root

# kServerLock, with which a test imitates a starting executor, and the lock of a node that waits.
SERVER_LOCK, REQUESTER_LOCK = 1, 4


@pytest.fixture
def pool_file(tmp_path):
    return tmp_path / "pool"


@pytest.fixture(name="rack")
def start_rack(make_rack, pool_file):
    rack = make_rack(1, "16MiB", pool_file=pool_file)
    rack.put_value("key", b"saved")
    return rack


def expect_value_after_reboot(rack, machine_directory):
    machine = Machine(machine_directory)
    try:
        assert Rack(rack.directory, machine.program).run_command("list").stdout == b"key\n"
    finally:
        machine.close()


def test_down_directly_after_a_kill(rack, pool_file, tmp_path):
    """The kernel releases the locks of the killed node late in most runs, but not in all."""
    for attempt in range(5):
        rack.inject_fault("kill", 0)
        rack.run_command("down", "--keep-pool", reap_timeout=0)
        expect_value_after_reboot(rack, tmp_path / f"machine-{attempt}")
        rack.start_nodes(pool_file=pool_file)


def test_leave_of_a_node_that_was_killed(rack, tmp_path):
    """`leave` itself kills a node whose synchronisation takes over 5 s."""
    rack.inject_fault("kill", 0)
    rack.run_command("leave")
    expect_value_after_reboot(rack, tmp_path / "machine")


def start_pool_process(rack, pool_file, transport, prefix=()):
    with reserve_port("127.0.0.1") as reservation:
        address = f"127.0.0.1:{reservation.getsockname()[1]}" if transport == "tcp" else None
        command = rack.build_command("pool", nodes=1, pool_size="16MiB", pool_file=pool_file,
                                     transport=transport, listen=address)
        process = subprocess.Popen([*prefix, *command], stdout=subprocess.PIPE)
        assert process.stdout.readline()
    return process


@pytest.mark.parametrize("transport", ["tcp", "native"])
def test_sighup_stops_the_pool_process_cleanly(create_rack, pool_file, tmp_path, transport):
    """systemd sends SIGHUP to every process of a login session at shutdown."""
    process = start_pool_process(create_rack(), pool_file, transport)
    process.send_signal(signal.SIGHUP)
    process.communicate(timeout=60)
    machine = Machine(tmp_path / "machine")
    rebooted_rack = Rack(tmp_path / "rack", machine.program)
    try:
        rebooted_rack.start_nodes(pool_file=pool_file, transport=transport)
    finally:
        rebooted_rack.run_command("down", reap_timeout=0)
        machine.close()


def test_pool_process_ignores_sighup_under_nohup(create_rack, pool_file):
    rack = create_rack()
    process = start_pool_process(rack, pool_file, "tcp", prefix=["nohup"])
    process.send_signal(signal.SIGHUP)
    time.sleep(0.5)
    assert is_running(process.pid)
    rack.run_command("down", reap_timeout=0)
    process.communicate(timeout=60)


def test_stop_signal_during_the_join(rack, pool_file, tmp_path):
    rack.run_command("leave")
    with pool_file.open("r+b") as file:
        fcntl.fcntl(file, fcntl.F_OFD_SETLK,
                    struct.pack("hhqqi", fcntl.F_WRLCK, 0, SERVER_LOCK, 1, 0))
        node = rack.spawn_command("node")
        requester = f":{pool_file.stat().st_ino} {REQUESTER_LOCK} "
        wait_until(lambda: requester in open("/proc/locks").read())
        node.send_signal(signal.SIGTERM)
        assert any(b"leaving the rack" in line for line in node.stderr)
    log = node.communicate()[1]
    assert node.returncode == 0 and b"joined as incarnation" in log
    expect_value_after_reboot(rack, tmp_path / "machine")


def test_refused_join_does_not_mark_a_stopped_file(rack, pool_file, tmp_path):
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    os.chown(pool_file, 1234, -1)
    assert "belongs to user 1234" in rack.run_command("list", check=False).stderr
    os.chown(pool_file, os.geteuid(), -1)
    expect_value_after_reboot(rack, tmp_path / "machine")


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_start_that_cannot_create_its_session_record_does_not_change_the_file(
        create_rack, pool_file, tmp_path, transport):
    options = {"pool_file": pool_file, "transport": transport, "cache_mode": None}
    rack = create_rack().start_nodes(1, "16MiB", **options)
    token = take_token(rack)
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    machine = Machine(tmp_path / "machine")
    rebooted_rack = type(rack)(rack.directory, machine.program)
    shell = ["nsenter", "--mount", "--target", str(machine.process.pid), "sh", "-ec"]
    try:
        subprocess.run([*shell, "mount -o remount,size=4k /dev/shm; echo >/dev/shm/filler"],
                       check=True)
        assert rebooted_rack.run_command("up", check=False, **options).returncode != 0
        subprocess.run([*shell, "mount -o remount,size=64m /dev/shm"], check=True)
        assert take_token(rebooted_rack.start_nodes(**options)) > token
    finally:
        rebooted_rack.run_command("down", reap_timeout=0)
        machine.close()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_application_that_outlives_the_rack_is_killed(rack, pool_file, tmp_path, signal_number):
    """No command runs between the application's death and the reboot."""
    with rack.spawn_command("import", "-") as application:
        wait_until(lambda: len(rack.get_status()["nodes"]) == 2)
        rack.run_command("down", "--keep-pool", reap_timeout=0)
        application.send_signal(signal_number)
    wait_until(lambda: read_superblock(pool_file).state == CLEAN_STATE)
    expect_value_after_reboot(rack, tmp_path / "machine")


def test_fault_that_overlaps_the_exit_of_the_last_node(rack, pool_file, tmp_path):
    for attempt in range(5):
        with rack.spawn_command("leave"):
            rack.run_command("fault", "cut", node=0)
        wait_until(lambda: read_superblock(pool_file).state == CLEAN_STATE)
        with closing(Machine(tmp_path / f"machine-{attempt}")) as machine:
            assert b"Values: 1" in Rack(rack.directory, machine.program).run_command("check").stdout
        rack.run_command("fault", "heal", node=0)
        rack.inject_fault("restart", 0)
