"""put, get and erase, and the command line that all commands share."""

import os
import random
import socket
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from rack_driver import (EXIT_FULL, EXIT_NOT_FOUND, EXIT_OTHER, EXIT_UNAVAILABLE, EXIT_USAGE,
                         RACKPOOL, wait_until)

MIB = 1 << 20


def fill_with_values(rack, value, **options):
    """Puts keys until one is refused. Returns the saved keys and the refusal's message."""
    for index in range(5000):
        result = rack.run_command("put", f"key-{index}", input=value, check=False, **options)
        if result.returncode != 0:
            assert result.returncode == EXIT_FULL, result.stderr
            return [f"key-{number}" for number in range(index)], result.stderr
    pytest.fail("no put was refused")


def test_values_are_byte_exact_on_every_node(rack):
    for size in (0, 1, 63, 64, 4097, MIB):
        value = random.Random(size).randbytes(size)
        rack.put_value("key", value, node=size % 3)
        assert [rack.get_value("key", node=node) for node in range(3)] == [value] * 3
    rack.run_command("check")


def test_keys_are_arbitrary_bytes(rack):
    keys = [b"k" * 1024, b"\xff\xfe", b"-n", b"--node", b"a b\n", b"[a,b]", b"get", b"K", b"k"]
    for key in keys:
        rack.put_value(key, b"value of " + key)
    for key in keys:
        assert rack.get_value(key, node=1) == b"value of " + key


def test_erase_removes_only_its_key(rack):
    rack.put_value("first", b"1")
    rack.put_value("second", b"2")
    rack.run_command("erase", "first", node=1)
    rack.expect_error(EXIT_NOT_FOUND, "key 'first' not found", "get", "first", node=2)
    rack.expect_error(EXIT_NOT_FOUND, "key 'first' not found", "erase", "first")
    assert rack.get_value("second") == b"2"


def test_tenants_have_separate_keys(rack):
    rack.put_value("key", b"of a", tenant="a")
    rack.put_value("key", b"of default")
    assert rack.get_value("key", tenant="a") == b"of a"
    assert rack.get_value("key", tenant="default") == b"of default"
    rack.expect_error(EXIT_NOT_FOUND, "tenant 'b'", "get", "key", tenant="b")


def test_concurrent_commands_never_read_a_torn_value(rack):
    def put_and_get(index):
        rack.put_value("key", bytes([index]) * 100_000, node=index % 3)
        return rack.get_value("key", node=(index + 1) % 3)

    with ThreadPoolExecutor(16) as executor:
        values = list(executor.map(put_and_get, range(96)))
    assert all(value == value[:1] * 100_000 and value for value in values)


def test_global_options_are_accepted_in_any_position(rack):
    rack.put_value("key", b"value", tenant="get")
    options = ["--rack", str(rack.directory), "--node", "1", "--tenant", "get"]
    for arguments in ([*options, "get", "key"], ["get", *options, "key"], ["get", "key", *options]):
        assert subprocess.check_output([RACKPOOL, *arguments]) == b"value"
    assert subprocess.check_output([RACKPOOL, "get", "key", "--tenant=get"],
                                   cwd=rack.directory.parent,
                                   env={**os.environ, "RACKPOOL_RACK": rack.directory.name}
                                   ) == b"value"


def test_bad_input_is_refused_and_changes_nothing(rack):
    rack.put_value("key", b"saved")
    rack.expect_error(EXIT_USAGE, "1048576 bytes", "put", "key", input=bytes(MIB + 1))
    rack.expect_error(EXIT_USAGE, "unknown node 3", "put", "key", node=3)
    rack.expect_error(EXIT_USAGE, "unknown node 10", "put", "key", node="010")
    rack.expect_error(EXIT_USAGE, "--node: '' is not an integer", "put", "key", "--node", "")
    rack.expect_error(EXIT_USAGE, "--node", "put", "key", node=-1)
    rack.expect_error(EXIT_USAGE, "--node", "put", "key", node=1 << 32)
    for command in ("put", "get", "erase"):
        rack.expect_error(EXIT_USAGE, "1024", command, "k" * 1025)
        rack.expect_error(EXIT_USAGE, "key", command, "")
        rack.expect_error(EXIT_USAGE, "tenant", command, "key", "--tenant", "")
        rack.expect_error(EXIT_USAGE, "tenant", command, "key", tenant="t" * 256)
        rack.expect_error(EXIT_USAGE, "KEY is required", command)
        rack.expect_error(EXIT_USAGE, "surplus", command, "key", "surplus")
    assert rack.get_value("key") == b"saved"
    rack.run_command("check")


