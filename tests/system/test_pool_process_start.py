"""A pool process that cannot start reports that, and leaves its file marked as stopped."""

import socket
import subprocess

import pytest

from rack_driver import IS_SANITIZED, RACKPOOL
from stored_files import CLEAN_STATE, CREATED_STATE, read_superblock


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer needs descriptors of its own")
def test_start_at_the_descriptor_limit_leaves_the_file_stopped(make_rack, tmp_path):
    pool_file = tmp_path / "pool"
    rack = make_rack(1, "16MiB", transport="tcp", pool_file=pool_file)
    rack.run_command("down", reap_timeout=0)
    rack.run_command("credentials", tmp_path / "credentials")
    result = subprocess.run(
        ["prlimit", "--nofile=20", RACKPOOL.with_name("rackpool-pool"), "--pool-file", pool_file,
         "--listen=127.0.0.1:0", "--threads=8", "--credentials", tmp_path / "credentials"],
        capture_output=True, text=True, timeout=30)
    assert result.returncode == 1 and "Too many open files" in result.stderr, result.stderr
    assert read_superblock(pool_file).state in (CREATED_STATE, CLEAN_STATE)


def test_start_on_a_busy_port_leaves_the_file_stopped(make_rack, tmp_path):
    pool_file = tmp_path / "pool"
    rack = make_rack(1, "16MiB", transport="tcp", pool_file=pool_file)
    rack.run_command("down", reap_timeout=0)
    rack.run_command("credentials", tmp_path / "credentials")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        result = subprocess.run(
            [RACKPOOL.with_name("rackpool-pool"), "--pool-file", pool_file, "--credentials",
             tmp_path / "credentials", f"--listen=127.0.0.1:{listener.getsockname()[1]}"],
            capture_output=True, text=True, timeout=30)
    assert result.returncode == 1 and "cannot listen" in result.stderr, result.stderr
    assert read_superblock(pool_file).state in (CREATED_STATE, CLEAN_STATE)
