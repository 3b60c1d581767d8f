"""Each of containerd's settings for registries works, or `containerd-config` refuses it by name.

tests/registry/README.md lists the settings with their tests.
"""

import json
import os
import select
import shutil
import socket
import socketserver
import ssl
import subprocess
import threading
from contextlib import contextmanager

import pytest

from containerd_fixtures import USERS, build_data_image, hash_data, start_cluster  # noqa: F401
from expected_failures import expect_promise
from image_builder import build_image
from ports import reserve_port
from rack_driver import EXIT_USAGE, needs_root, wait_until
from registry_fixtures import Registry, create_certificate, encode_auth
from test_known_issues_containerd import get_rpc_error
from test_registry_client import PROBE, run_probe

IMAGE = build_image([{"file": b"text"}])
CRI_PLUGIN = 'plugins."io.containerd.grpc.v1.cri"'


def write_hosts_file(root, host, text):
    (root / host).mkdir(parents=True, exist_ok=True)
    (root / host / "hosts.toml").write_text(text)


def start_rack_with_settings(make_rack, tmp_path, text=""):
    settings = tmp_path / "rackpool.toml"
    settings.write_text(f'registry.certificates_directory = "{tmp_path}/certs.d"\n{text}')
    return make_rack(1, "16MiB", config=settings)


@pytest.mark.parametrize("client", ['"both.pem"', '["both.pem"]', '[["client.crt", "client.key"]]',
                                    '[["both.pem", ""]]', None])
def test_authorities_and_client_certificate_of_a_host_directory(tmp_path, client):
    with Registry(tmp_path / "registry", use_tls=True,
                  client_ca_file=create_certificate(tmp_path, "client")[0]) as registry:
        reference = registry.push_image("app", IMAGE)
        directory = tmp_path / "certs.d" / f"127.0.0.1_{registry.port}_"
        directory.mkdir(parents=True)
        both = b"".join((tmp_path / name).read_bytes() for name in ("client.crt", "client.key"))
        if client is None:
            shutil.copy(registry.ca_file, directory / "ca.crt")
            (directory / "client.cert").write_bytes(both)
        else:
            (directory / "both.pem").write_bytes(both)
            for name in ("client.crt", "client.key"):
                shutil.copy(tmp_path / name, directory)
            (directory / "hosts.toml").write_text(
                f'[host."https://{registry.host}"]\nca = ["client.crt", "{registry.ca_file}"]\n'
                f"client = {client}")
        assert run_probe(reference, certificates_directory=directory.parent) == IMAGE.digest


def test_skip_verify_verifies_and_is_named_in_the_error(tmp_path):
    with Registry(tmp_path / "registry", use_tls=True) as registry:
        write_hosts_file(tmp_path / "certs.d", registry.host, "skip_verify = true")
        assert "skip_verify" in run_probe(registry.push_image("app", IMAGE),
                                          certificates_directory=tmp_path / "certs.d")


def test_ssl_cert_dir_needs_no_hashed_names(tmp_path):
    with Registry(tmp_path / "registry", use_tls=True) as registry:
        directory = tmp_path / "authorities"
        directory.mkdir()
        create_certificate(directory, "unrelated")
        shutil.copy(registry.ca_file, directory / "own")
        assert run_probe(registry.push_image("app", IMAGE),
                         SSL_CERT_DIR=f"{tmp_path}/absent:{directory}") == IMAGE.digest


@pytest.mark.parametrize("use_tls", [False, True])
def test_ssl_cert_dir_is_read_once_and_only_for_tls(tmp_path, use_tls):
    with Registry(tmp_path / "registry", use_tls=use_tls) as registry:
        directory = tmp_path / "authorities"
        directory.mkdir()
        if use_tls:
            shutil.copy(registry.ca_file, directory / "own")
        # LeakSanitizer fails under a tracer.
        result = subprocess.run(
            ["strace", "-f", "-e", "trace=openat", PROBE, registry.push_image("app", IMAGE),
             "/dev/null", ""], text=True, capture_output=True,
            env={**os.environ, "SSL_CERT_DIR": directory, "ASAN_OPTIONS": "detect_leaks=0"})
    assert result.stdout == IMAGE.digest
    assert result.stderr.count(f'"{directory}"') == (1 if use_tls else 0)


