"""The gateway's tokens, tenants, limits and settings. Another file compares it with Redis."""

import hashlib
import json
import socket
import time

import pytest

from gateway_driver import VERSION_3_NULL, Connection, ErrorReply, Gateway, encode_request
from rack_driver import EXIT_NOT_FOUND, EXIT_OTHER, EXIT_USAGE, wait_until

MEBIBYTE = 2**20
NO_AUTHENTICATION = ErrorReply(b"NOAUTH Authentication required.")


@pytest.fixture(name="gateway")
def start_gateway(create_rack):
    return Gateway(create_rack())


def is_revoked(connection):
    try:
        connection.socket.sendall(encode_request("SET", "a", "after"))
    except ConnectionError:
        return True
    return connection.read_until_closed() in ([], [ErrorReply(b"NOAUTH the token was revoked")])


def run_transaction(connection, commands):
    return connection.run_pipeline([("MULTI",), *commands, ("EXEC",)])[-1]


def test_gateway_is_off_by_default(make_rack):
    rack = make_rack(nodes=1)
    assert rack.get_node_status(0)["gateway_address"] is None
    assert not any("gateway" in name for name in rack.get_metrics())


@pytest.mark.parametrize("settings, exit_code, message", [
    ('listen = "6379"', EXIT_USAGE, "neither HOST:PORT nor the absolute path"),
    ('key_file = "key"', EXIT_USAGE, "both gateway.certificate_file and gateway.key_file"),
    ("max_connections = 1", EXIT_USAGE, "gateway.max_connections must be at least 2"),
    ('listen = "127.0.0.1:0"\nkey_file = "none"\ncertificate_file = "none"', EXIT_OTHER,
     "cannot load gateway.certificate_file")])
def test_bad_settings_are_refused(create_rack, tmp_path, settings, exit_code, message):
    (tmp_path / "settings.toml").write_text(f"[gateway]\n{settings}\n")
    create_rack().expect_error(exit_code, message, "up", config=tmp_path / "settings.toml",
                               pool_size="64MiB")


def test_only_a_tenants_own_token_authenticates(gateway):
    password, other_password = gateway.get_password(), gateway.get_password("default")
    connection = Connection(gateway.get_address(1))
    assert connection.run_pipeline([("GET", "a"), ("SET", "a", 1), ("SCAN", 0), ("INFO",),
                                    ("MULTI",), ("PING",)]) == [NO_AUTHENTICATION] * 6
    assert connection.call("HELLO", 3).code == "NOAUTH"
    wrong_credentials = [("acme", other_password), (password,), ("acme", ""), ("", password),
                         ("\0tokens", password), ("t" * 300, password),
                         ("acme", hashlib.sha256(password.encode()).digest())]
    for credentials in wrong_credentials:
        assert connection.call("AUTH", *credentials).code == "WRONGPASS"
    assert gateway.get_metric("failed_authentications_total", 1) == len(wrong_credentials)
    assert connection.call("GET", "a") == NO_AUTHENTICATION
    replies = connection.run_pipeline([("HELLO", 3, "AUTH", "acme", password), ("GET", "a")])
    assert replies[0][b"proto"] == 3 and replies[1] is VERSION_3_NULL


def test_tenants_see_their_own_values_as_the_commands_do(gateway):
    rack = gateway.rack
    rack.put_value("a", b"from the command", tenant="acme")
    connection = gateway.connect(node=1)
    assert connection.run_pipeline([
        ("GET", "a"), ("SET", "b", "acme"), ("AUTH", gateway.get_password("default")),
        ("MGET", "a", "b"), ("SET", "b", "default"), ("AUTH", "acme", "wrong"), ("GET", "b"),
        ("AUTH", "acme", gateway.get_password()), ("GET", "b"),
    ])[::2] == [b"from the command", "OK", "OK", b"default", b"acme"]
    assert (rack.get_value("b"), rack.get_value("b", tenant="acme")) == (b"default", b"acme")
    assert connection.call("MGET", "acme", "\0tokens", "default") == [None] * 3
    tenants = json.loads(rack.run_command("tenants", "--json").stdout)
    assert {entry["tenant"]: entry["key_count"] for entry in tenants} == {"acme": 2, "default": 1}


def test_backup_has_only_the_hash_of_a_token_and_restores_it(gateway, create_rack):
    rack, password = gateway.rack, gateway.get_password()
    backup = rack.run_command("export", "--all-tenants", "-").stdout
    assert hashlib.sha256(password.encode()).digest() in backup
    assert password.encode() not in backup and bytes.fromhex(password) not in backup
    new_gateway = Gateway(create_rack())
    new_gateway.rack.run_command("import", "--all-tenants", "-", input=backup)
    assert new_gateway.connect(password=password).call("PING") == "PONG"
    assert password not in rack.read_all_logs() + new_gateway.rack.read_all_logs()


