"""Known issues: an image's bytes are read more often, or later, than necessary."""

import select
import threading

import pytest

from container_fixtures import (  # noqa: F401
    count_served_bytes, create_registry, generate_bytes, push_shell_image,
    requires_containers, run_shell, start_shell)
from device_fixtures import inject_device_fault, start_devices, wait_for_repair
from expected_failures import expect_promise, is_true_within, mark_known_issue
from image_builder import build_image, build_layer
from rack_driver import wait_until
from slow_proxy import SlowProxy
from start_index_fixtures import create_key_pair, optimize_image

pytestmark = [requires_containers, pytest.mark.cores(2)]

MIB = 1 << 20


class BlockingProxy(SlowProxy):
    """Holds the requests for `blocked_digest` while `release_event` is clear."""

    def __init__(self, target_port, blocked_digest):
        self.blocked_digest, self.release_event = blocked_digest, threading.Event()
        super().__init__(target_port, bytes_per_second=float("inf"))

    def record_request(self, request):
        super().record_request(request)
        if self.blocked_digest.encode() in request:
            self.release_event.wait(timeout=60)


@mark_known_issue("The first insertion of a page decides its number of copies.")
def test_zstd_pages_that_a_gzip_layer_shares_have_two_copies(make_rack, registry):
    files = {"data": generate_bytes(48 * MIB)}
    layer = build_layer(files, "zstd")
    rack = start_devices(make_rack, 3, pool_size="384MiB")
    wait_for_repair(rack, 3)
    rack.run_command("pull", registry.push_image("other", build_image([files])), tenant="other")
    root = rack.mount_image(registry.push_image("app", build_image([layer])))
    registry.reset_counters()
    inject_device_fault(rack, "erase", 1)
    assert (root / "data").read_bytes() == files["data"]
    fetched_bytes = registry.count_blob_bytes([layer.digest])
    expect_promise(fetched_bytes == 0, f"{fetched_bytes} bytes were fetched again")


@mark_known_issue("A fill takes a layer's load lock only after it has fetched the spans.")
def test_concurrent_fills_download_a_shared_layer_once(make_rack, registry, tmp_path):
    image_count, layer = 3, build_layer({"data": generate_bytes(2 * MIB)})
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
        for node in range(image_count):
            run_shell(rack, f"{proxy.host}/app:{node}", "true", node=node)
        is_true_within(lambda: len(proxy.list_request_times(layer.digest)) >= image_count, 10)
        proxy.release_event.set()
        wait_until(lambda: not any(rack.get_metrics(node)["rackpool_image_fills"]
                                   for node in range(image_count)))
    ratio = registry.count_blob_bytes([layer.digest]) / layer.size
    expect_promise(ratio < 1.5, f"the layer was downloaded {ratio:.1f} times")


@mark_known_issue("The keeper holds the requests of a dead node for its next process.")
def test_uncached_read_ends_while_its_node_is_dead(make_rack, registry):
    rack = make_rack(1, "64MiB", None)
    image = push_shell_image(registry, {"data": generate_bytes(MIB)})
    container = start_shell(rack, image, "read line; read line < /data; echo")
    rack.inject_fault("kill", 0)
    container.stdin.write(b"\n")
    container.stdin.flush()
    has_returned = bool(select.select([container.stdout], [], [], 5)[0])
    rack.inject_fault("restart", 0)
    container.communicate()
    expect_promise(has_returned, "the read has not returned after 5 s")
