"""A pool loses its memory, or the evidence of a lost write or of a newer copy."""

import os
import shutil
import signal
import subprocess
import threading
import uuid
from contextlib import closing, suppress

import pytest

import test_missing_pool
from expected_failures import expect_promise, mark_known_issue
from rack_driver import (EXIT_CORRUPT, EXIT_NOT_FOUND, EXIT_OTHER, Rack, is_running, list_processes,
                         needs_root, wait_until)
from stored_files import Machine, copy_file, kill_pool_holder, zero_page
from test_disk_failures import VALUES, lock_cached_pages, mount_thin_disk  # noqa: F401
from test_generation_records import create_stale_copy, write_value
from test_kept_pool import (SNAPSHOT, assert_restarts_in_memory, crash_pool_process, keep_pool,
                            list_memory_pools, list_session_pids, save_value)
from test_missing_pool import remove_shared_memory

pytestmark = needs_root
unprivileged_rack = test_missing_pool.unprivileged_rack


def list_holder_pids(machine):
    return sorted(set(list_processes("pool-holder")) & set(list_session_pids(machine)))


def kill_writer(rack, machine, transport):
    """Leaves the pool in use, with no process but its holder."""
    pids = set(list_session_pids(machine)) - set(list_holder_pids(machine))
    if transport == "file":
        # A node would replace the executor, and the executor would stop a pool without nodes.
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal_number)
        wait_until(lambda: not any(map(is_running, pids)))
    else:
        crash_pool_process(rack)


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_pool_of_a_killed_pool_process_survives_a_logout(unprivileged_rack, transport):
    rack, machine = unprivileged_rack
    save_value(rack, transport=transport)
    kill_writer(rack, machine, transport)
    remove_shared_memory(machine)
    keep_pool(rack)
    wait_until(lambda: not list_session_pids(machine))
    assert_restarts_in_memory(rack, machine, transport=transport)


@pytest.mark.parametrize("is_session_killed", [True, False], ids=["killed", "outside_the_session"])
def test_holder_saves_the_pool_without_a_command(unprivileged_rack, is_session_killed):
    rack, machine = unprivileged_rack
    save_value(rack, transport="tcp")
    crash_pool_process(rack)
    [holder_pid] = list_holder_pids(machine)
    if is_session_killed:
        os.kill(holder_pid, signal.SIGTERM)
    else:
        remove_shared_memory(machine)
    wait_until(lambda: not is_running(holder_pid))
    assert (rack.directory / SNAPSHOT).exists()
    remove_shared_memory(machine)
    keep_pool(rack)
    assert_restarts_in_memory(rack, machine, transport="tcp")


@pytest.mark.parametrize("is_earlier_generation", [True, False], ids=["earlier", "same"])
def test_holder_does_not_save_an_older_copy(unprivileged_rack, is_earlier_generation):
    rack, machine = unprivileged_rack
    save_value(rack, transport="tcp")
    [pool_file] = list_memory_pools(machine)
    older_copy = pool_file.read_bytes()
    if is_earlier_generation:
        keep_pool(rack)
        rack.start_nodes(1, "16MiB", None, transport="tcp")
    rack.put_value("key", b"newer")
    crash_pool_process(rack)
    with pool_file.open("r+b") as file:
        file.write(older_copy)
    rack.run_command("down", "--keep-pool", reap_timeout=0, check=False)
    options = {"nodes": 1, "pool_size": "16MiB", "transport": "tcp"}
    rack.expect_error(EXIT_CORRUPT, "is stale", "up", **options)
    remove_shared_memory(machine)
    wait_until(lambda: not list_holder_pids(machine))
    assert not (rack.directory / SNAPSHOT).exists()
    rack.expect_error(EXIT_NOT_FOUND, "was deleted with its values", "up", **options)


@mark_known_issue("No process is left that could copy the memory.")
def test_pool_without_any_process_survives_a_logout(unprivileged_rack):
    rack, machine = unprivileged_rack
    test_missing_pool.save_value_and_log_out(rack, machine)
    result = rack.run_command("up", check=False)
    expect_promise("was deleted with its values" not in result.stderr, result.stderr)
    assert rack.get_value("key") == b"saved"


def test_restarts_and_down_leave_no_holder(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack, transport="tcp")
    for _ in range(3):
        rack.run_command("fault", "restart", "--pool")
    wait_until(lambda: len(list_holder_pids(machine)) == 1)
    crash_pool_process(rack)
    rack.run_command("down", reap_timeout=0)
    wait_until(lambda: not list_session_pids(machine))
    rack.assert_removed()


def test_down_waits_until_the_holder_has_released_the_memory(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack, transport="tcp")
    crash_pool_process(rack)
    [holder_pid] = list_holder_pids(machine)
    os.kill(holder_pid, signal.SIGSTOP)
    timer = threading.Timer(1, os.kill, (holder_pid, signal.SIGCONT))
    timer.start()
    rack.run_command("down", reap_timeout=0)
    used_bytes = shutil.disk_usage(f"/proc/{machine.process.pid}/root/dev/shm").used
    timer.join()
    assert used_bytes < 1 << 20


def lose_writes_unseen(disk, rack, pool_file, kill_executor):
    """The executor ends before the write-back, whose error another program then receives."""
    with lock_cached_pages(pool_file):
        with disk.fail_writes(ends_with_sync=False):
            rack.put_value("key", VALUES["key-0"])
            kill_executor()
            subprocess.run(["sync", pool_file], capture_output=True)
        # What an eviction does to a page that was not written.
        zero_page(pool_file, pool_file.read_bytes().index(VALUES["key-0"][:64]))


