"""A registry without a port in its name, behind a proxy that answers 503 for port 80."""

import contextlib
import select
import socket
import ssl

import pytest

from container_fixtures import requires_containers
from image_builder import build_image
from registry_fixtures import Registry, create_certificate
from test_containerd_registries import MockHandler, MockRegistry

pytestmark = requires_containers

REFERENCE = "registry.localhost/app:v1"
MANIFEST_UNKNOWN = b'{"errors": [{"code": "MANIFEST_UNKNOWN"}]}'


class ProxyHandler(MockHandler):
    """Serves port 80 itself after `server.failure_count` errors, and tunnels to port 443."""

    def do_GET(self):
        if self.server.failure_count > 0:
            self.server.failure_count -= 1
            self.send_reply(503, b"", {})
        else:
            super().do_GET()

    def do_CONNECT(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as target:
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            peers = {self.request: target, target: self.request}
            while data := (source := select.select(list(peers), [], [])[0][0]).recv(1 << 16):
                peers[source].sendall(data)


class TlsErrorHandler(MockHandler):
    def setup(self):
        self.request = self.server.context.wrap_socket(self.request, server_side=True)
        super().setup()

    def do_GET(self):
        self.server.password_count += "Authorization" in self.headers
        is_challenge = self.server.response[0] == 401
        self.send_reply(*self.server.response,
                        {"WWW-Authenticate": 'Basic realm="other"'} if is_challenge else {})

    def finish(self):
        super().finish()
        self.request.close()


@pytest.mark.parametrize("failure_count, is_trusted, tls_response, expected_code", [
    (1, False, (404, b""), 0),
    (1, True, (404, b""), 0),
    (1, True, (403, b""), 0),
    (1, True, (401, b""), 0),
    (1000, True, (401, b""), 7),
    (1, True, (404, MANIFEST_UNKNOWN), 0),
    (1000, True, (404, b""), 1),
    (1000, True, (404, MANIFEST_UNKNOWN), 3),
    (1000, True, (403, b""), 7),
])
def test_error_at_port_443_does_not_end_retries(make_rack, tmp_path, monkeypatch, failure_count,
                                                is_trusted, tls_response, expected_code):
    check_pull(make_rack, tmp_path, monkeypatch, failure_count, is_trusted, tls_response,
               expected_code)


def test_denial_at_port_443_does_not_end_a_mirrors_retries(make_rack, tmp_path, monkeypatch):
    with Registry(tmp_path / "empty") as registry:
        check_pull(make_rack, tmp_path, monkeypatch, 1, True, (401, b""), 0, registry.host)


def check_pull(make_rack, tmp_path, monkeypatch, failure_count, is_trusted, tls_response,
               expected_code, mirrored_host=None):
    certificate = create_certificate(tmp_path, "server", "DNS:registry.localhost")
    config = tmp_path / "rackpool.toml"
    config.write_text('[registry.hosts."registry.localhost"]\nallow_plain_http = true\n'
                      + (f'ca_file = "{certificate[0]}"\n' if is_trusted else "")
                      + (f'[registry.hosts."{mirrored_host}"]\nmirrors = ["registry.localhost"]\n'
                         if mirrored_host else ""))
    reference = f"{mirrored_host}/app:v1" if mirrored_host else REFERENCE
    with MockRegistry() as proxy, MockRegistry() as server, contextlib.ExitStack() as stack:
        stack.callback(proxy.shutdown)
        stack.callback(server.shutdown)
        server.RequestHandlerClass, server.response = TlsErrorHandler, tls_response
        server.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server.context.load_cert_chain(*certificate)
        proxy.RequestHandlerClass, proxy.target = ProxyHandler, server.server_address
        proxy.failure_count, server.password_count = failure_count, 0
        proxy.add_image("v1", build_image([{"data": b"text"}]))
        for name in ("http_proxy", "https_proxy"):
            monkeypatch.setenv(name, f"http://{proxy.host}")
        for name in ("no_proxy", "NO_PROXY"):
            monkeypatch.setenv(name, "127.0.0.1")
        auth_file = tmp_path / "auth.json"
        auth_file.write_text('{"auths": {"registry.localhost": {"auth": "YTpi"}}}'
                             if tls_response[0] == 401 else "{}")
        result = make_rack(nodes=1, config=config).run_command("pull", reference, check=False,
                                                               auth_file=auth_file)
        assert result.returncode == expected_code, result.stderr
        assert server.password_count <= 1
