"""A read-only registry on loopback with the bandwidth and the round trip of a distant one."""

import json
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

CHUNK_BYTES = 512 << 10
# A link that has been idle may send this far ahead, which absorbs the inaccuracy of sleeps.
BURST_S = 0.01


class DistantRegistry(ThreadingHTTPServer):
    """Serves the image of an OCI layout under every name. All connections share the bandwidth."""

    request_queue_size = 4096

    def __init__(self, layout: Path, bytes_per_s: float, round_trip_s: float) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.blob_directory = layout / "blobs/sha256"
        self.manifest_digest = json.loads(
            (layout / "index.json").read_text())["manifests"][0]["digest"]
        self.bytes_per_s, self.round_trip_s = bytes_per_s, round_trip_s
        self.host = f"127.0.0.1:{self.server_port}"
        self.sent_bytes = 0
        self.link_free_time = 0.0
        self.lock = threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def wait_for_link(self, byte_count: int) -> None:
        with self.lock:
            self.sent_bytes += byte_count
            self.link_free_time = (max(self.link_free_time, time.monotonic() - BURST_S)
                                   + byte_count / self.bytes_per_s)
            delay_s = self.link_free_time - time.monotonic()
        time.sleep(max(delay_s, 0))


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: DistantRegistry
    connection: socket.socket

    def setup(self) -> None:
        super().setup()
        time.sleep(self.server.round_trip_s)

    def do_GET(self) -> None:
        time.sleep(self.server.round_trip_s)
        digest = self.path if "sha256:" in self.path else self.server.manifest_digest
        path = self.server.blob_directory / Path(digest.rpartition(":")[2]).name
        size = path.stat().st_size
        first, _, last = self.headers.get("Range", "0-").removeprefix("bytes=").partition("-")
        start, end = int(first), int(last or size - 1) + 1
        self.send_response(206 if "Range" in self.headers else 200)
        if "Range" in self.headers:
            self.send_header("Content-Range", f"bytes {start}-{end - 1}/{size}")
        self.send_header("Content-Length", str(end - start))
        self.end_headers()
        with path.open("rb") as file:
            for offset in range(start, end, CHUNK_BYTES):
                byte_count = min(CHUNK_BYTES, end - offset)
                self.server.wait_for_link(byte_count)
                self.connection.sendfile(file, offset, byte_count)

    def log_message(self, format: str, *arguments: object) -> None:
        pass
