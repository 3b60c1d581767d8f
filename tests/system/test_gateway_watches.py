"""WATCH of a key that is absent."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateway_driver import Connection, Gateway
from rack_driver import EXIT_NOT_FOUND, wait_until

PLACEHOLDER_TIME_TO_LIVE_S = 10


@pytest.fixture(name="gateway")
def start_gateway(create_rack) -> Gateway:
    return Gateway(create_rack())


def try_commit(connection: Connection) -> bool:
    reply = connection.run_pipeline([("MULTI",), ("SET", "b", 1), ("EXEC",)])[-1]
    assert reply == ["OK"] or not isinstance(reply, list)
    assert not hasattr(reply, "code"), reply
    return reply == ["OK"]


@pytest.mark.parametrize("options", [{}, {"transport": "tcp"}, {"devices": 3}],
                         ids=["file", "tcp", "devices"])
def test_watch_notices_an_absent_key_that_is_inserted_and_erased(create_rack, options):
    gateway = Gateway(create_rack(), **options)
    watcher, writer = gateway.connect(), gateway.connect(node=1)
    for commands in ([("SET", "a", 1), ("DEL", "a")],
                     [("SETNX", "a", 1), ("PEXPIRE", "a", 0)],
                     [("INCR", "a"), ("DEL", "a", "c")],
                     [("MSET", "a", 1, "c", 1), ("DEL", "a", "c")],
                     [("MULTI",), ("SET", "a", 1), ("DEL", "a"), ("EXEC",)],
                     [("SET", "a", 1, "PX", 1)],
                     [("SET", "a", 1, "PXAT", 1)],
                     [("SET", "a", 1, "NX", "GET", "EXAT", 1)],
                     [("MULTI",), ("SET", "a", 1, "PXAT", 1), ("GET", "c"), ("EXEC",)],
                     [("SET", "a", 1), ("DEL", "a"), ("WATCH", "a")]):
        assert watcher.run_pipeline([("WATCH", "a"), ("EXISTS", "a")]) == ["OK", 0]
        writer.run_pipeline(commands)
        wait_until(lambda: writer.call("EXISTS", "a") == 0)
        assert not try_commit(watcher), commands
        assert writer.call("EXISTS", "b") == 0
    assert try_commit(writer)


def test_watch_notices_the_library_after_index_growth(create_rack):
    gateway = Gateway(create_rack(), pool_size="64MiB", index_capacity=1000)
    rack = gateway.rack
    first, second = gateway.connect(), gateway.connect(node=1)
    assert first.call("WATCH", "a") == second.call("WATCH", "a") == "OK"
    rack.run_command("resize", index_capacity=16_000)
    assert try_commit(first)
    rack.put_value("a", b"1", tenant="acme")
    rack.run_command("erase", "a", tenant="acme")
    assert not try_commit(second)
    rack.run_command("check")


def test_watched_key_stays_absent_and_only_its_writes_abort(gateway, create_rack, tmp_path):
    rack = gateway.rack
    other, watcher = gateway.connect(node=1), gateway.connect()
    assert other.call("WATCH", "a") == watcher.call("WATCH", "a") == "OK"
    assert other.run_pipeline([
        ("UNWATCH",), ("GET", "a"), ("MGET", "a", "c"), ("EXISTS", "a"), ("TTL", "a"), ("DEL", "a"),
        ("DEL", "a", "c"), ("EXPIRE", "a", 1), ("SET", "a", 1, "XX"), ("WATCH", "a"),
    ]) == ["OK", None, [None, None], 0, -2, 0, 0, 0, None, "OK"]
    assert try_commit(other)
    other.run_pipeline([command for index in range(2000)
                        for command in (("SET", index, 1), ("DEL", index))])
    cursor, keys = None, []
    while cursor != b"0":
        cursor, page = other.call("SCAN", cursor or 0)
        keys += page
    assert keys == [b"b"]
    rack.expect_error(EXIT_NOT_FOUND, "", "get", "a", tenant="acme")
    rack.run_command("export", tmp_path / "backup", tenant="acme")
    copy = create_rack().start_nodes(1, "64MiB")
    copy.run_command("import", tmp_path / "backup")
    assert copy.run_command("list", tenant="acme").stdout.split() == [b"b"]
    assert try_commit(watcher)


def test_watch_takes_a_key_of_the_quota_until_its_last_watcher_ends(create_rack):
    gateway = Gateway(create_rack(), nodes=1)
    gateway.rack.run_command("quota", tenant="acme", keys=2)
    writer = gateway.connect()
    assert writer.call("SET", "b", 0) == "OK"
    for commands in ([("UNWATCH",)], [("MULTI",), ("DISCARD",)], [("MULTI",), ("EXEC",)],
                     [("MULTI",), ("EXEC", "extra")], [("AUTH", gateway.get_password("default"))],
                     []):
        watchers = [gateway.connect(), gateway.connect()]
        for watcher in watchers:
            assert watcher.call("WATCH", "a") == "OK"
            assert writer.call("WATCH", "c").code == "OOM"
            assert not try_commit(writer)
        for watcher in watchers:
            watcher.run_pipeline(commands) if commands else watcher.close()
        wait_until(lambda: writer.call("SET", "c", 1) == "OK")
        assert writer.call("DEL", "c") == 1


def fill_quota_with_watches(gateway: Gateway, key_count: int) -> Connection:
    """Returns the watcher, a client of node 0."""
    gateway.rack.run_command("quota", tenant="acme", keys=key_count)
    watcher = gateway.connect()
    assert watcher.call("WATCH", *range(key_count)) == "OK"
    assert watcher.call("SET", "b", 1).code == "OOM"
    return watcher


def test_watches_of_a_killed_gateway_free_the_quota(gateway):
    watcher, writer = fill_quota_with_watches(gateway, 50), gateway.connect(node=1)
    gateway.rack.inject_fault("kill", 0)
    watcher.close()
    wait_until(lambda: writer.call("WATCH", *range(50, 100)) == "OK",
               timeout_s=3 * PLACEHOLDER_TIME_TO_LIVE_S)


def test_gateway_releases_its_watches_before_its_node_leaves(gateway):
    other = gateway.connect(node=1)
    watcher = fill_quota_with_watches(gateway, 5)
    assert other.call("WATCH", 0) == "OK"
    gateway.rack.run_command("leave", node=0)
    watcher.close()
    wait_until(lambda: other.call("SET", "b", 0) == "OK", timeout_s=PLACEHOLDER_TIME_TO_LIVE_S / 2)
    assert try_commit(other)


def test_open_watches_outlast_the_time_to_live_at_a_full_quota_and_in_a_failover(create_rack):
    gateway = Gateway(create_rack(), devices=3)
    watchers = [gateway.connect(node=index % 2) for index in range(10)]
    assert watchers[0].call("SET", "b", 0) == "OK"
    for index, watcher in enumerate(watchers):
        assert watcher.call("WATCH", "a", *(f"{index}:{key}" for key in range(60))) == "OK"
    gateway.rack.run_command("quota", tenant="acme", keys=602)
    time.sleep(PLACEHOLDER_TIME_TO_LIVE_S / 2)
    gateway.rack.run_command("fault", "kill", device=0)
    time.sleep(PLACEHOLDER_TIME_TO_LIVE_S)
    gateway.rack.run_command("quota", tenant="acme", keys=1000)
    assert watchers[0].run_pipeline([("SET", "0:0", 1), ("DEL", "0:0")]) == ["OK", 1]
    assert [try_commit(watcher) for watcher in watchers] == [False] + [True] * 9


def test_expired_watch_aborts_although_its_key_is_watched_again(gateway):
    watcher, other = gateway.connect(), gateway.connect(node=1)
    assert watcher.call("WATCH", "a") == "OK"
    gateway.rack.inject_fault("pause", 0)
    time.sleep(PLACEHOLDER_TIME_TO_LIVE_S + 2)
    assert other.call("WATCH", "a") == "OK"
    gateway.rack.inject_fault("resume", 0)
    wait_until(lambda: watcher.call("SET", "c", 1) == "OK")
    assert not try_commit(watcher)
    assert try_commit(other)


def test_watch_that_a_change_of_tenant_has_ended_aborts(gateway):
    watcher, writer = gateway.connect(), gateway.connect(node=1)
    assert watcher.call("WATCH", "a") == "OK"
    for tenant in ("other", "acme"):
        assert watcher.call("AUTH", tenant, gateway.get_password(tenant)) == "OK"
    assert writer.call("SET", "a", 1) == "OK"
    assert not try_commit(watcher)
    assert try_commit(watcher)


def test_updates_that_a_short_lived_key_guards_are_all_counted(gateway):
    """Each thread adds 1 to `b`, either while it holds the key `lock` or while that is absent."""
    increment_count = 200
    barrier = threading.Barrier(4)

    def increment_under_lock(connection: Connection) -> bool:
        if connection.call("SETNX", "lock", 1) == 0:
            return False
        connection.call("SET", "b", int(connection.call("GET", "b") or 0) + 1)
        return connection.call("DEL", "lock") == 1

    def increment_under_watch(connection: Connection) -> bool:
        status, is_locked, value = connection.run_pipeline(
            [("WATCH", "lock"), ("EXISTS", "lock"), ("GET", "b")])
        assert status == "OK"
        if is_locked:
            return connection.call("UNWATCH") != "OK"
        return isinstance(connection.run_pipeline([
            ("MULTI",), ("SET", "b", int(value or 0) + 1), ("SET", "lock", 1), ("DEL", "lock"),
            ("EXEC",)])[-1], list)

    def run_increments(connection: Connection, increment) -> None:
        barrier.wait()
        for _ in range(increment_count):
            wait_until(lambda: increment(connection), timeout_s=120, interval_s=0)

    jobs = [(gateway.connect(node=node), increment) for node in (0, 1)
            for increment in (increment_under_lock, increment_under_watch)]
    with ThreadPoolExecutor(len(jobs)) as pool:
        for future in [pool.submit(run_increments, *job) for job in jobs]:
            future.result()
    assert int(gateway.connect().call("GET", "b")) == len(jobs) * increment_count