def test_node_reports_a_failed_write_back_that_its_killed_executor_missed(disk, create_rack):
    pool_file = disk.mount_point / "pool"
    rack = create_rack().start_nodes(1, "32MiB", None, pool_file=pool_file)
    node_pid = rack.get_node_status(0)["pid"]

    def kill_executor():
        [executor_pid] = list_processes(f"rackpool-executor\0{pool_file}")
        os.kill(node_pid, signal.SIGSTOP)
        os.kill(executor_pid, signal.SIGKILL)
        wait_until(lambda: not is_running(executor_pid))

    lose_writes_unseen(disk, rack, pool_file, kill_executor)
    os.kill(node_pid, signal.SIGCONT)
    wait_until(lambda: list_processes(f"rackpool-executor\0{pool_file}"))
    result = rack.run_command("down", check=False)
    assert result.returncode == EXIT_OTHER and "failed writes" in result.stderr


@pytest.mark.parametrize("transport", ["tcp", "native"])
def test_stop_reports_a_failed_write_back_after_a_kill_of_the_pool_process(disk, create_rack,
                                                                           transport):
    pool_file = disk.mount_point / "pool"
    rack = create_rack().start_nodes(1, "32MiB", None, pool_file=pool_file, transport=transport)
    lose_writes_unseen(disk, rack, pool_file, lambda: crash_pool_process(rack))
    result = rack.run_command("down", check=False)
    assert result.returncode == EXIT_OTHER and "failed writes" in result.stderr


@mark_known_issue("Linux reports a failed write-back only once to descriptions that open later.")
def test_stop_reports_a_failed_write_back_while_no_process_had_the_file_open(disk, create_rack):
    pool_file = disk.mount_point / "pool"
    rack = create_rack().start_nodes(1, "32MiB", None, pool_file=pool_file, transport="tcp")
    kill_pool_holder(pool_file)
    lose_writes_unseen(disk, rack, pool_file, lambda: crash_pool_process(rack))
    expect_promise(rack.run_command("down", check=False).returncode != 0, "down has succeeded")


@pytest.fixture(name="state_directory")
def select_state_directory(tmp_path, monkeypatch):
    (tmp_path / "state").mkdir()
    monkeypatch.setenv("RACKPOOL_STATE_DIRECTORY", str(tmp_path / "state"))
    return tmp_path / "state"


def replace_with_older_copy(rack, directory):
    create_stale_copy(rack, directory / "pool", directory / "copy")
    copy_file(directory / "copy", directory / "pool")


def test_cleaning_of_temporary_files_keeps_the_records(create_rack, tmp_path, state_directory):
    rack = create_rack()
    replace_with_older_copy(rack, tmp_path)
    (state_directory / "other").touch()
    subprocess.run(["systemd-tmpfiles", "--clean", "-"], input=f"d {state_directory} - - - 0",
                   text=True, check=True)
    assert not (state_directory / "other").exists()
    rack.expect_error(EXIT_CORRUPT, "is stale", "list")


def test_current_pool_file_opens_without_its_record(create_rack, tmp_path, state_directory):
    """As after a reboot with /var/tmp on a tmpfs, or a restart of a service with PrivateTmp."""
    with closing(Machine(tmp_path / "machine")) as machine:
        (tmp_path / "machine-id").write_text(f"{uuid.uuid4().hex}\n")
        subprocess.run(["nsenter", "--mount", f"--target={machine.process.pid}", "mount", "--bind",
                        tmp_path / "machine-id", "/etc/machine-id"], check=True)
        rack = Rack(create_rack().directory, machine.program)
        save_value(rack, pool_file=tmp_path / "pool")
        keep_pool(rack)
        shutil.rmtree(state_directory / "rackpool-generations-0")
        rack.start_nodes(1, "16MiB", None, pool_file=tmp_path / "pool")
        assert rack.get_value("key") == b"saved"
        rack.run_command("down")


def test_older_copy_without_its_record_is_refused(create_rack, tmp_path, state_directory):
    rack = create_rack()
    replace_with_older_copy(rack, tmp_path)
    shutil.rmtree(state_directory / "rackpool-generations-0")
    assert rack.run_command("list", check=False).returncode == EXIT_CORRUPT


def test_copy_from_before_a_restore_is_refused_without_its_record(create_rack, tmp_path,
                                                                  state_directory):
    rack = create_rack()
    write_value(rack, tmp_path / "pool", b"old")
    copy_file(tmp_path / "pool", tmp_path / "copy")
    rack.run_command("restore", tmp_path / "pool")
    write_value(rack, tmp_path / "pool", b"new")
    (tmp_path / "copy").rename(tmp_path / "pool")
    shutil.rmtree(state_directory / "rackpool-generations-0")
    rack.expect_error(EXIT_CORRUPT, "from before a restore", "list")
    rack.run_command("restore", tmp_path / "pool")
    assert rack.run_command("list").stdout == b"key\n"


@mark_known_issue("The copy is identical to a current file from another machine.")
def test_older_copy_at_a_new_path_without_its_record_is_refused(create_rack, tmp_path,
                                                                state_directory):
    create_stale_copy(create_rack(), tmp_path / "pool", tmp_path / "copy")
    shutil.rmtree(state_directory / "rackpool-generations-0")
    result = create_rack().run_command("up", nodes=1, pool_file=tmp_path / "copy", check=False)
    assert result.returncode in (0, EXIT_CORRUPT), result.stderr
    expect_promise(result.returncode == EXIT_CORRUPT, "the older copy is served")
