"""rackpool resize --pool-size and --nodes."""

import json
import os
import signal
import subprocess

import pytest

from device_fixtures import needs_library, run_clients
from rack_application import Application
from rack_driver import BUILD_DIRECTORY, EXIT_FULL, EXIT_USAGE, needs_root, wait_until
from test_full_file_system import mount_small_file_system  # noqa: F401
from test_large_pool_waits import join_application
from test_migration import extract_pool_file  # noqa: F401

MIB = 1 << 20
for_each_transport = pytest.mark.parametrize("transport", ["file", "tcp", "native"])


def start_rack(make_rack, transport, nodes=2, pool_size="32MiB", **options):
    cache_mode = "fast" if transport == "native" else "adversarial"
    return make_rack(nodes, pool_size, cache_mode, transport=transport, **options)


def make_value(index):
    return index.to_bytes(4, "little") * 200_000


def put_until_full(rack, node=0):
    """Returns the number of values that fit."""
    count = 0
    while (result := rack.run_command("put", f"k{count}", input=make_value(count), node=node,
                                      check=False)).returncode == 0:
        count += 1
    assert result.returncode == EXIT_FULL, result.stderr
    return count


def put_values(rack, indices, node=0):
    for index in indices:
        rack.put_value(f"k{index}", make_value(index), node=node)


def expect_values(rack, count, node=0):
    for index in range(count):
        assert rack.get_value(f"k{index}", node=node) == make_value(index)
    rack.run_command("check")


def get_quota_bytes(rack):
    return json.loads(rack.run_command("quota", "--json").stdout)["max_bytes"]


def get_sizes(rack):
    status = rack.get_status()
    return status["pool"]["capacity_bytes"], len(status["nodes"])


@for_each_transport
def test_full_pool_grows_sixteenfold_without_a_rejoin(make_rack, transport):
    rack = start_rack(make_rack, transport)
    application = Application(BUILD_DIRECTORY / "lib/librackpool.so", rack)
    try:
        assert (application.call("join"), application.call("open_session")) == ("ok", "ok")
        count = put_until_full(rack)
        quota_bytes = get_quota_bytes(rack)
        assert b"512" in rack.run_command("resize", pool_size="512MiB", nodes=4).stdout
        assert get_quota_bytes(rack) > 15 * quota_bytes
        put_values(rack, range(count, 3 * count))
        rack.put_value("small", b"new", node=3)
        assert application.call("get", "small") == "new"
        assert application.call("put", "own", "value") == "ok"
        assert rack.get_value("own", node=2) == b"value"
        expect_values(rack, 3 * count, node=3)
    finally:
        application.close()
    assert "was fenced" not in rack.read_all_logs()


@pytest.mark.deadline
@for_each_transport
def test_no_call_waits_for_a_growth(make_rack, transport):
    rack = start_rack(make_rack, transport, pool_size="64MiB")
    with run_clients(rack, max_call_duration_s=0.5):
        rack.run_command("resize", pool_size="1GiB")


@for_each_transport
@pytest.mark.parametrize("has_pool_file", [False, True])
def test_grown_pool_restarts_with_its_earlier_settings(make_rack, tmp_path, transport,
                                                       has_pool_file):
    options = {"pool_file": tmp_path / "pool"} if has_pool_file else {}
    rack = start_rack(make_rack, transport, **options)
    rack.run_command("resize", pool_size="64MiB", nodes=3)
    rack.run_command("resize", pool_size="128MiB")
    put_values(rack, range(60), node=2)
    for nodes, pool_size in [(2, "32MiB"), (3, "64MiB")]:
        rack.run_command("down", "--keep-pool")
        if not has_pool_file:
            # As after a reboot, only the snapshot remains.
            (rack.directory / "pool").resolve().unlink()
        start_rack(rack.start_nodes, transport, nodes, pool_size, **options)
        assert get_sizes(rack) == (128 * MIB, 3)
    expect_values(rack, 60, node=2)
    rack.run_command("down", "--keep-pool")
    rack.expect_error(EXIT_USAGE, "rackpool resize", "up", nodes=4, transport=transport, **options)


