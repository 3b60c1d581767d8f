"""Faults, unusual responses and unusual names of registries and mirrors."""

import contextlib
import gzip
import select
import socket
import socketserver
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import registry_fixtures
from container_fixtures import create_registry, evict_pages, requires_containers  # noqa: F401
from image_builder import build_image, build_layer
from outage_faults import enter_network_namespace
from ports import reserve_port
from registry_fixtures import Registry
from slow_proxy import SlowProxy
from test_containerd_registries import MockHandler, MockRegistry
from test_image_commands import list_images

pytestmark = requires_containers


class StatefulFirewallHandler(socketserver.BaseRequestHandler):
    """Forwards a connection while it is in `server.connections`, and then drops its bytes."""

    def handle(self):
        self.server.connections.add(self)
        # The delay keeps concurrent pulls from sharing a connection.
        time.sleep(0.3)
        with (contextlib.suppress(ConnectionError),
              socket.create_connection(("127.0.0.1", self.server.target_port)) as target):
            peers = {self.request: target, target: self.request}
            while data := (source := select.select(list(peers), [], [])[0][0]).recv(1 << 16):
                if self in self.server.connections:
                    peers[source].sendall(data)


class GzipManifestHandler(MockHandler):
    def send_reply(self, status, body, headers):
        if "/manifests/" in self.path:
            body, headers = gzip.compress(body), {**headers, "Content-Encoding": "gzip"}
        super().send_reply(status, body, headers)


class UnknownEncodingHandler(MockHandler):
    def send_reply(self, status, body, headers):
        with contextlib.suppress(ConnectionError):
            super().send_reply(status, body, {**headers, "Content-Encoding": "aws-chunked"})


class RedirectHandler(MockHandler):
    path_prefix, redirect_body = "/storage", b""

    def send_reply(self, status, body, headers):
        if "/blobs/" in self.path:
            digest = self.path.rpartition("/")[2]
            status, body = 307, self.redirect_body
            headers = {"Location": f"http://{self.server.host}{self.path_prefix}/{digest}"}
        with contextlib.suppress(ConnectionError):
            super().send_reply(status, body, headers)


class SpaceInLocationHandler(RedirectHandler):
    path_prefix = "/blob storage"


class LongRedirectHandler(RedirectHandler):
    redirect_body = bytes(200_000)


class ErrorPageHandler(MockHandler):
    def do_GET(self):
        self.send_reply(200, b"<html>Maintenance</html>", {"Content-Type": "text/html"})

    do_HEAD = do_GET


class HeadErrorHandler(MockHandler):
    def do_HEAD(self):
        self.send_reply(502, b"", {})


class HeadDisconnectHandler(MockHandler):
    def do_HEAD(self):
        self.close_connection = True


@contextlib.contextmanager
def start_mock_registry(handler_class):
    with MockRegistry() as server:
        server.RequestHandlerClass = handler_class
        try:
            yield server
        finally:
            server.shutdown()


def write_mirror_settings(directory, registry, mirror):
    path = directory / "rackpool.toml"
    path.write_text(f'[registry.hosts."{registry.host}"]\nmirrors = ["{mirror.host}"]\n')
    return path


@pytest.mark.deadline
def test_read_succeeds_after_idle_connections_have_died(make_rack, registry, tmp_path):
    settings = tmp_path / "rackpool.toml"
    settings.write_text('[registry]\nstall_timeout = "1s"\n[images]\nretry_timeout = "4s"\n')
    rack, image = make_rack(2, "32MiB", config=settings), build_image([{"data": bytes(range(256))}])
    with SlowProxy(registry.port, None) as proxy:
        proxy.RequestHandlerClass, proxy.connections = StatefulFirewallHandler, set()
        references = [registry.push_image(f"app:{index}", image).replace(registry.host, proxy.host)
                      for index in range(16)]
        root = rack.mount_image(references[0])
        with ThreadPoolExecutor(len(references)) as executor:
            list(executor.map(lambda reference: rack.run_command("pull", reference), references))
        evict_pages(rack, keeps_values=False)
        proxy.connections.clear()
        result = subprocess.run(["cat", root / "data"], capture_output=True)
    assert result.stdout == bytes(range(256)), result.stderr


