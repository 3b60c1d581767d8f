"""Commands at the gateway's limits under a cap on memory, and clients that could delay others."""

import re
import resource
import socket
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from gateway_driver import Connection, ErrorReply, Gateway, encode_request, split_address
from rack_driver import wait_until

MEBIBYTE = 2**20
MAX_REQUEST_BYTES = 65 * MEBIBYTE
MAX_KEY_COUNT = 65_535
# Half of the default max_buffer_size, and the copy that a growing buffer makes.
MAX_GROWTH_BYTES = 256 * MEBIBYTE + MAX_REQUEST_BYTES


@pytest.fixture(name="connection")
def connect_under_memory_cap(create_rack):
    """The gateway closes the connection if an allocation fails."""
    gateway = Gateway(create_rack(), nodes=1, pool_size="512MiB")
    connection = gateway.connect()
    assert connection.call("SET", "k", 0) == "OK"
    pid = gateway.rack.get_node_status(0)["pid"]
    status = Path(f"/proc/{pid}/status").read_text()
    data_bytes = int(re.search(r"VmData:\s*(\d+)", status)[1]) << 10
    resource.prlimit(pid, resource.RLIMIT_DATA, (data_bytes + MAX_GROWTH_BYTES,) * 2)
    return connection


def run_largest_transaction(connection, *command):
    """Returns the number of commands, and the first line of the reply to EXEC."""
    request = encode_request(*command)
    command_count = MAX_REQUEST_BYTES // len(request)
    assert connection.call("MULTI") == "OK"
    for first in range(0, command_count, 100_000):
        count = min(100_000, command_count - first)
        connection.socket.sendall(request * count)
        assert connection.input.read(9 * count) == b"+QUEUED\r\n" * count
    connection.socket.sendall(encode_request("EXEC"))
    return command_count, connection.input.readline()


def test_exec_whose_reply_exceeds_the_limit_executes_nothing(connection):
    _, reply = run_largest_transaction(connection, "INCRBYFLOAT", "k", "1e600")
    assert reply.startswith(b"-ERR") and connection.call("GET", "k") == b"0"


def test_exec_that_computes_for_minutes_executes_nothing(connection):
    assert connection.call("SET", "k", "1" * 4900) == "OK"
    _, reply = run_largest_transaction(connection, "INCRBYFLOAT", "k", "x")
    assert b"compute for more than 10 s" in reply


def test_largest_exec_commits(connection):
    command_count, reply = run_largest_transaction(connection, "INCR", "k")
    assert reply == b"*%d\r\n" % command_count
    expected = b"".join(b":%d\r\n" % number for number in range(1, command_count + 1))
    assert connection.input.read(len(expected)) == expected


def test_largest_values_are_written_and_read(connection):
    value = bytes(MEBIBYTE)
    assert connection.call("MSET", *(item for key in range(64) for item in (key, value))) == "OK"
    assert connection.call("SET", 64, value) == "OK"
    assert connection.call("MGET", *range(65)) == [value] * 65
    assert b"values of the reply exceed" in connection.call("MGET", *range(65), 0).text


@pytest.mark.exclusive
def test_most_and_longest_keys_are_watched_read_and_erased(connection):
    keys = [b"%01024d" % index for index in range(MAX_KEY_COUNT)]
    assert connection.call("WATCH", *keys) == "OK"
    assert connection.run_pipeline([("MULTI",), ("EXEC",)]) == ["OK", []]
    present_keys = keys[::2]
    assert set(connection.run_pipeline([("SET", key, 1) for key in present_keys])) == {"OK"}
    assert connection.call("MGET", *keys) == ([b"1", None] * len(present_keys))[:-1]
    assert connection.call("EXISTS", *keys) == len(present_keys)
    assert connection.call("DEL", *keys) == len(present_keys)


