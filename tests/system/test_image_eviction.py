"""Which pages an image evicts, and how much a read of an evicted page downloads."""

import json
import os
import random
import subprocess
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, evict_pages, generate_bytes, push_shell_image, requires_containers,
    run_shell, start_shell)
from image_builder import build_image, build_layer, build_tar, compute_digest
from rack_driver import wait_until
from slow_proxy import SlowProxy

pytestmark = requires_containers

MIB = 1 << 20


def get_resident_fraction(rack, tenant):
    [image] = json.loads(rack.run_command("images", "--json", tenant=tenant).stdout)
    return image["resident_bytes"] / image["size_bytes"]


def mount_evicted_image(rack, references):
    """Mounts reference i on node i for tenant i, evicts all pages and returns the roots."""
    roots = [rack.mount_image(reference, node=node, tenant=f"reader{node}")
             for node, reference in enumerate(references)]
    # A node copies the layer's table to its disk after the mount.
    time.sleep(2)
    evict_pages(rack, keeps_values=False)
    return roots


def start_reader(path):
    return subprocess.Popen(["cat", path], stdout=subprocess.DEVNULL)


def test_evicted_layer_of_several_repositories_is_refetched_once(make_rack, registry):
    rack, image = make_rack(3, "64MiB", None), build_image([{"data": generate_bytes(16 * MIB)}])
    with SlowProxy(registry.port, 50 * MIB) as proxy:
        roots = mount_evicted_image(rack, [registry.push_image(f"app{node}", image).replace(
            registry.host, proxy.host) for node in range(3)])
        registry.reset_counters()
        readers = [start_reader(root / "data") for root in roots]
        assert [reader.wait() for reader in readers] == [0, 0, 0]
    assert registry.count_blob_bytes() < 1.5 * image.layer_bytes


def test_slow_registry_sends_an_evicted_layer_once_for_its_repositories(make_rack, registry):
    rack, image = make_rack(2, "64MiB", None), build_image([{"data": generate_bytes(12 * MIB)}])
    with SlowProxy(registry.port, 500 * MIB) as proxy:
        roots = mount_evicted_image(rack, [registry.push_image(name, image).replace(
            registry.host, proxy.host) for name in ("a", "b")])
        registry.reset_counters()
        proxy.bytes_per_second = 3 * MIB
        readers = [start_reader(root / "data") for root in roots]
        assert [reader.wait() for reader in readers] == [0, 0]
    assert registry.count_blob_bytes() < 1.3 * image.layer_bytes


def test_spilled_frame_is_served_to_a_reader_of_another_registry(make_rack, registry):
    rack, data = make_rack(2, "32MiB", None), generate_bytes(40 * MIB)
    image = build_image([build_layer({"data": data}, "zstd")])
    reference = registry.push_image("app", image)
    with SlowProxy(registry.port, 500 * MIB) as proxy:
        roots = mount_evicted_image(rack, [reference, reference.replace(registry.host, proxy.host)])
        proxy.requests.clear()
        with open(roots[0] / "data", "rb") as file:
            os.pread(file.fileno(), 1, 40 * MIB - 1)
        with open(roots[1] / "data", "rb") as file:
            assert file.read(4 * MIB) == data[:4 * MIB]
        assert not proxy.list_request_times("/blobs/")


@pytest.mark.deadline
@pytest.mark.parametrize("bytes_per_second", [4 << 10, 128 << 10], ids=["stalled", "slow"])
def test_refetch_does_not_wait_for_another_tenants_registry(make_rack, registry, bytes_per_second):
    rack, data = make_rack(2, "64MiB", None), generate_bytes(6 * MIB)
    reference = registry.push_image("app", build_image([{"data": data}]))
    with SlowProxy(registry.port, 500 * MIB) as proxy:
        slow_root, root = mount_evicted_image(
            rack, [reference.replace(registry.host, proxy.host), reference])
        proxy.bytes_per_second, proxy.requests = bytes_per_second, []
        slow_reader = start_reader(slow_root / "data")
        wait_until(lambda: proxy.requests)
        start_time = time.monotonic()
        assert (root / "data").read_bytes() == data
        # The timeout is 1 s. A takeover of the load lock would take 10 s.
        assert time.monotonic() - start_time < 5
        assert slow_reader.wait() == 0


@pytest.mark.deadline
def test_refetch_of_large_frame_does_not_wait_for_another_tenants_registry(make_rack, registry):
    rack, data = make_rack(2, "512MiB", None), generate_bytes(6 * MIB)
    layer = build_layer({"data": data, "padding": b"x" * (110 * MIB)}, "zstd")
    reference = registry.push_image("app", build_image([layer]))
    with SlowProxy(registry.port, 500 * MIB) as proxy:
        slow_root, root = mount_evicted_image(
            rack, [reference.replace(registry.host, proxy.host), reference])
        proxy.bytes_per_second, proxy.requests = 128 << 10, []
        slow_reader = start_reader(slow_root / "data")
        wait_until(lambda: proxy.requests)
        start_time = time.monotonic()
        assert (root / "data").read_bytes() == data
        # The timeout is 1 s for a span of any size.
        assert time.monotonic() - start_time < 5
        assert slow_reader.wait() == 0


