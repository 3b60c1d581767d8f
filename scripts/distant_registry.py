#!/usr/bin/python3
"""A registry on loopback with the latency and the bandwidth of a distant one, for benchmarks.

It serves ranges, and accepts pushes. Blobs are visible in every repository, and it has no
authentication. `GET /statistics` returns its counters as JSON.
"""

import argparse
import hashlib
import json
import re
import socket
import ssl
import tempfile
import threading
import time
import uuid
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, urlsplit

CHUNK_BYTES = 256 << 10
# A link that has been idle may send this far ahead, which absorbs the inaccuracy of sleeps.
BURST_S = 0.005
TLS_HANDSHAKE_BYTE = b"\x16"
INDEX_MEDIA_TYPE = "application/vnd.oci.image.index.v1+json"
PATH_PATTERN = re.compile(r"/v2/(.+)/(blobs/uploads|blobs|manifests|referrers)/([^/]*)")


@dataclass(frozen=True)
class NetworkLimits:
    # Each request waits for one round trip, and a new connection for one more.
    round_trip_s: float = 0.05
    connection_bytes_per_s: float = 80e6
    total_bytes_per_s: float = 1.25e9


@dataclass
class Statistics:
    # Of response bodies.
    sent_bytes: int = 0
    request_count: int = 0
    connection_count: int = 0


@dataclass
class Link:
    free_time: float = 0

    def reserve_time(self, duration_s: float) -> float:
        """Returns the time at which a transmission of `duration_s` ends."""
        self.free_time = max(self.free_time, time.monotonic() - BURST_S) + duration_s
        return self.free_time


class DistantRegistry(ThreadingHTTPServer):
    """`limits`, `supports_ranges` and `supports_referrers` may be changed between requests."""

    request_queue_size = 4096

    def __init__(self, upload_directory: Path, limits: NetworkLimits, port: int) -> None:
        super().__init__(("127.0.0.1", port), RequestHandler)
        self.host = f"127.0.0.1:{self.server_port}"
        self.upload_directory, self.limits = upload_directory, limits
        self.supports_ranges = self.supports_referrers = True
        # If set, the same port also accepts TLS.
        self.tls_context: ssl.SSLContext | None = None
        self.paths_by_digest: dict[str, Path] = {}
        # The key is a repository, and a tag or a digest.
        self.manifests: dict[tuple[str, str], bytes] = {}
        self.statistics, self.link, self.lock = Statistics(), Link(), threading.Lock()

    def link_image(self, layout: Path, repository: str, tag: str) -> str:
        """Serves the image of an OCI layout without copying it, and returns its reference."""
        self.paths_by_digest.update(
            {f"sha256:{path.name}": path for path in (layout / "blobs/sha256").iterdir()})
        digest = json.loads((layout / "index.json").read_text())["manifests"][0]["digest"]
        self.store_manifest(repository, tag, self.paths_by_digest[digest].read_bytes())
        return f"{self.host}/{repository}:{tag}"

    def store_manifest(self, repository: str, reference: str, body: bytes) -> None:
        self.manifests[repository, reference] = body
        self.manifests[repository, compute_digest(body)] = body

    def list_referrers(self, repository: str, subject_digest: str) -> list[dict[str, Any]]:
        documents = [(reference, len(body), json.loads(body))
                     for (name, reference), body in list(self.manifests.items())
                     if name == repository and reference.startswith("sha256:")]
        return [{"mediaType": document["mediaType"], "digest": digest, "size": size,
                 "artifactType": (document.get("artifactType")
                                  or document.get("config", {}).get("mediaType", "")),
                 "annotations": document.get("annotations", {})}
                for digest, size, document in documents
                if document.get("subject", {}).get("digest") == subject_digest]

    def take_statistics(self) -> Statistics:
        """Returns the counters, and resets them."""
        with self.lock:
            statistics, self.statistics = self.statistics, Statistics()
        return statistics

    def count_blob_bytes(self) -> int:
        return self.statistics.sent_bytes


