#!/usr/bin/python3
"""Runs commit_benchmark on one and on four devices, and compares its phases with the targets."""

import argparse
import json
import subprocess
import sys
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from statistics import median
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from built_programs import PROGRAM_DIRECTORY  # noqa: E402

Json = dict[str, Any]
# For each pool and phase, every run's millions of lookups a second (or else of puts) and cores.
Runs = dict[tuple[str, str], list[tuple[float, float]]]

POOL_FLAGS: dict[str, list[str]] = {
    "file": [], "native": ["--native"], "four devices": ["--devices=4"]}
MIN_SUSTAINED_RATE = 0.99 * 20


def format_range(values: Sequence[float], unit: str) -> str:
    return f"{median(values):.1f}{unit} ({min(values):.1f} to {max(values):.1f}, n = {len(values)})"


def make_core_target(runs: Runs, pool: str, call: str, max_core_count: int) -> Json:
    rates, core_counts = zip(*runs[pool, f"tundra_{call}"])
    return {"name": f"Cores of Tundra's index load on {pool}, with `{call}`",
            "target": f"At most {max_core_count}", "measured": format_range(core_counts, " cores"),
            "is_met": median(core_counts) <= max_core_count and median(rates) >= MIN_SUSTAINED_RATE,
            "value": median(core_counts), "unit": "cores"}


def make_rate_target(name: str, phase_runs: list[tuple[float, float]], min_rate: int) -> Json:
    rates = [rate for rate, _ in phase_runs]
    return {"name": name, "target": f"{min_rate}M/s", "measured": format_range(rates, "M/s"),
            "is_met": median(rates) >= min_rate, "value": median(rates), "unit": "M/s"}


def summarise_runs(runs: Runs) -> Json:
    targets = [
        make_core_target(runs, "file", "put", 8),
        make_core_target(runs, "file", "put_async", 5),
        make_core_target(runs, "native", "put_async", 9),
        make_rate_target("Lookups at saturation", runs["file", "saturated_mix_put_async"], 100),
        make_rate_target("Puts on four devices", runs["four devices", "put_async_uniform"], 20)]
    return {
        "targets": targets,
        "tables": [{"title": "Every run of 16 clients",
                    "note": "4,000,000 keys with values of 64 bytes, at Zipf 0.99 unless the phase "
                            "is uniform. The rate is that of lookups if the phase has any, beside "
                            "a tenth as many puts. Each executor counts as one core.",
                    "columns": ["Pool", "Phase", "M/s", "Cores"],
                    "rows": [[pool, f"`{phase}`", *(", ".join(f"{value:.1f}" for value in values)
                                                    for values in zip(*phase_runs))]
                             for (pool, phase), phase_runs in runs.items()]}]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--quick", action="store_true", help="one short run of two clients")
    arguments = parser.parse_args()
    quick_flags = ["--nodes=2", "--keys=10000", "--seconds=0.1"] if arguments.quick else []
    runs: Runs = defaultdict(list)
    for _ in range(1 if arguments.quick else 3):
        for pool, flags in POOL_FLAGS.items():
            output = subprocess.check_output(
                [PROGRAM_DIRECTORY / "commit_benchmark", "--filter=put", *flags, *quick_flags])
            for phase in map(json.loads, output.splitlines()):
                rate = (phase["lookups_per_s"] or phase["puts_per_s"]) / 1e6
                runs[pool, phase["phase"]].append((rate, phase["cores"]))
    arguments.output.write_text(json.dumps(summarise_runs(runs)))


if __name__ == "__main__":
    main()
