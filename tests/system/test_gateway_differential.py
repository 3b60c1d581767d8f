"""The gateway's replies equal those of a Redis server, for generated sequences of commands."""

import os
import random

import pytest

from gateway_driver import Connection, Gateway, encode_request, run_redis_server

SEED = os.environ.get("RACKPOOL_TEST_SEED", "0")
KEYS = [b"a", b"b", b"c", b"ab", b"a*b", b"\x00\r\n\xff", b"k" * 1024]
NUMBERS = [0, 1, -1, 7, 2**63 - 1, -2**63, 2**63, "007", "+1", "-0", " 1", "1 ", "", "x", "1.5",
           "-2.25e2", "1e400", "1e5000", "inf", "nan", "0x10"]
# Any two valid times are equal or days apart, and an equal one is never compared by GT or LT.
DAY_S = 86_400
UNIX_TIME_S = 4_000_000_000
BAD_TIMES = [0, -1, -2**63, 2**63 - 1, "x", "", "1.5"]
PATTERNS = [b"*", b"a*", b"?", b"*b", b"[ab]", b"[^a]*", b"a\\*b", b"[a-b]?", b"[c-a]", b"[a",
            b"a\\", b"*\xff", b"k*k*k", b"[]", b"[\\a]", b"", b"a**", b"[a-", b"[^"]


class CommandGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.day_count = 0

    def choose_key(self):
        return self.random.choice(KEYS)

    def choose_keys(self):
        return [self.choose_key() for _ in range(self.random.randint(1, 4))]

    def choose_value(self):
        if self.random.random() < 0.6:
            return self.random.choice(NUMBERS)
        return self.random.randbytes(self.random.choice([1, 9, 10, 100, 4096, 4097, 20_000]))

    def choose_time(self, unit):
        """`unit` is that of SET's option. No value expires during the test, except at once."""
        if self.random.random() < 0.2:
            return self.random.choice(BAD_TIMES[:3] + BAD_TIMES[4:] if unit == "pxat"
                                      else BAD_TIMES + ([1] if unit == "exat" else []))
        self.day_count = (self.day_count + 1237) % 20_011
        time_s = (self.day_count + 1) * DAY_S + (UNIX_TIME_S if unit.endswith("at") else 0)
        return time_s * (1000 if unit.startswith("p") else 1)

    def make_set(self):
        options = []
        for word in self.random.choices(["NX", "xx", "GET", "KEEPTTL", "ex", "px", "exat", "pxat",
                                         "bad"], k=self.random.choice([0, 0, 0, 1, 1, 2, 3])):
            options += [word, self.choose_time(word)] if word[1] == "x" != word[0] else [word]
        return ["SET", self.choose_key(), self.choose_value(), *options]

    def make_expire(self):
        name, unit = self.random.choice([("EXPIRE", "ex"), ("PEXPIRE", "px"), ("expireat", "exat"),
                                         ("pexpireat", "pxat")])
        options = self.random.choices(["NX", "XX", "gt", "LT", "bad"],
                                      k=self.random.choice([0, 0, 1, 1, 2]))
        return [name, self.choose_key(), self.choose_time(unit), *options]

    def make_command(self):
        choose = self.random.choice
        key = self.choose_key()
        command = self.random.choices(*zip(*[
            (self.make_set, 25), (self.make_expire, 8), (lambda: [choose(["GET", "get"]), key], 25),
            (lambda: [choose(["TTL", "PTTL", "PERSIST", "INCR", "DECR"]), key], 12),
            (lambda: [choose(["INCRBY", "DECRBY", "INCRBYFLOAT"]), key, choose(NUMBERS)], 8),
            (lambda: [choose(["MGET", "DEL", "UNLINK", "EXISTS"]), *self.choose_keys()], 12),
            (lambda: ["MSET", *(item for name in self.choose_keys()
                                for item in (name, self.choose_value()))], 4),
            (lambda: ["SETNX", key, self.choose_value()], 2),
            (lambda: ["SETEX", key, self.choose_time("ex"), self.choose_value()], 1),
            (lambda: ["PSETEX", key, self.choose_time("px"), self.choose_value()], 1),
            (lambda: choose([["PING"], ["PING", key], ["ECHO", key], ["SELECT", 0], ["SELECT", "x"],
                             ["SELECT", 99], ["UNWATCH"], [b"no\r\nsuch", key, "x"]]), 3),
            (lambda: [choose(["MULTI", "EXEC", "EXEC", "MULTI", "EXEC", "DISCARD"])], 12),
        ]))[0]()
        if self.random.random() < 0.03:
            return command[:-1] or ["PING"]
        return command + ["extra"] if self.random.random() < 0.02 else command


def round_times(command, reply, queue):
    """The two servers execute a command at slightly different times."""
    name = command[0] if isinstance(command[0], str) else ""
    if reply == "QUEUED":
        queue.append(command)
    elif name == "MULTI" and reply == "OK":
        queue.clear()
    elif name == "EXEC" and isinstance(reply, list):
        return [round_times(*pair, []) for pair in zip(queue, reply, strict=True)]
    elif name in ("TTL", "PTTL") and isinstance(reply, int) and reply > 0:
        return pytest.approx(reply, abs=600 if name == "TTL" else 600_000)
    return reply