def test_wrong_blob_of_a_mirror_is_fetched_from_the_registry(make_rack, registry, tmp_path):
    image = build_image([build_layer({"data": b"right"}, "none")])
    with Registry(tmp_path / "mirror") as mirror:
        rack = make_rack(1, "32MiB", config=write_mirror_settings(tmp_path, registry, mirror))
        mirror.push_image("app", image)
        [layer] = image.layers
        mirror.get_blob_path(layer.digest).write_bytes(layer.blob.replace(b"right", b"wrong"))
        rack.run_command("pull", registry.push_image("app", image))


def test_error_page_of_a_mirror_falls_back_to_the_registry(make_rack, registry, tmp_path):
    with start_mock_registry(ErrorPageHandler) as mirror:
        rack = make_rack(1, "32MiB", config=write_mirror_settings(tmp_path, registry, mirror))
        rack.run_command("pull", registry.push_image("app", build_image([{"file": b"text"}])))


@pytest.mark.parametrize("handler_class", [HeadErrorHandler, HeadDisconnectHandler])
def test_mirror_that_fails_only_head_resolves_the_tag(make_rack, registry, tmp_path, handler_class):
    with start_mock_registry(handler_class) as mirror:
        rack = make_rack(1, "32MiB", config=write_mirror_settings(tmp_path, registry, mirror))
        mirror.add_image("latest", build_image([{"file": b"mirror"}]))
        reference = registry.push_image("app", build_image([{"file": b"registry"}]))
        for _ in range(2):
            assert (rack.mount_image(reference) / "file").read_bytes() == b"mirror"


def test_repeated_pull_downloads_no_manifest(make_rack, registry):
    rack = make_rack(1, "32MiB")
    image = registry.push_image("app", build_image([{"file": b"text"}]))
    rack.run_command("pull", image)
    registry.reset_counters()
    for _ in range(3):
        rack.run_command("pull", image)
    assert [request.path for request in registry.list_requests()
            if request.method == "GET" and "/manifests/" in request.path] == []


@pytest.mark.parametrize("handler_class", [GzipManifestHandler, UnknownEncodingHandler,
                                           SpaceInLocationHandler, LongRedirectHandler])
def test_unusual_http_response_is_accepted(make_rack, handler_class):
    with start_mock_registry(handler_class) as server:
        image = server.add_image("latest", build_image([{"file": b"text"}]))
        make_rack(1, "32MiB").run_command("pull", image)


def test_pull_reaches_port_443_if_plain_http_is_allowed(make_rack, tmp_path, monkeypatch):
    monkeypatch.setattr(registry_fixtures, "reserve_port", lambda host: reserve_port(host, 443))
    with enter_network_namespace(), Registry(tmp_path / "registry", use_tls=True) as registry:
        registry.push_image("app", build_image([{"file": b"text"}]))
        config = tmp_path / "rackpool.toml"
        config.write_text('[registry]\nmax_attempts = 2\n[registry.hosts."127.0.0.1"]\n'
                          f'ca_file = "{registry.ca_file}"\nallow_plain_http = true\n')
        make_rack(1, "32MiB", config=config).run_command("pull", "127.0.0.1/app")


def test_remove_accepts_the_listed_name_of_a_single_label_registry(make_rack, registry, tmp_path):
    settings = tmp_path / "rackpool.toml"
    settings.write_text(f'[registry.hosts."build"]\nmirrors = ["{registry.host}"]\n'
                        "fall_back_to_registry = false\n")
    rack = make_rack(1, "16MiB", config=settings)
    registry.push_image("app", build_image([{"file": b"text"}]))
    rack.run_command("pull", "Build/app")
    [image] = list_images(rack)
    result = rack.run_command("remove", image["image"], check=False)
    assert list_images(rack) == [], result.stderr
