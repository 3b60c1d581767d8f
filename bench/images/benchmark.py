#!/usr/bin/python3
"""Times cold pulls against their single-core limits, and the first start on a new node."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

import real_image  # noqa: E402
from built_programs import PROGRAM_DIRECTORY  # noqa: E402
from cold_starts import measure_cold_starts  # noqa: E402
from loopback_registry import start_registry  # noqa: E402

TIMER = PROGRAM_DIRECTORY / "images_pull_timer"
MODES = ("roofline", "serial", "parallel")
WARM_TARGET_MS = 20

Report = dict[str, Any]


def build_single_layer_image(sizes_by_path: dict[str, int]) -> real_image.RealImage:
    cache_directory = real_image.DEFAULT_CACHE_DIRECTORY
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        layer = real_image.build_layer(real_image.LayerPlan(sizes_by_path), 0, cache_directory,
                                       executor)
    return real_image.RealImage(real_image.write_layout([layer], cache_directory),
                                [layer["descriptor"]["digest"]], layer["descriptor"]["size"],
                                layer["size"])


def build_images(size_bytes: int, file_count: int) -> dict[str, real_image.RealImage]:
    layered_image = real_image.build_real_image(size_bytes)
    all_files = {path: size for plan in real_image.plan_layers(size_bytes)
                 for path, size in plan.sizes_by_path.items()}
    base_packages, other_packages = real_image.list_packages()
    small_files = [file for file in real_image.list_package_files(base_packages + other_packages)
                   if file[1] < 100_000]
    return {"layered": layered_image, "one-layer": build_single_layer_image(all_files),
            "small-files": build_single_layer_image(dict(small_files[:file_count]))}


def run_timer(reference: str, pool_bytes: int, mode: str) -> Report:
    with tempfile.TemporaryDirectory() as directory:
        command = [str(TIMER), directory, reference, str(pool_bytes), mode]
        # The store's log lines precede the report.
        return dict(json.loads(subprocess.check_output(command).splitlines()[-1]))


def format_range(values: list[float], digit_count: int = 2) -> str:
    middle, low, high = (f"{value:.{digit_count}f}"
                         for value in (median(values), min(values), max(values)))
    return f"{middle} ({low} to {high})"


def measure_image(name: str, image: real_image.RealImage, host: str, repeat_count: int) -> Report:
    reference = real_image.push_image(image, f"{host}/{name}")
    runs: dict[str, list[Report]] = {mode: [] for mode in MODES}
    for _ in range(repeat_count):
        for mode in MODES:
            runs[mode].append(run_timer(reference, image.uncompressed_bytes * 2 + 2**29, mode))
    loads = runs["parallel"]
    warm_runs = [warm for run in loads for warm in run["warm"]]
    title = (f"{image.uncompressed_bytes / 1e9:.2f} GB, {len(image.layer_digests)} layers, "
             f"{loads[0]['inode_count']:,} inodes")
    cold_row = [title, *(format_range([run[step] for run in runs["roofline"]])
                         for step in ("inflate_s", "hash_s"))]
    for mode in ("serial", "parallel"):
        cold_row += [format_range([run["cold"]["total_s"] for run in runs[mode]]),
                     f"{median(run['cold']['processor_s'] for run in runs[mode]):.1f}"]
    cold_row.append(f"{max(run['peak_private_bytes'] for run in loads) / 2**20:.0f}")
    warm_row = [title, *(format_range([run[step] * 1000 for run in warm_runs], 1)
                         for step in ("total_s", "tree_s"))]
    print(*cold_row, "warm", *warm_row[1:], sep=" | ", flush=True)
    return {"cold_row": cold_row, "warm_row": warm_row, "runs": runs,
            "warm_ms": median(run["total_s"] for run in warm_runs) * 1000}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    images = build_images(*((200_000_000, 5_000) if options.quick else (1_700_000_000, 100_000)))
    repeat_count = 1 if options.quick else options.repeat_count
    with (tempfile.TemporaryDirectory() as directory,
          start_registry(Path(directory) / "registry") as registry):
        results = [measure_image(name, image, registry.host, repeat_count)
                   for name, image in images.items()]
    cold_start_targets = measure_cold_starts(
        images["layered"] if options.quick else real_image.build_real_image(6_000_000_000),
        repeat_count, burst_count=0 if options.quick else 1000)
    warm_ms = results[-1]["warm_ms"]
    options.output.write_text(json.dumps({
        "targets": [{"name": f"A new node is ready to serve {results[-1]['warm_row'][0]}",
                     "target": f"{WARM_TARGET_MS} ms", "measured": f"{warm_ms:.1f} ms",
                     "is_met": warm_ms <= WARM_TARGET_MS, "value": warm_ms, "unit": "ms"},
                    *cold_start_targets],
        "tables": [
            {"title": "Cold pull from a loopback registry into an empty pool",
             "columns": ["Image", "Inflate, s", "SHA-256, s", "Pull with serial inflate, s",
                         "Processor s", "Pull, s", "Processor s", "Peak private MiB"],
             "rows": [result["cold_row"] for result in results],
             "note": "Inflate and SHA-256 are those of the largest layer alone, on one core."},
            {"title": "Pull and open on a node that has never seen the image",
             "columns": ["Image", "Total, ms", "Of which the tree, ms"],
             "rows": [result["warm_row"] for result in results]}],
        "runs": [result["runs"] for result in results]}, indent=1))


if __name__ == "__main__":
    main()
