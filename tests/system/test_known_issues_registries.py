"""Known issues: faults of registries and mirrors, and downloads that are not needed."""

import json
import random
import subprocess
import time
import zlib
from dataclasses import replace

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, evict_pages, generate_bytes, push_shell_image, requires_containers,
    start_shell)
from image_builder import build_image, build_layer, build_tar, compute_digest
from rack_driver import wait_until
from slow_proxy import SlowProxy

pytestmark = requires_containers

MIB = 1 << 20


def get_resident_fraction(rack, tenant):
    [image] = json.loads(rack.run_command("images", "--json", tenant=tenant).stdout)
    return image["resident_bytes"] / image["size_bytes"]


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="The name of a span's load lock contains the repository.")
def test_evicted_layer_of_several_repositories_is_refetched_once(make_rack, registry):
    rack, data = make_rack(3, "64MiB", None), generate_bytes(16 * MIB)
    image = build_image([{"data": data}])
    with SlowProxy(registry.port, 50 * MIB) as proxy:
        roots = [rack.mount_image(registry.push_image(f"app{node}", image).replace(
            registry.host, proxy.host), node=node) for node in range(3)]
        # A node copies the layer's table to its disk after the mount.
        time.sleep(2)
        evict_pages(rack, keeps_values=False)
        registry.reset_counters()
        readers = [subprocess.Popen(["cat", root / "data"], stdout=subprocess.DEVNULL)
                   for root in roots]
        assert [reader.wait() for reader in readers] == [0, 0, 0]
    assert registry.count_blob_bytes() < 1.5 * image.layer_bytes


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="The gzip decoder sets no checkpoint at the start of a member.")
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


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="The new pages of a start rank above those of a running image.")
def test_unread_pages_of_a_mount_evict_no_running_image(make_rack, registry):
    rack = make_rack(2, "64MiB", None)
    running_image = push_shell_image(registry, {"data": generate_bytes(8 * MIB)})
    large_layer = build_layer({"data": generate_bytes(96 * MIB, seed=1)}, "none")
    container = start_shell(rack, running_image, "cat /data >/dev/null; cat", tenant="first")
    try:
        # A node protects all pages of its mounted images every 10 s.
        time.sleep(11)
        assert get_resident_fraction(rack, "first") == 1
        rack.mount_image(registry.push_image("large", build_image([large_layer])), node=1,
                         tenant="second")
        assert get_resident_fraction(rack, "first") > 0.9
    finally:
        container.communicate()