@needs_root
@pytest.mark.parametrize("name", ["ca-certificates.crt", "own.pem"])
def test_authority_without_a_hashed_name_in_the_system_directory(tmp_path, name):
    with Registry(tmp_path / "registry", use_tls=True) as registry:
        (tmp_path / "certs").mkdir()
        shutil.copy(registry.ca_file, tmp_path / "certs" / name)
        output = subprocess.check_output(
            ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/ssl/certs && exec "$@"',
             tmp_path / "certs", PROBE, registry.push_image("app", IMAGE), "/dev/null", ""],
            env={key: value for key, value in os.environ.items() if not key.startswith("SSL_")})
        assert output.decode() == IMAGE.digest


class TunnelHandler(socketserver.StreamRequestHandler):
    """A proxy for CONNECT and SOCKS 5 that connects every client to `server.target_port`."""

    def handle(self):
        if self.rfile.peek(1).startswith(b"\x05"):
            self.rfile.read(self.rfile.read(2)[1])
            self.wfile.write(b"\x05\x00")
            # Address type 3 is a host name.
            assert self.rfile.read(4)[3] == 3
            self.server.hosts.add(self.rfile.read(self.rfile.read(1)[0] + 2)[:-2].decode())
            self.wfile.write(b"\x05\x00\x00\x01" + bytes(6))
        else:
            self.server.hosts.add(self.rfile.readline().split()[1].decode().partition(":")[0])
            while self.rfile.readline().strip():
                pass
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
        with socket.create_connection(("127.0.0.1", self.server.target_port)) as target:
            peers = {self.request: target, target: self.request}
            while data := (source := select.select(list(peers), [], [])[0][0]).recv(1 << 16):
                peers[source].sendall(data)


@contextmanager
def start_proxy(target_port, tls_files):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), TunnelHandler) as server:
        server.target_port, server.hosts, server.daemon_threads = target_port, set(), True
        if tls_files:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(*tls_files)
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.mark.parametrize("scheme", ["", "http://", "https://", "socks5://"])
def test_https_proxy_of_each_scheme(tmp_path, scheme):
    # libcurl resolves this name to loopback, and the client takes it for a remote host.
    name = "registry.localhost"
    tls_files = create_certificate(tmp_path, "proxy") if scheme == "https://" else None
    with (Registry(tmp_path / "registry", use_tls=True) as registry,
          start_proxy(registry.port, tls_files) as proxy):
        registry.push_image("app", IMAGE)
        registry.stop_server()
        create_certificate(registry.directory, "server", f"IP:127.0.0.1,DNS:{name}")
        registry.start_server()
        bundle = tmp_path / "bundle.pem"
        bundle.write_text(registry.ca_file.read_text()
                          + (tls_files[0].read_text() if tls_files else ""))
        assert run_probe(f"{name}:{registry.port}/app", SSL_CERT_FILE=bundle, NO_PROXY="other",
                         HTTPS_PROXY=f"{scheme}127.0.0.1:{proxy.server_address[1]}") == IMAGE.digest
        assert proxy.hosts == {name}


