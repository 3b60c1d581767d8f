"""Where a registry can direct requests, and which credentials those carry after a change.

Every address here belongs to the loopback of a network namespace of the test.
"""

import http.server
import re
import select
import shutil
import socket
import ssl
import subprocess
import threading
from contextlib import ExitStack

import pytest

from image_builder import build_image
from outage_faults import enter_network_namespace
from rack_driver import EXIT_ACCESS_DENIED
from registry_fixtures import Registry, create_certificate

IMAGE = build_image([{"file": b"contents"}])
PUBLIC, OTHER_PUBLIC, PRIVATE, OTHER_PRIVATE = "192.0.2.1", "192.0.2.2", "10.0.0.1", "10.0.0.2"
ADDRESSES = [PUBLIC, OTHER_PUBLIC, PRIVATE, OTHER_PRIVATE]
# Only ProxyHandler resolves these names.
PROXY_NAMES = {"public.test": PUBLIC, "storage.test": OTHER_PUBLIC, "private.test": PRIVATE}


class Handler(http.server.BaseHTTPRequestHandler):
    """Serves IMAGE and a token, unless `server.intercept` returns a status and headers."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.server.host_headers.append(self.headers["Host"])
        status, headers = self.server.intercept(self) or (200, {})
        key = re.search(r"[^/]*$", self.path.partition("?")[0])[0]
        body = {"token": b'{"token": "t"}', **IMAGE.blobs}.get(key, IMAGE.manifest)
        body = body if status == 200 else b""
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    def do_CONNECT(self):
        host, _, port = self.path.rpartition(":")
        with socket.create_connection((PROXY_NAMES[host], int(port))) as target:
            self.send_response(200)
            self.end_headers()
            peers = {self.connection: target, target: self.connection}
            while data := (source := select.select(peers, [], [])[0][0]).recv(65536):
                peers[source].sendall(data)


@pytest.fixture(name="start_server")
def serve_in_network_namespace(tmp_path, monkeypatch):
    names = ",".join(f"IP:{address}" for address in [*ADDRESSES, "127.0.0.1"])
    names += "".join(f",DNS:{name}" for name in [*PROXY_NAMES, "localhost"])
    certificate, key = create_certificate(tmp_path, "server", names)
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    monkeypatch.setenv("no_proxy", "*")

    def start_server(address, intercept=lambda request: None, port=0, client_ca_files=()):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate, key)
        for ca_file in client_ca_files:
            context.load_verify_locations(ca_file)
            context.verify_mode = ssl.CERT_REQUIRED
        server = stack.enter_context(http.server.ThreadingHTTPServer((address, port), Handler))
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.intercept, server.host_headers = intercept, []
        server.host = f"{address}:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        stack.callback(server.shutdown)
        return server

    # HTTPServer would otherwise ask DNS for the name of its address.
    monkeypatch.setattr("socket.getfqdn", lambda name: name)
    with enter_network_namespace(), ExitStack() as stack:
        for address in ADDRESSES:
            subprocess.run(["ip", "address", "add", f"{address}/32", "dev", "lo"], check=True)
        yield start_server


@pytest.fixture(name="start_proxy")
def serve_proxy(start_server, monkeypatch):
    def start_proxy(address):
        server = stack.enter_context(http.server.ThreadingHTTPServer((address, 443), ProxyHandler))
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        stack.callback(server.shutdown)
        monkeypatch.setenv("https_proxy", f"http://{address}:443")
        monkeypatch.setenv("no_proxy", "10.0.0.0/8")

    with ExitStack() as stack:
        yield start_proxy


def refer_by_redirect(host):
    return lambda request: (307, {"Location": f"https://{host}{request.path}"})


def refer_by_realm(host):
    challenge = {"WWW-Authenticate": f'Bearer realm="https://{host}/token"'}
    return lambda request: None if "Authorization" in request.headers else (401, challenge)


@pytest.mark.parametrize("refer", [refer_by_redirect, refer_by_realm])
def test_registry_refers_to_no_more_internal_address(tmp_path, start_server, make_rack, refer):
    listed_target = start_server(PRIVATE)
    listed_registry = start_server(PUBLIC, refer(start_server(PRIVATE).host))
    config = tmp_path / "rackpool.toml"
    config.write_text("".join(f'[registry.hosts."{server.host}"]\n'
                              for server in (listed_target, listed_registry)))
    rack = make_rack(nodes=1, config=config)
    rack.run_command("pull", f"{listed_registry.host}/app")
    rack.run_command("pull", f"{start_server(PUBLIC, refer(listed_target.host)).host}/app")
    for source, target in [(PUBLIC, OTHER_PUBLIC), (PRIVATE, OTHER_PRIVATE), (PRIVATE, PUBLIC)]:
        registry = start_server(source, refer(start_server(target).host))
        rack.run_command("pull", f"{registry.host}/app")
    for source, target in [(PUBLIC, PRIVATE), (PUBLIC, "localhost"), (PRIVATE, "127.0.0.1")]:
        service = start_server(target)
        # The second registry reaches the service through a host like itself.
        for host in (service.host, start_server(source, refer_by_redirect(service.host)).host):
            rack.expect_error(1, "internal address", "pull",
                              f"{start_server(source, refer(host)).host}/app")
        assert service.host_headers == []


@pytest.mark.parametrize("proxy_address", ["127.0.0.1", OTHER_PRIVATE])
def test_proxy_on_the_port_of_a_registry_is_not_its_address(start_server, start_proxy, make_rack,
                                                            proxy_address):
    start_proxy(proxy_address)
    service = start_server(PRIVATE)
    start_server(PUBLIC, refer_by_redirect(service.host), port=443)
    start_server(OTHER_PUBLIC, port=443)
    rack = make_rack(nodes=1)
    rack.expect_error(1, "internal address", "pull", "public.test/app")
    assert service.host_headers == []
    registry = start_server(PUBLIC, refer_by_redirect("storage.test"))
    rack.run_command("pull", f"public.test:{registry.server_port}/app")
    # no_proxy applies to this registry, so its address is known.
    rack.run_command("pull", f"{start_server(PRIVATE, refer_by_realm(service.host)).host}/app")


def test_name_behind_a_proxy_needs_settings_for_a_private_realm(tmp_path, start_server,
                                                                start_proxy, make_rack):
    start_proxy(OTHER_PRIVATE)
    refer = refer_by_realm(start_server(PRIVATE).host)
    listed_host, other_host = (f"private.test:{start_server(PRIVATE, refer).server_port}"
                               for _ in range(2))
    config = tmp_path / "rackpool.toml"
    config.write_text(f'[registry.hosts."{listed_host}"]\n')
    rack = make_rack(nodes=1, config=config)
    rack.run_command("pull", f"{listed_host}/app")
    rack.expect_error(1, "internal address", "pull", f"{other_host}/app")


@pytest.mark.parametrize("authority", [f"{OTHER_PUBLIC}:443", OTHER_PUBLIC])
def test_redirect_keeps_the_authority_as_written(start_server, make_rack, authority):
    storage = start_server(OTHER_PUBLIC, port=443)
    registry = start_server(PUBLIC, refer_by_redirect(authority))
    make_rack(nodes=1).run_command("pull", f"{registry.host}/app")
    assert set(storage.host_headers) == {authority}


@pytest.mark.parametrize("authority", [f"{PRIVATE}:443", PRIVATE])
def test_table_with_the_default_port_permits_a_redirect(tmp_path, start_server, make_rack,
                                                        authority):
    start_server(PRIVATE, port=443)
    registry = start_server(PUBLIC, refer_by_redirect(authority))
    config = tmp_path / "rackpool.toml"
    config.write_text(f'[registry.hosts."{PRIVATE}:443"]\n')
    make_rack(nodes=1, config=config).run_command("pull", f"{registry.host}/app")


def test_replaced_client_certificate_is_presented(tmp_path, start_server, make_rack):
    def check_certificate(request):
        name = request.connection.getpeercert()["subject"][0][0][1]
        return None if name == current_name else (403, {})

    files = {name: create_certificate(tmp_path, name) for name in ("old", "new")}
    registry = start_server(PRIVATE, check_certificate,
                            client_ca_files=[certificate for certificate, _ in files.values()])
    config = tmp_path / "rackpool.toml"
    config.write_text(f'[registry.hosts."{registry.host}"]\n'
                      f'client_certificate_file = "{tmp_path}/client.pem"\n'
                      f'client_key_file = "{tmp_path}/client.key"\n')
    rack = None
    for current_name, (certificate, key) in files.items():
        shutil.copy(certificate, tmp_path / "client.pem")
        shutil.copy(key, tmp_path / "client.key")
        rack = rack or make_rack(nodes=1, config=config)
        rack.run_command("pull", f"{registry.host}/app")


def test_pull_after_a_revocation_is_denied(tmp_path, make_rack):
    with Registry(tmp_path / "registry", {"alice": "password"}, {"alice": ["app"]}) as registry:
        reference, auth_file = registry.push_image("app", IMAGE), registry.write_auth_file("alice")
        rack = make_rack(nodes=1)
        rack.run_command("pull", reference, auth_file=auth_file)
        registry.permissions["alice"].clear()
        rack.expect_error(EXIT_ACCESS_DENIED, "access denied", "pull", reference,
                          auth_file=auth_file)


@pytest.mark.parametrize("refer", [refer_by_redirect, refer_by_realm])
def test_ca_file_of_a_referral_target_is_used(tmp_path, start_server, make_rack, refer):
    files = create_certificate(tmp_path, "target", f"IP:{OTHER_PUBLIC}")
    target = start_server(OTHER_PUBLIC)
    target.socket.context.load_cert_chain(*files)
    registry = start_server(PUBLIC, refer(target.host))
    config = tmp_path / "rackpool.toml"
    config.write_text(f'[registry.hosts."{target.host}"]\nca_file = "{files[0]}"\n')
    make_rack(nodes=1, config=config).run_command("pull", f"{registry.host}/app")


@pytest.mark.parametrize("table_name, registry_name",
                         [(PUBLIC, f"{PUBLIC}:443"), (f"{PUBLIC}:443", PUBLIC),
                          (PUBLIC, f"{PUBLIC}:0443"), (f"{PUBLIC}:443", f"{PUBLIC}:00443")])
@pytest.mark.parametrize("setting", ["ca_file", "mirrors"])
def test_settings_apply_with_and_without_port_443(tmp_path, start_server, make_rack, table_name,
                                                  registry_name, setting):
    files = create_certificate(tmp_path, "registry", f"IP:{PUBLIC}")
    start_server(PUBLIC, port=443).socket.context.load_cert_chain(*files)
    value = f'"{files[0]}"' if setting == "ca_file" else f'["{start_server(OTHER_PUBLIC).host}"]'
    config = tmp_path / "rackpool.toml"
    config.write_text(f'[registry.hosts."{table_name}"]\n{setting} = {value}\n')
    make_rack(nodes=1, config=config).run_command("pull", f"{registry_name}/app")
