"""A stopped pool in memory has a snapshot on the disk, which a start after a logout loads."""

import os
import shutil
import signal
import subprocess
import zlib
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

import test_missing_pool
from rack_driver import (EXIT_CORRUPT, EXIT_OTHER, IS_SANITIZED, RACKPOOL, Rack, needs_root,
                         wait_until)
from stored_files import SUPERBLOCK_OFFSET, Machine, make_values
from test_disk_failures import VALUES, ThinDisk, drop_cached_pages, lock_cached_pages, run_shell
from test_missing_pool import remove_shared_memory
from test_stored_files import extract_released_pool, read_values

pytestmark = needs_root
unprivileged_rack = test_missing_pool.unprivileged_rack
needs_strace = pytest.mark.skipif(IS_SANITIZED, reason="LeakSanitizer does not work under strace")
SNAPSHOT, PARTIAL_SNAPSHOT = "nodes/pool.snapshot/pool", "nodes/pool.snapshot/pool.partial"


def save_value(rack, **options):
    rack.start_nodes(1, "16MiB", None, **options).put_value("key", b"saved")


def keep_pool(rack):
    return rack.run_command("down", "--keep-pool", reap_timeout=0).stderr


def list_memory_pools(machine):
    return list(Path(f"/proc/{machine.process.pid}/root/dev/shm").glob("rackpool-*[!t]"))


def list_session_pids(machine):
    """Returns the processes in the machine's mount namespace, apart from the one that holds it."""
    namespace, pids = os.readlink(f"/proc/{machine.process.pid}/ns/mnt"), []
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if os.readlink(path / "ns/mnt") == namespace and int(path.name) != machine.process.pid:
                pids.append(int(path.name))
    return pids


def log_out(machine):
    """logind removes a user's shared memory after the last process of the session has exited."""
    wait_until(lambda: not list_session_pids(machine))
    remove_shared_memory(machine)


def assert_restarts_in_memory(rack, machine, **options):
    assert rack.start_nodes(1, "16MiB", None, **options).get_value("key") == b"saved"
    assert [path.name for path in list_memory_pools(machine)] == [
        (rack.directory / "pool").readlink().name]
    assert not (rack.directory / SNAPSHOT).exists()


def run_as_root(rack, machine, *arguments):
    return subprocess.run(["nsenter", "--mount", f"--target={machine.process.pid}", RACKPOOL,
                           "--rack", rack.directory, *arguments], capture_output=True, text=True)


def make_injecting_command(rack, machine, name, injection, *arguments):
    """Applies strace's `injection` to the system calls on `name` in the rack directory."""
    return ["strace", "-o/dev/null", f"-P{rack.directory / name}", f"-einject={injection}",
            machine.program, "--rack", rack.directory, *arguments]


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_kept_pool_survives_a_logout(unprivileged_rack, transport):
    rack, machine = unprivileged_rack
    save_value(rack, transport=transport)
    for _ in range(2):
        assert keep_pool(rack) == ""
        remove_shared_memory(machine)
        assert_restarts_in_memory(rack, machine, transport=transport)
    rack.run_command("check")


