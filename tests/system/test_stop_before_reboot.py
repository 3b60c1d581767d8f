"""A pool file after an orderly stop of its last node, a reboot, or a change of the clock."""

import fcntl
import os
import signal
import struct
import subprocess
import time

import pytest

from ports import reserve_port
from rack_driver import EXIT_CORRUPT, Rack, is_running, needs_root, wait_until
from stored_files import BOOT_ID_OFFSET, BOOT_ID_PATH, Machine, copy_file, take_token

pytestmark = needs_root

# PoolFile::kMarkLock, for which a joining node waits just before it marks the file as in use.
MARK_LOCK = 1 << 42
# UseMark::kPending.
PENDING_MARK = 5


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
                    struct.pack("hhqqi", fcntl.F_WRLCK, 0, MARK_LOCK, 1, 0))
        node = rack.spawn_command("node")
        waiter = f":{pool_file.stat().st_ino} {MARK_LOCK} "
        wait_until(lambda: any("->" in line and waiter in line for line in open("/proc/locks")))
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
def test_start_that_cannot_create_its_witness_does_not_change_the_file(create_rack, pool_file,
                                                                       tmp_path, transport):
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


def test_next_writer_raises_the_tokens_after_an_interrupted_start(rack, pool_file):
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    with pool_file.open("r+b") as file:
        file.seek(BOOT_ID_OFFSET)
        file.write(struct.pack("40sQ", BOOT_ID_PATH.read_bytes().strip(), PENDING_MARK))
    start_time_ns = time.time_ns()
    assert take_token(rack.start_nodes(pool_file=pool_file)) > start_time_ns


def test_tokens_exceed_the_time_of_the_last_stop_if_the_clock_is_behind(rack, pool_file):
    rack.run_command("down", reap_timeout=0)
    stop_time_ns = time.time_ns() + 3600 * 10**9
    os.utime(f"{pool_file}.progress", ns=(stop_time_ns, stop_time_ns))
    rack.run_command("restore", pool_file)
    assert take_token(rack.start_nodes(pool_file=pool_file)) > stop_time_ns - 10**9


@pytest.mark.xfail(reason="both witnesses are lost with the newer file", raises=AssertionError,
                   strict=True)
def test_older_copy_without_its_witnesses_is_refused(rack, pool_file, tmp_path):
    rack.run_command("down", reap_timeout=0)
    copy_file(pool_file, tmp_path / "copy")
    rack.start_nodes(pool_file=pool_file).put_value("newer key", b"saved")
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    (tmp_path / "copy").replace(pool_file)
    (tmp_path / "pool.progress").unlink()
    machine = Machine(tmp_path / "machine")
    try:
        Rack(rack.directory, machine.program).expect_error(EXIT_CORRUPT, "is stale", "list")
    finally:
        machine.close()


@pytest.mark.xfail(reason="a new pool knows only the clock", raises=AssertionError, strict=True)
def test_new_pool_exceeds_tokens_that_are_ahead_of_the_clock(rack, pool_file):
    rack.run_command("down", reap_timeout=0)
    os.utime(f"{pool_file}.progress", (time.time() + 3600,) * 2)
    token = take_token(rack.start_nodes(pool_file=pool_file))
    rack.run_command("down", reap_timeout=0)
    assert take_token(rack.start_nodes(1, "16MiB")) > token
