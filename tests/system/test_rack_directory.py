"""A refused or interrupted command leaves the rack directory as it was, and creates no pool."""

import fcntl
import os
import select
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from rack_driver import (EXIT_CORRUPT, EXIT_NOT_FOUND, EXIT_OTHER, EXIT_USAGE, Rack,
                         list_processes, needs_root, wait_until)
from stored_files import Machine

SMALL_POOL = {"nodes": 2, "pool_size": "16MiB"}
START_COMMANDS = [("up",), ("pool", "--detach", "--listen=127.0.0.1:0"), ("node", "--detach")]


@pytest.fixture
def disk_directory():
    """Unlike /tmp, /var/tmp is never in memory."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        yield Path(directory)


@pytest.fixture
def busy_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield f"127.0.0.1:{server.getsockname()[1]}"


def read_entries(rack):
    """Returns each link's target and each small file's contents, by path. Logs only grow."""
    def read_entry(path):
        if path.is_symlink():
            return os.readlink(path)
        is_compared = path.is_file() and path.name not in ("pool", "process.log")
        return path.read_bytes() if is_compared else None

    return {path: read_entry(path) for path in rack.directory.rglob("*")}


def create_kept_rack(create_rack, **options):
    rack = create_rack().start_nodes(**SMALL_POOL, **options)
    rack.put_value("key", b"saved")
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    return rack


def get_pool_options(rack):
    return {"pool_address": (rack.directory / "pool.address").read_text().strip(),
            "credentials": (rack.directory / "credentials").resolve()}


def is_waiting_for_lock(process):
    return any("->" in line and line.split()[5] == str(process.pid)
               for line in Path("/proc/locks").read_text().splitlines())


@pytest.mark.parametrize("command", START_COMMANDS[:2], ids=["up", "pool"])
def test_refused_start_that_waited_for_down_keeps_the_pool(create_rack, command):
    rack = create_kept_rack(create_rack)
    # The state of a `down --keep-pool` just before its last step.
    stopped_marker = rack.directory / "nodes/rackpool.stopped"
    marker = stopped_marker.rename(stopped_marker.with_suffix(".marker"))
    lock = os.open(rack.directory, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    start = rack.spawn_command(*command, pool_size="32MiB")
    try:
        wait_until(lambda: is_waiting_for_lock(start))
        marker.rename(stopped_marker)
    finally:
        os.close(lock)
        start.communicate()
    assert start.returncode == EXIT_USAGE
    rack.run_command("up")
    assert rack.get_value("key") == b"saved"


@pytest.mark.parametrize("command", START_COMMANDS, ids=["up", "pool", "node"])
def test_wrong_pool_file_changes_nothing(disk_directory, create_rack, command):
    pool_file, text_file, missing_file = map(disk_directory.joinpath, ("pool", "text", "typo"))
    text_file.write_text("not a pool\n")
    rack = create_kept_rack(create_rack, pool_file=pool_file)
    entries = read_entries(rack)
    rack.expect_error(EXIT_CORRUPT, "not a RackPool pool", *command, pool_file=text_file)
    rack.expect_error(EXIT_NOT_FOUND, "is missing", *command, pool_file=missing_file)
    pool_file.rename(disk_directory / "unmounted")
    for path in (pool_file, f"{disk_directory}/./pool", None):
        assert rack.run_command(*command, pool_file=path, check=False).returncode == EXIT_NOT_FOUND
    assert read_entries(rack) == entries
    assert not pool_file.exists() and not missing_file.exists()


@pytest.mark.parametrize("transport", ["file", "tcp"])
def test_start_that_fails_late_restores_the_location(disk_directory, create_rack, busy_address,
                                                     transport):
    other_file = disk_directory / "other"
    create_kept_rack(create_rack, pool_file=other_file).run_command("down")
    rack = create_kept_rack(create_rack, pool_file=disk_directory / "pool", transport=transport)
    entries = read_entries(rack)
    for command in (("up",), ("up", "--transport=tcp"), ("node", "--detach")):
        rack.expect_error(EXIT_OTHER, "failed to start", *command, pool_file=other_file,
                          metrics_listen=busy_address)
        assert read_entries(rack) == entries
    rack.expect_error(EXIT_OTHER, "cannot listen", "pool", pool_file=other_file,
                      listen=busy_address)
    assert read_entries(rack) == entries


def test_failed_first_start_removes_the_pool_file_that_it_created(disk_directory, create_rack,
                                                                  busy_address):
    rack = create_rack()
    rack.expect_error(EXIT_OTHER, "failed to start", "up", pool_file=disk_directory / "pool",
                      metrics_listen=busy_address, **SMALL_POOL)
    rack.assert_removed()
    assert list(disk_directory.iterdir()) == []


@needs_root
def test_pool_file_whose_mount_point_is_in_memory_is_not_recreated(disk_directory, create_rack):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as mount_point:
        pool_file = Path(mount_point, "pool")
        subprocess.run(["mount", "--bind", disk_directory, mount_point], check=True)
        try:
            rack = create_kept_rack(create_rack, pool_file=pool_file)
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=True)
        rack.expect_error(EXIT_NOT_FOUND, "is missing", "up", pool_file=pool_file)
        assert not pool_file.exists()


@needs_root
def test_missing_device_in_a_subdirectory_is_not_replaced_by_a_file(create_rack, tmp_path):
    machine = Machine(tmp_path / "machine")
    rack = Rack(create_rack().directory, machine.program)
    try:
        subprocess.run(["nsenter", "--mount", f"--target={machine.process.pid}", "sh", "-ec",
                        "mount -t tmpfs none /dev; mkdir /dev/shm /dev/char; touch /dev/null"],
                       check=True)
        rack.expect_error(EXIT_NOT_FOUND, "is missing", "pool", "--detach", "--standby",
                          pool_file="/dev/char/252:0", **SMALL_POOL)
    finally:
        rack.run_command("down", reap_timeout=0)
        machine.close()


def test_pool_in_memory_is_not_accepted_as_a_pool_file(create_rack, tmp_path):
    rack = create_kept_rack(create_rack)
    entries = read_entries(rack)
    for command in START_COMMANDS[:2]:
        rack.expect_error(EXIT_OTHER, "in memory", *command, pool_file=rack.directory / "pool")
        rack.expect_error(EXIT_OTHER, "another pool", *command, pool_file=tmp_path / "pool")
    assert read_entries(rack) == entries
    assert not (tmp_path / "pool").exists()


def test_refused_pool_process_does_not_redirect_a_running_rack(make_rack):
    rack = make_rack(**SMALL_POOL)
    entries = read_entries(rack)
    rack.expect_error(EXIT_OTHER, "in use", "pool")
    rack.expect_error(EXIT_OTHER, "in use", "pool", "--detach", listen="127.0.0.1:0")
    assert read_entries(rack) == entries
    rack.run_command("check")


def test_wrong_address_does_not_redirect_the_other_nodes(make_rack):
    rack, other = (make_rack(**SMALL_POOL, transport="tcp") for _ in range(2))
    options = get_pool_options(rack)
    rack.run_command("leave", node=1)
    other.run_command("leave", node=1)
    entries = read_entries(rack)
    rack.expect_error(EXIT_OTHER, "another pool", "node", "--detach", node=1,
                      **get_pool_options(other))
    assert read_entries(rack) == entries
    # Another address of the same pool process is accepted.
    alias = options["pool_address"].replace("127.0.0.1", "localhost")
    rack.run_command("node", "--detach", node=1, **{**options, "pool_address": alias})
    rack.run_command("leave", node=1)
    rack.run_command("node", "--detach", node=1, **{**options, "pool_address": "127.0.0.1:1"})
    assert get_pool_options(rack) == options


def stop_pool_process(rack):
    [pid] = list_processes(f"--pool-file\0{rack.directory}/pool\0")
    # A pidfd becomes readable only after the process has released its locks.
    with open(os.pidfd_open(pid)) as process:
        os.kill(pid, signal.SIGTERM)
        assert select.select([process], [], [], 60)[0]


@pytest.mark.parametrize("is_unreachable_at_first", [False, True])
def test_former_host_of_a_pool_publishes_its_new_address(create_rack, tmp_path,
                                                         is_unreachable_at_first):
    rack, new_host, pool_file = create_rack(), create_rack(), tmp_path / "pool"
    rack.run_command("pool", "--detach", listen="127.0.0.1:0", pool_file=pool_file, **SMALL_POOL)
    options = get_pool_options(rack)
    rack.run_command("node", "--detach", **options)
    rack.put_value("key", b"saved")
    rack.run_command("leave")
    stop_pool_process(rack)
    new_host.run_command("pool", "--detach", listen="127.0.0.2:0",
                         credentials=options["credentials"],
                         pool_file=pool_file.rename(tmp_path / "moved"))
    options = get_pool_options(new_host)
    if is_unreachable_at_first:
        stop_pool_process(new_host)
        rack.run_command("node", "--detach", **options)
        rack.run_command("leave")
        new_host.run_command("pool", "--detach", listen=options["pool_address"],
                             credentials=options["credentials"], pool_file=tmp_path / "moved")
    rack.run_command("node", "--detach", **options)
    assert rack.run_command("list").stdout == b"key\n"


def test_wrong_address_does_not_redirect_a_rack_whose_pool_process_is_stopped(make_rack):
    rack, other = (make_rack(**SMALL_POOL, transport="tcp") for _ in range(2))
    options = get_pool_options(rack)
    rack.run_command("leave", node=1)
    stop_pool_process(rack)
    rack.expect_error(EXIT_OTHER, "another pool", "node", "--detach", node=1,
                      **get_pool_options(other))
    assert get_pool_options(rack) == options


def test_node_that_moves_to_a_pool_file_leaves_its_tcp_pool(create_rack, tmp_path):
    tcp_pool, native_pool, machine = create_rack(), create_rack(), create_rack()
    tcp_pool.run_command("pool", "--detach", listen="127.0.0.1:0", **SMALL_POOL)
    native_pool.run_command("pool", "--detach", transport="native", pool_file=tmp_path / "pool",
                            **SMALL_POOL)
    for node in range(2):
        machine.run_command("node", "--detach", node=node, **get_pool_options(tcp_pool))
    machine.expect_error(EXIT_OTHER, "another pool", "pool", "--detach", listen="127.0.0.1:0")
    machine.run_command("leave", node=0)
    machine.expect_error(EXIT_OTHER, "another pool", "node", "--detach",
                         pool_file=tmp_path / "pool")
    machine.run_command("leave", node=1)
    machine.run_command("node", "--detach", pool_file=tmp_path / "pool")
    machine.put_value("key", b"value")
    assert native_pool.run_command("list").stdout == b"key\n"


def test_refused_node_id_does_not_become_the_default(make_rack, create_rack):
    rack, machine = make_rack(**SMALL_POOL, transport="tcp"), create_rack()
    rack.run_command("leave", node=1)
    assert "in use by a live node" in machine.run_command(
        "node", node=0, check=False, **get_pool_options(rack)).stderr
    machine.run_command("node", "--detach", node=1, **get_pool_options(rack))
    machine.put_value("key", b"value")
    machine.run_command("leave")
    assert rack.get_node_status(1)["state"] == "absent"


def count_written_bytes(process):
    return int(Path(f"/proc/{process.pid}/io").read_text().split()[3])


@pytest.mark.parametrize("has_pool_file", [False, True], ids=["memory", "pool_file"])
def test_up_that_was_killed_while_formatting_can_be_repeated(disk_directory, create_rack,
                                                             has_pool_file):
    rack, pool_file = create_rack(), disk_directory / "pool" if has_pool_file else None
    up = rack.spawn_command("up", pool_file=pool_file, index_capacity=25_000_000, **SMALL_POOL)
    wait_until(lambda: count_written_bytes(up) > 1 << 20, interval_s=0.001)
    up.send_signal(signal.SIGKILL)
    up.communicate()
    # As in rackpool.service. On a slow machine, the first pool may have been complete.
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    rack.run_command("up", pool_file=pool_file, **SMALL_POOL)
    rack.put_value("key", b"value")


@needs_root
def test_node_restarts_on_a_full_disk(disk_directory, tmp_path):
    large_config = disk_directory / "rackpool.toml"
    large_config.write_text("".join(f'[registry.hosts."host{index}"]\n' for index in range(500)))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", tmp_path], check=True)
    rack = Rack(tmp_path / "rack")
    try:
        rack.start_nodes(1, "16MiB", cache_mode=None)
        rack.put_value("key", b"saved")
        rack.inject_fault("kill", 0)
        settings_file = rack.directory / "nodes/0/settings.toml"
        settings = settings_file.read_bytes()
        (rack.directory / "nodes/0/metrics.address").unlink()
        subprocess.run(["dd", "if=/dev/zero", f"of={tmp_path}/filler"], capture_output=True)
        rack.expect_error(EXIT_OTHER, "No space", "node", "--detach", config=large_config)
        assert settings_file.read_bytes() == settings
        rack.run_command("node", "--detach")
        assert rack.get_value("key") == b"saved"
    finally:
        rack.run_command("down", reap_timeout=0, check=False)
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_down_keeps_snapshots_whose_records_cannot_be_read(make_rack):
    rack = make_rack(**SMALL_POOL)
    snapshots = rack.directory / "nodes/0/snapshots"
    (snapshots / "data/1/fs").mkdir(parents=True)
    (snapshots / "data/1/fs/file").write_text("written by a container")
    (snapshots / "records").symlink_to("records")
    assert b"Kept containerd's snapshots" in rack.run_command("down", reap_timeout=0).stdout
    assert (snapshots / "data/1/fs/file").exists()


def test_changed_node_id_becomes_the_default_outside_a_unit(create_rack, tmp_path):
    rack, config_path = create_rack(), tmp_path / "rackpool.toml"
    rack.run_command("pool", "--detach", listen="127.0.0.1:0", nodes=2, pool_size="32MiB")
    config_path.write_text("[node]\nid = 0\n")
    rack.run_command("node", "--detach", config=config_path)
    rack.run_command("leave")
    config_path.write_text("[node]\nid = 1\n")
    rack.run_command("node", "--detach", config=config_path)
    rack.put_value("key", b"saved", node=1)
    assert rack.run_command("get", "key").stdout == b"saved"