def test_grown_pool_is_restored_and_exported(make_rack, create_rack, tmp_path):
    rack = start_rack(make_rack, "file", pool_file=tmp_path / "pool")
    rack.run_command("resize", pool_size="128MiB", nodes=3)
    put_values(rack, range(60), node=2)
    rack.run_command("export", tmp_path / "backup")
    # A copy of a file in use stands for a power failure.
    subprocess.run(["cp", tmp_path / "pool", tmp_path / "copy"], check=True)
    rack.run_command("down")
    restored = create_rack()
    restored.run_command("restore", tmp_path / "copy")
    restored.start_nodes(pool_file=tmp_path / "copy")
    assert get_sizes(restored) == (128 * MIB, 3)
    expect_values(restored, 60, node=2)
    restored.run_command("erase", "--all")
    restored.run_command("import", tmp_path / "backup")
    expect_values(restored, 60)


def test_pool_of_several_devices_gains_nodes_and_keeps_them(make_rack):
    options = {"devices": 3, "pool_threads": 1}
    rack = make_rack(2, "128MiB", index_capacity=1024, **options)
    rack.expect_error(EXIT_USAGE, "on several devices", "resize", pool_size="256MiB", nodes=3)
    rack.run_command("resize", nodes=3, index_capacity=4096)
    put_values(rack, range(5), node=2)
    for nodes, index_capacity in [(2, 1024), (3, 4096)]:
        rack.run_command("down", "--keep-pool")
        rack.start_nodes(nodes, "128MiB", index_capacity=index_capacity, **options)
        expect_values(rack, 5, node=2)


def test_migrated_pool_grows(make_rack, pool_file):
    rack = make_rack(pool_file=pool_file)
    pool_bytes, node_count = get_sizes(rack)
    keys = rack.run_command("list").stdout
    rack.run_command("resize", pool_size=f"{16 * pool_bytes}B", nodes=node_count + 2)
    assert rack.run_command("list").stdout == keys
    count = pool_bytes // len(make_value(0)) + 1
    put_values(rack, range(count), node=node_count + 1)
    expect_values(rack, count)


def test_status_says_when_to_grow(make_rack):
    rack = start_rack(make_rack, "file", pool_size="128MiB", index_capacity=160)
    assert b"resize" not in rack.run_command("status").stdout
    put_until_full(rack)
    wait_until(lambda: b"resize --pool-size" in rack.run_command("status").stdout)
    assert b"resize --index-capacity" in rack.run_command("status").stdout
    rack.run_command("resize", pool_size="256MiB")
    assert b"resize --pool-size" not in rack.run_command("status").stdout


def test_node_count_grows_sixteenfold(make_rack):
    rack = start_rack(make_rack, "file", nodes=1)
    rack.run_command("resize", nodes=3)
    rack.run_command("leave", node=2)
    rack.run_command("resize", nodes=16)
    assert [node["id"] for node in rack.get_status()["nodes"] if node["state"] != "live"] == [2]
    rack.inject_fault("pause", 15)
    wait_until(lambda: rack.get_node_status(15)["state"] == "fenced")


def test_refused_request_changes_nothing(make_rack):
    rack = start_rack(make_rack, "file")
    for exit_code, message, options in [
            (EXIT_USAGE, "needs --pool-size", {}),
            (EXIT_USAGE, "32 MiB and cannot shrink", {"pool_size": "16MiB", "nodes": 3}),
            (EXIT_USAGE, "has 2 and cannot shrink", {"pool_size": "64MiB", "nodes": 1}),
            (EXIT_FULL, "at most 512 MiB", {"pool_size": "1GiB", "nodes": 3}),
            (EXIT_FULL, "growing index_capacity", {"pool_size": "64MiB", "index_capacity": 10**7}),
            (EXIT_USAGE, "cannot shrink", {"pool_size": "64MiB", "index_capacity": 8}),
            (EXIT_FULL, "at most 32", {"pool_size": "64MiB", "nodes": 33})]:
        rack.expect_error(exit_code, message, "resize", **options)
    rack.run_command("resize", pool_size="32MiB", nodes=2)
    assert get_sizes(rack) == (32 * MIB, 2)
    # This index fits only the grown pool.
    rack.run_command("resize", pool_size="128MiB", index_capacity=3 * 10**6)


