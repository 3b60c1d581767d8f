#!/usr/bin/env python3
"""Times pull plus start through containerd's CRI, with the RackPool and overlayfs snapshotters.

Every run has a new containerd and a node that has never seen the image. The pod's sandbox is
started beforehand. The time ends when a Python program in the container has exited.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path += [str(SOURCE_DIRECTORY / "scripts"), str(SOURCE_DIRECTORY / "tests/system")]

import image_builder  # noqa: E402
import rack_driver  # noqa: E402
import registry_fixtures  # noqa: E402
from containerd_driver import Containerd  # noqa: E402
from real_image import build_real_image, push_image  # noqa: E402

TARGET_SPEEDUP = 20
COMMAND = ["python3", "-c", "import json; print(json.dumps(sum(range(1000))))"]
EXPECTED_OUTPUT = "499500\n"
# Prints one digest of the names and contents of all files under /usr.
TREE_COMMAND = ["sh", "-c", "find /usr -type f -print0 | xargs -0 -n 200 -P 8 stdbuf -oL cksum"
                            " | sort | sha256sum"]
OVERLAYFS = "overlayfs"
COLD = "RackPool, image not in the pool"
PROXY = "RackPool, image in the pool, CRI proxy"
LABELS = "RackPool, image in the pool, no proxy"


@dataclass
class Run:
    pull_ms: float
    start_ms: float
    # A further container from the same image on the same node.
    second_start_ms: float
    layer_bytes: int

    def get_total_ms(self) -> float:
        return self.pull_ms + self.start_ms


class Benchmark:
    def __init__(self, directory: Path, stack: contextlib.ExitStack, image_bytes: int,
                 node_count: int) -> None:
        self.directory, self.next_node = directory, 0
        self.runs: dict[str, list[Run]] = {OVERLAYFS: [], COLD: [], PROXY: [], LABELS: []}
        self.tree_digests: set[str] = set()
        # The test helpers have no type annotations.
        builder: Any = image_builder
        fixtures: Any = registry_fixtures
        driver: Any = rack_driver
        self.registry = stack.enter_context(fixtures.Registry(directory / "registry"))
        self.sandbox_image = self.registry.push_image("pause", builder.build_image(
            [builder.list_program_entries("sleep")], {"Cmd": ["sleep", "infinity"]}))
        self.image = build_real_image(image_bytes)
        self.reference = push_image(self.image, f"{self.registry.host}/python:latest")
        config = directory / "rackpool.toml"
        config.write_text(
            f'snapshotter.containerd_socket = "{directory}/c{{node}}/containerd.sock"\n')
        self.rack = driver.Rack(directory / "rack")
        stack.callback(self.rack.run_command, "down", "--purge")
        self.rack.start_nodes(nodes=node_count, pool_size="4GiB", cache_mode="fast", config=config)

    @contextlib.contextmanager
    def start_containerd(self, variant: str) -> Iterator[Containerd]:
        if variant == OVERLAYFS:
            containerd = Containerd(self.directory / OVERLAYFS, self.sandbox_image)
        else:
            socket_path = self.rack.get_node_status(self.next_node)["snapshotter_socket"]
            containerd = Containerd(self.directory / f"c{self.next_node}", self.sandbox_image,
                                    socket_path)
            self.next_node += 1
        try:
            yield containerd
        finally:
            containerd.close()
            shutil.rmtree(containerd.directory)

    def measure_variant(self, variant: str, checks_tree: bool) -> None:
        with self.start_containerd(variant) as containerd:
            pod = containerd.run_pod()
            self.registry.reset_counters()
            # containerd's commits would otherwise wait for the previous run's writes.
            subprocess.run(["sync", "--file-system", self.directory], check=True)
            times = [time.perf_counter()]
            containerd.pull_image(self.reference, uses_proxy=variant in (COLD, PROXY))
            times.append(time.perf_counter())
            for _ in range(2):
                output = containerd.run_container(pod, self.reference, COMMAND)
                times.append(time.perf_counter())
                assert output == EXPECTED_OUTPUT, output
            pull_ms, start_ms, second_start_ms = (
                1000 * (end - start) for start, end in zip(times, times[1:]))
            run = Run(pull_ms, start_ms, second_start_ms,
                      self.registry.count_blob_bytes(self.image.layer_digests))
            self.runs[variant].append(run)
            print(f"{variant}: {run}", flush=True)
            if checks_tree:
                self.tree_digests.add(containerd.run_container(pod, self.reference, TREE_COMMAND))
                assert len(self.tree_digests) == 1, f"the files differ: {self.tree_digests}"

    def list_totals(self, variant: str) -> list[float]:
        return [run.get_total_ms() for run in self.runs[variant]]

    def build_target(self, variant: str) -> dict[str, Any]:
        peer, own = self.list_totals(OVERLAYFS), self.list_totals(variant)
        peer_ms, own_ms = statistics.median(peer), statistics.median(own)
        return {"name": f"Pull plus start through containerd ({variant})",
                "target": f"{TARGET_SPEEDUP}x the overlayfs snapshotter",
                "measured": f"{peer_ms / own_ms:.1f}x ({own_ms:,.0f} ms against {peer_ms:,.0f} ms);"
                            f" slowest run against their fastest {min(peer) / max(own):.1f}x",
                "is_met": peer_ms / own_ms >= TARGET_SPEEDUP, "value": own_ms, "unit": "ms"}

    def build_row(self, variant: str) -> list[Any]:
        runs, totals = self.runs[variant], self.list_totals(variant)
        medians = {name: round(statistics.median(asdict(run)[name] for run in runs))
                   for name in asdict(runs[0])}
        return [variant, len(runs), medians["pull_ms"], medians["start_ms"],
                round(statistics.median(totals)), round(max(totals)), medians["second_start_ms"],
                medians["layer_bytes"]]

    def build_report(self) -> dict[str, Any]:
        version = subprocess.check_output(["containerd", "--version"], text=True).split()[2]
        table = {
            "title": "Pull plus start of Python on a new node, through CRI",
            "note": f"containerd {version}; {self.image.uncompressed_bytes / 1e9:.2f} GB in "
                    f"{len(self.image.layer_digests)} gzip layers from a loopback registry. "
                    "Medians; the pod's sandbox is already running. Start ends when the program "
                    "has exited.",
            "columns": ["Snapshotter", "Runs", "Pull (ms)", "Start (ms)", "Total (ms)",
                        "Slowest total (ms)", "Second start (ms)", "Layer bytes fetched"],
            "rows": [self.build_row(variant) for variant in self.runs]}
        return {"targets": [self.build_target(PROXY), self.build_target(LABELS)], "tables": [table],
                "runs": {name: [asdict(run) for run in runs] for name, runs in self.runs.items()}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="the JSON report")
    parser.add_argument("--quick", action="store_true", help="one round with a small image")
    options = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("containerd needs root")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    round_count, image_bytes = (1, 0) if options.quick else (3, 2_000_000_000)
    variants = [OVERLAYFS, PROXY, LABELS, PROXY, LABELS]
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="containerd-")))
        benchmark = Benchmark(directory, stack, image_bytes, node_count=1 + 4 * round_count)
        benchmark.measure_variant(COLD, checks_tree=False)
        for round_index in range(round_count):
            for index, variant in enumerate(variants):
                benchmark.measure_variant(variant, checks_tree=round_index == 0 and index < 2)
            report = benchmark.build_report()
            options.output.write_text(json.dumps(report, indent=2) + "\n")
    for target in report["targets"]:
        print(f"{target['name']}: {target['measured']}")


if __name__ == "__main__":
    main()