def test_revocation_ends_the_connections_of_that_token(gateway):
    rack = gateway.rack
    old_connections = [gateway.connect(node=node) for node in (0, 1)]
    assert old_connections[1].run_pipeline([("MULTI",), ("SET", "a", 1)]) == ["OK", "QUEUED"]
    new_password = gateway.create_token("acme")
    new_connection = gateway.connect(password=new_password)
    other_connection = gateway.connect("other")
    token_ids = rack.run_command("token", "list", tenant="acme").stdout.decode().split()
    assert token_ids == [hashlib.sha256(password.encode()).hexdigest()[:12]
                         for password in (gateway.get_password(), new_password)]
    rack.expect_error(EXIT_NOT_FOUND, "no token", "token", "revoke", token_ids[0], tenant="other")

    rack.run_command("token", "revoke", token_ids[0], tenant="acme")
    assert all(map(is_revoked, old_connections))
    assert new_connection.call("GET", "a") is None
    assert new_connection.call("AUTH", "acme", gateway.get_password()).code == "WRONGPASS"
    rack.run_command("token", "revoke", tenant="acme")
    # An idle connection is closed too.
    assert new_connection.read_until_closed() == [ErrorReply(b"NOAUTH the token was revoked")]
    assert other_connection.call("SET", "a", 1) == "OK"
    rack.expect_error(EXIT_NOT_FOUND, "no token", "token", "revoke", tenant="acme")


def test_values_expire_on_every_node(gateway):
    writer, reader = gateway.connect(), gateway.connect(node=1)
    start_time = time.monotonic()
    replies = writer.run_pipeline([("SET", "a", 1, "PX", 60_000), ("INCR", "a"), ("PTTL", "a")])
    assert replies[1] == 2 and replies[2] > 0
    writer.run_pipeline([("SET", "a", 1, "PX", 300), ("SET", "b", 1, "PX", 60_000),
                         ("PERSIST", "b"), ("SET", "c", 1), ("PEXPIRE", "c", 300)])
    wait_until(lambda: reader.call("MGET", "a", "b", "c") == [None, b"1", None])
    assert time.monotonic() - start_time >= 0.3
    assert writer.run_pipeline([("TTL", "a"), ("TTL", "b"), ("SETNX", "c", 2)]) == [-2, -1, 1]


def test_atomic_write_beyond_64_keys_executes_nothing(gateway):
    connection = gateway.connect()
    pairs = [item for index in range(65) for item in (index, "x")]
    assert b"may access 64 keys" in connection.call("MSET", *pairs).text
    writes = [("SET", index, "x") for index in range(65)]
    assert b"may access 64 keys" in run_transaction(connection, writes).text
    assert run_transaction(connection, [writes[0], ("GET", "")]).code == "ERR"
    assert connection.call("EXISTS", *range(65)) == 0
    assert connection.call("MSET", *pairs[:128]) == "OK"
    reads = [("GET", index) for index in range(1000)]
    assert run_transaction(connection, reads) == [b"x"] * 64 + [None] * 936
    assert connection.call("DEL", *range(1000)) == 64


def test_oversized_input_is_refused_before_it_arrives(gateway):
    connection = gateway.connect()
    connection.socket.sendall(b"*5\r\n$3\r\nSET\r\n$1\r\na\r\n$3000000\r\n")
    assert b"is 3000000, but the limit is 1048576" in connection.read_reply().text
    connection.socket.sendall(b"SET b 1\r\n".ljust(3_000_000) + b"\r\n$2\r\nEX\r\n$1\r\n9\r\n")
    replies = connection.run_pipeline([
        ("SET", "k" * 1025, 1), ("GET", ""), ("MGET", *["a"] * 70_000),
        ("SET", "a", bytes(MEBIBYTE)), ("MGET", *["a"] * 66), ("EXISTS", "a", "b")])
    assert [reply.text.decode()[4:] for reply in replies if isinstance(reply, ErrorReply)] == [
        "the key has 1025 bytes, but must have from 1 to 1024",
        "the key has 0 bytes, but must have from 1 to 1024",
        "the number of arguments is 70001, but the limit is 65536",
        "the values of the reply exceed 68157440 bytes"]
    assert replies[-1] == 1
    stranger = Connection(gateway.get_address())
    stranger.socket.sendall(b"*2\r\n$4\r\nAUTH\r\n$100000\r\n")
    assert [reply.code for reply in stranger.read_until_closed()] == ["ERR"]


