"""Known issues: lost control words of a pool that release 0.2.0 created, and failing disks.

Only `expect_promise` raises the expected exception, so a failed set-up fails the test.
"""

import subprocess

from expected_failures import expect_promise, mark_known_issue
from rack_driver import EXIT_CORRUPT, needs_root
from stored_files import start_rack, take_token
from test_disk_failures import (  # noqa: F401
    VALUES, fill_file_system, lock_cached_pages, mount_thin_disk)
from test_stored_files import create_machine_rack, extract_released_pool  # noqa: F401
from test_stray_stores import LINE_BYTES, PoolFile

# Each replica has the lines of two epochs, and then those of the token counters.
TOKEN_LINE_COUNT, REPLICA_LINE_COUNT = 64, 66
# Of the pools in stopped-format-3.tar.xz.
RELEASED_INDEX_BYTES = 1 << 20


def kill_all_processes(rack):
    rack.run_command("fault", "pause", "--all")
    rack.run_command("fault", "kill", "--pool")
    rack.run_command("fault", "kill", "--all")


@needs_root
@mark_known_issue("The token counters of such a pool start at zero, like lost memory.")
def test_released_pool_repeats_no_token_after_losing_all_replicas(
        create_machine_rack, tmp_path):  # noqa: F811
    directory, _ = extract_released_pool(tmp_path, 3, "file")
    rack = start_rack(create_machine_rack(), directory / "pool", "file")
    token, pool = take_token(rack), PoolFile(rack)
    with pool.path.open("r+b") as file:
        for replica in range(1, 4):
            file.seek(pool.control_words
                      + (replica * REPLICA_LINE_COUNT - TOKEN_LINE_COUNT) * LINE_BYTES)
            file.write(bytes(TOKEN_LINE_COUNT * LINE_BYTES))
    result = rack.run_command("lock", "name", "--", "printenv", "RACKPOOL_FENCING_TOKEN",
                              check=False)
    assert result.returncode in (0, EXIT_CORRUPT), result.stderr
    expect_promise(result.returncode != 0 or int(result.stdout) > token,
                   f"token {result.stdout} follows token {token}")


@needs_root
@mark_known_issue("Only the index can tell such a pool from a new one.")
def test_released_pool_repeats_no_incarnation_after_a_loss_before_its_index(
        create_machine_rack, tmp_path):  # noqa: F811
    directory, _ = extract_released_pool(tmp_path, 3, "tcp")
    rack = start_rack(create_machine_rack(), directory / "pool", "tcp")
    incarnation, pool = rack.get_node_status(0)["incarnation"], PoolFile(rack)
    kill_all_processes(rack)
    with pool.path.open("r+b") as file:
        file.seek(pool.port_words)
        file.write(bytes(pool.control_end - RELEASED_INDEX_BYTES - pool.port_words))
    rack.run_command("down", "--keep-pool")
    result = rack.run_command("up", transport="tcp", pool_file=directory / "pool", check=False)
    assert result.returncode in (0, EXIT_CORRUPT), result.stderr
    # A version consists of its writer's incarnation and a sequence number.
    expect_promise(result.returncode != 0 or rack.get_node_status(0)["incarnation"] > incarnation,
                   f"the incarnation of node 0 does not exceed {incarnation}")


@needs_root
@mark_known_issue("No open description is left to report the error.", strict=False)
def test_down_reports_a_native_write_error_that_another_program_saw(disk, create_rack):
    pool_file = disk.mount_point / "pool"
    rack = create_rack().start_nodes(1, "32MiB", None, pool_file=pool_file, transport="native")
    with lock_cached_pages(pool_file):
        with disk.fail_writes():
            for key, value in VALUES.items():
                rack.put_value(key, value)
        assert subprocess.run(["sync", pool_file], capture_output=True).returncode != 0
        kill_all_processes(rack)
        result = rack.run_command("down", check=False)
    expect_promise("failed writes" in result.stderr, f"down exited with {result.returncode}")
