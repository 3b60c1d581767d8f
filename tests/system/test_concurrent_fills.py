"""Lazy starts of images with a common layer."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, generate_bytes, push_shell_image, requires_containers, run_shell)
from image_builder import build_layer
from rack_driver import wait_until
from slow_proxy import SlowProxy
from start_index_fixtures import create_key_pair, optimize_image

pytestmark = [requires_containers, pytest.mark.cores(2)]


class BlockingProxy(SlowProxy):
    """Holds the requests for `blocked_digest` while `release_event` is clear."""

    def __init__(self, target_port, blocked_digest):
        self.blocked_digest, self.release_event = blocked_digest, threading.Event()
        super().__init__(target_port, bytes_per_second=float("inf"))

    def record_request(self, request):
        super().record_request(request)
        if self.blocked_digest.encode() in request:
            self.release_event.wait(timeout=60)


def test_concurrent_fills_download_a_shared_layer_once(make_rack, registry, tmp_path):
    image_count, layer = 3, build_layer({"data": generate_bytes(2 << 20)})
    keys = create_key_pair(tmp_path)
    with BlockingProxy(registry.port, layer.digest) as proxy:
        (tmp_path / "rack.toml").write_text(keys.format_settings(proxy.host))
        rack = make_rack(image_count, "64MiB", None, config=tmp_path / "rack.toml")
        proxy.release_event.set()
        for index in range(image_count):
            push_shell_image(registry, layer, {"index": bytes([index])}, name=f"app:{index}")
            optimize_image(rack, f"{proxy.host}/app:{index}", keys, "true")
        proxy.release_event.clear()
        proxy.requests.clear()
        registry.reset_counters()
        with ThreadPoolExecutor(image_count) as executor:
            list(executor.map(
                lambda node: run_shell(rack, f"{proxy.host}/app:{node}", "true", node=node),
                range(image_count)))
        # A download that is blocked for 10 s is taken over.
        time.sleep(1.5)
        proxy.release_event.set()
        wait_until(lambda: not any(rack.get_metrics(node)["rackpool_image_fills"]
                                   for node in range(image_count)))
    assert registry.count_blob_bytes([layer.digest]) < 1.5 * layer.size
