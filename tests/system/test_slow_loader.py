"""A healthy node takes a load over from a slow node."""

import time

import pytest

from container_fixtures import create_registry, generate_bytes  # noqa: F401
from image_builder import build_image, build_layer
from outage_faults import (
    CACHE_MODES, delay_link, enter_network_namespace, throttle_link, throttle_process)
from rack_driver import IS_SANITIZED, needs_root, wait_until
from registry_fixtures import Registry
from slow_proxy import SlowProxy

pytestmark = pytest.mark.deadline

LAYER = build_layer({"data": generate_bytes(16 << 20)}, "none")
MAX_WAIT_S = 2


def start_pulls(rack, registry, proxy):
    """Node 0 begins to download the layer, and node 1 then needs it too."""
    image = registry.push_image("app", build_image([LAYER])).replace(registry.host, proxy.host)
    pulls = [rack.spawn_command("pull", image, node=0)]
    wait_until(lambda: proxy.list_download_times(LAYER.digest))
    return [*pulls, rack.spawn_command("pull", image, node=1)]


def finish_pulls(pulls):
    for pull in pulls:
        assert pull.wait(120) == 0, pull.communicate()


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
@pytest.mark.parametrize("fault", ["link", "processor"])
def test_healthy_node_waits_at_most_2_s_for_a_slow_loader(make_rack, registry, transport, fault):
    rack = make_rack(nodes=2, transport=transport, cache_mode=CACHE_MODES[transport])
    slow_node = (delay_link(rack, 0, "50ms") if fault == "link"
                 else throttle_process(rack.get_node_status(0)["pid"], 0.02))
    with SlowProxy(registry.port, bytes_per_second=4e6) as proxy:
        with slow_node:
            pulls = start_pulls(rack, registry, proxy)
            wait_until(lambda: len(proxy.list_download_times(LAYER.digest)) == 2, 10)
        proxy.bytes_per_second = 1e12
        finish_pulls(pulls)
    arrival_time = proxy.list_request_times("/manifests/")[-1]
    assert proxy.list_download_times(LAYER.digest)[1] - arrival_time < MAX_WAIT_S


@needs_root
@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer limits the bandwidth of every node")
@pytest.mark.parametrize("throttled_nodes, expected_load_count", [([0], 1), ([0, 1], 0)])
def test_loader_with_little_bandwidth_is_taken_over_only_by_a_node_with_more(
        create_rack, tmp_path, throttled_nodes, expected_load_count):
    with enter_network_namespace(), Registry(tmp_path / "registry") as registry:
        rack, credentials = create_rack(), tmp_path / "credentials"
        rack.run_command("credentials", credentials)
        rack.start_nodes(nodes=2, transport="tcp", cache_mode=None, listen="0.0.0.0:0",
                         credentials=credentials)
        for node in throttled_nodes:
            throttle_link(rack, node, 10e6, credentials)
        image = registry.push_image("app", build_image([
            build_layer({"data": generate_bytes(48 << 20)}, "none")]))
        pull = rack.spawn_command("pull", image, node=0)
        wait_until(lambda: rack.get_metrics()["rackpool_registry_blob_bytes_total"] > 0)
        finish_pulls([pull, rack.spawn_command("pull", image, node=1)])
        assert rack.get_metrics(1)["rackpool_image_layer_loads_total"] == expected_load_count


@pytest.mark.parametrize("delays", [("0ms", "0ms"), ("1ms", "0ms"), ("20ms", "20ms")])
def test_slow_registry_is_fetched_once(make_rack, registry, delays):
    rack = make_rack(nodes=2)
    with SlowProxy(registry.port, bytes_per_second=1e6) as proxy:
        with delay_link(rack, 0, delays[0]), delay_link(rack, 1, delays[1]):
            pulls = start_pulls(rack, registry, proxy)
            time.sleep(1.5 * MAX_WAIT_S)
            assert len(proxy.list_request_times("/manifests/")) == 2
            assert len(proxy.list_download_times(LAYER.digest)) == 1
        proxy.bytes_per_second = 1e12
        finish_pulls(pulls)
