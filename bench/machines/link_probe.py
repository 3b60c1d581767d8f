"""Measures the network between machines with plain TCP requests and responses."""

import socket
import socketserver
import time
from concurrent.futures import ThreadPoolExecutor

MAX_RESPONSE_BYTES = 1 << 20
RESPONSE = memoryview(bytes(MAX_RESPONSE_BYTES))


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


class ProbeHandler(socketserver.StreamRequestHandler):
    """A request is the size of its response, in 4 bytes."""

    disable_nagle_algorithm = True

    def handle(self) -> None:
        while request := self.rfile.read(4):
            self.request.sendall(RESPONSE[:int.from_bytes(request, "big")])


class ProbeServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024


def probe_peer(address: str, response_bytes: int, start_time: float,
               end_time: float) -> list[float]:
    latencies_s, buffer = [], memoryview(bytearray(response_bytes))
    with socket.create_connection(parse_address(address), timeout=30) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        time.sleep(max(0, start_time - time.time()))
        while (request_time := time.time()) < end_time:
            connection.sendall(response_bytes.to_bytes(4, "big"))
            remainder = buffer
            while remainder:
                if not (byte_count := connection.recv_into(remainder)):
                    raise ConnectionError(f"{address} closed the connection")
                remainder = remainder[byte_count:]
            latencies_s.append(time.time() - request_time)
    return latencies_s


def probe_peers(addresses: list[str], response_bytes: int, start_time: float,
                end_time: float) -> list[float]:
    """Keeps one request in progress for each of `addresses`, and returns all latencies."""
    if not 0 < response_bytes <= MAX_RESPONSE_BYTES:
        raise ValueError(f"response_bytes is {response_bytes}, outside 1 to {MAX_RESPONSE_BYTES}")
    with ThreadPoolExecutor(len(addresses)) as executor:
        return [latency_s for latencies_s in executor.map(
            lambda address: probe_peer(address, response_bytes, start_time, end_time), addresses)
            for latency_s in latencies_s]