# Each case has containerd's setting, the name in the error, and the node's equivalent, if any.
INLINE_CASES = [
    ('registry.config_path = "{directory}/certs.d:/opt/hosts"', "config_path", None),
    ('registry.mirrors."docker.io".endpoint = ["https://m.example"]', 'mirrors."docker.io"',
     'registry.hosts."docker.io".mirrors = ["m.example"]'),
    ('registry.mirrors."*".endpoint = ["https://m.example"]', "_default/hosts.toml", None),
    ('registry.mirrors."r.example".endpoint = ["http://r.example"]', "allow_plain_http",
     'registry.hosts."r.example".allow_plain_http = true'),
    *((f'registry.configs."a.example".auth.{key} = "secret"', 'configs."a.example".auth',
       'snapshotter.auth_file = "{directory}/config.json"')
      for key in ("username", "auth", "identitytoken")),
    ('registry.auths."https://a.example".auth = "secret"', "registry.auths",
     'snapshotter.auth_file = "{directory}/config.json"'),
    *((f'registry.configs."r.example".tls.{key} = "/etc/own.pem"', f"tls.{key}",
       f'registry.hosts."r.example".{own_key} = "/etc/own.pem"')
      for key, own_key in [("ca_file", "ca_file"), ("cert_file", "client_certificate_file"),
                           ("key_file", "client_key_file")]),
    ('registry.configs."r.example".tls.insecure_skip_verify = true', "insecure_skip_verify", None),
    ('registry.headers.x-key = ["secret"]', "registry.headers", None),
    ("ignore_descriptor_urls = true", "ignore_descriptor_urls", None),
    ('image_pull_progress_timeout = "15m0s"', "stall_timeout to at least 57s",
     'registry.stall_timeout = "57s"'),
]


def test_merge_refuses_each_setting_that_the_node_lacks(make_rack, tmp_path):
    rack = start_rack_with_settings(make_rack, tmp_path)
    base_file, imported_file = tmp_path / "config.toml", tmp_path / "imported.toml"
    images_plugin = 'plugins."io.containerd.cri.v1.images"'
    for setting, name, _ in INLINE_CASES:
        setting = setting.format(directory=tmp_path)
        imported_file.write_text(f"{images_plugin}.{setting}")
        for version, text in [("1.7", f"version = 2\n{CRI_PLUGIN}.{setting}"),
                              ("2.1", f'version = 3\nimports = ["{imported_file}"]')]:
            base_file.write_text(text)
            result = rack.run_command("containerd-config", containerd_version=version,
                                      merge=base_file, check=False)
            assert (result.returncode, result.stdout) == (EXIT_USAGE, b""), setting
            assert name in result.stderr and "secret" not in result.stderr


def test_merge_accepts_each_setting_that_the_node_repeats(make_rack, tmp_path):
    (tmp_path / "config.json").write_text(
        '{"auths": {"a.example": {"auth": "%s"}}}' % encode_auth("user", "password"))
    write_hosts_file(tmp_path / "certs.d", "_default", '[host."http://all.example"]')
    own_settings = "\n".join({own for _, _, own in INLINE_CASES if own})
    rack = start_rack_with_settings(make_rack, tmp_path, own_settings.format(directory=tmp_path))
    base_file = tmp_path / "config.toml"
    for setting in [*(setting for setting, _, own in INLINE_CASES if own),
                    f'registry.config_path = "{tmp_path}/certs.d/"',
                    'registry.mirrors."*".endpoint = ["http://all.example"]',
                    'registry.mirrors."docker.io".endpoint = ["https://registry-1.docker.io"]']:
        base_file.write_text(f"version = 2\n{CRI_PLUGIN}.{setting}")
        rack.run_command("containerd-config", containerd_version="1.7", merge=base_file)


def test_setup_refuses_a_hosts_file_that_the_node_cannot_follow(make_rack, tmp_path):
    rack = start_rack_with_settings(make_rack, tmp_path)
    for text, name in [('[host."https://r.example"]\nskip_verify = true', "skip_verify"),
                       ('client = ["a.pem", "b.pem"]', "second client certificate"),
                       ('\ncapabilities = ["pul"]', "hosts.toml:2: capabilities")]:
        write_hosts_file(tmp_path / "certs.d", "r.example", text)
        rack.expect_error(EXIT_USAGE, name, "containerd-config", containerd_version="2.1")
    write_hosts_file(tmp_path / "certs.d", "r.example",
                     '[host."http://r.example"]\nskip_verify = true')
    rack.run_command("containerd-config", containerd_version="2.1")


