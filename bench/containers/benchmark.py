#!/usr/bin/python3
"""Times real containers against runc on a local directory and against containerd. Needs root."""

import argparse
import json
import math
import signal
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path
from statistics import median
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from loopback_registry import Registry, start_registry  # noqa: E402
from real_image import build_real_image, push_image  # noqa: E402
from runners import (LocalBundle, PushedImage, Rack, run_command, start_rack,  # noqa: E402
                     time_containerd_start)
from sustained_load import run_sustained_load  # noqa: E402

RACK_NODE_COUNT = 32
DEFAULT_SCENARIOS = ("warm", "cold", "sustained", "walk")
# The 6 GB image takes minutes to push, to unpack and to pull with containerd.
SOAK_SCENARIOS = ("sustained", "large_cold", "large_walk")
LIST_FILES = "find usr -type f -print0 | sort -z"
# Each prints the same on the mount and on the local directory.
WALK_SCRIPTS = {
    "List and stat every file": r"find usr ! -type d -printf '%p %s %m %T@ %l\n' | sort | cksum",
    "Read every file, 1 process": f"{LIST_FILES} | xargs -0 cksum | sort | cksum",
    "Read every file, 8 processes":
        f"{LIST_FILES} | xargs -0 -P8 -n500 stdbuf -oL cksum | sort | cksum",
}


def format_seconds(seconds: float) -> str:
    return f"{seconds * 1000:.0f} ms" if seconds < 1 else f"{seconds:.2f} s"


def format_range(times_s: Sequence[float]) -> str:
    spread = f"{format_seconds(min(times_s))} to {format_seconds(max(times_s))}, "
    return f"{format_seconds(median(times_s))} ({spread * (len(times_s) > 1)}n = {len(times_s)})"


def get_p99(times_s: Sequence[float]) -> float:
    return sorted(times_s)[math.ceil(0.99 * len(times_s)) - 1]


