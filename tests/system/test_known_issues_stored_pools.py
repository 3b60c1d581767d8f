"""Known issues: a pool file whose disk failed writes.

A failed set-up calls pytest.fail, which the expected AssertionError does not cover.
"""

import time

import pytest

from rack_driver import needs_root
from test_disk_failures import VALUES, lock_cached_pages, mount_thin_disk  # noqa: F401


@needs_root
@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Only a stop or a fence asks the kernel for write-back errors.")
def test_running_rack_reports_a_failed_write_back(disk, create_rack):
    pool_file = disk.mount_point / "pool"
    rack = create_rack().start_nodes(1, "32MiB", None, pool_file=pool_file)
    with lock_cached_pages(pool_file):
        with disk.fail_writes():
            for key, value in VALUES.items():
                rack.put_value(key, value)
        time.sleep(3)
        check_result, log = rack.run_command("check", check=False), rack.read_log(0)
        down_result = rack.run_command("down", check=False)
    if "failed writes" not in down_result.stderr:
        pytest.fail(f"the disk failed no write: {down_result.stderr}")
    assert check_result.returncode != 0 or "failed writes" in log
