#!/usr/bin/python3
"""Times containers whose image is only in a registry of 150 MB/s and 30 ms. Needs root."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

import real_image  # noqa: E402
from built_programs import PROGRAM_DIRECTORY  # noqa: E402
from distant_registry import DistantRegistry, NetworkLimits, start_distant_registry  # noqa: E402

Command = list[str | Path]
Target = dict[str, Any]


def time_command(command: Command) -> float:
    start_time = time.monotonic()
    subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, check=True)
    return time.monotonic() - start_time


@contextmanager
def start_rack(image: real_image.RealImage) -> Iterator[Command]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        rackpool: Command = [PROGRAM_DIRECTORY / "rackpool", "--rack", f"{directory}/rack"]
        pool_bytes = image.uncompressed_bytes * 5 // 4 + (1 << 30)
        time_command([*rackpool, "up", "--nodes=2", f"--pool-size={pool_bytes}B"])
        try:
            yield rackpool
        finally:
            time_command([*rackpool, "down"])


def time_download(registry: DistantRegistry) -> float:
    """curl fetches the manifest, and then all blobs at once, and discards them."""
    prefix = f"http://{registry.host}/v2/app"
    manifest = json.loads(registry.manifests["app", "latest"])
    curl: Command = ["curl", "--no-progress-meter", "--fail", "--noproxy", "*"]
    urls = [f"{prefix}/blobs/{blob['digest']}"
            for blob in (manifest["config"], *manifest["layers"])]
    return (time_command([*curl, f"{prefix}/manifests/latest"])
            + time_command([*curl, "--parallel", "--parallel-immediate", *urls]))


def time_starts(image: real_image.RealImage, registry: DistantRegistry,
                start_count: int) -> tuple[float, float]:
    """Returns the time until the last container has ended, and the median of `get` meanwhile."""
    with start_rack(image) as rackpool, ThreadPoolExecutor(start_count) as executor:
        time_command([*rackpool, "put", "key"])
        registry.take_statistics()
        start_time = time.monotonic()

        def run_container() -> float:
            time_command([*rackpool, "run", f"{registry.host}/app", "--", "true"])
            return time.monotonic() - start_time

        starts = [executor.submit(run_container) for _ in range(start_count)]
        get_times_s = []
        while not all(start.done() for start in starts):
            get_times_s.append(time_command([*rackpool, "get", "key"]))
            time.sleep(0.1)
        duration_s = max(start.result() for start in starts)
    sent_bytes = registry.take_statistics().sent_bytes
    assert sent_bytes < 1.05 * image.compressed_bytes, "a layer was downloaded twice"
    return duration_s, median(get_times_s)


def make_target(name: str, times_s: Sequence[float], peer: str, peer_times_s: Sequence[float],
                max_ratio: float) -> Target:
    ratio = median(times_s) / median(peer_times_s)
    ranges = [f"{median(values):.3g} s ({min(values):.3g} to {max(values):.3g})"
              for values in (times_s, peer_times_s)]
    measured = f"{ratio:.2f}x: {ranges[0]} against {ranges[1]}"
    print(f"{name}: {measured}", flush=True)
    return {"name": name, "target": f"At most {max_ratio:g}x {peer}", "measured": measured,
            "is_met": ratio <= max_ratio, "value": median(times_s) * 1000, "unit": "ms"}


def measure_cold_starts(image: real_image.RealImage, repeat_count: int,
                        burst_count: int) -> list[Target]:
    with start_distant_registry(NetworkLimits(0.03, 150e6, 150e6)) as registry:
        registry.link_image(image.layout, "app", "latest")
        return measure_targets(image, registry, repeat_count, burst_count)


def measure_targets(image: real_image.RealImage, registry: DistantRegistry, repeat_count: int,
                    burst_count: int) -> list[Target]:
    runs = [(time_download(registry), time_starts(image, registry, 1)[0])
            for _ in range(repeat_count)]
    download_s, start_s = zip(*runs)
    targets = [make_target(
        f"Cold start of {image.uncompressed_bytes / 1e9:.1f} GB from a registry of 150 MB/s and "
        "30 ms", start_s, "the download", download_s, 1.1)]
    if burst_count > 0:
        bursts = [(*time_starts(image, registry, 30), *time_starts(image, registry, burst_count))
                  for _ in range(repeat_count)]
        few_s, few_get_s, many_s, many_get_s = zip(*bursts)
        targets += [
            make_target(f"{burst_count:,} such starts at once on one node", many_s, "30", few_s, 2),
            make_target("`get` during those starts", many_get_s, "during 30", few_get_s, 2)]
    return targets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--image-bytes", type=float, default=6e9)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--burst-count", type=int, default=1000, help="0 omits the bursts")
    options = parser.parse_args()
    measure_cold_starts(real_image.build_real_image(int(options.image_bytes)),
                        options.repeat_count, options.burst_count)


if __name__ == "__main__":
    main()
