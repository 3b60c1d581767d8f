"""Known issues: pools that earlier releases created, and a pool file whose disk failed writes.

A failed set-up calls pytest.fail, which the expected AssertionError does not cover.
"""

import subprocess
import time

import pytest

from rack_driver import EXIT_CORRUPT, needs_root
from stored_files import BOOT_ID_OFFSET, BOOT_ID_PATH, start_rack
from test_disk_failures import VALUES, lock_cached_pages, mount_thin_disk  # noqa: F401
from test_migration import ARCHIVE
from test_stored_files import create_machine_rack, extract_released_pool  # noqa: F401
from test_stray_stores import PoolFile

# Under the hash seed of `file/pool` in stopped-format-3.tar.xz, these lock names of the tenant
# "default" have the same fingerprint and first bucket.
COLLIDING_NAMES = ("1497392", "1645094")


@needs_root
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="The pool has no name words, so 27 bits identify a lock in its bucket.")
def test_released_pool_tells_colliding_lock_names_apart(
        create_machine_rack, tmp_path):  # noqa: F811
    directory, _ = extract_released_pool(tmp_path, 3, "file")
    rack = start_rack(create_machine_rack(), directory / "pool", "file")
    with rack.spawn_command("lock", COLLIDING_NAMES[0], "--", "sh", "-c", "echo; cat") as holder:
        holder.stdout.readline()
        other_result, colliding_result = (
            rack.run_command("lock", name, "--", "true", timeout="0", check=False)
            for name in ("other", COLLIDING_NAMES[1]))
    if holder.returncode != 0 or other_result.returncode != 0:
        pytest.fail(f"a lock without a collision failed: {other_result.stderr}")
    assert colliding_result.returncode == 0, colliding_result.stderr


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="The empty slots of such a pool are zero, as lost memory is.")
def test_released_sparse_pool_detects_lost_index_memory(make_rack, tmp_path):
    subprocess.run(["tar", "-xf", ARCHIVE, "--no-same-owner", "-C", tmp_path, "sparse"], check=True)
    pool_file = tmp_path / "sparse/pool"
    with pool_file.open("r+b") as file:
        file.seek(BOOT_ID_OFFSET)
        file.write(BOOT_ID_PATH.read_bytes().strip())
    rack = make_rack(pool_file=pool_file)
    rack.put_value("key", b"saved")
    # The fixture has the index capacity that PoolFile assumes.
    pool = PoolFile(rack)
    with pool_file.open("r+b") as file:
        file.seek(pool.index)
        file.write(bytes(pool.control_end - pool.index))
    result = rack.run_command("get", "key", check=False)
    assert result.returncode == EXIT_CORRUPT, result.stderr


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
