#!/usr/bin/python3
"""What fill, failures and background work cost, at sizes up to the geometry of a 4 TiB pool."""

import argparse
import json
import os
import statistics
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from built_programs import PROGRAM_DIRECTORY  # noqa: E402

Json = dict[str, Any]

CORE_COUNT = len(os.sched_getaffinity(0))
GIB = 1 << 30
# Fractions of the largest size.
SIZE_FACTORS = (0.01, 0.1, 1)
DISTRIBUTIONS = {"uniform": 0.0, "Zipf 0.99": 0.99}


@dataclass
class Benchmark:
    program: Path
    is_quick: bool
    report: Json = field(default_factory=lambda: {"targets": [], "tables": []})

    def scale_size(self, size: float) -> int:
        return int(size / 20 if self.is_quick else size)

    def run_scenario(self, name: str, **options: object) -> Json:
        if self.is_quick:
            options.update(seconds=1, warm_up_seconds=1, repeats=1)
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in options.items()]
        output = subprocess.check_output([self.program, name, *flags], text=True)
        print(name, *flags, output, end="", flush=True)
        result: Json = json.loads(output)
        return result

    def get_sparse_geometry(self, factor: float, max_key_count: float) -> Json:
        return {"sparse": True, "pool_size": self.scale_size(factor * 4096 * GIB),
                "segment_size": "16MiB", "index_capacity": self.scale_size(factor * 1e9),
                "keys": self.scale_size(factor * max_key_count)}

    def add_target(self, name: str, target: str, value: float, unit: str, is_met: bool) -> None:
        self.report["targets"].append({"name": name, "target": target, "value": value, "unit": unit,
                                       "measured": f"{value:.3g} {unit}", "is_met": is_met})

    def add_table(self, title: str, note: str, columns: list[str], rows: list[list[Any]]) -> None:
        self.report["tables"].append(
            {"title": title, "note": note, "columns": columns, "rows": rows})


def measure_fill(benchmark: Benchmark) -> None:
    rack = {"nodes": CORE_COUNT, "pool_size": max(benchmark.scale_size(8 * GIB), 2 * GIB),
            "seconds": 3}
    rows = []
    for fill in (30, 50, 60, 85):
        for distribution, zipf in DISTRIBUTIONS.items():
            result = benchmark.run_scenario("publish", fill=fill, zipf=zipf, **rack)
            rate = result["million_puts_per_s"]
            rows.append([f"{fill}%", distribution, rate, result["moved_bytes_per_written_byte"],
                         result["refused_count"]])
            if fill == 50:
                benchmark.add_target(f"Publishes at 50% fill, {distribution}", "20 M/s", rate,
                                     "M/s", rate >= 20)
    benchmark.add_table(
        "Publishes by fill", f"{CORE_COUNT} nodes replace 64-byte values in a pool of "
        f"{rack['pool_size'] // GIB} GiB. Each row is one run, after a warm-up that writes twice "
        "the free space or lasts 10 s.",
        ["Fill", "Keys", "Million puts/s", "Bytes moved for each written", "Refused"], rows)
    for distribution, zipf in DISTRIBUTIONS.items():
        result = benchmark.run_scenario("publish", fill=85, zipf=zipf, value_size=208,
                                        puts_per_s=2e6, lookups_per_s=20e6, **rack)
        percent = 100 * min(result["million_puts_per_s"] / 2, result["million_lookups_per_s"] / 20)
        benchmark.add_target(f"20M lookups/s and 2M puts/s at 85% fill, {distribution}",
                             "All served", percent, "%",
                             percent >= 99 and result["refused_count"] == 0)


def measure_slow_node(benchmark: Benchmark) -> None:
    rows = []
    pool_bytes = benchmark.scale_size(16 * GIB)
    for contents, fill, pages in (("95% values", 95, 0), ("50% values and 45% pages", 50, 45)):
        faults = benchmark.run_scenario("slow-node", pool_size=pool_bytes, value_size=208,
                                        fill=fill, pages=pages, seconds=3)["faults"]
        rows += [[contents, fault["fault"], fault["healthy_million_puts_per_s"],
                  min(fault["ratios"]), fault["refused_count"]] for fault in faults]
        percent = 100 * min(min(fault["ratios"]) for fault in faults)
        benchmark.add_target(
            f"Other writers' worst second beside a failed or slow node, {contents}",
            "80% of their rate, none refused", percent, "%",
            percent >= 80 and not any(fault["refused_count"] for fault in faults))
    benchmark.add_table(
        "A failed or slow node", f"Six nodes write as fast as they can to {pool_bytes / GIB:.3g} "
        "GiB. The fault hits the ticking node; a number is its delay of a round trip in µs.",
        ["Pool", "Fault", "Others' million puts/s before", "Worst second over that", "Refused"],
        rows)