@pytest.mark.exclusive
def test_watch_and_del_share_their_round_trips(create_rack):
    """With a round trip for each key, every command would exceed the connection's timeout."""
    gateway = Gateway(create_rack(), nodes=1, transport="tcp", pool_size="256MiB")
    connection = gateway.connect()
    keys = range(10_000)
    gateway.rack.inject_fault("delay", 0, by="5ms")
    assert connection.run_pipeline([("WATCH", *keys), ("UNWATCH",)]) == ["OK", "OK"]
    assert set(connection.run_pipeline([("SET", key, 1) for key in keys])) == {"OK"}
    assert connection.call("DEL", *keys, *keys) == len(keys)


def test_del_with_an_invalid_key_erases_nothing(create_rack):
    connection = Gateway(create_rack(), nodes=1).connect()
    assert connection.call("SET", 0, 1) == "OK"
    assert connection.call("DEL", *range(1000), "k" * 1025).code == "ERR"
    assert connection.call("EXISTS", 0) == 1


@pytest.mark.parametrize("arguments", [[bytes(2 * MEBIBYTE)], range(MAX_KEY_COUNT)],
                         ids=["long", "many"])
def test_exec_aborts_after_an_oversized_watch(create_rack, arguments):
    connection = Gateway(create_rack(), nodes=1).connect()
    transaction = [("MULTI",), ("SET", "a", 1), ("EXEC",)]
    for name, expected in (("WATCH", ()), ("MGET", ["OK"])):
        assert connection.call(name, "a", *arguments).code == "ERR"
        assert connection.run_pipeline(transaction)[-1] == expected


def open_sockets(stack, gateway, count, request):
    sockets = [stack.enter_context(socket.create_connection(split_address(gateway.get_address())))]
    while len(sockets) < count:
        sockets.append(stack.enter_context(socket.create_connection(sockets[0].getpeername())))
    for client in sockets:
        with suppress(ConnectionError):
            client.sendall(request)
    return sockets


@pytest.mark.parametrize("request_bytes", [b"*", b"x" * 16_000], ids=["short", "long"])
def test_small_connections_hold_at_most_half_of_the_buffers(create_rack, request_bytes):
    gateway = Gateway(create_rack(), 'max_buffer_size = "8MiB"', nodes=1)
    connection = gateway.connect()
    with ExitStack() as stack:
        open_sockets(stack, gateway, 600, request_bytes)
        wait_until(lambda: gateway.get_metric("received_bytes_total") >= 600 * len(request_bytes)
                   or gateway.get_metric("dropped_connections_total") > 0)
        wait_until(lambda: gateway.get_metric("buffer_bytes") <= 4 * MEBIBYTE, timeout_s=3)
        assert connection.call("SET", "a", bytes(200_000)) == "OK"


def test_wrong_passwords_delay_no_valid_one_and_time_out(create_rack):
    gateway = Gateway(create_rack(), nodes=1, transport="tcp")
    password, address = gateway.get_password(), gateway.get_address()
    gateway.rack.inject_fault("delay", 0, by="5ms")
    with ExitStack() as stack:
        requests = b"".join(encode_request("AUTH", name, "wrong") for name in range(100))
        sockets = open_sockets(stack, gateway, 300, requests)
        start_time = time.monotonic()
        # With round trips for each wrong password, each valid one would wait for 1.5 s.
        for _ in range(20):
            assert Connection(address).call("AUTH", "acme", password) == "OK"
        wait_until(lambda: gateway.get_metric("dropped_connections_total") == len(sockets))
        assert time.monotonic() - start_time < 20


def test_flag_replaces_the_addresses_of_the_settings_file(create_rack, tmp_path):
    file_path, flag_path = tmp_path / "file.sock", tmp_path / "flag.sock"
    Gateway(create_rack(), listen=f'"{file_path}"', nodes=1, gateway_listen=flag_path)
    assert isinstance(Connection(str(flag_path)).call("PING"), ErrorReply)
    assert not file_path.exists()