@pytest.fixture(name="servers")
def start_servers(create_rack, tmp_path):
    gateway = Gateway(create_rack(), nodes=1)
    with run_redis_server(tmp_path) as path:
        yield gateway.connect, lambda: Connection(path)


def scan_keys(connection, *options):
    keys, cursor = [], 0
    while cursor != b"0":
        cursor, page = connection.call("SCAN", cursor, *options)
        keys += page
    return sorted(keys)


@pytest.mark.parametrize("protocol_version", [2, 3])
def test_generated_pipelines_get_the_replies_of_redis(servers, protocol_version):
    actual, expected = (connect() for connect in servers)
    for connection in (actual, expected):
        connection.call("HELLO", protocol_version)
    generator = CommandGenerator(f"{SEED}/{protocol_version}")
    queue = []
    for _ in range(300):
        commands = [generator.make_command() for _ in range(generator.random.choice([1, 5, 60]))]
        replies = zip(commands, actual.run_pipeline(commands), expected.run_pipeline(commands))
        for index, (command, actual_reply, expected_reply) in enumerate(replies):
            assert actual_reply == round_times(command, expected_reply, queue), (
                repr(commands[:index + 1])[-3000:])


def test_watches_of_two_connections_behave_as_in_redis(servers):
    pairs = [[connect() for connect in servers] for _ in range(2)]
    generator = random.Random(SEED)
    for index in range(3000):
        key = generator.choice(["a", "b", "c"])
        command = generator.choice([["WATCH", key], ["SET", key, index], ["INCR", key],
                                    ["DEL", key], ["DEL", key], ["GET", key], ["MULTI"], ["EXEC"],
                                    ["EXEC"], ["UNWATCH"]])
        actual, expected = generator.choice(pairs)
        assert actual.call(*command) == expected.call(*command), (index, command)


@pytest.mark.parametrize("setup", [("DEL", "a"), ("SET", "a", 1), ("SET", "a", 1, "EX", 1000)],
                         ids=["absent", "persistent", "expiring"])
def test_commands_abort_the_same_watches_as_in_redis(servers, setup):
    pairs = [(connect(), connect()) for connect in servers]
    commands = [("SET", "a", 1, *condition, *expiry)
                for condition in ((), ("NX",), ("XX",), ("GET",))
                for expiry in ((), ("KEEPTTL",), ("EX", 1000), ("PXAT", 1), ("EXAT", 1))]
    commands += [(name, "a", time, *condition)
                 for name in ("EXPIRE", "PEXPIREAT") for time in (-1, 0, 2000)
                 for condition in ((), ("NX",), ("XX",), ("GT",), ("LT",))]
    commands += [(name, "a") for name in ("GET", "DEL", "UNLINK", "PERSIST", "TTL", "INCR")]
    commands += [(name, "a", 0) for name in ("SETNX", "MSET", "DEL", "INCRBY", "INCRBYFLOAT")]
    for command in commands:
        for pipeline in ([command], [("MULTI",), command, ("GET", "b"), ("EXEC",)]):
            replies = []
            for watcher, writer in pairs:
                watcher.run_pipeline([setup, ("WATCH", "a")])
                writer.run_pipeline(pipeline)
                replies.append(watcher.run_pipeline([("MULTI",), ("EXEC",)]))
            assert replies[0] == replies[1], pipeline


def test_scan_selects_the_keys_that_redis_does(servers):
    actual, expected = (connect() for connect in servers)
    for connection in (actual, expected):
        connection.run_pipeline([("SET", key, 1) for key in KEYS + list(range(3000))])
    for options in [[], ["COUNT", 1], ["TYPE", "string"], ["TYPE", "list"], ["MATCH", "1?3*"],
                    *(["count", 5000, "match", pattern] for pattern in PATTERNS)]:
        assert scan_keys(actual, *options) == scan_keys(expected, *options), options
    for arguments in (["x"], [0, "COUNT", 0], [0, "COUNT", "x"], [0, "MATCH"], [0, "bad", 1]):
        assert actual.call("SCAN", *arguments) == expected.call("SCAN", *arguments)


def test_inline_and_malformed_requests_get_the_replies_of_redis(servers):
    for request in [b"PING\r\n", b"\r\n\n  echo  a\n", b'ECHO "a b\\x41\\n\\q\\x4"\r\n',
                    b"ECHO 'it\\'s \\n'\r\n", b'ECHO a"b c"\r\n', b'ECHO ""\r\n', b'ECHO "a\r\n',
                    b'ECHO "a"b\r\n', b"MSET i 1 j 2\r\nMGET i j\r\nDEL i j\r\n", b"*0\r\n*-1\r\n",
                    b"*x\r\n", b"*01\r\n", b"*3000000000\r\n", b"*1\r\n+a\r\n", b"*1\r\n$-1\r\n",
                    b"*1\r\n$x\r\n", b"*1\r\n$600000000\r\n"]:
        replies = []
        for connect in servers:
            connection = connect()
            connection.socket.sendall(request + encode_request("QUIT"))
            replies.append(connection.read_until_closed())
        assert replies[0] == replies[1], request
