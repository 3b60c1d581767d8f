"""A stale pool file is refused until `rackpool restore` makes it a new pool."""

import os
import shutil
import signal
import time

import pytest

from rack_driver import EXIT_CORRUPT, EXIT_OTHER, Rack, is_running, needs_root, wait_until
from stored_files import get_session_record, start_rack, take_token
from test_missing_pool import unprivileged_rack  # noqa: F401

REFUSAL = "is stale"


def stop_process(pid, signal_number):
    os.kill(pid, signal_number)
    wait_until(lambda: not is_running(pid))


@pytest.mark.parametrize("is_copy_live", [False, True], ids=["stopped", "live"])
@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_older_copy_is_refused_until_it_is_restored(create_rack, tmp_path, transport, is_copy_live):
    pool_file, copy = tmp_path / "pool", tmp_path / "copy"
    rack = start_rack(create_rack(), pool_file, transport)
    rack.put_value("key", b"old")
    if not is_copy_live:
        rack.run_command("down")
    shutil.copy(pool_file, copy)
    if not is_copy_live:
        start_rack(rack, pool_file, transport)
    rack.expect_error(EXIT_OTHER, "is in use", "restore", pool_file)

    pool_ids, tokens = [], []
    for _ in range(2):
        rack.put_value("key", b"new")
        pool_ids.append(rack.get_status()["pool"]["id"])
        tokens += [take_token(rack), take_token(rack)]
        rack.run_command("down")
        shutil.copy(copy, pool_file)
        rack.expect_error(EXIT_CORRUPT, REFUSAL, "up", pool_file=pool_file, transport=transport)
        rack.run_command("restore", pool_file)
        start_rack(rack, pool_file, transport)
        assert rack.get_value("key") == b"old"
        assert take_token(rack) > max(tokens)
        assert rack.get_status()["pool"]["id"] not in pool_ids
        rack.run_command("check")


def test_killed_pool_process_refuses_a_directory_that_lost_its_writes(create_rack, tmp_path):
    (tmp_path / "disk").mkdir()
    rack = start_rack(create_rack(), tmp_path / "disk/pool", "tcp")
    rack.put_value("key", b"old")
    shutil.copytree(tmp_path / "disk", tmp_path / "synchronised")
    rack.put_value("key", b"new")
    stop_process(rack.get_status()["pool"]["pid"], signal.SIGKILL)
    shutil.copytree(tmp_path / "synchronised", tmp_path / "disk", dirs_exist_ok=True)
    rack.expect_error(EXIT_OTHER, REFUSAL, "fault", "restart", "--pool")

    # The nodes have kept running, and join the new pool.
    rack.run_command("restore", tmp_path / "disk/pool")
    rack.run_command("fault", "restart", "--pool")
    assert rack.get_value("key") == b"old"


def test_only_the_newest_stopped_copy_is_accepted(create_rack, tmp_path):
    pool_file = tmp_path / "pool"
    rack = create_rack()
    for copy in ("older", "newest"):
        start_rack(rack, pool_file, "tcp").run_command("down")
        shutil.copy(pool_file, tmp_path / copy)
    (tmp_path / "older").rename(pool_file)
    rack.expect_error(EXIT_CORRUPT, REFUSAL, "up", pool_file=pool_file, transport="tcp")
    (tmp_path / "newest").rename(pool_file)
    start_rack(rack, pool_file, "tcp")


def test_running_nodes_refuse_an_older_pool_that_its_pool_process_accepts(create_rack, tmp_path):
    pool_file = tmp_path / "pool"
    rack = start_rack(create_rack(), pool_file, "tcp")
    rack.put_value("key", b"old")
    shutil.copy(pool_file, tmp_path / "copy")
    epoch = rack.get_status()["pool"]["safe_epoch"]
    wait_until(lambda: rack.get_status()["pool"]["safe_epoch"] > epoch + 10)
    stop_process(rack.get_status()["pool"]["pid"], signal.SIGKILL)
    # The first word is the round count.
    with get_session_record(pool_file).open("r+b") as record:
        record.write(bytes(8))
    (tmp_path / "copy").rename(pool_file)
    rack.run_command("fault", "restart", "--pool")
    for node in (0, 1):
        rack.expect_error(EXIT_CORRUPT, REFUSAL, "get", "key", node=node)
    assert REFUSAL in rack.run_command("check", check=False).stdout.decode()


@needs_root
def test_owner_starts_a_file_that_root_has_restored(unprivileged_rack):  # noqa: F811
    rack, _ = unprivileged_rack
    original, pool_file = (rack.directory.with_name(name) for name in ("original", "pool"))
    start_rack(rack, original, "file").put_value("key", b"saved")
    rack.run_command("down", reap_timeout=0)
    original.rename(pool_file)
    Rack(rack.directory).run_command("restore", pool_file)
    assert start_rack(rack, pool_file, "tcp").get_value("key") == b"saved"
    rack.run_command("down", reap_timeout=0)


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_older_copy_in_a_running_pool_fences_its_nodes_before_their_leases_end(
        create_rack, tmp_path, transport):
    pool_file = tmp_path / "pool"
    rack = create_rack().start_nodes(1, "16MiB", None, pool_file=pool_file, transport=transport,
                                     renew_deadline="60s", tick_interval="10ms")
    rack.put_value("key", b"old")
    contents = pool_file.read_bytes()
    rack.put_value("key", b"new")
    with pool_file.open("r+b") as file:
        file.write(contents)
    time.sleep(1)
    try:
        assert rack.run_command("get", "key", check=False).returncode != 0
    finally:
        rack.run_command("fault", "kill", "--all")
