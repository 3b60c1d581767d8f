"""A node without the pool serves images from the registry, and returns to the pool by itself."""

import contextlib
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import grpc
import pytest

from container_fixtures import (  # noqa: F401
    compute_sha256, create_registry, generate_bytes, push_shell_image, requires_containers,
    run_shell)
from containerd_fixtures import (  # noqa: F401
    POOL_LAYERS, build_data_image, get_fallback_count, hash_data, is_snapshotter_reachable,
    start_cluster)
from image_builder import build_image, build_layer
from outage_faults import CACHE_MODES, OUTAGE_CASES, inject_outage
from rack_driver import EXIT_FULL, EXIT_UNAVAILABLE, wait_until

pytestmark = [requires_containers, pytest.mark.deadline]

DATA = generate_bytes(12 << 20)
DATA_LAYER = build_layer({"data": DATA})
MAX_READ_WAIT_S = 5


def mount_data_image(rack, registry):
    image = push_shell_image(registry, DATA_LAYER, {"small": generate_bytes(100_000, seed=1)})
    root = rack.mount_image(image)
    registry.reset_counters()
    return image, root


def read_backwards(path):
    """Each read is a request to the node, for a page that precedes those of the earlier ones."""
    with open(path, "rb") as file:
        for advice in (os.POSIX_FADV_DONTNEED, os.POSIX_FADV_RANDOM):
            os.posix_fadvise(file.fileno(), 0, 0, advice)
        parts = [os.pread(file.fileno(), 1 << 16, offset)
                 for offset in reversed(range(0, len(DATA), 1 << 16))]
    return b"".join(reversed(parts))


def wait_for_rejoin(rack):
    wait_until(lambda: rack.get_metrics()["rackpool_node_degraded"] == 0)


@pytest.mark.parametrize("transport, outage", OUTAGE_CASES)
def test_reads_and_starts_continue_during_an_outage(make_rack, registry, transport, outage):
    rack = make_rack(nodes=2, transport=transport, cache_mode=CACHE_MODES[transport])
    image, root = mount_data_image(rack, registry)
    with inject_outage(rack, outage):
        start_time = time.monotonic()
        assert (root / "small").read_bytes() == generate_bytes(100_000, seed=1)
        assert time.monotonic() - start_time < MAX_READ_WAIT_S
        wait_until(lambda: "this node (incarnation" in rack.read_log(0))
        assert read_backwards(root / "data") == DATA
        assert DATA_LAYER.size <= registry.count_blob_bytes([DATA_LAYER.digest]) < 1.1 * len(DATA)
        new_image = push_shell_image(registry, {"new": b"new"}, name="new")
        assert run_shell(rack, new_image, "cat /new") == "new"
        assert run_shell(rack, image, "sha256sum /data").split()[0] == compute_sha256(DATA)
    wait_for_rejoin(rack)
    assert read_backwards(root / "data") == DATA
    assert run_shell(rack, image, "sha256sum /data", node=1).split()[0] == compute_sha256(DATA)
    metrics = rack.get_metrics()
    assert metrics["rackpool_mount_read_failures_total"] == 0
    assert metrics["rackpool_node_page_hits_total"] >= len(DATA) >> 16


@pytest.mark.parametrize("transport, outage", [("file", "cut"), ("tcp", "pool_paused"),
                                               ("native", "pool_killed")])
def test_node_restarts_during_an_outage(make_rack, registry, transport, outage):
    rack = make_rack(nodes=2, transport=transport, cache_mode=CACHE_MODES[transport])
    rack.put_value("key", b"value")
    image, root = mount_data_image(rack, registry)
    with inject_outage(rack, outage):
        rack.inject_fault("kill", 0)
        restart = rack.spawn_command("fault", "restart", node=0)
        start_time = time.monotonic()
        assert (root / "small").read_bytes() == generate_bytes(100_000, seed=1)
        assert time.monotonic() - start_time < MAX_READ_WAIT_S
        assert run_shell(rack, image, "sha256sum /data").split()[0] == compute_sha256(DATA)
        rack.expect_error(EXIT_UNAVAILABLE, "has not rejoined", "get", "key")
        assert b"cannot reach the pool" in restart.communicate()[1] and restart.returncode == 0
    wait_for_rejoin(rack)
    assert rack.get_value("key") == b"value"


@pytest.mark.parametrize("transport, outage", [("file", "stall"), ("tcp", "pool_paused"),
                                               ("native", "stall"), ("native", "pool_paused")])
def test_long_lease_delays_no_read(make_rack, registry, transport, outage):
    rack = make_rack(nodes=2, transport=transport, cache_mode=CACHE_MODES[transport],
                     renew_deadline="30s")
    _, root = mount_data_image(rack, registry)
    new_image = push_shell_image(registry, {"new": b"new"}, name="new")
    with inject_outage(rack, outage):
        start_time = time.monotonic()
        assert (root / "small").read_bytes() == generate_bytes(100_000, seed=1)
        assert time.monotonic() - start_time < MAX_READ_WAIT_S
        assert run_shell(rack, new_image, "cat /new", timeout_s=15) == "new"
    wait_for_rejoin(rack)


