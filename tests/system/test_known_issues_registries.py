"""Known issues: faults of registries and mirrors, and downloads that are not needed."""

import contextlib
import gzip
import json
import random
import select
import socket
import socketserver
import subprocess
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, evict_pages, generate_bytes, push_shell_image, requires_containers,
    start_shell)
from image_builder import build_image, build_layer, build_tar, compute_digest
from rack_driver import wait_until
from registry_fixtures import Registry
from slow_proxy import SlowProxy
from test_containerd_registries import MockHandler, MockRegistry

pytestmark = requires_containers

MIB = 1 << 20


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


def get_resident_fraction(rack, tenant):
    [image] = json.loads(rack.run_command("images", "--json", tenant=tenant).stdout)
    return image["resident_bytes"] / image["size_bytes"]


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Each retry takes another idle connection, and none opens a new one.")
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


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="Only an error of the transfer makes a pull try the next endpoint.")
def test_wrong_blob_of_a_mirror_is_fetched_from_the_registry(make_rack, registry, tmp_path):
    image = build_image([build_layer({"data": b"right"}, "none")])
    with Registry(tmp_path / "mirror") as mirror:
        rack = make_rack(1, "32MiB", config=write_mirror_settings(tmp_path, registry, mirror))
        mirror.push_image("app", image)
        [layer] = image.layers
        mirror.get_blob_path(layer.digest).write_bytes(layer.blob.replace(b"right", b"wrong"))
        rack.run_command("pull", registry.push_image("app", image))


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="Only an error of the transfer makes a pull try the next endpoint.")
def test_error_page_of_a_mirror_falls_back_to_the_registry(make_rack, registry, tmp_path):
    with start_mock_registry(ErrorPageHandler) as mirror:
        rack = make_rack(1, "32MiB", config=write_mirror_settings(tmp_path, registry, mirror))
        rack.run_command("pull", registry.push_image("app", build_image([{"file": b"text"}])))


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="A pull authorises with GET, which quotas count, and not with HEAD.")
def test_repeated_pull_downloads_no_manifest(make_rack, registry):
    rack = make_rack(1, "32MiB")
    image = registry.push_image("app", build_image([{"file": b"text"}]))
    rack.run_command("pull", image)
    registry.reset_counters()
    for _ in range(3):
        rack.run_command("pull", image)
    assert [request.path for request in registry.list_requests()
            if request.method == "GET" and "/manifests/" in request.path] == []


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="The registry client refuses these responses; containerd accepts them.")
@pytest.mark.parametrize("handler_class",
                         [GzipManifestHandler, SpaceInLocationHandler, LongRedirectHandler])
def test_unusual_http_response_is_accepted(make_rack, handler_class):
    with start_mock_registry(handler_class) as server:
        image = server.add_image("latest", build_image([{"file": b"text"}]))
        make_rack(1, "32MiB").run_command("pull", image)


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="The name of a span's load lock contains the repository.")
def test_evicted_layer_of_several_repositories_is_refetched_once(make_rack, registry):
    rack, data = make_rack(3, "64MiB", None), generate_bytes(16 * MIB)
    image = build_image([{"data": data}])
    with SlowProxy(registry.port, 50 * MIB) as proxy:
        roots = [rack.mount_image(registry.push_image(f"app{node}", image).replace(
            registry.host, proxy.host), node=node) for node in range(3)]
        # A node copies the layer's table to its disk after the mount.
        time.sleep(2)
        evict_pages(rack, keeps_values=False)
        registry.reset_counters()
        readers = [subprocess.Popen(["cat", root / "data"], stdout=subprocess.DEVNULL)
                   for root in roots]
        assert [reader.wait() for reader in readers] == [0, 0, 0]
    assert registry.count_blob_bytes() < 1.5 * image.layer_bytes


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="The gzip decoder sets no checkpoint at the start of a member.")
def test_evicted_page_of_small_gzip_members_refetches_one_span(make_rack, registry):
    generator, member_bytes = random.Random(0), 65280
    words = [generator.randbytes(32).hex().encode() for _ in range(100)]
    archive = build_tar({"data": b"".join(generator.choices(words, k=40 * MIB // 64))})
    blob = b"".join(zlib.compress(archive[offset:offset + member_bytes], 1, wbits=31)
                    for offset in range(0, len(archive), member_bytes))
    layer = replace(build_layer(archive), blob=blob, digest=compute_digest(blob), size=len(blob))
    rack = make_rack(2, "64MiB", None)
    root = rack.mount_image(registry.push_image("app", build_image([layer])))
    evict_pages(rack, keeps_values=False)
    registry.reset_counters()
    subprocess.run(["dd", f"if={root}/data", "of=/dev/null", "bs=4K", "count=1", "skip=9000"])
    assert wait_until(registry.count_blob_bytes) < layer.size / 2


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="The new pages of a start rank above those of a running image.")
def test_unread_pages_of_a_mount_evict_no_running_image(make_rack, registry):
    rack = make_rack(2, "64MiB", None)
    running_image = push_shell_image(registry, {"data": generate_bytes(8 * MIB)})
    large_layer = build_layer({"data": generate_bytes(96 * MIB, seed=1)}, "none")
    container = start_shell(rack, running_image, "cat /data >/dev/null; cat", tenant="first")
    try:
        # A node protects all pages of its mounted images every 10 s.
        time.sleep(11)
        assert get_resident_fraction(rack, "first") == 1
        rack.mount_image(registry.push_image("large", build_image([large_layer])), node=1,
                         tenant="second")
        assert get_resident_fraction(rack, "first") > 0.9
    finally:
        container.communicate()
