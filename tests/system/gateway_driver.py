"""A minimal Redis client that shows exact replies, and the servers that the gateway's tests use."""

import socket
import subprocess
from contextlib import contextmanager
from dataclasses import dataclass

from rack_driver import wait_until

TIMEOUT_S = 60


@dataclass(frozen=True)
class ErrorReply:
    text: bytes

    @property
    def code(self):
        return self.text.split()[0].decode()


def encode_request(*arguments):
    parts = [item if isinstance(item, bytes) else str(item).encode() for item in arguments]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(part), part)
                                              for part in parts)


def split_address(address):
    host, _, port = address.rpartition(":")
    return host, int(port)


class Connection:
    """A status reply is a str, a bulk string is bytes, and the end of the stream is an EOFError."""

    def __init__(self, address, wrap_socket=lambda plain: plain):
        if address.startswith("/"):
            plain = socket.socket(socket.AF_UNIX)
            plain.settimeout(TIMEOUT_S)
            plain.connect(address)
        else:
            plain = socket.create_connection(split_address(address), TIMEOUT_S)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = wrap_socket(plain)
        self.input = self.socket.makefile("rb")

    def close(self):
        self.input.close()
        self.socket.close()

    def read_reply(self):
        line = self.input.readline()
        if not line:
            raise EOFError
        assert line.endswith(b"\r\n"), line
        kind, text = line[:1], line[1:-2]
        if kind in b"+-":
            return text.decode() if kind == b"+" else ErrorReply(text)
        if kind == b"_":
            return NotImplemented
        number = int(text)
        if kind == b":":
            return number
        if number < 0:
            return None if kind == b"$" else ()
        if kind == b"%":
            return {self.read_reply(): self.read_reply() for _ in range(number)}
        if kind == b"*":
            return [self.read_reply() for _ in range(number)]
        data = self.input.read(number + 2)
        assert kind == b"$" and data[number:] == b"\r\n"
        return data[:number]

    def call(self, *arguments):
        return self.run_pipeline([arguments])[0]

    def run_pipeline(self, commands):
        """Sends everything before it reads a reply, as redis-py does."""
        self.socket.sendall(b"".join(encode_request(*command) for command in commands))
        return [self.read_reply() for _ in commands]

    def read_until_closed(self):
        replies = []
        try:
            while True:
                replies.append(self.read_reply())
        except (EOFError, ConnectionResetError):
            return replies


# How `read_reply` shows these two replies.
NULL_ARRAY, VERSION_3_NULL = (), NotImplemented


class Gateway:
    """The gateways of a rack. `settings` are further lines of the table [gateway]."""

    def __init__(self, rack, settings="", listen='"127.0.0.1:0"', **options):
        self.rack = rack
        config = rack.directory.with_suffix(".toml")
        config.write_text(f"[gateway]\nlisten = {listen}\n{settings}")
        rack.start_nodes(**{"nodes": 2, "config": config, **options})
        self.passwords = {}

    def get_address(self, node=0):
        return self.rack.get_node_status(node)["gateway_address"]

    def create_token(self, tenant):
        return self.rack.run_command("token", "create", tenant=tenant).stdout.decode().strip()

    def get_password(self, tenant="acme"):
        if tenant not in self.passwords:
            self.passwords[tenant] = self.create_token(tenant)
        return self.passwords[tenant]

    def connect(self, tenant="acme", node=0, password=None, **options):
        password = password or self.get_password(tenant)
        connection = Connection(self.get_address(node), **options)
        assert connection.call("AUTH", tenant, password) == "OK"
        return connection

    def get_metric(self, name, node=0):
        return self.rack.get_metrics(node)[f"rackpool_gateway_{name}"]


@contextmanager
def run_redis_server(directory):
    """Yields the path of its socket.

    Debian's redis-server is a link to this program, in a package that only adds a system service.
    """
    path = directory / "redis.sock"
    with subprocess.Popen(["redis-server", "--port", "0", "--unixsocket", path, "--save", ""],
                          executable="/usr/bin/redis-check-rdb", cwd=directory,
                          stdout=subprocess.DEVNULL) as server:
        try:
            def is_listening():
                with socket.socket(socket.AF_UNIX) as probe:
                    return probe.connect_ex(str(path)) == 0

            wait_until(is_listening)
            yield str(path)
        finally:
            server.kill()
