"""`down --keep-pool` moves a non-root user's pool to the disk, and the next start moves it back."""

import os
import subprocess
import zlib
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

import test_missing_pool
from rack_driver import EXIT_OTHER, IS_SANITIZED, RACKPOOL, Rack, needs_root, wait_until
from stored_files import Machine
from test_disk_failures import VALUES, ThinDisk, drop_cached_pages, lock_cached_pages, run_shell
from test_missing_pool import remove_shared_memory

pytestmark = needs_root
unprivileged_rack = test_missing_pool.unprivileged_rack
needs_strace = pytest.mark.skipif(IS_SANITIZED, reason="LeakSanitizer does not work under strace")


def save_value(rack, **options):
    rack.start_nodes(1, "16MiB", None, **options).put_value("key", b"saved")


def keep_pool(rack):
    return rack.run_command("down", "--keep-pool", reap_timeout=0).stderr


def list_memory_pools(machine):
    return list(Path(f"/proc/{machine.process.pid}/root/dev/shm").glob("rackpool-*"))


def assert_restarts_in_memory(rack, machine, **options):
    assert rack.start_nodes(1, "16MiB", None, **options).get_value("key") == b"saved"
    assert [path.name for path in list_memory_pools(machine)] == [
        (rack.directory / "pool").readlink().name]
    assert not (rack.directory / "nodes/pool.kept").exists()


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
    remove_shared_memory(machine)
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
    backup_path.hardlink_to(rack.directory / "nodes/pool.kept")
    expected_checksum = zlib.crc32(backup_path.read_bytes())
    assert_restarts_in_memory(rack, machine)
    assert zlib.crc32(backup_path.read_bytes()) == expected_checksum


def test_root_moves_the_pool_as_its_owner(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    subprocess.run(["nsenter", "--mount", f"--target={machine.process.pid}", RACKPOOL, "--rack",
                    rack.directory, "down", "--keep-pool", "--reap-timeout=0"], check=True)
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


@pytest.mark.parametrize("is_in_group_database", [True, pytest.param(False, marks=pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="Root takes a user's groups from the database."))])
def test_root_synchronises_a_pool_file_in_a_supplementary_groups_directory(
        unprivileged_rack, tmp_path, is_in_group_database):
    rack, machine = unprivileged_rack
    program = rack.directory.with_name("run-unprivileged")
    program.write_text(program.read_text().replace("--clear-groups", "--groups=2000"))
    directory = rack.directory.with_name("shared")
    run_shell(f"install -d -m 770 -g 2000 {directory}")
    if is_in_group_database:
        (tmp_path / "group").write_text("shared:x:2000:nobody\n")
        run_shell(f"nsenter --mount --target={machine.process.pid} "
                  f"mount --bind {tmp_path}/group /etc/group")
    save_value(rack, transport="file", pool_file=directory / "pool")
    rack.run_command("fault", "kill", "--node=0")
    run_as_root(rack, machine, "down", "--keep-pool", "--reap-timeout=0").check_returncode()
    with closing(Machine(tmp_path / "rebooted", program=program)) as rebooted_machine:
        result = Rack(rack.directory, rebooted_machine.program).run_command("list", check=False)
    assert result.stdout == b"key\n", result.stderr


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


@needs_strace
@pytest.mark.parametrize("system_call", ["pwrite64", "fsync"])
def test_pool_stays_in_memory_if_the_disk_is_full(unprivileged_rack, system_call):
    rack, machine = unprivileged_rack
    save_value(rack)
    command = make_injecting_command(rack, machine, "nodes/pool.kept",
                                     f"{system_call}:error=ENOSPC",
                                     "down", "--keep-pool", "--reap-timeout=0")
    assert b"stays in /dev/shm" in subprocess.run(command, capture_output=True, check=True).stderr
    assert not (rack.directory / "nodes/pool.kept").exists()
    assert keep_pool(rack) == ""
    remove_shared_memory(machine)
    assert_restarts_in_memory(rack, machine)


@needs_strace
@pytest.mark.parametrize("arguments, steps", [
    (["down", "--keep-pool", "--reap-timeout=0"], [("nodes/pool.kept", "pwrite64:when=3")]),
    (["up"], [("nodes/pool.kept", "ftruncate")])], ids=["down", "up"])
def test_killed_move_loses_and_leaks_nothing(unprivileged_rack, arguments, steps):
    rack, machine = unprivileged_rack
    save_value(rack)
    for name, system_call in [*steps, ("nodes", "fsync"), ("", "fsync")]:
        if arguments == ["up"]:
            keep_pool(rack)
        command = make_injecting_command(rack, machine, name, f"{system_call}:signal=KILL",
                                         *arguments)
        assert subprocess.run(command, capture_output=True, timeout=60).returncode == -9
        assert_restarts_in_memory(rack, machine)
    rack.run_command("down", reap_timeout=0)
    rack.assert_removed()


@needs_strace
def test_join_during_the_move_gets_the_copy(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    command = make_injecting_command(rack, machine, "nodes/pool.kept", "fsync:delay_enter=1000000",
                                     "down", "--keep-pool", "--reap-timeout=0")
    with subprocess.Popen(command):
        wait_until((rack.directory / "nodes/pool.kept").exists)
        assert b"key" in rack.run_command("list").stdout
    assert_restarts_in_memory(rack, machine)


@needs_strace
def test_join_during_the_move_does_not_write_to_a_hard_link(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    backup = rack.run_command("export", "-").stdout
    rack.run_command("erase", "key")
    [pool_path] = list_memory_pools(machine)
    pool_path.with_name("backup").hardlink_to(pool_path)
    command = make_injecting_command(rack, machine, "nodes/pool.kept", "fsync:delay_enter=1000000",
                                     "down", "--keep-pool", "--reap-timeout=0")
    with subprocess.Popen(command):
        wait_until((rack.directory / "nodes/pool.kept").exists)
        rack.run_command("import", "-", input=backup)
    assert pool_path.with_name("backup").stat().st_size > 0
    assert_restarts_in_memory(rack, machine)


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="`down` does not move a pool that an application maps.")
def test_kept_pool_of_a_running_application_survives_a_logout(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack)
    with rack.spawn_command("import", "-"):
        wait_until(lambda: len(rack.get_status()["nodes"]) == 2)
        keep_pool(rack)
    remove_shared_memory(machine)
    assert_restarts_in_memory(rack, machine)
