"""The commands convert a pool file of version 0.1.0. tests/migration checks all its contents."""

import fcntl
import subprocess

import pytest

from rack_driver import wait_until
from stored_files import BOOT_ID_OFFSET, BOOT_ID_PATH, FIXTURE_DIRECTORY

ARCHIVE = FIXTURE_DIRECTORY / "format-2.tar.xz"


@pytest.fixture(name="pool_file")
def extract_pool_file(tmp_path):
    subprocess.run(["tar", "-xf", ARCHIVE, "--no-same-owner", "-C", tmp_path], check=True)
    # The fixture's rack was killed. These tests upgrade it without a restart of the machine.
    with (tmp_path / "default/pool").open("r+b") as file:
        file.seek(BOOT_ID_OFFSET)
        file.write(BOOT_ID_PATH.read_bytes().strip())
    return tmp_path / "default/pool"


def expect_converted_pool(rack):
    assert rack.get_value("key-2", tenant="b") == b"5,5,5"
    # The audit has taken every old segment over, and closed it.
    wait_until(lambda: "recovery: " in rack.read_all_logs()
               and not any(node["owned_bytes"] for node in rack.get_status()["nodes"]))
    assert "checksum mismatch" not in rack.read_all_logs()


@pytest.mark.parametrize("transport", ["file", "tcp"])
def test_up_serves_the_old_values(make_rack, pool_file, transport):
    rack = make_rack(pool_file=pool_file, transport=transport)
    expect_converted_pool(rack)


def test_pool_process_serves_the_old_values(create_rack, pool_file):
    rack = create_rack()
    rack.run_command("pool", "--detach", pool_file=pool_file, listen="127.0.0.1:0")
    rack.run_command("node", "--detach", node=0)
    expect_converted_pool(rack)


def test_no_command_converts_the_pool_of_a_node_that_is_cut_off(create_rack, pool_file):
    rack = create_rack()
    (rack.directory / "nodes/0").mkdir(parents=True)
    (rack.directory / "nodes/rackpool.marker").write_text(
        "RackPool created this directory and its parent.\n")
    (rack.directory / "nodes/pool").symlink_to(pool_file)
    (rack.directory / "pool").symlink_to("nodes/pool")
    header = pool_file.read_bytes()[:16]
    # This lock is all that such a node of 6974bd1 holds.
    with (rack.directory / "nodes/0/process.lock").open("w") as lock_file:
        fcntl.lockf(lock_file, fcntl.LOCK_EX)
        for command in (["status"], ["list"], ["fault", "heal", "--all"]):
            assert "has format version 2" in rack.run_command(*command, check=False).stderr
        assert pool_file.read_bytes()[:16] == header
    assert b"key-2" in rack.run_command("list", tenant="b").stdout
