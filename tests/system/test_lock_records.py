"""A lock excludes other holders although the pool has lost its record of the lock."""

import os
import signal
import time
from contextlib import closing

import pytest

from rack_application import Application
from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, is_running
from stored_files import PoolPositions
from test_lock_command import get_supervisor_pid, start_holder
from test_lock_supervision import assert_dead_before_next_holder

LOCK_CAPACITY = 1024
TABLE_BYTES = LOCK_CAPACITY // 4 * 64
# The three replicas of the epochs and the tokens precede the grants; see docs/formats.md.
REPLICATED_BYTES = 3 * 66 * 64


def start_rack(rack, pool_file):
    return rack.start_nodes(2, "16MiB", pool_file=pool_file, lock_capacity=LOCK_CAPACITY)


def find_lock_ranges(pool_file, includes_extensions):
    """Returns the positions and sizes of the grants, and of the word of the pool's only lock."""
    contents = pool_file.read_bytes()
    grants = PoolPositions(pool_file).control_words + REPLICATED_BYTES
    # The canaries of a new pool name no holder.
    [position] = [position for position in range(grants, grants + TABLE_BYTES, 8)
                  if any(contents[position:position + 4])]
    word_position = contents.index(contents[position:position + 8], grants + 2 * TABLE_BYTES)
    return [(grants, (1 + includes_extensions) * TABLE_BYTES), (word_position, 8)]


def zero_ranges(pool_file, ranges):
    with open(pool_file, "r+b") as file:
        for position, size in ranges:
            os.pwrite(file.fileno(), bytes(size), position)


@pytest.mark.parametrize("includes_extensions", [False, True])
def test_lost_lock_memory_starts_no_second_command(create_rack, tmp_path, includes_extensions):
    rack = start_rack(create_rack(), tmp_path / "pool")
    holder, pid = start_holder(rack, node=0)
    ranges = find_lock_ranges(tmp_path / "pool", includes_extensions)
    # The holder does not notice the loss, and its command runs until the extension is about to end.
    os.kill(get_supervisor_pid(holder), signal.SIGSTOP)
    zero_ranges(tmp_path / "pool", ranges)
    assert_dead_before_next_holder(rack, pid)
    holder.communicate(timeout=30)


def test_new_pool_waits_for_the_extensions_of_another_pool(make_rack):
    old_rack, new_rack = make_rack(2), make_rack(2)
    holder, pid = start_holder(old_rack, node=0)
    os.kill(get_supervisor_pid(holder), signal.SIGSTOP)
    assert_dead_before_next_holder(new_rack, pid)
    holder.communicate(timeout=30)


def test_down_waits_for_the_extensions_of_the_pool_that_it_deletes(make_rack):
    rack = make_rack(1)
    holder, pid = start_holder(rack)
    os.kill(get_supervisor_pid(holder), signal.SIGSTOP)
    rack.inject_fault("kill", 0)
    rack.run_command("down", reap_timeout=0)
    assert not is_running(pid)
    holder.communicate(timeout=30)


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
@pytest.mark.parametrize("has_pool_file, is_truncated",
                         [(False, False), (True, False), (False, True)])
def test_acquire_lock_waits_for_the_extensions_of_the_racks_vanished_pool(
        create_rack, tmp_path, has_pool_file, is_truncated):
    options = {"pool_file": tmp_path / "pool"} if has_pool_file else {}
    rack = create_rack().start_nodes(1, "16MiB", **options)
    with closing(Application(BUILD_DIRECTORY / "lib/librackpool.so", rack)) as application:
        holder, pid = start_holder(rack)
        with holder:
            os.kill(get_supervisor_pid(holder), signal.SIGSTOP)
            rack.inject_fault("kill", 0)
            pool_path = (rack.directory / "pool").resolve(strict=True)
            if is_truncated:
                os.truncate(pool_path, 0)
            else:
                pool_path.unlink()
            rack.run_command("down", reap_timeout=0)
            rack.start_nodes(1, "16MiB", **options)
            assert [application.call("join"), application.call("open_session")] == ["ok", "ok"]
            assert application.call("lock", "name") == "ok"
            assert not is_running(pid)


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
def test_lost_lock_memory_gives_no_second_application_the_lock(create_rack, tmp_path):
    rack = start_rack(create_rack(), tmp_path / "pool")
    applications = [Application(BUILD_DIRECTORY / "lib/librackpool.so", rack) for _ in range(2)]
    try:
        for application in applications:
            application.call("join")
            application.call("open_session")
        if applications[0].call("lock", "name") != "ok":
            pytest.fail("the first application did not get the lock")
        zero_ranges(tmp_path / "pool", find_lock_ranges(tmp_path / "pool", True))
        assert applications[1].call("lock", "name") != "ok"
    finally:
        for application in applications:
            application.close()


@pytest.mark.deadline
def test_new_node_acquires_lock_of_long_dead_holder_at_once(make_rack):
    rack = make_rack(2, "64MiB", "fast")
    with rack.spawn_command("lock", "job", "--", "sh", "-c", "echo; exec cat", node=1) as holder:
        holder.stdout.readline()
        rack.inject_fault("kill", 1)
    # The lease and the extension both end within 2 s.
    time.sleep(3)
    rack.inject_fault("restart", 1)
    start_time = time.monotonic()
    rack.run_command("lock", "job", "--", "true", node=1, timeout="100ms")
    assert time.monotonic() - start_time < 0.8