def test_node_without_a_waiting_read_keeps_a_long_lease(make_rack, registry):
    rack = make_rack(nodes=2, renew_deadline="30s")
    mount_data_image(rack, registry)
    # The node publishes its list of images in the background.
    rack.run_command("images")
    with inject_outage(rack, "stall"):
        time.sleep(MAX_READ_WAIT_S)
    rack.put_value("key", b"value")
    assert rack.get_metrics()["rackpool_node_fences_total"] == 0


def test_degraded_node_verifies_the_bytes_of_the_registry(make_rack, registry):
    # The read waits this long for the pool, which has the right bytes.
    rack = make_rack(nodes=2, retry_timeout="4s")
    layer = build_layer({"data": DATA}, "none")
    root = rack.mount_image(push_shell_image(registry, layer))
    registry.get_blob_path(layer.digest).write_bytes(layer.blob.replace(DATA[:8], bytes(8)))
    with inject_outage(rack, "cut"), pytest.raises(OSError, match="Input/output error"):
        (root / "data").read_bytes()


def test_read_that_the_registry_refuses_waits_for_the_pool(make_rack, registry):
    rack = make_rack(nodes=2)
    _, root = mount_data_image(rack, registry)
    registry.get_blob_path(DATA_LAYER.digest).unlink()
    with ThreadPoolExecutor(1) as executor:
        with inject_outage(rack, "cut"):
            read = executor.submit((root / "data").read_bytes)
            wait_until(lambda: any(DATA_LAYER.digest in request.path
                                   for request in registry.list_requests()))
            assert not wait([read], timeout=1).done
        assert read.result() == DATA


@contextlib.contextmanager
def mount_images_tmpfs(rack):
    directory = rack.directory / "nodes/0/images"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", directory], check=True)
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def test_spill_files_take_a_quarter_of_a_tmpfs(make_rack, registry):
    rack = make_rack(nodes=2)
    with mount_images_tmpfs(rack) as directory:
        _, root = mount_data_image(rack, registry)
        free_bytes = shutil.disk_usage(directory).free
        with inject_outage(rack, "cut"):
            assert read_backwards(root / "data") == DATA
        assert shutil.disk_usage(directory).free == pytest.approx(0.75 * free_bytes, rel=0.05)
        assert registry.count_blob_bytes([DATA_LAYER.digest]) < 1.1 * len(DATA)


def test_span_is_fetched_once_without_the_pool_and_with_a_full_disk(make_rack, registry):
    rack = make_rack(nodes=2)
    with mount_images_tmpfs(rack) as directory:
        _, root = mount_data_image(rack, registry)
        with pytest.raises(OSError, match="No space"):
            (directory / "filler").write_bytes(bytes(8 << 20))
        with inject_outage(rack, "cut"):
            assert read_backwards(root / "data") == DATA
        assert registry.count_blob_bytes([DATA_LAYER.digest]) < 1.1 * len(DATA)


def test_span_is_fetched_at_most_twice_with_a_full_index_and_no_spill_space(make_rack, registry):
    rack = make_rack(1, "128MiB", None, index_capacity=128)
    layer = build_layer({"data": DATA}, "zstd")
    with mount_images_tmpfs(rack):
        root = rack.mount_image(registry.push_image("app", build_image([layer])))
        assert any(
            rack.run_command("put", "key", tenant=f"t{index}", check=False).returncode == EXIT_FULL
            for index in range(1000))
        registry.reset_counters()
        assert read_backwards(root / "data") == DATA
        assert registry.count_blob_bytes([layer.digest]) <= 2 * layer.size


def test_containerd_starts_pods_during_an_outage(cluster):
    rack = cluster.start_rack(nodes=1, transport="tcp")
    containerd = cluster.start_containerd(0)

    def run_image(seed):
        image, expected = build_data_image(seed)
        reference = cluster.registry.push_image(f"app:{seed}", image)
        containerd.pull_image(reference, uses_proxy=True, namespace="default")
        assert hash_data(containerd, reference) == expected

    run_image(0)
    with inject_outage(rack, "pool_killed"):
        run_image(0)
        run_image(1)
        assert get_fallback_count(rack, "pool_unavailable") == 1
        rack.inject_fault("restart", 0)
        wait_until(lambda: is_snapshotter_reachable(containerd))
        # The first call on the connection to the killed node may fail.
        with contextlib.suppress(grpc.RpcError):
            containerd.proxy.call_method("ListImages", "Empty", "ImageList")
        for seed in range(3):
            run_image(seed)
    wait_for_rejoin(rack)
    run_image(3)
    assert rack.get_metrics()[POOL_LAYERS] == 1


@pytest.mark.parametrize("is_pulled_in_outage", [False, True])
def test_digest_grants_another_tenant_nothing_during_an_outage(make_rack, registry,
                                                               is_pulled_in_outage):
    rack = make_rack(nodes=2)
    private_image = push_shell_image(registry, DATA_LAYER, name="private")
    claiming_image = push_shell_image(registry, DATA_LAYER, name="claiming")
    if not is_pulled_in_outage:
        rack.run_command("pull", private_image, tenant="owner")
    with inject_outage(rack, "cut"):
        assert run_shell(rack, private_image, "sha256sum /data",
                         tenant="owner")[:64] == compute_sha256(DATA)
        registry.get_blob_path(DATA_LAYER.digest).unlink()
        mount = rack.spawn_command("mount", claiming_image, tenant="other")
        output, errors = mount.communicate()
        assert mount.returncode != 0 and output == b"" and b"404" in errors
