"""Gateway commands that take seconds, because each round trip of their node is delayed."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest

from gateway_driver import Connection, Gateway, encode_request

PLACEHOLDER_TIME_TO_LIVE_S = 10


def start_tcp_gateway(create_rack, settings=""):
    return Gateway(create_rack(), settings, nodes=1, transport="tcp", cache_mode="fast",
                   renew_deadline="30s", lease_duration="60s")


def test_mget_returns_no_value_with_one_written_over_a_second_after_its_expiry(create_rack):
    # The index is so large that the sweep for expired values does not erase "lease" first.
    gateway = Gateway(create_rack(), nodes=2, transport="tcp", pool_size="1GiB",
                      index_capacity=8_000_000, cache_mode="fast")
    writer, reader = gateway.connect(node=0), gateway.connect(node=1)
    keys = [f"key{index}" for index in range(20_000)]
    writer.run_pipeline([("SET", key, 1) for key in keys])
    gateway.rack.inject_fault("delay", 0, by="1ms")
    gateway.rack.inject_fault("delay", 1, by="5ms")
    start_time = time.monotonic()
    assert reader.call("MGET", *keys) == [b"1"] * len(keys)
    # That MGET had two passes. "lease" must outlive the first pass of the next.
    time_to_live_ms = int((time.monotonic() - start_time) * 800)
    for _ in range(2):
        assert writer.call("SET", "clock", 0) == "OK"
        assert writer.call("SET", "lease", 1, "PX", time_to_live_ms) == "OK"
        expiry_time = time.monotonic() + time_to_live_ms / 1000
        with ThreadPoolExecutor() as executor:
            future = executor.submit(reader.call, "MGET", "lease", "clock", *keys)
            # "clock" counts units of 100 ms since the expiry, so it fits the first load.
            while not future.done() and (clock := int((time.monotonic() - expiry_time) * 10)) < 20:
                assert writer.call("SET", "clock", clock) == "OK"
                time.sleep(0.05)
            reply = future.result()
        assert isinstance(reply, list), reply
        assert reply[0] is None or int(reply[1]) <= 10


@pytest.mark.parametrize("delay, options", [("6ms", ("EX", 3600)), ("9ms", ())],
                         ids=["expiring", "lasting"])
def test_uncontended_exec_commits_after_a_long_transfer(create_rack, delay, options):
    gateway = Gateway(create_rack(), nodes=1, transport="tcp", pool_size="1GiB", cache_mode="fast")
    connection = gateway.connect()
    gateway.rack.inject_fault("delay", 0, by=delay)
    commands = [("SET", key, bytes(2**20), *options) for key in range(60)]
    connection.run_pipeline([("MULTI",), *commands])
    assert connection.call("EXEC") == ["OK"] * len(commands)


def test_exec_commits_although_its_second_transfer_is_slower(create_rack):
    gateway = start_tcp_gateway(create_rack)
    connection = gateway.connect()
    gateway.rack.inject_fault("delay", 0, by="10ms")
    commands = [("SET", key, bytes(2**20), "EX", 3600) for key in range(60)]
    connection.run_pipeline([("MULTI",), *commands])
    connection.socket.settimeout(180)
    connection.socket.sendall(encode_request("EXEC"))
    # The first transfer takes over 5 s, and misses the commit timeout of a value that expires.
    time.sleep(7)
    gateway.rack.inject_fault("delay", 0, by="30ms")
    assert connection.read_reply() == ["OK"] * len(commands)


@pytest.mark.cores(2)
def test_wrong_tenant_names_delay_no_valid_authentication(create_rack):
    gateway = start_tcp_gateway(create_rack)
    password, address = gateway.get_password(), gateway.get_address()
    gateway.rack.inject_fault("delay", 0, by="20ms")
    with ExitStack() as stack:
        *wrong_connections, connection = [stack.enter_context(closing(Connection(address)))
                                          for _ in range(400)]
        for index, wrong_connection in enumerate(wrong_connections):
            wrong_connection.socket.sendall(encode_request("AUTH", f"unknown{index}", "wrong"))
        time.sleep(0.2)
        connection.socket.settimeout(2)
        try:
            reply = connection.call("AUTH", "acme", password)
        except (TimeoutError, EOFError, ConnectionError) as error:
            reply = error
    gateway.rack.inject_fault("heal", 0)
    assert reply == "OK", f"the valid AUTH returned {reply!r} within 2 s"


@pytest.mark.cores(2)
def test_watches_outlast_a_busy_event_loop(create_rack):
    gateway = start_tcp_gateway(create_rack, "threads_per_tenant = 1")
    watcher, *readers = [gateway.connect() for _ in range(5)]
    assert watcher.call("WATCH", *(f"watched{index}" for index in range(20_000))) == "OK"
    gateway.rack.inject_fault("delay", 0, by="2ms")
    request = encode_request("EXISTS", *range(10_000))
    deadline = time.monotonic() + PLACEHOLDER_TIME_TO_LIVE_S + 2
    for reader in readers:
        reader.socket.sendall(request)
    while time.monotonic() < deadline:
        readers.append(reader := readers.pop(0))
        reader.read_reply()
        reader.socket.sendall(request)
    gateway.rack.inject_fault("heal", 0)
    reply = watcher.run_pipeline([("MULTI",), ("PING",), ("EXEC",)])[-1]
    assert reply == ["PONG"], f"EXEC returned {reply!r} although no watched key changed"


def test_watch_outlasts_slow_commands_of_its_tenant(create_rack):
    gateway = start_tcp_gateway(create_rack, "threads_per_tenant = 1")
    watcher, other = gateway.connect(), gateway.connect()
    assert watcher.call("WATCH", "a") == "OK"
    gateway.rack.inject_fault("delay", 0, by="20ms")
    start_time = time.monotonic()
    # Each 256 keys take several round trips, so the WATCH exceeds the time to live.
    assert other.call("WATCH", *range(20_000)) == "OK"
    assert time.monotonic() - start_time > PLACEHOLDER_TIME_TO_LIVE_S
    gateway.rack.inject_fault("heal", 0)
    assert watcher.run_pipeline([("MULTI",), ("SET", "b", 1), ("EXEC",)])[-1] == ["OK"]
