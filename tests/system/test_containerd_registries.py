"""Unusual manifests, configurations and authorisation: the proxy accepts what containerd does."""

import http.server
import json
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import grpc
import pytest

from containerd_driver import VERSIONS, Containerd
from containerd_fixtures import (  # noqa: F401
    BASE_LAYER, build_data_image, fill_pool, hash_data, start_cluster)
from image_builder import build_image, build_index, compute_digest, replace_config
from rack_driver import needs_root
from registry_fixtures import encode_auth

pytestmark = [needs_root, pytest.mark.parametrize("version", VERSIONS)]

CREDENTIALS = {"username": "carol", "password": "carol&password"}


def build_named_image(name, **platform):
    """The image's command prints `name` and $TEXT. `platform` changes its entry in an index."""
    image = build_image([BASE_LAYER, {"name": name.encode()}],
                        {"Cmd": ["sh", "-c", 'cat /name; echo " $TEXT"'],
                         "Env": ["PATH=/bin", "TEXT=text"]})
    return replace(image, platform={**image.platform, **platform})


def edit_manifest(image, edit):
    manifest = json.loads(image.manifest)
    edit(manifest)
    return replace(image, manifest=json.dumps(manifest).encode(),
                   blobs={**image.blobs, compute_digest(b"{}"): b"{}"})


def list_unusual_images():
    def describe_blob(media_type, **members):
        return {"mediaType": media_type, "digest": compute_digest(b"{}"), "size": 2, **members}

    for name, edit in {
        "attestation": lambda manifest: manifest["layers"].insert(
            1, describe_blob("application/vnd.in-toto+json")),
        "foreign-platform": lambda manifest: manifest["layers"].append(describe_blob(
            BASE_LAYER.media_type, platform={"os": "windows", "architecture": "amd64"})),
        "no-schema-version": lambda manifest: manifest.pop("schemaVersion"),
        "no-media-type": lambda manifest: manifest.pop("mediaType"),
        "upper-case": lambda manifest: manifest.update(LAYERS=manifest.pop("layers")),
    }.items():
        yield name, edit_manifest(build_named_image(name), edit)
    for name, (old, new) in {
        "surrogate": (b"=text", b"=\\ud800"),
        "invalid-utf8": (b"=text", b"=\xff\xe2\x82"),
        "large-number": (b'"rootfs"', b'"x": 1e999, "rootfs"'),
        "deep": (b'"rootfs"', b'"x": ' + b"[" * 9000 + b"]" * 9000 + b', "rootfs"'),
        "repeated": (b'"rootfs"', b'"Config": {"env": ["PATH=/bin"]}, "rootfs": null, "rootfs"'),
        "null-argument": (b'$TEXT\\""', b'$TEXT\\"", null'),
    }.items():
        yield name, replace_config(build_named_image(name), old, new)
    for name, platforms in {
        "features-first": [{"os.features": ["feature"]}, {}],
        "only-386": [{"architecture": "386"}],
        "386-first": [{"architecture": "i386"}, {"architecture": "x86_64", "variant": "v1"}],
        "variant-first": [{"variant": "v3"}, {"os": "Linux", "os.version": "1"}],
        "no-os": [{"architecture": "arm64"}, {"os": ""}],
    }.items():
        yield name, build_index([build_named_image(f"{name}-{index}", **platform)
                                 for index, platform in enumerate(platforms)])
    yield "no-platform-first", build_index([replace(build_named_image("unstated"), platform=None),
                                            build_named_image("stated", architecture="386")])
    yield "nested", build_index([build_index([build_named_image("nested")])])


class MockRegistry(http.server.ThreadingHTTPServer):
    """Serves any bytes as an image, in every repository, and is its own token server.

    With `scope`, it requires a token for that scope and CREDENTIALS. With `redirect_host`, it
    redirects every request to there.
    """

    def __init__(self, scope=None, token_methods=("GET", "POST"), other_method_status=405,
                 redirect_host=None, is_public=False):
        super().__init__(("127.0.0.1", 0), MockHandler)
        self.scope, self.token_methods, self.redirect_host = scope, token_methods, redirect_host
        self.other_method_status, self.is_public = other_method_status, is_public
        self.host = f"127.0.0.1:{self.server_port}"
        self.documents, self.has_seen_password = {}, False
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def add_image(self, tag, image):
        for child in image.children:
            self.add_image(child.digest, child)
        self.documents.update({digest: (data, "") for digest, data in image.blobs.items()})
        self.documents[tag] = self.documents[image.digest] = (image.manifest, image.media_type)
        return f"{self.host}/app:{tag}"


