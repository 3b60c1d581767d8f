"""A service that starts before its device or file system exists creates no empty pool."""

import shutil
import subprocess
import tempfile
import uuid
from pathlib import Path

import pytest

from rack_driver import EXIT_NOT_FOUND, RACKPOOL, Rack, needs_root
from stored_files import Machine, kill_pool_holder

pytestmark = needs_root


@pytest.fixture
def disk_directory():
    """Unlike /tmp, /var/tmp is never in memory."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        yield Path(directory)


@pytest.mark.parametrize("command", [("up",), ("pool", "--detach", "--listen=127.0.0.1:0")],
                         ids=["up", "pool"])
def test_restart_waits_for_a_missing_pool_file(disk_directory, create_rack, command):
    rack, pool_file = create_rack(), disk_directory / "pool"
    options = {"pool_file": pool_file, "nodes": 1, "pool_size": "16MiB", "transport": "tcp"}
    rack.run_command("up", **options)
    rack.put_value("key", b"saved")
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    pool_file.rename(disk_directory / "unmounted")
    for _ in range(2):
        rack.expect_error(EXIT_NOT_FOUND, "is missing", *command, **options)
    (disk_directory / "unmounted").rename(pool_file)
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    rack.run_command("up", **options)
    assert rack.get_value("key") == b"saved"


def test_restart_replaces_a_missing_pool_file_in_memory(create_rack):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        rack, pool_file = create_rack(), Path(directory, "pool")
        for _ in range(2):
            rack.start_nodes(1, "16MiB", pool_file=pool_file)
            assert rack.run_command("get", "key", check=False).returncode == EXIT_NOT_FOUND
            rack.put_value("key", b"volatile")
            rack.run_command("down", "--keep-pool", reap_timeout=0)
            pool_file.unlink()


@pytest.fixture
def unprivileged_rack(create_rack, tmp_path):
    """A rack of the user `nobody`, on a Machine in `tmp_path`/machine."""
    root = create_rack().directory.parent
    root.chmod(0o777)
    for name in ("rackpool", "rackpool-node", "rackpool-pool"):
        shutil.copy(RACKPOOL.with_name(name), root)
    program = root / "run-unprivileged"
    program.write_text('#!/bin/sh\nexec setpriv --reuid=65534 --regid=65534 --clear-groups '
                       f'"{root}/rackpool" "$@"\n')
    program.chmod(0o755)
    machine = Machine(tmp_path / "machine", program=program)
    rack = Rack(root / "unprivileged", machine.program)
    yield rack, machine
    rack.run_command("down", reap_timeout=0)
    machine.close()


def remove_shared_memory(machine):
    """As logind's RemoveIPC, in the machine's own /dev/shm."""
    subprocess.run(["nsenter", "--mount", f"--target={machine.process.pid}",
                    "find", "/dev/shm", "-mindepth", "1", "-delete"], check=True)


def save_value_and_log_out(rack, machine, pool_file=None):
    rack.start_nodes(1, "16MiB", pool_file=pool_file, transport="tcp")
    rack.put_value("key", b"saved")
    # A pool process that stops cleanly saves a snapshot, and so does the holder of a killed one.
    if pool_file is None:
        kill_pool_holder(f"/proc/{machine.process.pid}/root{(rack.directory / 'pool').readlink()}")
    rack.run_command("fault", "kill", "--pool")
    remove_shared_memory(machine)
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    remove_shared_memory(machine)


@pytest.mark.parametrize("pool_file", [None, "/dev/shm/pool"], ids=["memory", "pool-file"])
def test_pool_that_was_deleted_at_logout_is_not_replaced(unprivileged_rack, tmp_path, pool_file):
    rack, machine = unprivileged_rack
    options = {"nodes": 1, "pool_size": "16MiB", "pool_file": pool_file}
    save_value_and_log_out(rack, machine, pool_file)
    for _ in range(2):
        rack.expect_error(EXIT_NOT_FOUND, "was deleted with its values", "up", **options)
        rack.run_command("down", "--keep-pool", reap_timeout=0)
    rack.run_command("down", reap_timeout=0)
    rack.assert_removed()

    save_value_and_log_out(rack, machine, pool_file)
    (tmp_path / "machine/boot_id").write_text(f"{uuid.uuid4()}\n")
    assert "is gone with its values" in rack.run_command("up", **options).stderr


def test_missing_device_is_not_replaced_by_a_file(create_rack, tmp_path):
    machine = Machine(tmp_path / "machine")
    rack = Rack(create_rack().directory, machine.program)
    try:
        subprocess.run(["nsenter", "--mount", f"--target={machine.process.pid}", "sh", "-ec",
                        "mount -t tmpfs none /dev; mkdir /dev/shm; touch /dev/null"], check=True)
        rack.expect_error(EXIT_NOT_FOUND, "is missing", "pool", "--detach", "--standby",
                          pool_file="/dev/dax0.0", nodes=2, pool_size="16MiB")
        assert not Path(f"/proc/{machine.process.pid}/root/dev/dax0.0").exists()
    finally:
        rack.run_command("down", reap_timeout=0)
        machine.close()
