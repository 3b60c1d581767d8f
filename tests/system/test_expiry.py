"""Values that expire, through the commands and the C interface."""

import ctypes
import time
from pathlib import Path

import pytest

from rack_application import CODE_NAMES, Key
from rack_driver import (BUILD_DIRECTORY, EXIT_NOT_FOUND, EXIT_USAGE, IS_SANITIZED, RACKPOOL, Rack,
                         needs_root, wait_until)

MAX_LATENESS_S = 1

preloads_library = pytest.mark.skipif(IS_SANITIZED,
                                      reason="A sanitizer's runtime must be the first library")


def get_time_to_live(rack, key, **options):
    text = rack.run_command("ttl", key, **options).stdout.strip()
    return None if text == b"never" else float(text)


def has_value(rack, key, **options):
    result = rack.run_command("get", key, check=False, **options)
    assert result.returncode in (0, EXIT_NOT_FOUND), result.stderr
    return result.returncode == 0


@pytest.mark.deadline
@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_value_expires_on_every_node_within_a_second_of_its_time(make_rack, transport):
    rack = make_rack(2, "256MiB", None, transport=transport)
    rack.put_value("permanent", b"value")
    min_time = time.monotonic() + 1
    rack.put_value("key", b"value", ttl="1s")
    max_time = time.monotonic() + 1 + MAX_LATENESS_S
    while (start_time := time.monotonic()) and has_value(rack, "key", node=1):
        assert start_time <= max_time
    assert time.monotonic() >= min_time
    assert not has_value(rack, "key", node=0)
    assert get_time_to_live(rack, "permanent") is None
    rack.expect_error(EXIT_NOT_FOUND, "key 'key' not found", "ttl", "key")
    rack.run_command("check")


@pytest.mark.parametrize(("ttl", "message"), [("0", "must be positive"), ("5", "250ms or 2s")])
def test_invalid_time_to_live_is_refused(rack, ttl, message):
    rack.put_value("key", b"old")
    rack.expect_error(EXIT_USAGE, message, "put", "key", ttl=ttl)
    assert rack.get_value("key") == b"old"


def test_downtime_counts(make_rack):
    rack = make_rack(1)
    min_time = time.monotonic() + 3600
    rack.put_value("long", b"value", ttl="1h")
    rack.put_value("short", b"value", ttl="1s")
    put_time = time.monotonic()
    rack.run_command("down", "--keep-pool")
    time.sleep(max(0, put_time + 1 + MAX_LATENESS_S - time.monotonic()))
    rack.start_nodes(1)
    assert not has_value(rack, "short")
    assert min_time - 0.1 <= get_time_to_live(rack, "long") + time.monotonic()
    assert get_time_to_live(rack, "long") <= 3599


def test_import_keeps_the_instant_of_each_expiry(make_rack, tmp_path):
    source, target = make_rack(1), make_rack(1)
    min_time = time.monotonic() + 3600
    source.put_value("long", b"value", ttl="1h")
    source.put_value("permanent", b"value")
    source.put_value("short", b"exported", ttl="2s")
    put_time = time.monotonic()
    source.run_command("export", tmp_path / "backup")
    target.put_value("short", b"of the target")
    time.sleep(max(0, put_time + 2 + MAX_LATENESS_S - time.monotonic()))
    target.run_command("import", tmp_path / "backup")
    assert target.get_value("short") == b"of the target"
    assert get_time_to_live(target, "permanent") is None
    assert min_time - 0.1 <= get_time_to_live(target, "long") + time.monotonic()
    assert get_time_to_live(target, "long") <= 3599


def make_host_program(path, *unshare_flags):
    """Returns a `rackpool` with another host name, whose wall clock is a day ahead."""
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    path.write_text(
        f'#!/bin/sh\nexec unshare --uts {" ".join(unshare_flags)} sh -ec \'hostname other; '
        f'exec env LD_PRELOAD={library} FAKETIME=+1d FAKETIME_DONT_FAKE_MONOTONIC=1 "$0" "$@"\' '
        f'"{RACKPOOL}" "$@"\n')
    path.chmod(0o755)
    return path


@needs_root
@preloads_library
@pytest.mark.parametrize(("transport", "devices"),
                         [("file", None), ("tcp", None), ("tcp", 3)])
def test_rack_whose_wall_clock_is_a_day_ahead_expires_nothing(make_rack, tmp_path, transport,
                                                              devices):
    rack = make_rack(1, "64MiB", transport=transport, devices=devices)
    rack.put_value("key", b"value", ttl="1h")
    rack.run_command("down", "--keep-pool")
    Rack(rack.directory, make_host_program(tmp_path / "rackpool")).start_nodes(
        1, "64MiB", transport=transport, devices=devices)
    assert 3000 < get_time_to_live(rack, "key") <= 3600


@needs_root
@preloads_library
def test_standby_with_other_clocks_continues_the_time(create_rack, tmp_path):
    server, standby, node = create_rack(), create_rack(), create_rack()
    standby.program = make_host_program(tmp_path / "rackpool", "--time", "--boottime=100000")
    for rack in (server, standby):
        rack.run_command("pool", "--detach", "--standby", pool_file=tmp_path / "memory", nodes=2,
                         pool_size="64MiB")
    node.run_command("node", "--detach", node=0, pool_file=tmp_path / "memory")
    node.put_value("key", b"value", ttl="1h")
    node.run_command("down")
    server.run_command("down")
    wait_until(lambda: "listening on mailboxes" in standby.read_log("pool-process"))
    node.run_command("node", "--detach", node=0, pool_file=tmp_path / "memory")
    assert 3000 < get_time_to_live(node, "key") <= 3600


@preloads_library
def test_node_whose_wall_clock_is_a_day_ahead_expires_nothing(make_rack, monkeypatch):
    rack = make_rack(1)
    rack.put_value("key", b"value", ttl="1h")
    rack.run_command("down", "--keep-pool")
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    with monkeypatch.context() as patch:
        for name, value in {"LD_PRELOAD": str(library), "FAKETIME": "+1d",
                            "FAKETIME_DONT_FAKE_MONOTONIC": "1"}.items():
            patch.setenv(name, value)
        rack.start_nodes(1)
    assert 3000 < get_time_to_live(rack, "key") <= 3600


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
def test_c_interface_sets_and_reads_the_time_to_live(rack):
    library = ctypes.CDLL(BUILD_DIRECTORY / "lib/librackpool.so")
    node, session, remaining_ms = ctypes.c_void_p(), ctypes.c_void_p(), ctypes.c_int64()
    key = ctypes.byref(Key(b"default", b"key", 3))

    def put_value(time_to_live_ms):
        return CODE_NAMES[library.rackpool_put_expiring(
            session, key, b"value", ctypes.c_size_t(5), ctypes.c_int64(time_to_live_ms), None,
            None)]

    assert library.rackpool_join(bytes(rack.directory), ctypes.byref(node)) == 0
    try:
        assert library.rackpool_open_session(node, ctypes.c_int64(-1), ctypes.byref(session)) == 0
        assert [put_value(-1), put_value(3_600_000)] == ["invalid_argument", "ok"]
        assert library.rackpool_get_time_to_live(session, key, ctypes.byref(remaining_ms)) == 0
        assert 3_000_000 < remaining_ms.value <= 3_600_000
        rack.put_value("key", b"value")
        assert library.rackpool_get_time_to_live(session, key, ctypes.byref(remaining_ms)) == 0
        assert remaining_ms.value == -1
    finally:
        library.rackpool_close_session(session)
        library.rackpool_leave(node)