def test_stopped_rack_accepts_writes_and_down_removes_it(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    backup = rack.run_command("export", "-").stdout
    rack.run_command("erase", "key")
    keep_pool(rack)
    rack.run_command("import", "-", input=backup)
    log_out(machine)
    assert_restarts_in_memory(rack, machine)
    keep_pool(rack)
    rack.run_command("list")
    rack.run_command("down")
    rack.assert_removed()


def test_start_preserves_a_hard_link_to_the_kept_pool(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    keep_pool(rack)
    backup_path = rack.directory.with_name("backup")
    backup_path.hardlink_to(rack.directory / SNAPSHOT)
    expected_checksum = zlib.crc32(backup_path.read_bytes())
    remove_shared_memory(machine)
    assert_restarts_in_memory(rack, machine)
    assert zlib.crc32(backup_path.read_bytes()) == expected_checksum


def test_root_saves_the_snapshot_of_a_users_crashed_rack(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack, transport="tcp")
    rack.run_command("fault", "kill", "--pool")
    run_as_root(rack, machine, "down", "--keep-pool", "--reap-timeout=0").check_returncode()
    remove_shared_memory(machine)
    assert_restarts_in_memory(rack, machine)


@pytest.mark.parametrize("transport, command", [
    ("file", "down"), ("tcp", "down"), ("native", "down"), ("file", "leave")])
def test_root_synchronises_the_pool_file_of_a_users_crashed_rack(unprivileged_rack, tmp_path,
                                                                 transport, command):
    rack, machine = unprivileged_rack
    options = {"transport": transport, "pool_file": rack.directory.with_name("pool.bin")}
    save_value(rack, **options)
    rack.run_command("fault", "kill", "--node=0" if transport == "file" else "--pool")
    flags = ["--keep-pool", "--reap-timeout=0"] if command == "down" else []
    run_as_root(rack, machine, command, *flags).check_returncode()
    rebooted_machine = Machine(tmp_path / "rebooted",
                               program=rack.directory.with_name("run-unprivileged"))
    rebooted_rack = Rack(rack.directory.with_name("rebooted"), rebooted_machine.program)
    try:
        assert rebooted_rack.start_nodes(**options).get_value("key") == b"saved"
    finally:
        rebooted_rack.run_command("down", reap_timeout=0)
        rebooted_machine.close()


def test_root_without_cap_setgid_stops_its_pool_file_of_another_group(create_rack, tmp_path):
    rack, pool_file = create_rack(), tmp_path / "pool"
    save_value(rack, transport="file", pool_file=pool_file)
    os.chown(pool_file, 0, 2000)
    rack.run_command("fault", "kill", "--node=0")
    subprocess.run(["setpriv", "--bounding-set=-setgid", "--inh-caps=-setgid", RACKPOOL, "--rack",
                    rack.directory, "down", "--keep-pool", "--reap-timeout=0"], check=True)
    with closing(Machine(tmp_path / "rebooted")) as rebooted_machine:
        assert Rack(rack.directory, rebooted_machine.program).run_command("list").stdout == b"key\n"


def test_root_synchronises_a_pool_file_in_a_supplementary_groups_directory(unprivileged_rack,
                                                                           tmp_path):
    rack, machine = unprivileged_rack
    program = rack.directory.with_name("run-unprivileged")
    program.write_text(program.read_text().replace("--clear-groups", "--groups=2000"))
    directory = rack.directory.with_name("shared")
    run_shell(f"install -d -m 770 -g 2000 {directory}")
    save_value(rack, transport="tcp", pool_file=directory / "pool")
    rack.run_command("fault", "kill", "--pool")
    run_as_root(rack, machine, "down", "--keep-pool", "--reap-timeout=0").check_returncode()
    with closing(Machine(tmp_path / "rebooted", program=program)) as rebooted_machine:
        rebooted_rack = Rack(rack.directory, rebooted_machine.program)
        try:
            rebooted_rack.start_nodes(pool_file=directory / "pool")
            assert rebooted_rack.get_value("key") == b"saved"
        finally:
            rebooted_rack.run_command("down", reap_timeout=0)


def test_root_reports_and_repeats_the_failed_writes_of_a_users_pool_file(unprivileged_rack):
    rack, _ = unprivileged_rack
    pool_file = rack.directory.with_name("disk") / "pool"
    with ExitStack() as cleanup:
        disk = ThinDisk(rack.directory.parent)
        cleanup.callback(run_shell, f"umount --lazy {disk.mount_point} {disk.store}")
        disk.mount_point.chmod(0o777)
        # The fixture's mount namespace does not contain the disk.
        machine = Machine(rack.directory.with_name("machine"),
                          program=rack.directory.with_name("run-unprivileged"))
        cleanup.callback(machine.close)
        rack = Rack(rack.directory, machine.program)
        cleanup.callback(rack.run_command, "down", check=False, reap_timeout=0)
        rack.start_nodes(1, "32MiB", None, pool_file=pool_file)
        with lock_cached_pages(pool_file):
            with disk.fail_writes():
                for key, value in VALUES.items():
                    rack.put_value(key, value)
            result = run_as_root(rack, machine, "down", "--keep-pool", "--reap-timeout=0")
            assert result.returncode == EXIT_OTHER and "failed writes" in result.stderr
            run_as_root(rack, machine, "restore", pool_file).check_returncode()
        drop_cached_pages(pool_file)
        rack.start_nodes(pool_file=pool_file)
        assert all(rack.get_value(key) == value for key, value in VALUES.items())


def test_root_synchronises_a_users_pool_file_that_root_served(create_rack, tmp_path):
    rack, pool_file = create_rack(), tmp_path / "pool"
    save_value(rack, transport="tcp", pool_file=pool_file)
    os.chown(pool_file, 65534, 65534)
    rack.run_command("fault", "kill", "--pool")
    for _ in range(2):
        keep_pool(rack)
    os.chown(pool_file, 0, 0)
    rebooted_machine = Machine(tmp_path / "rebooted")
    try:
        assert Rack(rack.directory, rebooted_machine.program).run_command("list").stdout == b"key\n"
    finally:
        rebooted_machine.close()


def test_failed_start_leaves_the_pool_on_the_disk(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    keep_pool(rack)
    node_program = rack.directory.with_name("rackpool-node")
    node_program.chmod(0o644)
    assert rack.run_command("up", check=False).returncode != 0
    node_program.chmod(0o755)
    remove_shared_memory(machine)
    assert_restarts_in_memory(rack, machine)


def crash_pool_process(rack):
    """The next `down` saves the snapshot itself."""
    rack.run_command("fault", "kill", "--pool")


@needs_strace
@pytest.mark.parametrize("system_call", ["pwrite64", "fsync"])
def test_down_fails_and_keeps_the_pool_in_memory_if_the_disk_is_full(unprivileged_rack,
                                                                     system_call):
    rack, machine = unprivileged_rack
    save_value(rack, transport="tcp")
    crash_pool_process(rack)
    command = make_injecting_command(rack, machine, PARTIAL_SNAPSHOT, f"{system_call}:error=ENOSPC",
                                     "down", "--keep-pool", "--reap-timeout=0")
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == EXIT_OTHER and "stays only in memory" in result.stderr
    assert list((rack.directory / SNAPSHOT).parent.iterdir()) == []
    assert keep_pool(rack) == ""
    remove_shared_memory(machine)
    assert_restarts_in_memory(rack, machine)


@needs_strace
def test_killed_save_or_load_loses_and_leaks_nothing(unprivileged_rack):
    rack, machine = unprivileged_rack

    def kill_at(name, system_call, *arguments):
        command = make_injecting_command(rack, machine, name, f"{system_call}:signal=KILL",
                                         *arguments)
        assert subprocess.run(command, capture_output=True, timeout=60).returncode == -9

    save_value(rack, transport="tcp")
    for name, system_call in [(PARTIAL_SNAPSHOT, "pwrite64"), (PARTIAL_SNAPSHOT, "fsync"),
                              ("nodes/pool.snapshot", "fsync")]:
        crash_pool_process(rack)
        kill_at(name, system_call, "down", "--keep-pool", "--reap-timeout=0")
        assert_restarts_in_memory(rack, machine, transport="tcp")
    for name, system_call in [("pool", "symlink"), ("pool-memory", "mkdir"),
                              (SNAPSHOT, "pread64:when=30")]:
        keep_pool(rack)
        remove_shared_memory(machine)
        kill_at(name, system_call, "up")
        assert_restarts_in_memory(rack, machine, transport="tcp")
    rack.run_command("down", reap_timeout=0)
    rack.assert_removed()


@needs_strace
def test_write_during_a_save_is_not_lost(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    backup = rack.run_command("export", "-").stdout
    rack.run_command("erase", "key")
    keep_pool(rack)
    (rack.directory / SNAPSHOT).unlink()
    command = make_injecting_command(rack, machine, PARTIAL_SNAPSHOT, "fsync:delay_enter=2000000",
                                     "down", "--keep-pool", "--reap-timeout=0")
    with subprocess.Popen(command) as strace:
        wait_until((rack.directory / PARTIAL_SNAPSHOT).exists)
        rack.run_command("import", "-", input=backup)
    assert strace.returncode == 0
    log_out(machine)
    assert_restarts_in_memory(rack, machine)


def test_kept_pool_of_a_running_application_survives_a_logout(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    with rack.spawn_command("import", "-"):
        wait_until(lambda: len(rack.get_status()["nodes"]) == 2)
        keep_pool(rack)
    log_out(machine)
    assert_restarts_in_memory(rack, machine)


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
@pytest.mark.parametrize("is_session_killed", [True, False], ids=["killed", "outside_the_session"])
def test_running_rack_keeps_its_values_at_a_logout(unprivileged_rack, transport, is_session_killed):
    rack, machine = unprivileged_rack
    save_value(rack, transport=transport)
    if is_session_killed:
        for pid in list_session_pids(machine):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        log_out(machine)
    else:
        remove_shared_memory(machine)
    keep_pool(rack)
    assert_restarts_in_memory(rack, machine, transport=transport)


def test_torn_snapshot_is_refused_until_it_is_restored(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    keep_pool(rack)
    remove_shared_memory(machine)
    with (rack.directory / SNAPSHOT).open("r+b") as file:
        file.seek(SUPERBLOCK_OFFSET)
        file.write(bytes(8))
    for _ in range(2):
        rack.expect_error(EXIT_CORRUPT, f"{SNAPSHOT}\" has a damaged superblock", "up")
    rack.run_command("restore", rack.directory / SNAPSHOT)
    assert_restarts_in_memory(rack, machine)


def test_pool_that_an_earlier_release_moved_to_the_disk_is_loaded(make_rack, tmp_path):
    rack = make_rack(1, "16MiB", pool_file=tmp_path / "unused")
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    for name in ("pool", "nodes/pool", "nodes/pool.durable"):
        (rack.directory / name).unlink(missing_ok=True)
    directory, _ = extract_released_pool(tmp_path, 3, "file")
    shutil.move(directory / "pool", rack.directory / "nodes/pool.kept")
    (rack.directory / "pool").symlink_to("nodes/pool.kept")
    rack.run_command("up")
    assert read_values(rack) == make_values(1)
    assert (rack.directory / "pool").readlink() == Path("pool-memory/pool")
    rack.run_command("down", reap_timeout=0)
    rack.assert_removed()