def compute_digest(body: bytes) -> str:
    return f"sha256:{hashlib.sha256(body).hexdigest()}"


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    # containerd falls back to plain HTTP only if its TLS handshake gets a status line.
    default_request_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: DistantRegistry
    connection: socket.socket

    def setup(self) -> None:
        context = self.server.tls_context
        if context and self.request.recv(1, socket.MSG_PEEK) == TLS_HANDSHAKE_BYTE:
            self.request = context.wrap_socket(self.request, server_side=True)
        super().setup()

    def handle(self) -> None:
        self.link = Link()
        with self.server.lock:
            self.server.statistics.connection_count += 1
        time.sleep(self.server.limits.round_trip_s)
        with suppress(ConnectionError, ssl.SSLError):
            super().handle()

    def handle_request(self) -> None:
        url = urlsplit(self.path)
        if url.path == "/statistics":
            return self.send_body(200, json.dumps(asdict(self.server.statistics)).encode())
        with self.server.lock:
            self.server.statistics.request_count += 1
        time.sleep(self.server.limits.round_trip_s)
        if not (match := PATH_PATTERN.fullmatch(url.path)):
            return self.send_body(200 if url.path == "/v2/" else 404)
        repository, kind, reference = match.groups()
        if kind == "blobs/uploads":
            self.receive_upload(repository, reference, dict(parse_qsl(url.query)).get("digest"))
        elif kind == "manifests" and self.command == "PUT":
            self.receive_manifest(repository, reference)
        elif kind == "manifests" and (body := self.server.manifests.get((repository, reference))):
            self.send_body(200, body, {"Content-Type": json.loads(body)["mediaType"],
                                       "Docker-Content-Digest": compute_digest(body)})
        elif kind == "blobs" and reference in self.server.paths_by_digest:
            self.send_blob(self.server.paths_by_digest[reference])
        elif kind == "referrers" and self.server.supports_referrers:
            index = {"schemaVersion": 2, "mediaType": INDEX_MEDIA_TYPE,
                     "manifests": self.server.list_referrers(repository, reference)}
            self.send_body(200, json.dumps(index).encode(), {"Content-Type": INDEX_MEDIA_TYPE})
        else:
            self.send_body(404)

    do_GET = do_HEAD = do_POST = do_PATCH = do_PUT = handle_request

    def read_body(self) -> Iterator[bytes]:
        if self.headers["Transfer-Encoding"] != "chunked":
            yield self.rfile.read(int(self.headers.get("Content-Length", 0)))
            return
        while size := int(self.rfile.readline(), 16):
            yield self.rfile.read(size)
            self.rfile.readline()
        self.rfile.readline()

    def receive_manifest(self, repository: str, reference: str) -> None:
        body = b"".join(self.read_body())
        self.server.store_manifest(repository, reference, body)
        headers = {"Docker-Content-Digest": compute_digest(body),
                   "Location": f"/v2/{repository}/manifests/{compute_digest(body)}"}
        if self.server.supports_referrers and (subject := json.loads(body).get("subject")):
            headers["OCI-Subject"] = subject["digest"]
        self.send_body(201, headers=headers)

    def receive_upload(self, repository: str, upload_id: str, digest: str | None) -> None:
        path = self.server.upload_directory / (uuid.UUID(upload_id or uuid.uuid4().hex).hex)
        with path.open("ab+") as file:
            file.writelines(self.read_body())
            size = file.tell()
            file.seek(0)
            if digest and digest != f"sha256:{hashlib.file_digest(file, 'sha256').hexdigest()}":
                return self.send_body(400)
        if not digest:
            return self.send_body(202, headers={
                "Location": f"/v2/{repository}/blobs/uploads/{path.name}",
                "Range": f"0-{max(size - 1, 0)}"})
        self.server.paths_by_digest[digest] = path
        self.send_body(201, headers={"Location": f"/v2/{repository}/blobs/{digest}",
                                     "Docker-Content-Digest": digest})

    def send_headers(self, status: int, size: int, headers: Mapping[str, str]) -> None:
        self.send_response(status)
        for name, value in {**headers, "Content-Length": str(size)}.items():
            self.send_header(name, value)
        self.end_headers()

    def send_body(self, status: int, body: bytes = b"",
                  headers: Mapping[str, str] | None = None) -> None:
        self.send_headers(status, len(body), headers or {})
        if self.command != "HEAD":
            self.wfile.write(body)

    def send_blob(self, path: Path) -> None:
        size = path.stat().st_size
        status, start, end, headers = 200, 0, size, {"Content-Type": "application/octet-stream"}
        # Like object stores, it ignores a header with several ranges.
        match = re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))
        if match and self.server.supports_ranges:
            status, start, end = 206, int(match[1]), min(int(match[2] or size) + 1, size)
            if start >= end:
                return self.send_body(416, headers={"Content-Range": f"bytes */{size}"})
            headers["Content-Range"] = f"bytes {start}-{end - 1}/{size}"
        self.send_headers(status, end - start, headers)
        with path.open("rb") as file:
            for offset in range(start, start if self.command == "HEAD" else end, CHUNK_BYTES):
                byte_count = min(CHUNK_BYTES, end - offset)
                self.wait_for_links(byte_count)
                self.connection.sendfile(file, offset, byte_count)

    def wait_for_links(self, byte_count: int) -> None:
        limits = self.server.limits
        with self.server.lock:
            self.server.statistics.sent_bytes += byte_count
            end_time = max(self.link.reserve_time(byte_count / limits.connection_bytes_per_s),
                           self.server.link.reserve_time(byte_count / limits.total_bytes_per_s))
        time.sleep(max(end_time - time.monotonic(), 0))

    def log_message(self, format: str, *arguments: object) -> None:
        pass


@contextmanager
def start_distant_registry(limits: NetworkLimits = NetworkLimits(),
                           port: int = 0) -> Iterator[DistantRegistry]:
    with (tempfile.TemporaryDirectory(prefix="registry-") as directory,
          DistantRegistry(Path(directory), limits, port) as registry):
        threading.Thread(target=registry.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield registry
        finally:
            registry.shutdown()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("images", nargs="*", metavar="REPOSITORY=OCI_LAYOUT", help="gets the tag 1")
    parser.add_argument("--port", type=int, default=0)
    parser.add_argument("--no-referrers", action="store_true")
    options = parser.parse_args()
    with start_distant_registry(port=options.port) as registry, suppress(KeyboardInterrupt):
        registry.supports_referrers = not options.no_referrers
        for repository, _, layout in (image.partition("=") for image in options.images):
            registry.link_image(Path(layout), repository, "1")
        print(registry.host, flush=True)
        threading.Event().wait()


if __name__ == "__main__":
    main()