def measure_rollback(benchmark: Benchmark) -> None:
    rows = []
    for factor, is_tcp in [*((factor, False) for factor in SIZE_FACTORS), (1, True)]:
        key_count = benchmark.scale_size(factor * 200e6)
        result = benchmark.run_scenario(
            "rollback", nodes=max(4, CORE_COUNT // 2), keys=key_count, value_size=16, repeats=2,
            index_capacity=5 * key_count, pool_size=80 * key_count + 4 * GIB, tcp=is_tcp,
            segment_size="16MiB", puts_per_s=5e4 if is_tcp else 2e6)
        times = [result["seconds"], result["seconds_with_second_failure"],
                 result["seconds_for_all_but_one_node"]]
        transport = "TCP" if is_tcp else "mapped file"
        rows.append([transport, 5 * key_count, key_count, *map(statistics.median, times)])
        if factor == 1:
            seconds = max(times[0] + times[1] + times[2])
            benchmark.add_target(f"Slowest rollback with {key_count:,} keys, {transport}", "2 s",
                                 seconds, "s", seconds <= 2)
    benchmark.add_table("Rollback", "Median seconds from a pause of the ticking node.",
                        ["Transport", "Index capacity", "Keys", "One failure",
                         "The recovering node fails too", "All nodes but one fail"], rows)


def measure_background_work(benchmark: Benchmark) -> None:
    rows = []
    for factor in SIZE_FACTORS:
        geometry = benchmark.get_sparse_geometry(factor, 50e6)
        result = benchmark.run_scenario("background", value_size=16, seconds=16, **geometry)
        rows.append([geometry["pool_size"] // GIB, geometry["keys"], *result.values()])
    benchmark.add_table("Background work", "CPU time of six idle nodes on a sparse pool.",
                        ["Pool, GiB", "Keys", "ms in each second", "ms for a join and a leave"],
                        rows)
    ratio = sum(rows[-1][2:]) / sum(rows[0][2:])
    benchmark.add_target("Background work with a join each second, at 100 times the size",
                         "1.5 times", ratio, "times", ratio <= 1.5)


def measure_private_memory(benchmark: Benchmark) -> None:
    rows = []
    for factor in SIZE_FACTORS:
        geometry = benchmark.get_sparse_geometry(factor, 50e6)
        result = benchmark.run_scenario("memory", value_size=16, puts_per_s=2e6, **geometry)
        rows.append([geometry["pool_size"] // GIB, geometry["keys"], *result.values()])
    benchmark.add_table("Private memory", "The peak of any of six nodes in MiB, with its cache.",
                        ["Pool, GiB", "Keys", "Under load", "After a restart of the rack"], rows)
    peak = max(max(row[2:]) for row in rows)
    benchmark.add_target("A node's private memory", "64 MiB", peak, "MiB", peak < 64)


def measure_claims(benchmark: Benchmark) -> None:
    results = [benchmark.run_scenario("claim", nodes=2, segment_size="16KiB", puts_per_s=1000,
                                      pool_size=benchmark.scale_size(factor * 4 * GIB), seconds=2)
               for factor in SIZE_FACTORS]
    benchmark.add_table(
        "Claims in a full pool", "Segments have 16 KiB, so that the pool fits in memory. Each of "
        "1,000 page inserts a second claims one, and the time is that of the whole insert.",
        ["Segments", "Mean, µs", "Slowest, µs"],
        [[result[key] for key in ("segment_count", "mean_us", "max_us")] for result in results])
    mean_us = results[-1]["mean_us"]
    benchmark.add_target(f"A claim among {results[-1]['segment_count']:,} segments", "100 µs",
                         mean_us, "µs", mean_us < 100)


PARTS = {"fill": measure_fill, "slow-node": measure_slow_node, "rollback": measure_rollback,
         "background": measure_background_work, "memory": measure_private_memory,
         "claim": measure_claims}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--program", type=Path, default=PROGRAM_DIRECTORY / "scale_scenario")
    arguments = parser.parse_args()
    benchmark = Benchmark(arguments.program, arguments.quick)
    for part in arguments.parts:
        PARTS[part](benchmark)
        arguments.output.write_text(json.dumps(benchmark.report))


if __name__ == "__main__":
    main()
