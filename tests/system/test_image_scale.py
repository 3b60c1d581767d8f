"""Many nodes, large images and small pools, all with the adversarial cache."""

import hashlib
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from container_fixtures import (  # noqa: F401
    compute_sha256, create_registry, generate_bytes, get_memory_bytes, push_shell_image,
    requires_containers, run_shell)
from image_builder import build_layer
from rack_driver import SOURCE_DIRECTORY

sys.path.append(str(SOURCE_DIRECTORY / "scripts"))
from real_image import build_real_image, plan_layers, push_image  # noqa: E402

pytestmark = requires_containers

CORE_COUNT = len(os.sched_getaffinity(0))
LARGE_IMAGE_BYTES = 6_000_000_000 if CORE_COUNT >= 16 else 600_000_000


def hash_file(path):
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def list_digests(root, paths):
    """Returns a line with the SHA-256 and the name of each of `paths` under `root`."""
    def hash_part(index):
        names = "\0".join(f".{path}" for path in paths[index::part_count])
        return subprocess.run(["xargs", "-0", "openssl", "sha256"], input=os.fsencode(names),
                              cwd=root, capture_output=True, check=True).stdout.splitlines()

    part_count = min(CORE_COUNT, 8)
    with ThreadPoolExecutor(part_count) as executor:
        return {line for lines in executor.map(hash_part, range(part_count)) for line in lines}


def test_32_nodes_fetch_one_cold_image_once(make_rack, registry):
    files = {f"data{index}": generate_bytes(4 << 20, index) for index in range(4)}
    image = push_shell_image(registry, *({name: data} for name, data in files.items()))
    image_bytes = sum(path.stat().st_size for path in registry.directory.rglob("data"))
    rack = make_rack(nodes=32, pool_size="1GiB")
    with ThreadPoolExecutor(32) as executor:
        outputs = set(executor.map(
            lambda node: run_shell(rack, image, "cat /data* | sha256sum", node=node), range(32)))
    assert outputs == {compute_sha256(b"".join(files.values())) + "  -\n"}
    assert 0.95 * image_bytes <= registry.count_blob_bytes() <= 1.05 * image_bytes


def test_large_real_image_runs_and_matches_the_machine(make_rack, registry):
    image = build_real_image(LARGE_IMAGE_BYTES)
    reference = push_image(image, f"{registry.host}/large:latest")
    rack = make_rack(pool_size=f"{LARGE_IMAGE_BYTES * 5 // 4}B")
    result = rack.run_command("run", reference, "--", "python3", "-c", "print(6 * 7)")
    assert result.stdout == b"42\n"
    root = rack.mount_image(reference, node=1)
    paths = [path for plan in plan_layers(LARGE_IMAGE_BYTES) for path in plan.sizes_by_path
             if not os.path.islink(path)]
    assert len(paths) > 1000
    assert list_digests(root, paths) ^ list_digests("/", paths) == set()
    assert registry.count_blob_bytes() <= 1.05 * image.compressed_bytes


def test_image_larger_than_the_pool_reads_correctly(make_rack, registry):
    files = {f"data{index}": generate_bytes(40 << 20, index) for index in range(4)}
    image = push_shell_image(registry, files)
    rack = make_rack(pool_size="64MiB")
    expected = "".join(f"{compute_sha256(data)}  /{name}\n" for name, data in files.items())
    with ThreadPoolExecutor(2) as executor:
        outputs = executor.map(lambda node: run_shell(rack, image, "sha256sum /data*", node=node),
                               range(2))
        assert list(outputs) == [expected] * 2
    rack.run_command("check")


def measure_peak_private_bytes(pid, action):
    peak_bytes, is_done = 0, threading.Event()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(action)
        future.add_done_callback(lambda _: is_done.set())
        while not is_done.wait(0.005):
            peak_bytes = max(peak_bytes, get_memory_bytes(pid, "RssAnon"))
        future.result()
    return peak_bytes


def test_layer_is_streamed_in_bounded_memory(make_rack, registry, tmp_path):
    size = 1 << 30
    with open(tmp_path / "large", "wb") as file:
        for offset in range(0, size, 64 << 10):  # No two pages are equal.
            os.pwrite(file.fileno(), b"%d" % offset, offset)
        file.truncate(size)
    archive = subprocess.run(["tar", "-c", "-C", tmp_path, "large"], check=True,
                             capture_output=True).stdout
    image = push_shell_image(registry, build_layer(archive))
    rack = make_rack(pool_size=f"{size * 5 // 4}B")
    peak_bytes = measure_peak_private_bytes(rack.get_node_status(0)["pid"],
                                            lambda: rack.run_command("pull", image))
    print(f"peak private memory: {peak_bytes} bytes")
    assert peak_bytes < 256 << 20
    assert run_shell(rack, image, "sha256sum < /large").split()[0] == hash_file(tmp_path / "large")
    (tmp_path / "large").unlink()