def test_slow_input_times_out_but_an_idle_connection_stays(gateway):
    idle, slow = gateway.connect(), gateway.connect()
    stranger = Connection(gateway.get_address())
    slow.socket.sendall(b"*2\r\n$3\r\nGET\r\n$100\r\nabc")
    assert b"timeout in an incomplete request" in slow.read_until_closed()[0].text
    assert b"did not authenticate" in stranger.read_until_closed()[0].text
    assert idle.call("PING") == "PONG"
    assert gateway.get_metric("dropped_connections_total") == 2


def test_pipeline_that_exceeds_the_socket_buffers_completes(gateway):
    connection = gateway.connect()
    key, value = "k" * 1000, b"v" * 1000
    connection.call("SET", key, value)
    connection.socket.sendall(encode_request("GET", key) * 20_000)
    connection.socket.shutdown(socket.SHUT_WR)
    assert connection.read_until_closed() == [value] * 20_000


def test_one_tenant_gets_half_of_the_connections(create_rack):
    gateway = Gateway(create_rack(), "max_connections = 8", nodes=1)
    connections = [gateway.connect() for _ in range(4)]
    refused = Connection(gateway.get_address())
    refused.socket.sendall(encode_request("AUTH", "acme", gateway.get_password()))
    assert refused.read_until_closed() == [ErrorReply(b"ERR max number of clients reached")]
    assert gateway.connect("other").call("PING") == "PONG"
    connections.pop().close()
    wait_until(lambda: gateway.get_metric("connections") == 3)
    assert gateway.connect().call("PING") == "PONG"


def test_tenant_that_reads_no_replies_loses_only_its_own_connections(create_rack):
    gateway = Gateway(create_rack(), 'max_buffer_size = "16MiB"', nodes=1)
    bystander, other = gateway.connect(), gateway.connect("other")
    value = bytes(MEBIBYTE)
    assert bystander.call("SET", "a", value) == other.call("SET", "a", value) == "OK"
    wait_until(lambda: gateway.get_metric("buffer_bytes") < MEBIBYTE)
    assert bystander.call("MGET", *["a"] * 20).code == "OOM"
    wait_until(lambda: gateway.get_metric("buffer_bytes") < MEBIBYTE)
    greedy_connections = [gateway.connect() for _ in range(30)]
    for connection in greedy_connections:
        connection.socket.sendall(encode_request("GET", "a") * 500)
    wait_until(lambda: gateway.get_metric("dropped_connections_total") > 0)
    wait_until(lambda: gateway.get_metric("buffer_bytes") <= 8 * MEBIBYTE)
    assert (other.call("GET", "a"), bystander.call("PING")) == (value, "PONG")


def test_tenant_at_its_quota_can_erase_several_keys(create_rack):
    gateway = Gateway(create_rack(), nodes=1, pool_size="64MiB", tenant_quota_percent=25)
    connection = gateway.connect()
    replies = connection.run_pipeline([("SET", index, bytes(200_000)) for index in range(120)])
    assert replies[:20] == ["OK"] * 20 and replies[-1].code == "OOM"
    assert gateway.connect("other").call("SET", "a", bytes(200_000)) == "OK"
    assert connection.call("DEL", *range(20)) == 20


def test_thread_of_a_tenant_without_connections_ends(gateway):
    for _ in range(2):
        connection = gateway.connect()
        assert connection.call("INCR", "a") > 0 and gateway.get_metric("threads") == 1
        connection.close()
        wait_until(lambda: gateway.get_metric("threads") == 0, interval_s=0.5)
    assert gateway.get_metric("buffer_bytes") == 0


@pytest.mark.parametrize("initial_commands, commands", [
    ([], [("SET", "a", 1), ("DEL", "a"), ("SET", "a", 1)]),
    ([("SET", "a", 1)], [("DEL", "a"), ("SET", "a", 1)]),
])
def test_exec_compares_the_watched_version_at_its_commit(gateway, initial_commands, commands):
    watcher, writer = gateway.connect(), gateway.connect(node=1)
    watcher.run_pipeline([*initial_commands, ("WATCH", "a")])
    writer.run_pipeline(commands)
    run_transaction(watcher, [("SET", "b", 1)])
    assert writer.call("EXISTS", "b") == 0


def test_scan_with_an_invented_cursor_reports_no_damage(create_rack):
    connection = Gateway(create_rack(), nodes=1).connect()
    assert connection.call("SCAN", 2**40) == [b"0", []]
    reply = connection.call("SCAN", 2**40 + 1)
    assert reply == [b"0", []]
    cursor = 1
    while cursor != b"0":
        cursor, keys = connection.call("SCAN", cursor)
        assert keys == []
