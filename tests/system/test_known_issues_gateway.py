"""Open defects of the gateway. Each delay is injected, so a slow machine only widens the margin."""

import time
from contextlib import ExitStack, closing

import pytest

from expected_failures import expect_promise, mark_known_issue
from gateway_driver import Connection, ErrorReply, Gateway, encode_request

pytestmark = pytest.mark.cores(2)

PLACEHOLDER_TIME_TO_LIVE_S = 10


def start_tcp_gateway(create_rack, settings=""):
    return Gateway(create_rack(), settings, nodes=1, transport="tcp", cache_mode="fast",
                   renew_deadline="30s", lease_duration="60s")


@mark_known_issue("The first AUTH of each connection reads its tenant's tokens in turn.")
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
    expect_promise(reply == "OK", f"the valid AUTH returned {reply!r} within 2 s")


@mark_known_issue("An event loop renews only 256 placeholders after each turn of its commands.")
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
    expect_promise(reply == ["PONG"], f"EXEC returned {reply!r} although no watched key changed")


@mark_known_issue("The lowest bit of a cursor means that an earlier call has found damage.")
def test_scan_with_an_invented_cursor_reports_no_damage(create_rack):
    connection = Gateway(create_rack(), nodes=1).connect()
    assert connection.call("SCAN", 2**40) == [b"0", []]
    reply = connection.call("SCAN", 2**40 + 1)
    expect_promise(not isinstance(reply, ErrorReply) or reply.code != "CORRUPT",
                   f"SCAN returned {reply!r} in an intact pool")