def test_evicted_page_of_small_gzip_members_refetches_one_span(make_rack, registry):
    generator, member_bytes = random.Random(0), 65280
    words = [generator.randbytes(32).hex().encode() for _ in range(100)]
    archive = build_tar({"data": b"".join(generator.choices(words, k=40 * MIB // 64))})
    blob = b"".join(zlib.compress(archive[offset:offset + member_bytes], 1, wbits=31)
                    for offset in range(0, len(archive), member_bytes))
    layer = replace(build_layer(archive), blob=blob, digest=compute_digest(blob), size=len(blob))
    rack = make_rack(2, "64MiB", None)
    root = rack.mount_image(registry.push_image("app", build_image([layer])))
    evict_pages(rack, keeps_values=False)
    registry.reset_counters()
    subprocess.run(["dd", f"if={root}/data", "of=/dev/null", "bs=4K", "count=1", "skip=9000"])
    assert wait_until(registry.count_blob_bytes) < layer.size / 2


@pytest.mark.deadline
@pytest.mark.parametrize("command, unread_mib, unread_image_count", [
    ("mount", 96, 1),
    ("mount", 24, 3),
    ("run", 96, 1),
    pytest.param("run", 24, 4, id="small_starts", marks=pytest.mark.xfail(
        raises=AssertionError, strict=True,
        reason="The load of a starting image of up to half of the pool counts as a use."))])
def test_unread_pages_evict_no_running_image(make_rack, registry, command, unread_mib,
                                             unread_image_count):
    rack = make_rack(2, "64MiB", None)
    running_image = push_shell_image(registry, {"data": generate_bytes(8 * MIB)})
    unread_images = [
        push_shell_image(registry, build_layer({"data": generate_bytes(unread_mib * MIB, seed)},
                                               "none"), name=f"unread{seed}")
        for seed in range(1, unread_image_count + 1)]
    container = start_shell(rack, running_image, "cat /data >/dev/null; cat", tenant="first")
    try:
        wait_until(lambda: rack.get_metrics()["rackpool_image_protected_bytes"] > 8 * MIB)
        assert get_resident_fraction(rack, "first") == 1
        if command == "mount":
            for image in unread_images:
                rack.mount_image(image, node=1, tenant="second")
        else:
            with ThreadPoolExecutor(unread_image_count) as executor:
                list(executor.map(
                    lambda image: run_shell(rack, image, "exit 0", node=1, tenant="second"),
                    unread_images))
        assert get_resident_fraction(rack, "first") > 0.9
    finally:
        container.communicate()


@pytest.mark.parametrize("command, new_layer_mib", [("mount", 32), ("run", 50)])
def test_load_does_not_evict_its_pooled_base_layer(make_rack, registry, command, new_layer_mib):
    rack = make_rack(2, "128MiB", None)
    layers = [build_layer({"data": generate_bytes(20 * MIB, seed)}, "none") for seed in range(5)]
    for index, layer in enumerate(layers):
        run_shell(rack, push_shell_image(registry, layer, name=f"finished{index}"),
                  "cat /data >/dev/null")
    # The load ranks as used 5 s ago, so it displaces only images whose last use is older.
    time.sleep(8)
    base_layer = layers[0]
    new_layer = build_layer({"new": generate_bytes(new_layer_mib * MIB, len(layers))}, "none")
    image = push_shell_image(registry, base_layer, new_layer, name="finished0")
    assert registry.count_blob_bytes([base_layer.digest]) == base_layer.size
    if command == "mount":
        (rack.mount_image(image, node=1) / "data").read_bytes()
    else:
        run_shell(rack, image, "cat /data >/dev/null", node=1)
    assert registry.count_blob_bytes([base_layer.digest]) == base_layer.size


def test_frame_larger_than_the_pool_is_refetched_once_for_all_repositories(make_rack, registry):
    rack = make_rack(2, "32MiB", None)
    image = build_image([build_layer({"data": generate_bytes(40 * MIB)}, "zstd")])
    roots = mount_evicted_image(rack, [registry.push_image(name, image) for name in ("a", "b")])
    registry.reset_counters()
    # The first fetch puts only its own pages into the pool.
    for root, offset in zip(roots, [40 * MIB - 1, 30 * MIB]):
        with open(root / "data", "rb") as file:
            os.pread(file.fileno(), 1, offset)
    # The registry logs a response when it has ended.
    time.sleep(1)
    assert registry.count_blob_bytes() < 1.5 * image.layer_bytes
