"""A pool loses its memory, or the evidence of a lost write or of a newer copy."""

import os
import shutil
import signal
import subprocess

import pytest

import test_missing_pool
from expected_failures import expect_promise, mark_known_issue
from rack_driver import (EXIT_CORRUPT, EXIT_OTHER, is_running, list_processes, needs_root,
                         wait_until)
from stored_files import copy_file, zero_page
from test_disk_failures import VALUES, lock_cached_pages, mount_thin_disk  # noqa: F401
from test_generation_records import create_stale_copy
from test_kept_pool import crash_pool_process, keep_pool, save_value
from test_missing_pool import remove_shared_memory

pytestmark = needs_root
unprivileged_rack = test_missing_pool.unprivileged_rack


@mark_known_issue("Only a clean stop saves a snapshot, and logind deletes the pool file.")
def test_pool_of_a_killed_pool_process_survives_a_logout(unprivileged_rack):
    rack, machine = unprivileged_rack
    save_value(rack, transport="tcp")
    crash_pool_process(rack)
    remove_shared_memory(machine)
    keep_pool(rack)
    result = rack.run_command("up", check=False)
    expect_promise("was deleted with its values" not in result.stderr, result.stderr)
    assert rack.get_value("key") == b"saved"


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


@mark_known_issue("Linux reports a failed write-back only once to descriptions that open later.")
def test_stop_reports_a_failed_write_back_while_no_process_had_the_file_open(disk, create_rack):
    pool_file = disk.mount_point / "pool"
    rack = create_rack().start_nodes(1, "32MiB", None, pool_file=pool_file, transport="tcp")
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


@mark_known_issue("The copy is identical to a current file from another machine.")
def test_older_copy_without_its_record_is_refused(create_rack, tmp_path, state_directory):
    rack = create_rack()
    replace_with_older_copy(rack, tmp_path)
    shutil.rmtree(state_directory / "rackpool-generations-0")
    expect_promise(rack.run_command("list", check=False).returncode == EXIT_CORRUPT,
                   "the older copy is served")
