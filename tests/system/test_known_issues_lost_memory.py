"""Known issues: failing disks.

Only `expect_promise` raises the expected exception, so a failed set-up fails the test.
"""

import subprocess

from expected_failures import expect_promise, mark_known_issue
from rack_driver import needs_root
from test_disk_failures import (  # noqa: F401
    VALUES, fill_file_system, lock_cached_pages, mount_thin_disk)


def kill_all_processes(rack):
    rack.run_command("fault", "pause", "--all")
    rack.run_command("fault", "kill", "--pool")
    rack.run_command("fault", "kill", "--all")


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
