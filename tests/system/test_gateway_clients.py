"""Unmodified Redis clients work with the gateway, over TCP, a Unix socket and TLS."""

import json
import os
import shutil
import ssl
import subprocess
from pathlib import Path

import pytest
import redis

from gateway_driver import Connection, Gateway, split_address
from rack_driver import EXIT_OTHER


@pytest.fixture(name="gateway")
def start_gateway(create_rack):
    return Gateway(create_rack(), nodes=1)


def run_program(*arguments, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=100,
                            **options)
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout


def list_client_flags(gateway):
    host, port = split_address(gateway.get_address())
    return ["-h", host, "-p", port, "--user", "acme", "-a", gateway.get_password()]


def create_certificate(directory, name):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                    "ec_paramgen_curve:P-256", "-nodes", "-subj", f"/CN={name}", "-addext",
                    "subjectAltName=IP:127.0.0.1", "-keyout", directory / f"{name}.key",
                    "-out", directory / f"{name}.crt"], check=True, capture_output=True)
    return directory / f"{name}.crt", directory / f"{name}.key"


def test_redis_cli(gateway):
    cli = ["redis-cli", "--no-auth-warning", *list_client_flags(gateway)]
    assert run_program(*cli, "set", "a", "1") == "OK\n"
    assert run_program(*cli, "-3", "mget", "a", "b") == "1\n\n"
    assert run_program(*cli, input="multi\nincr a\nexec\n") == "OK\nQUEUED\n2\n"
    lines = "".join(f"SET key{index} {index}\r\n" for index in range(2000))
    assert "errors: 0, replies: 2000" in run_program(*cli, "--pipe", input=lines)
    assert sorted(run_program(*cli, "--scan", "--pattern", "key19?").split()) == [
        f"key19{digit}" for digit in range(10)]


@pytest.mark.parametrize("pipeline_depth", [1, 16])
def test_redis_benchmark(gateway, pipeline_depth):
    output = run_program("redis-benchmark", *list_client_flags(gateway), "-c", 10, "-n", 1600,
                         "-P", pipeline_depth, "-t", "ping,set,get,incr,mset", "--csv")
    assert len(output.splitlines()) == 7
    assert int(gateway.connect().call("GET", "counter:__rand_int__")) >= 1600
    assert gateway.get_metric("failed_commands_total") == 0


def test_redis_py(gateway):
    client = redis.Redis(*split_address(gateway.get_address()), username="acme",
                         password=gateway.get_password(), client_name="python")
    assert client.ping() and client.client_getname() == "python"
    assert client.info()["redis_mode"] == "standalone"
    assert client.set("a", 1, ex=1000) and not client.set("a", 2, nx=True)
    assert client.pipeline().incr("a").set("b", "x").get("b").execute() == [2, True, b"x"]
    assert 0 < client.ttl("a") <= 1000

    def double_value(pipeline):
        value = int(pipeline.get("a"))
        if value == 2:
            client.set("a", 3)
        pipeline.multi()
        pipeline.set("a", 2 * value)

    client.transaction(double_value, "a")
    assert client.mget("a", "none") == [b"6", None]
    assert sorted(client.scan_iter()) == [b"a", b"b"]
    with pytest.raises(redis.ResponseError, match="is 1048577, but the limit is 1048576"):
        client.set("a", bytes(2**20 + 1))
    with pytest.raises(redis.ResponseError, match="unknown command 'LPUSH'"):
        client.lpush("list", 1)


def test_stubs_answer_other_arguments_without_an_unknown_command(gateway):
    connection = gateway.connect()
    assert connection.call("CONFIG", "GET", "databases") == []
    assert connection.call("CONFIG", "GET", "save", "appendonly") == [b"save", b"", b"appendonly",
                                                                      b"no"]
    for request in ("CLIENT SETNAME", "CLIENT INFO", "COMMAND COUNT", "CONFIG SET a b"):
        assert connection.call(*request.split()).text.startswith(b"ERR unknown subcommand or wrong")


def test_node_redis(gateway):
    output = run_program("node", Path(__file__).parent / "data/redis_client.js",
                         f"redis://acme:{gateway.get_password()}@{gateway.get_address()}",
                         env={**os.environ, "NODE_PATH": "/usr/share/nodejs"})
    assert json.loads(output) == ["OK", "hello", [1, 2, ["2", None]], [7, 1], "count"]


def test_unix_socket_admits_any_user_and_survives_a_kill(create_rack):
    rack = create_rack()
    path = rack.directory.with_suffix(".sock")
    gateway = Gateway(rack, listen=f'["{path}", "127.0.0.1:0"]')
    assert [gateway.get_address(node) for node in (0, 1)] == [str(path), f"{path}.1"]
    assert path.stat().st_mode & 0o777 == 0o666
    assert redis.Redis(unix_socket_path=str(path), username="acme",
                       password=gateway.get_password()).set("a", 1)
    rack.inject_fault("kill", 1)
    rack.inject_fault("restart", 1)
    rack.wait_for_state(1, "live")
    assert gateway.connect(node=1).call("GET", "a") == b"1"
    rack.run_command("down")
    assert list(path.parent.glob("*.sock*")) == []


def test_socket_path_never_replaces_a_file(create_rack, tmp_path):
    (tmp_path / "file").write_text("text")
    create_rack().expect_error(EXIT_OTHER, "cannot serve the gateway at", "up", pool_size="64MiB",
                               gateway_listen=tmp_path / "file")
    assert (tmp_path / "file").read_text() == "text"


def test_tls_serves_large_pipelines_and_takes_a_renewed_certificate(create_rack, tmp_path):
    certificate, key = create_certificate(tmp_path, "first")
    gateway = Gateway(create_rack(), f'certificate_file = "{certificate}"\nkey_file = "{key}"',
                      nodes=1)

    def connect(authority):
        context = ssl.create_default_context(cafile=authority)
        return gateway.connect(
            wrap_socket=lambda plain: context.wrap_socket(plain, server_hostname="127.0.0.1"))

    connection = connect(certificate)
    value = os.urandom(2**20)
    assert connection.run_pipeline([("SET", "a", value), ("GET", "a")] * 12) == ["OK", value] * 12
    assert run_program("redis-cli", "--no-auth-warning", "--tls", "--cacert", certificate,
                       *list_client_flags(gateway), "exists", "a") == "1\n"
    plain = Connection(gateway.get_address())
    plain.socket.sendall(b"PING with enough bytes for a record header\r\n")
    with pytest.raises((EOFError, ConnectionResetError, AssertionError)):
        plain.read_reply()

    new_certificate, new_key = create_certificate(tmp_path, "second")
    old_certificate = shutil.copy(certificate, tmp_path / "old.crt")
    os.replace(new_key, key)
    assert connect(old_certificate).call("PING") == "PONG"
    os.replace(new_certificate, certificate)
    assert connect(certificate).call("PING") == connection.call("PING") == "PONG"
