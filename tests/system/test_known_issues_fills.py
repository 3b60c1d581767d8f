"""Known issues: lazy reads while the registry of their fill fails."""

import re
import select
import threading
import time

import pytest

from container_fixtures import (  # noqa: F401
    compute_sha256, create_registry, generate_bytes, push_shell_image, requires_containers,
    start_shell)
from expected_failures import expect_promise, mark_known_issue
from image_builder import build_image, build_layer
from rack_driver import wait_until
from slow_proxy import SlowProxy
from start_index_fixtures import create_key_pair, optimize_image

pytestmark = [requires_containers, pytest.mark.cores(2)]

RETRY_TIMEOUT_S = 12
# The time that a read may take beyond RETRY_TIMEOUT_S.
MARGIN_S = 4
TRUNCATION_OFFSET = 2 << 20
TAIL_BYTES = generate_bytes(500_000, 2)
LAYER = build_layer({"data": generate_bytes(4 << 20, 1), "tail": TAIL_BYTES})
UNAVAILABLE_RESPONSE = b"HTTP/1.1 503 Unavailable\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


class FaultProxy(SlowProxy):
    """Once `layer_handler` is set, it builds the response to each request for LAYER."""

    def __init__(self, target_port):
        self.layer_handler = None
        super().__init__(target_port, bytes_per_second=float("inf"))

    def build_response(self, request):
        if self.layer_handler and LAYER.digest.encode() in request:
            return self.layer_handler(request)
        return None


@pytest.fixture(name="proxy")
def create_proxy(registry):
    with FaultProxy(registry.port) as proxy:
        yield proxy


@pytest.fixture(name="trusting_rack")
def start_trusting_rack(make_rack, registry, proxy, tmp_path):
    """The image `app` has a start index, and the pool lacks only LAYER."""
    keys = create_key_pair(tmp_path)
    (tmp_path / "rack.toml").write_text(keys.format_settings(proxy.host))
    rack = make_rack(1, "64MiB", None, config=tmp_path / "rack.toml",
                     retry_timeout=f"{RETRY_TIMEOUT_S}s")
    push_shell_image(registry, LAYER)
    push_shell_image(registry, name="app:base")
    optimize_image(rack, f"{proxy.host}/app", keys, "true")
    rack.run_command("pull", f"{proxy.host}/app:base")
    proxy.requests.clear()
    return rack


def start_tail_reader(rack, proxy):
    """The container hashes /tail after a line of input. Returns once the fill requests LAYER."""
    container = start_shell(rack, f"{proxy.host}/app", "read line; sha256sum /tail 2>&1")
    wait_until(lambda: proxy.list_request_times(LAYER.digest))
    return container


def build_truncated_response(request):
    """The response ends at TRUNCATION_OFFSET of LAYER, and a later range gets 503."""
    match = re.search(rb"Range: bytes=(\d+)-(\d*)", request)
    start = int(match[1]) if match else 0
    end = min(int(match[2]) + 1, LAYER.size) if match and match[2] else LAYER.size
    if start >= TRUNCATION_OFFSET:
        return UNAVAILABLE_RESPONSE
    status = f"206 Partial\r\nContent-Range: bytes {start}-{end - 1}/{LAYER.size}"
    header = (f"HTTP/1.1 {status if match else '200 OK'}\r\nContent-Length: {end - start}\r\n"
              "Connection: close\r\n\r\n")
    return header.encode() + LAYER.blob[start:min(end, TRUNCATION_OFFSET)]


@mark_known_issue("The bytes that each attempt of a fill downloads again count as progress.")
def test_lazy_read_times_out_while_its_layer_is_truncated(trusting_rack, proxy):
    proxy.layer_handler = build_truncated_response
    container = start_tail_reader(trusting_rack, proxy)
    container.stdin.write(b"\n")
    container.stdin.flush()
    deadline = time.monotonic() + RETRY_TIMEOUT_S + MARGIN_S
    while not (has_returned := bool(select.select([container.stdout], [], [], 0.5)[0])):
        if time.monotonic() > deadline:
            break
        # A pull ends the fill's retry delay, which would depend on the machine's speed.
        trusting_rack.run_command("pull", f"{proxy.host}/app:base")
    proxy.layer_handler = None
    output = container.communicate(timeout=120)[0]
    expect_promise(has_returned, f"the read still waits after {RETRY_TIMEOUT_S + MARGIN_S} s")
    assert b"Input/output error" in output


@mark_known_issue("A fill adopts verified layers only after one of its attempts has failed.")
def test_lazy_read_uses_a_verified_layer_while_its_registry_is_silent(trusting_rack, registry,
                                                                      proxy):
    release_event = threading.Event()

    def withhold_response(request):
        release_event.wait()
        return UNAVAILABLE_RESPONSE

    proxy.layer_handler = withhold_response
    try:
        container = start_tail_reader(trusting_rack, proxy)
        other_image = registry.push_image("other", build_image([LAYER]))
        assert (trusting_rack.mount_image(other_image) / "tail").read_bytes() == TAIL_BYTES
        output = container.communicate(b"\n", timeout=120)[0].decode()
    finally:
        release_event.set()
    expect_promise("Input/output error" not in output, f"the read failed: {output!r}")
    assert output == f"{compute_sha256(TAIL_BYTES)}  /tail\n"
