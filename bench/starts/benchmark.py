#!/usr/bin/python3
"""Times real containers against the limit: runc on overlayfs over cached local files.

Needs root. The images are built once, and cached in ~/.cache/rackpool/images.
"""

import argparse
import signal
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path += [str(SOURCE_DIRECTORY / "scripts"), str(SOURCE_DIRECTORY / "tests/system")]

import idle_rack  # noqa: E402
import waiting_starts  # noqa: E402
from containerd_starts import measure_containerd_starts  # noqa: E402
from crowded_node import measure_crowded_starts  # noqa: E402
from harness import Harness, Report  # noqa: E402
from loopback_registry import start_registry  # noqa: E402
from runners import run_command  # noqa: E402
from sustained_load import measure_sustained_load  # noqa: E402
from unusual_starts import measure_unusual_starts  # noqa: E402

SCENARIOS: dict[str, Callable[[Harness], None]] = {
    "load": lambda harness: measure_sustained_load(harness, "default cache"),
    "load_native":
        lambda harness: measure_sustained_load(harness, "native back end", "--transport=native"),
    "load_large_cache":
        lambda harness: measure_sustained_load(harness, "256 MiB cache", "--cache-size=256MiB"),
    "first": idle_rack.measure_first_starts,
    "unrecorded": idle_rack.measure_unrecorded_starts,
    "memory": idle_rack.measure_memory,
    "walk": idle_rack.measure_walks,
    "processor": idle_rack.measure_processor_time,
    "rate": idle_rack.measure_start_rate,
    "programs": idle_rack.measure_programs,
    "containerd": measure_containerd_starts,
    "crowded": measure_crowded_starts,
    "unusual": measure_unusual_starts,
    "slow_loader": waiting_starts.measure_slow_loaders,
    "throttled_link": waiting_starts.measure_throttled_links,
    "slow_registry": waiting_starts.measure_slow_registry,
    "outage": waiting_starts.measure_outages,
    "cold_rack": waiting_starts.measure_cold_rack,
    "cold": idle_rack.measure_cold_starts,
    "load_tcp": lambda harness: measure_sustained_load(harness, "over TCP", "--transport=tcp"),
    "starts_tcp": lambda harness: measure_sustained_load(
        replace(harness, load_factor=0.0001), "over TCP without index load", "--transport=tcp",
        max_ratio=3),
    "load_devices": lambda harness: measure_sustained_load(
        harness, "one of four devices erased", "--devices=4", "--transport=file",
        erases_device=True),
}


def touch_memory(gib: int) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, ThreadPoolExecutor() as executor:
        list(executor.map(run_command, (
            ["dd", "if=/dev/zero", f"of={directory}/{index}", "bs=1M", "count=1024"]
            for index in range(gib))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, metavar="FILE")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--quick", action="store_true", help="1.5 GB images, 8 nodes and one run")
    parser.add_argument("--image-bytes", type=float, default=6e9, help="6.4%% of them are read")
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--duration", type=float, default=30, metavar="SECONDS", help="of a load")
    parser.add_argument("--load-factor", type=float, default=1, help="multiplies the index load")
    parser.add_argument("--touch-memory", type=int, default=0, metavar="GIB",
                        help="first use this much memory once, for a new virtual machine whose "
                             "host allocates each page on its first use")
    if parser.parse_args().quick:
        parser.set_defaults(image_bytes=1.5e9, nodes=8, runs=1, duration=6)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    touch_memory(options.touch_memory)
    with (tempfile.TemporaryDirectory(prefix="starts-", dir="/dev/shm") as directory,
          start_registry(Path(directory, "registry")) as registry):
        harness = Harness(Path(directory), registry, Report(options.output), options.image_bytes,
                          options.nodes, options.runs, options.duration, options.load_factor)
        for scenario in options.scenarios:
            SCENARIOS[scenario](harness)


if __name__ == "__main__":
    main()