class Benchmark:
    def __init__(self, options: argparse.Namespace, directory: Path, state_directory: Path,
                 registry: Registry) -> None:
        """`state_directory` is on tmpfs, as /run is, where RackPool and runc keep their state."""
        self.state_directory = state_directory
        self.options, self.directory, self.registry = options, directory, registry
        self.report: dict[str, list[dict[str, Any]]] = {"targets": [], "tables": []}
        self.images: dict[float, PushedImage] = {}
        self.bundles: dict[PushedImage, LocalBundle] = {}
        self.containerd_times_s: dict[PushedImage, list[float]] = {}
        self.medium_bytes, self.large_bytes = (2e8, 4e8) if options.quick else (1.7e9, 6e9)

    def get_image(self, size_bytes: float) -> PushedImage:
        if size_bytes not in self.images:
            contents = build_real_image(int(size_bytes))
            reference = push_image(contents, f"{self.registry.host}/python:{int(size_bytes)}")
            self.images[size_bytes] = PushedImage(f"{size_bytes / 1e9:g} GB", reference, contents)
        return self.images[size_bytes]

    def get_bundle(self, rack: Rack, image: PushedImage) -> LocalBundle:
        """Also loads `image` into the pool, through node 0."""
        spec = rack.get_runtime_spec(image)
        if image not in self.bundles:
            self.bundles[image] = LocalBundle(self.directory / image.name,
                                              self.state_directory / "runc", image, spec)
            self.bundles[image].time_start()
        return self.bundles[image]

    def get_containerd_times(self, image: PushedImage) -> list[float]:
        if image not in self.containerd_times_s:
            self.containerd_times_s[image] = [
                time_containerd_start(self.directory / "containerd", image)
                for _ in range(self.options.containerd_runs)]
        return self.containerd_times_s[image]

    def start_rack(self, image: PushedImage) -> AbstractContextManager[Rack]:
        return start_rack(self.state_directory, RACK_NODE_COUNT,
                          image.contents.uncompressed_bytes * 5 // 4 + 2**30)

    def add_result(self, kind: str, **fields: object) -> None:
        self.report[kind].append(fields)
        print(json.dumps(fields), flush=True)
        self.options.output.write_text(json.dumps(self.report, indent=2) + "\n")

    def add_ratio(self, name: str, times_s: Sequence[float], peer: str,
                  peer_times_s: Sequence[float], limit: float, is_speedup: bool = False) -> None:
        ratio = (median(times_s) / median(peer_times_s)) ** (-1 if is_speedup else 1)
        self.add_result(
            "targets", name=name, value=median(times_s) * 1000, unit="ms",
            target=f"{limit:g}x faster than {peer}" if is_speedup else f"At most {limit:g}x {peer}",
            measured=f"{ratio:.2f}x: {format_range(times_s)} against {format_range(peer_times_s)}",
            is_met=ratio >= limit if is_speedup else ratio <= limit)

    def time_cold_start(self, image: PushedImage, node_count: int) -> float:
        with self.start_rack(image) as rack, ThreadPoolExecutor(node_count) as executor:
            start_time = time.monotonic()
            list(executor.map(lambda node: rack.time_start(image, node), range(node_count)))
            return time.monotonic() - start_time

    def measure_large_cold(self) -> None:
        self.measure_cold(self.large_bytes)

    def measure_large_walk(self) -> None:
        self.measure_walk(self.large_bytes)

    def measure_cold(self, size_bytes: float = 0) -> None:
        image = self.get_image(size_bytes or self.medium_bytes)
        one_s, all_s = zip(*[(self.time_cold_start(image, 1),
                              self.time_cold_start(image, RACK_NODE_COUNT))
                             for _ in range(1 if self.options.quick else 3)])
        name = f"Container from a {image.name} image that is not in the pool"
        self.add_ratio(f"{name}, {RACK_NODE_COUNT} nodes at once", all_s, "one node", one_s, 1.5)
        if peer_s := self.get_containerd_times(image):
            self.add_ratio(name, one_s, "containerd", peer_s, 5, is_speedup=True)

    def measure_warm(self) -> None:
        image = self.get_image(self.medium_bytes)
        with self.start_rack(image) as rack:
            bundle = self.get_bundle(rack, image)
            first_s, local_s, second_s = zip(*[
                (rack.time_start(image, node), bundle.time_start(), rack.time_start(image, node))
                for node in range(1, RACK_NODE_COUNT)])
        name = f"Container from a {image.name} image in the pool"
        self.add_ratio(f"{name}, second on its node", second_s, "local runc", local_s, 1.5)
        self.add_ratio(f"{name}, first on its node", first_s, "local runc", local_s, 1.5)
        if peer_s := self.get_containerd_times(image):
            self.add_ratio(f"{name}, first on its node, against a pull", first_s, "containerd",
                           peer_s, 50, is_speedup=True)

    def measure_walk(self, size_bytes: float = 0) -> None:
        image, rows = self.get_image(size_bytes or self.medium_bytes), []
        with self.start_rack(image) as rack:
            local_root = self.get_bundle(rack, image).root
            nodes = iter(range(1, RACK_NODE_COUNT))
            for name, script in WALK_SCRIPTS.items():
                first_s, second_s, local_s = zip(*[
                    time_walks(rack, image, next(nodes), local_root, script)
                    for _ in range(self.options.walk_runs)])
                rows.append([name, *map(format_range, (first_s, second_s, local_s)),
                             f"{median(first_s) / median(local_s):.1f}x"])
        file_count = sum(not path.is_dir() for path in local_root.rglob("*"))
        self.add_result(
            "tables", title=f"Walking a {image.name} image of {file_count:,} files", rows=rows,
            columns=["Work", "Mount, first time", "Mount, again", "Local directory", "First/local"],
            note="The image is in the pool. The local directory is wholly in the kernel's caches.")

    def measure_sustained(self) -> None:
        images = [self.get_image(self.medium_bytes * share) for share in (1, 0.5, 0.1)]
        with start_rack(self.state_directory, RACK_NODE_COUNT, 8 << 30,
                        "--index-capacity=5000000") as rack:
            bundles = {image: self.get_bundle(rack, image) for image in images}
            result = run_sustained_load(rack, bundles, self.options.duration)
        p99_s, local_p99_s = get_p99(result.healthy_s), get_p99(result.local_s)
        self.add_result(
            "targets", value=p99_s * 1000, unit="ms",
            name=f"Containers at 11.1 starts/s for {self.options.duration:g} s, under the index "
                 "load, one node failing",
            target="No failed start on a healthy node; p99 at most 2x that of local directories",
            measured=f"{p99_s / local_p99_s:.2f}x: p99 {format_seconds(p99_s)} against "
                     f"{format_seconds(local_p99_s)}; {len(result.healthy_errors)} failed starts",
            is_met=p99_s <= 2 * local_p99_s and not result.healthy_errors)
        self.add_result(
            "tables", title=f"Containers under load for {self.options.duration:g} s",
            columns=["Starts", "Completed", "Failed", "Median", "p99", "Maximum"],
            rows=[[name, len(times_s), failure_count,
                   *map(format_seconds, (median(times_s), get_p99(times_s), max(times_s)))]
                  for name, times_s, failure_count in (
                      ("Healthy nodes", result.healthy_s, len(result.healthy_errors)),
                      ("Local directories", result.local_s, 0),
                      ("The failing node", result.failing_node_s, len(result.failing_node_errors)))
                  if times_s],
            note=f"Three images. Both streams of 11.1 starts/s run at the same time, beside "
                 f"{result.lookups_per_s / 1e6:.1f}M lookups/s, {result.updates_per_s / 1e6:.2f}M "
                 f"updates/s and {result.fault_count} faults. No start succeeds on a dead node.")
        if result.healthy_errors:
            sys.exit(f"a start failed on a healthy node: {result.healthy_errors[0]}")


def time_walks(rack: Rack, image: PushedImage, node: int, local_root: Path,
               script: str) -> list[float]:
    """Returns the seconds of `script` on a new mount, on that mount again, and on `local_root`."""
    root = rack.run_command("mount", "--node", node, image.reference)
    times_s, outputs = [], set()
    for directory in (root, root, str(local_root)):
        start_time = time.monotonic()
        outputs.add(run_command(["env", "-C", directory, "LC_ALL=C", "bash", "-o", "pipefail",
                                 "-c", script]))
        times_s.append(time.monotonic() - start_time)
    if len(outputs) != 1:
        raise AssertionError(f"{script} printed different results: {outputs}")
    # Frees the kernel's cache of the mount.
    rack.run_command("remove", "--node", node, image.reference)
    return times_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, metavar="FILE")
    parser.add_argument("--quick", action="store_true", help="small images and few runs")
    parser.add_argument("--soak", action="store_true", help="5 minutes of load, and the 6 GB image")
    parser.add_argument("--scenarios", nargs="+", choices={*DEFAULT_SCENARIOS, *SOAK_SCENARIOS})
    parser.add_argument("--duration", type=float, metavar="SECONDS", help="of 'sustained'")
    parser.add_argument("--containerd-runs", type=int, default=1, metavar="N")
    parser.add_argument("--walk-runs", type=int, default=1, choices=range(1, 11), metavar="N")
    options = parser.parse_args()
    options.duration = options.duration or (300 if options.soak else 5 if options.quick else 20)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (tempfile.TemporaryDirectory(prefix="rackpool-bench-", dir="/var/tmp") as directory,
          tempfile.TemporaryDirectory(prefix="rackpool-bench-", dir="/dev/shm") as state_directory,
          start_registry(Path(directory, "registry")) as registry):
        benchmark = Benchmark(options, Path(directory), Path(state_directory), registry)
        default_scenarios = SOAK_SCENARIOS if options.soak else DEFAULT_SCENARIOS
        for scenario in options.scenarios or default_scenarios:
            getattr(benchmark, f"measure_{scenario}")()


if __name__ == "__main__":
    main()
