"""A TCP proxy to a registry on loopback, which limits the rate of each response."""

import contextlib
import re
import select
import socket
import socketserver
import threading
import time


class SlowProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 256

    def __init__(self, target_port, bytes_per_second):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.target_port, self.bytes_per_second = target_port, bytes_per_second
        self.host, self.requests = f"127.0.0.1:{self.server_address[1]}", []
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *exception):
        self.shutdown()
        self.server_close()

    def record_request(self, request):
        self.requests.append((time.monotonic(), request))

    def build_response(self, request):
        """Returns None to forward `request`, or the last bytes to send on its connection."""
        return None

    def list_request_times(self, text):
        """Returns the monotonic times of the requests that contain `text`."""
        return [arrival_time for arrival_time, request in self.requests if text.encode() in request]

    def list_download_times(self, digest):
        """Returns the times of the requests for the first byte of a blob."""
        return [arrival_time for arrival_time, request in self.requests
                if digest.encode() in request and not re.search(rb"Range: bytes=[1-9]", request)]


class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with (contextlib.suppress(ConnectionError),
              socket.create_connection(("127.0.0.1", self.server.target_port)) as target):
            while True:
                source = select.select([self.request, target], [], [])[0][0]
                if not (data := source.recv(1 << 16)):
                    return
                if source is target:
                    self.request.sendall(data)
                    time.sleep(len(data) / self.server.bytes_per_second)
                else:
                    self.server.record_request(data)
                    if (response := self.server.build_response(data)) is not None:
                        self.request.sendall(response)
                        return
                    target.sendall(data)