def test_merge_refuses_a_variable_that_only_containerd_has(make_rack, tmp_path, monkeypatch):
    monkeypatch.setenv("NO_PROXY", "shared.example")
    rack, base_file = start_rack_with_settings(make_rack, tmp_path), tmp_path / "config.toml"
    base_file.write_text("version = 2")
    monkeypatch.delenv("NO_PROXY")
    for name, value, is_refused in [
            ("no_proxy", "shared.example", False),
            *((name, "secret", True) for name in ("HTTP_PROXY", "HTTPS_PROXY", "NO_PROXY",
                                                  "SSL_CERT_FILE", "SSL_CERT_DIR"))]:
        # A shell with containerd's name and arguments.
        with subprocess.Popen(["containerd", "-s", "--", "--config", "config.toml"],
                              executable="/bin/sh", stdin=subprocess.PIPE, cwd=tmp_path,
                              env={name: value}) as process:
            wait_until(lambda: name in open(f"/proc/{process.pid}/environ").read())
            result = rack.run_command("containerd-config", containerd_version="1.7",
                                      merge=base_file, check=False)
        assert result.returncode == (EXIT_USAGE if is_refused else 0)
        assert (name in result.stderr, "secret" in result.stderr) == (is_refused, False)


@needs_root
def test_pod_starts_from_the_mirror_in_containerds_hosts_file(cluster, tmp_path):
    """Only the mirror has the image, and it requires the credentials in the file's header."""
    image, expected = build_data_image(1)
    with Registry(tmp_path / "mirror", USERS) as mirror:
        mirror.push_image("mirrored", image)
        write_hosts_file(tmp_path / "certs.d", cluster.registry.host,
                         f'server = "http://{cluster.registry.host}"\n'
                         f'[host."http://{mirror.host}"]\n'
                         f'header.authorization = "Basic {encode_auth("alice", USERS["alice"])}"')
        rack = cluster.start_rack(
            nodes=1, settings=f'[registry]\ncertificates_directory = "{tmp_path}/certs.d"\n')
        containerd = cluster.start_containerd(0)
        containerd.stop_process()
        with open(containerd.directory / "base.toml", "a") as config:
            config.write(f'  registry.config_path = "{tmp_path}/certs.d"\n')
        containerd.write_config(rack.get_node_status(0)["snapshotter_socket"])
        containerd.start_process()
        reference = f"{cluster.registry.host}/mirrored:latest"
        containerd.pull_image(reference, True, "team")
        assert hash_data(containerd, reference) == expected
        assert cluster.count_layer_bytes(image, "containerd") == 0


@needs_root
def test_proxy_pulls_from_a_private_mirror_of_a_private_registry(cluster, tmp_path):
    with (Registry(tmp_path / "mirror", USERS, use_tls=True) as mirror,
          reserve_port("127.0.0.1") as closed_port):
        registry_host = f"127.0.0.1:{closed_port.getsockname()[1]}"
        mirror.push_image("app:v1", build_data_image(1)[0])
        write_hosts_file(tmp_path / "certs.d", registry_host,
                         f'[host."https://{mirror.host}"]\nca = "{mirror.ca_file}"\n')
        auths = {mirror.host: encode_auth("alice", USERS["alice"]),
                 registry_host: encode_auth("bob", USERS["bob"])}
        (tmp_path / "auth.json").write_text(
            json.dumps({"auths": {host: {"auth": auth} for host, auth in auths.items()}}))
        rack = cluster.start_rack(
            f'auth_file = "{tmp_path}/auth.json"\n'
            f'[registry]\ncertificates_directory = "{tmp_path}/certs.d"\n', nodes=1)
        containerd = cluster.start_containerd(0, version="1.6")
        containerd.stop_process()
        with open(containerd.directory / "base.toml", "a") as config:
            config.write(f'  registry.config_path = "{tmp_path}/certs.d"\n')
            for host, auth in auths.items():
                config.write(f'  registry.configs."{host}".auth.auth = "{auth}"\n')
        containerd.write_config(rack.get_node_status(0)["snapshotter_socket"])
        containerd.start_process()
        # Like the kubelet's request for a pod without a secret, it has no field `auth`.
        error = get_rpc_error(containerd.proxy.call_method, "PullImage", "PullImageRequest", "Id",
                              image={"image": f"{registry_host}/app:v1"},
                              sandbox_config={"metadata": {"namespace": "team"}})
    assert error is None or "401" in error or "authorization failed" in error, error
    expect_promise(error is None, error)