@needs_root
@for_each_transport
def test_growth_beyond_the_file_system_is_refused(file_system, make_rack, transport):
    rack = start_rack(make_rack, transport, pool_file=file_system / "pool")
    file_bytes = (file_system / "pool").stat().st_size
    rack.expect_error(EXIT_FULL, "needs 96 MiB, but its file system or device has only", "resize",
                      pool_size="128MiB", nodes=3)
    assert (*get_sizes(rack), (file_system / "pool").stat().st_size) == (32 * MIB, 2, file_bytes)
    subprocess.run(["mount", "-o", "remount,size=256m", file_system], check=True)
    rack.run_command("resize", pool_size="128MiB")
    put_values(rack, range(60))


@needs_root
@pytest.mark.parametrize("system_call, call_number", [("fallocate", 2), ("pwrite64", 1),
                                                      ("pwrite64", 2)])
def test_successor_of_a_killed_pool_process_completes_the_growth(make_rack, tmp_path, system_call,
                                                                 call_number):
    """The two writes are those of the trailer and of the header."""
    pool_file = tmp_path / "pool"
    rack = start_rack(make_rack, "tcp", pool_file=pool_file)
    put_values(rack, range(5))
    pid = rack.get_status()["pool"]["pid"]
    with subprocess.Popen(["strace", "-f", "-p", str(pid), "-o", os.devnull, "-P", pool_file, "-e",
                           f"inject={system_call}:signal=KILL:when={call_number}"],
                          stderr=subprocess.PIPE) as tracer:
        assert b"attached" in tracer.stderr.readline()
        command = rack.spawn_command("resize", pool_size="128MiB")
        tracer.communicate(timeout=60)
    command.send_signal(signal.SIGKILL)
    command.communicate()
    rack.run_command("fault", "restart", "--pool")
    wait_until(lambda: rack.get_status()["pool"]["capacity_bytes"] == 128 * MIB)
    rack.run_command("resize", pool_size="128MiB")
    wait_until(lambda: rack.run_command("get", "k0", check=False).returncode == 0)
    put_values(rack, range(5, 60))
    expect_values(rack, 60)


@needs_root
@needs_library
def test_resize_fences_no_node_with_an_address_space_limit(make_rack):
    rack = make_rack(1, "64MiB", None)
    with join_application(rack, address_space_bytes=4 << 30) as application:
        assert application.call("put", "key", "before") == "ok"
        rack.run_command("resize", pool_size="128MiB")
        assert application.call("put", "key", "after") == "ok"


@needs_root
@needs_library
@pytest.mark.parametrize("transport", ["file", "native"])
def test_node_with_an_address_space_limit_reads_the_added_segments(make_rack, transport):
    rack = start_rack(make_rack, transport, nodes=1, pool_size="16MiB", renew_deadline="10s")
    with join_application(rack, address_space_bytes=1 << 30) as application:
        value_count = put_until_full(rack)
        for pool_size in ["32MiB", "48MiB"]:
            rack.run_command("resize", pool_size=pool_size)
            put_values(rack, range(value_count, value_count + 8))
            value_count += 8
            rack.put_value(pool_size, b"value")
            assert application.call("get", pool_size) == "value"
            assert application.call("put", "key", pool_size) == "ok"
            assert rack.get_value("key") == pool_size.encode()