@pytest.mark.parametrize("frame, message", [
    (struct.pack("I", 1 << 30), b"exceeds the limit"),
    (struct.pack("I", 3) + b"\xff\xff\xff", b"not a CBOR map"),
    (struct.pack("I", 1) + b"\xa0", b"malformed request"),
    (struct.pack("I", 15) + b"\xa1\x69operation\x63put", b"malformed request"),
    (struct.pack("I", 15) + b"\xa1\x69operation\x63new", b"does not support"),
], ids=["oversized", "not-cbor", "empty-map", "missing-field", "unknown-operation"])
def test_malformed_request_gets_an_error_and_harms_no_other(rack, frame, message):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(rack.directory / "nodes/0/control.sock"))
        connection.sendall(frame[:2])
        rack.put_value("key", b"value")
        connection.sendall(frame[2:])
        with connection.makefile("rb") as replies:
            assert message in replies.read()
    assert rack.get_value("key") == b"value"


def test_endless_input_is_refused(rack):
    with open("/dev/zero", "rb") as zeros:
        result = subprocess.run(rack.build_command("put", "key"), stdin=zeros, capture_output=True)
    assert result.returncode == EXIT_USAGE


def test_failed_output_is_an_error(rack):
    for size in (10, MIB):
        rack.put_value("key", bytes(size))
        with open("/dev/full", "wb") as output:
            result = subprocess.run(rack.build_command("get", "key"), stdout=output,
                                    stderr=subprocess.PIPE)
        assert (result.returncode, b"No space left" in result.stderr) == (EXIT_OTHER, True)


def test_full_pool_refuses_puts_and_keeps_its_values(make_rack):
    rack = make_rack(nodes=2, pool_size="32MiB", tenant_quota_percent=100)
    value = random.Random(1).randbytes(MIB)
    keys, message = fill_with_values(rack, value)
    assert "pool" in message and len(keys) >= 8
    rack.expect_error(EXIT_FULL, "pool", "put", keys[0], input=bytes(MIB))
    for key in keys:
        assert rack.get_value(key, node=1) == value
        rack.run_command("erase", key, node=1)
    rack.put_value("key", value)
    rack.run_command("check")


def test_full_index_refuses_new_keys_and_keeps_its_values(make_rack):
    rack = make_rack(nodes=1, index_capacity=16, tenant_quota_percent=100)
    keys, message = fill_with_values(rack, b"value")
    assert "index" in message and len(keys) >= 16
    assert {rack.get_value(key) for key in keys} == {b"value"}
    rack.put_value(keys[0], b"replaced")
    rack.run_command("check")


def test_quota_leaves_space_for_other_tenants(make_rack):
    rack = make_rack(nodes=2, pool_size="64MiB", tenant_quota_percent=25)
    keys, message = fill_with_values(rack, bytes(MIB // 2), tenant="a")
    assert "quota" in message and 16 <= len(keys) <= 48
    for index in range(16):
        rack.put_value(f"key-{index}", bytes(MIB // 2), tenant="b", node=1)
    for key in keys:
        rack.run_command("erase", key, tenant="a")
    wait_until(lambda: rack.run_command("put", "key", input=bytes(MIB // 2), tenant="a",
                                        check=False).returncode == 0)


def test_commands_without_a_rack_say_so(create_rack):
    rack = create_rack()
    for arguments in (["get", "k"], ["put", "k"], ["lock", "l", "--", "true"], ["status"],
                      ["check"], ["top"], ["images"], ["leave"], ["fault", "kill"],
                      ["fault", "cut"], ["fault", "restart", "--all"]):
        rack.expect_error(EXIT_UNAVAILABLE, "no rack is up", *arguments)
    assert not rack.directory.exists()


def test_every_command_has_help(create_rack):
    rack = create_rack()
    overview = subprocess.check_output([RACKPOOL, "--help"], text=True)
    for command in ("up down status put get erase lock pull mount fault check top images "
                    "prefetch remove metrics leave pool node").split():
        assert f"\n  {command} " in overview
        assert f"Usage: rackpool {command}".encode() in rack.run_command(command, "--help").stdout
    rack.expect_error(EXIT_USAGE, "unknown command 'start'", "start")
    rack.expect_error(EXIT_USAGE, "--colour", "status", "--colour")
    assert subprocess.run([RACKPOOL], capture_output=True).returncode == EXIT_USAGE