class MockHandler(http.server.BaseHTTPRequestHandler):
    def handle(self):
        # containerd 2 tries TLS first, and falls back only if the answer is HTTP.
        if self.rfile.peek(1).startswith(b"\x16"):
            self.wfile.write(b"HTTP/1.0 400 Bad Request\r\n\r\n")
        else:
            super().handle()

    def do_GET(self):
        server, url = self.server, urllib.parse.urlsplit(self.path)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        form, header = urllib.parse.parse_qs(body or url.query), self.headers.get("Authorization")
        has_password = (form.get("password") == [CREDENTIALS["password"]]
                        or header == "Basic " + encode_auth(*CREDENTIALS.values()))
        server.has_seen_password |= has_password
        if server.redirect_host:
            self.send_reply(307, b"", {"Location": f"http://{server.redirect_host}{self.path}"})
        elif url.path == "/token":
            is_supported = self.command in server.token_methods
            is_granted = (is_supported and (has_password or server.is_public)
                          and server.scope in " ".join(form["scope"]).split())
            self.send_reply(200 if is_supported else server.other_method_status,
                            json.dumps({"access_token": str(is_granted)}).encode(), {})
        elif server.scope and header != "Bearer True":
            self.send_reply(401, b"", {"WWW-Authenticate": (
                f'Bearer realm="http://{server.host}/token",scope="{server.scope}"')})
        else:
            data, media_type = server.documents[url.path.rpartition("/")[2]]
            self.send_reply(200, data, {"Content-Type": media_type,
                                        "Docker-Content-Digest": compute_digest(data)})

    do_HEAD = do_POST = do_GET

    def send_reply(self, status, body, headers):
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def log_message(self, *arguments):
        pass


@pytest.fixture(name="start_registry")
def create_registry_factory():
    registries = []
    yield lambda **options: registries.append(MockRegistry(**options)) or registries[-1]
    for registry in registries:
        registry.shutdown()
        registry.server_close()


@pytest.fixture(name="compare_images")
def create_comparison(cluster, version):
    """Returns a function that runs images with overlayfs and with RackPool, and compares them."""
    cluster.start_rack(nodes=1)
    cluster.containerds.append(
        Containerd(cluster.directory / "overlayfs", cluster.sandbox_image, version=version))
    cluster.start_containerd(0, version=version)
    pods = [containerd.run_pod() for containerd in cluster.containerds]

    def run_image(containerd, pod, reference, auth):
        try:
            image_id = containerd.pull_image(reference, True, **auth)
            return image_id, containerd.run_container(pod, image_id, [])
        except grpc.RpcError as error:
            return containerd.snapshotter, error.details()

    def compare_images(references, **auth):
        def run_images(containerd, pod):
            return {name: run_image(containerd, pod, name, auth) for name in references}

        with ThreadPoolExecutor() as executor:
            expected, actual = executor.map(run_images, cluster.containerds, pods)
        differences = [f"{name}: {actual[name]} != {expected[name]}" for name in references
                       if actual[name] != expected[name]]
        assert not differences, "\n".join(differences)

    return compare_images


def test_unusual_manifests_and_configurations(compare_images, start_registry, version):
    registry = start_registry()
    # With any snapshotter, containerd 2.1's CRI fails on an index whose best entry is linux/386.
    refused_names = ["only-386", "no-platform-first"] if version == "2" else []
    compare_images([registry.add_image(name, image) for name, image in list_unusual_images()
                    if name not in refused_names])


def test_unusual_token_servers(compare_images, start_registry):
    variants = [dict(scope="repository:library/app:pull"), dict(scope="opaque"), *[
        dict(scope="repository:app:pull", token_methods=["POST"], other_method_status=status)
        for status in (405, 401, 200)]]
    compare_images([start_registry(**options).add_image("v1", build_named_image(str(index)))
                    for index, options in enumerate(variants)], **CREDENTIALS)


def test_redirect_target_is_answered_without_registry_credentials(cluster, compare_images,
                                                                  start_registry):
    target = start_registry(scope="repository:other:pull", is_public=True)
    target.add_image("v1", build_named_image("redirected"))
    reference = f"{start_registry(redirect_host=target.host).host}/app:v1"
    compare_images([reference])
    target.add_image("v1", build_named_image("changed"))
    cluster.containerds[1].pull_image(reference, True, **CREDENTIALS)
    assert not target.has_seen_password


def test_proxied_pull_and_its_refetches_use_current_auth_file(cluster, version):
    registry = cluster.registry
    auth_file = registry.write_auth_file("bob")
    rack = cluster.start_rack(f'auth_file = "{auth_file}"', nodes=1, pool_size="32MiB")
    image, expected = build_data_image(1, 12_000_000)
    reference = registry.push_image("bob", image)
    containerd = cluster.start_containerd(0, version=version)
    containerd.pull_image(reference, True, "team")
    registry.users["bob"] = "new-password"
    registry.write_auth_file("bob").replace(auth_file)
    fill_pool(rack)
    registry.reset_counters()
    assert hash_data(containerd, reference, "team") == expected
    assert cluster.count_layer_bytes(image, "rackpool") > 0
