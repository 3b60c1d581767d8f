"""The /healthz endpoint and the metrics that the daemon measures itself."""

import contextlib
import socket
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from container_fixtures import create_registry  # noqa: F401
from image_builder import build_image
from outage_faults import inject_outage
from rack_driver import wait_until

pytestmark = pytest.mark.deadline

TAINT_CHECK_TIMEOUT_S = 2
# The taint follows the first failed check after 4 s, and must be set within 30 s.
MAX_DETECTION_TIME_S = 24
LOOKUP_HISTOGRAM = "rackpool_node_lookup_duration_seconds"


def fetch_page(rack, node, path="healthz"):
    """Returns the status and the text. The status is 0 if the node does not answer in time."""
    address = (rack.directory / f"nodes/{node}/metrics.address").read_text()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}/{path}", timeout=5) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.status, error.read().decode()
    except OSError as error:
        return 0, str(error)


@pytest.mark.parametrize("transport", ["file", "tcp"])
@pytest.mark.parametrize("fault", ["cut", "stall"])
def test_node_is_degraded_while_its_link_fails(make_rack, transport, fault):
    rack = make_rack(transport=transport)
    assert fetch_page(rack, 1) == (200, "ok\n")
    rack.inject_fault(fault, 1)
    wait_until(lambda: fetch_page(rack, 1)[1].startswith("degraded: "))
    assert (fetch_page(rack, 0), fetch_page(rack, 1)[0]) == ((200, "ok\n"), 200)
    assert "\nrackpool_node_degraded 1" in fetch_page(rack, 1, "metrics")[1]
    rack.inject_fault("heal", 1)
    wait_until(lambda: fetch_page(rack, 1) == (200, "ok\n"))


def test_scrape_of_a_silent_pool_fails_no_health_check(make_rack):
    rack = make_rack(nodes=1, transport="tcp")
    with ThreadPoolExecutor(2) as executor, inject_outage(rack, "pool_paused"):
        wait_until(lambda: fetch_page(rack, 0)[1].startswith("degraded: "))
        scrapes = [executor.submit(fetch_page, rack, 0, "metrics") for _ in range(2)]
        while not all(scrape.done() for scrape in scrapes):
            start_time = time.monotonic()
            assert fetch_page(rack, 0)[0] == 200
            assert time.monotonic() - start_time < TAINT_CHECK_TIMEOUT_S
        assert all("\nrackpool_pool_reachable 0" in scrape.result()[1] for scrape in scrapes)


def test_long_lease_delays_no_health_check(make_rack):
    rack = make_rack(nodes=1, transport="tcp", renew_deadline="30s")
    with inject_outage(rack, "pool_paused"):
        assert fetch_page(rack, 0) == (200, "degraded: the pool does not respond\n")
        assert "\nrackpool_node_degraded 1" in fetch_page(rack, 0, "metrics")[1]


@pytest.mark.parametrize("fault", ["refusing", "silent", "refusing_before_any_pull"])
def test_node_is_unhealthy_without_both_the_pool_and_its_registry(make_rack, registry, fault):
    rack = make_rack(nodes=2)
    image = registry.push_image("app", build_image([{"file": b""}]))
    if fault != "refusing_before_any_pull":
        rack.run_command("pull", image)
    rack.run_command("pull", image, node=1)
    registry.stop_server()
    if fault == "refusing_before_any_pull":
        assert rack.run_command("pull", image, check=False).returncode != 0
    with inject_outage(rack, "cut"):
        with (socket.create_server(("127.0.0.1", registry.port)) if fault == "silent"
              else contextlib.nullcontext()):
            wait_until(lambda: fetch_page(rack, 0)[0] == 503, MAX_DETECTION_TIME_S, 0.2)
            assert "no registry" in fetch_page(rack, 0)[1]
            assert fetch_page(rack, 1) == (200, "ok\n")
        registry.start_server()
        wait_until(lambda: fetch_page(rack, 0)[1].startswith("degraded: "))


def test_node_is_unhealthy_while_its_snapshotter_fails(make_rack):
    rack = make_rack(nodes=1)
    record = rack.directory / "nodes/0/snapshots/records.db"
    record.parent.mkdir(parents=True)
    record.write_bytes(b"damaged" * 1000)
    for expected_status in (503, 200):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(rack.get_node_status(0)["snapshotter_socket"])
            wait_until(lambda: fetch_page(rack, 0)[0] == expected_status)
        record.unlink(missing_ok=True)


def test_lookup_histogram_counts_probes_and_requests(make_rack):
    rack = make_rack(nodes=1, round_trip_latency="500us")
    assert [fetch_page(rack, 0, path)[0] for path in ("healthz", "metrics", "other")] == [
        200, 200, 404]
    metrics = rack.get_metrics()
    buckets = {float(name.split('"')[1]): count for name, count in metrics.items()
               if name.startswith(f"{LOOKUP_HISTOGRAM}_bucket")}
    assert metrics[f"{LOOKUP_HISTOGRAM}_count"] == buckets[float("inf")] == 2
    assert {count for bound, count in buckets.items() if bound < 500e-6} == {0}
    assert metrics[f"{LOOKUP_HISTOGRAM}_sum"] >= 2 * 500e-6
    rack.put_value("key", b"value")
    for _ in range(5):
        rack.get_value("key")
    assert rack.get_metrics()[f"{LOOKUP_HISTOGRAM}_count"] == 7


@pytest.mark.parametrize("index_capacity, tolerance", [(1000, 0), (16384, 0.5)])
def test_index_occupancy_is_estimated(make_rack, index_capacity, tolerance):
    rack = make_rack(nodes=1, index_capacity=index_capacity)
    for index in range(400):
        rack.put_value(f"key-{index}", b"")
    metrics = rack.get_metrics()
    assert metrics["rackpool_pool_index_capacity"] == index_capacity
    assert metrics['rackpool_pool_index_entries{kind="value"}'] == pytest.approx(400, tolerance)
    assert metrics['rackpool_pool_index_entries{kind="page"}'] == 0
