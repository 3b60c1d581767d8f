#!/usr/bin/python3
"""Lookups, publishes and hot metadata, beside coherent hash tables on the same cores."""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from built_programs import PROGRAM_DIRECTORY  # noqa: E402

Json = dict[str, Any]

BUILD_DIRECTORY = PROGRAM_DIRECTORY.parent
CORE_COUNT = len(os.sched_getaffinity(0))
UPDATES_PER_S = 2e6 * CORE_COUNT / 32
BATCH_SIZE = 32
SWITCH_LATENCY_NS = 750
DISTRIBUTIONS = {"uniform": 0.0, "Zipf 0.99": 0.99}
RATIO_TARGETS = {"Single lookups": 0.7, "Batched lookups": 1, "Batched publishes": 0.8,
                 "Batched lookups, Zipf 0.99": 2}
SYSTEM_TITLES = {
    "rackpool": "RackPool",
    "boost": "Boost `concurrent_flat_map`",
    "libcuckoo": "libcuckoo",
    "liburcu": "liburcu `cds_lfht`",
}


@dataclass
class Benchmark:
    is_quick: bool
    report: Json = field(default_factory=lambda: {"targets": [], "tables": [], "plots": []})

    @property
    def key_count(self) -> int:
        return 200_000 if self.is_quick else 500_000 * CORE_COUNT

    @property
    def run_count(self) -> int:
        return 1 if self.is_quick else 3

    def run_scenario(self, phases: list[Json], system: str = "rackpool", **settings: Any) -> Json:
        seconds = 0.1 if self.is_quick else 0.7
        scenario: Json = {"node_count": CORE_COUNT, "key_count": self.key_count, **settings}
        scenario["phases"] = [{"seconds": seconds, **phase} for phase in phases]
        # The tunable gives a peer's heap the huge pages that the pool has.
        environment = {**os.environ, "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
        program = "index_load" if system == "rackpool" else f"index_load_{system}"
        with subprocess.Popen(
            [PROGRAM_DIRECTORY / program, json.dumps(scenario)], env=environment,
            stdout=subprocess.PIPE
        ) as process:
            try:
                output = process.communicate()[0]
            finally:
                process.terminate()
        if process.returncode != 0:
            sys.exit(f"{program} exited with code {process.returncode} for {scenario}")
        result: Json = json.loads(output)
        return result

    def measure_rates(self, phases: list[Json], **settings: Any) -> list[float]:
        """Returns each phase's rate in millions of operations a second."""
        results = self.run_scenario(phases, **settings)["phases"]
        return [round(result["operations_per_s"] / 1e6, 3) for result in results]

    def add_target(self, name: str, target: str, measured: str, is_met: bool, value: float,
                   unit: str = "M/s") -> None:
        self.report["targets"].append({
            "name": name, "target": target, "measured": measured, "is_met": is_met,
            "value": value, "unit": unit,
        })

    def add_plot(self, name: str, title: str, x_label: str, series: Json) -> None:
        self.report["plots"].append({
            "name": name, "title": title, "x_label": x_label, "series": series,
            "y_label": "million operations/s", "log_x": True, "log_y": True,
        })


def make_lookup_phases() -> dict[str, Json]:
    return {
        f"{kind} lookups, {distribution}": {
            "batch_size": batch_size, "zipf": zipf, "updates_per_s": UPDATES_PER_S,
        }
        for kind, batch_size in (("Single", 1), ("Batched", BATCH_SIZE))
        for distribution, zipf in DISTRIBUTIONS.items()
    }


@cache
def build_peers() -> list[str]:
    """Returns the peers that were built, the fastest first. Boost needs micromamba."""
    prefix = BUILD_DIRECTORY / "boost"
    if not prefix.exists() and shutil.which("micromamba"):
        subprocess.run(["micromamba", "create", "--yes", "--quiet", "--prefix", prefix,
                        "--channel", "conda-forge", "libboost-headers>=1.84"], check=True)
    peers = ["boost", "libcuckoo", "liburcu"] if prefix.exists() else ["libcuckoo", "liburcu"]
    subprocess.run(["cmake", "--build", BUILD_DIRECTORY, "--parallel", "--target",
                    *(f"index_load_{peer}" for peer in peers)], check=True, stdout=sys.stderr)
    return peers


def measure_alternately(benchmark: Benchmark, systems: list[str], phases: dict[str, Json],
                        **settings: Any) -> dict[str, dict[str, list[float]]]:
    """Returns the rate of every run, by phase name and then by system."""
    rates: dict[str, dict[str, list[float]]] = {name: {} for name in phases}
    for _ in range(benchmark.run_count):
        for system in systems:
            run = benchmark.measure_rates(list(phases.values()), system=system, **settings)
            for name, rate in zip(phases, run):
                rates[name].setdefault(system, []).append(rate)
    return rates


def format_runs(rates: dict[str, list[float]]) -> list[str]:
    return [", ".join(f"{rate:.1f}" for rate in runs) for runs in rates.values()]


def compare_with_peers(benchmark: Benchmark) -> None:
    phases = make_lookup_phases()
    phases |= {f"{name}, without updates": {**phase, "updates_per_s": 0}
               for name, phase in phases.items()}
    for distribution, zipf in DISTRIBUTIONS.items():
        phases[f"Publish and free, {distribution}"] = {"operation": "publish", "zipf": zipf}
        phases[f"Batched publishes, {distribution}"] = {
            "operation": "publish", "zipf": zipf, "batch_size": BATCH_SIZE}
    peers = build_peers()
    results = measure_alternately(benchmark, ["rackpool", *peers], phases)
    for name, rates in results.items():
        medians = {system: statistics.median(runs) for system, runs in rates.items()}
        rate, peer = medians["rackpool"], max(peers, key=medians.__getitem__)
        load = name.removesuffix(", without updates")
        ratio_target = RATIO_TARGETS.get(load) or RATIO_TARGETS.get(load.split(",")[0])
        benchmark.add_target(
            name,
            f"{ratio_target}x the fastest peer" if ratio_target else "20M/s",
            f"{rate / medians[peer]:.2f}x ({rate:.0f}M/s against {medians[peer]:.0f}M/s of "
            f"{SYSTEM_TITLES[peer]})",
            rate >= (ratio_target * medians[peer] if ratio_target else 20),
            rate,
        )
    benchmark.report["tables"].append({
        "title": "Every run, in millions a second",
        "note": f"{benchmark.key_count:,} keys with 64-byte values, every value checked, and "
        f"{UPDATES_PER_S:,.0f} updates/s beside the lookups. RackPool runs {CORE_COUNT} nodes and "
        f"each peer {CORE_COUNT} threads, compiled for this processor. The runs alternate. A batch "
        f"has {BATCH_SIZE} keys. RackPool and Boost prefetch within a batch; libcuckoo and liburcu "
        "have no batch call, so their batched rows are a plain loop. Boost and libcuckoo update "
        "values in place, and RackPool and liburcu publish a copy.",
        "columns": ["Load", *(SYSTEM_TITLES[system] for system in ["rackpool", *peers])],
        "rows": [[name, *format_runs(rates)] for name, rates in results.items()],
    })


def compare_sizes(benchmark: Benchmark) -> None:
    """The C interface with other sizes. It takes about 4 minutes and 1 GB of memory a core."""
    lookups: Json = {"updates_per_s": UPDATES_PER_S / 10, "seconds": 0.3}
    phases: dict[str, Json] = {
        "Single lookups": lookups,
        "Batched lookups": {**lookups, "batch_size": BATCH_SIZE},
        "Single lookups of absent keys": {**lookups, "is_absent": True},
        "Batched lookups of absent keys": {**lookups, "batch_size": BATCH_SIZE, "is_absent": True},
        "Single publishes": {"operation": "publish"},
        "Batched publishes": {"operation": "publish", "batch_size": BATCH_SIZE},
    }
    count = benchmark.key_count
    sizes = [(8, 8, count), (8, 64, count), (8, 512, count // 4), (8, 4096, count // 32),
             (40, 64, count), (200, 64, count // 2), (8, 64, count * 25 // 4)]
    systems = ["rackpool", build_peers()[0]]
    rows = []
    for key_bytes, value_bytes, key_count in sizes:
        results = measure_alternately(
            benchmark, systems, phases, uses_c_interface=True, key_bytes=key_bytes,
            value_bytes=value_bytes, key_count=key_count, pool_bytes=max(8 << 30, 256 * key_count))
        for name, rates in results.items():
            rate, peer_rate = (statistics.median(runs) for runs in rates.values())
            rows.append([f"{key_count:,}", key_bytes, value_bytes, name, *format_runs(rates),
                         f"{rate / peer_rate:.2f}"])
    benchmark.report["tables"].append({
        "title": "The C interface with other sizes: every run, in millions a second",
        "columns": ["Keys", "Key bytes", "Value bytes", "Load",
                    *(SYSTEM_TITLES[system] for system in systems), "Ratio of the medians"],
        "rows": rows,
    })


def read_processor_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def run_tundra_load(benchmark: Benchmark, factor: int) -> list[float]:
    """Returns the busy cores, and the lookups and updates in millions a second."""
    with tempfile.TemporaryDirectory() as directory:
        environment = {**os.environ, "RACKPOOL_RACK": f"{directory}/rack"}

        def run_command(*arguments: str) -> None:
            subprocess.run([PROGRAM_DIRECTORY / "rackpool", *arguments], env=environment,
                           stdout=subprocess.DEVNULL, check=True)

        thread_count = CORE_COUNT if factor > 1 else max(1, CORE_COUNT // 2)
        run_command("up", "--nodes=1", "--pool-size=8GiB", "--segment-size=4MiB",
                    "--index-capacity=6000000")
        try:
            with subprocess.Popen(
                [PROGRAM_DIRECTORY / "containers_index_load", str(thread_count),
                 str(10 * UPDATES_PER_S * factor)],
                env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE
            ) as process:
                assert process.stdout
                process.stdout.readline()
                seconds = 0.2 if benchmark.is_quick else 4
                # Cleaning begins only after the first segments have filled with garbage.
                time.sleep(seconds)
                start_time, initial_s = time.monotonic(), read_processor_seconds(process.pid)
                time.sleep(seconds)
                processor_s = read_processor_seconds(process.pid) - initial_s
                core_count = processor_s / (time.monotonic() - start_time)
                rates = process.communicate()[0].split()
        finally:
            run_command("down")
    if process.returncode != 0:
        sys.exit(f"containers_index_load exited with code {process.returncode}")
    return [round(core_count, 2), *(round(float(rate) / 1e6, 2) for rate in rates)]


def measure_tundra_load(benchmark: Benchmark) -> None:
    runs = {factor: [run_tundra_load(benchmark, factor) for _ in range(benchmark.run_count)]
            for factor in (1, 10)}
    offered_rate = 10 * UPDATES_PER_S / 1e6
    core_count, rate, _ = (statistics.median(column) for column in zip(*runs[1]))
    max_core_count = 7 * CORE_COUNT / 32
    benchmark.add_target(
        "Busy cores of Tundra's index load", f"At most {max_core_count:g}",
        f"{core_count:.1f} cores, at {rate:.1f}M lookups/s",
        core_count <= max_core_count and rate >= 0.99 * offered_rate, core_count, "cores")
    rate = statistics.median(run[1] for run in runs[10])
    benchmark.add_target(
        "Ten times Tundra's lookups and updates", "All served",
        f"{rate:.0f}M of {10 * offered_rate:.0f}M lookups/s", rate >= 9.9 * offered_rate, rate)
    benchmark.report["tables"].append({
        "title": "Tundra's index load without starts: every run",
        "note": "The load that runs beside the container starts: 4,000,000 keys at Zipf 0.99, "
        "values of 32 to 400 bytes, and three `put_async` for each batch of 30 lookups. The cores "
        "include the check of every value, and the nodes' cleaning, sealing and leases.",
        "columns": ["Times Tundra's load", "Busy cores", "Lookups, M/s", "Updates, M/s"],
        "rows": [[factor, *run] for factor in runs for run in runs[factor]],
    })


def measure_atomic_publishes(benchmark: Benchmark) -> None:
    phases: dict[str, Json] = {"Batched lookups of plain values": {"batch_size": BATCH_SIZE}}
    for size in (2, 8, 64):
        phases[f"Atomic publishes of {size} keys"] = {
            "operation": "publish", "batch_size": size, "is_atomic": True}
    phases["Batched lookups of those values"] = {"batch_size": BATCH_SIZE}
    results = measure_alternately(benchmark, ["rackpool"], phases)
    benchmark.report["tables"].append({
        "title": "Atomic publishes: every run, in millions of keys a second",
        "columns": ["Load", "RackPool"],
        "rows": [[name, *format_runs(rates)] for name, rates in results.items()],
    })


def measure_node_scaling(benchmark: Benchmark) -> None:
    counts = [count for count in (1, 2, 4, 8, 16, 32) if count <= CORE_COUNT]
    loads: dict[str, Json] = {
        "Batched lookups": {"batch_size": BATCH_SIZE},
        "Single lookups": {},
        "Publishes": {"operation": "publish"},
    }
    phases = [{**load, "node_count": count, "seconds": 0.2} for load in loads.values()
              for count in counts]
    rates = iter(benchmark.measure_rates(phases))
    series = {name: [[count, next(rates)] for count in counts] for name in loads}
    benchmark.add_plot("index_by_nodes", "Throughput against nodes, uniform keys", "nodes", series)


def measure_switch_latency(benchmark: Benchmark) -> None:
    phases = make_lookup_phases()
    result = benchmark.run_scenario(list(phases.values()), latency_ns=SWITCH_LATENCY_NS,
                                    measures_costs=True)
    benchmark.report["fabric_operations"] = result["fabric_operations"]
    benchmark.report["tables"].append({
        "title": f"Lookups with the latency profile at {SWITCH_LATENCY_NS} ns",
        "columns": ["Load", "Lookups, M/s", "Updates, M/s"],
        "rows": [
            [name, *(round(phase[key] / 1e6, 2) for key in ("operations_per_s", "updates_per_s"))]
            for name, phase in zip(phases, result["phases"])
        ],
    })
    single, batch = (result["fabric_operations"][key] for key in ("lookup", "lookup_batch"))
    benchmark.report["targets"].append({
        "name": "Round trips of a lookup and of a batch",
        "target": "at most 3, and no write to the pool",
        "measured": f"{single['round_trips']:.2f} and {batch['round_trips']:.2f}, with "
        f"{single['flushes']:.2f} flushed lines and {single['atomics']:.2f} atomics; the counts "
        "include the node's lease renewals",
        "is_met": all(round(cost["round_trips"], 1) <= 3 and round(cost["atomics"], 1) == 0
                      and cost["flushes"] == 0 for cost in (single, batch)),
    })


def measure_hot_metadata(benchmark: Benchmark) -> None:
    loads: dict[str, Json] = {
        "Zipf 0.99 lookups under updates": {"zipf": 0.99, "updates_per_s": UPDATES_PER_S / 10},
        "Lookups of one key": {"key_count": 1, "updates_per_s": 1000},
        "Publishes of one key": {"operation": "publish", "key_count": 1},
        "One lock": {"operation": "lock", "key_count": 1},
    }
    many_threads, many_nodes = (8, 64) if benchmark.is_quick else (128, 1000)
    racks = {
        f"{CORE_COUNT} nodes x {many_threads} threads": [
            (1, 1), (CORE_COUNT // 4 or 1, 1), (CORE_COUNT, 1), (CORE_COUNT, many_threads // 8),
            (CORE_COUNT, many_threads),
        ],
        f"{many_nodes:,} nodes": [(CORE_COUNT, 1), (many_nodes // 4, 1), (many_nodes, 1)],
    }
    for number, (rack, shapes) in enumerate(racks.items()):
        phases = [{**load, "node_count": node_count, "thread_count": thread_count}
                  for load in loads.values() for node_count, thread_count in shapes]
        rates = iter(benchmark.measure_rates(
            phases, node_count=shapes[-1][0], thread_count=shapes[-1][1],
            key_count=benchmark.key_count // 16, latency_ns=SWITCH_LATENCY_NS,
        ))
        series = {name: [[nodes * threads, next(rates)] for nodes, threads in shapes]
                  for name in loads}
        benchmark.add_plot(f"hot_metadata_{number}", f"Hot metadata at {SWITCH_LATENCY_NS} ns, "
                           f"up to {rack}", "threads in the rack", series)
        for name, points in series.items():
            peak, last = max(point[1] for point in points), points[-1][1]
            benchmark.add_target(f"{name}, {rack}", "80% of the peak",
                                 f"{last / peak:.0%} ({last:.2f}M/s of {peak:.2f}M/s)",
                                 last >= 0.8 * peak, last)


def compare_designs(benchmark: Benchmark) -> None:
    """The alternatives of bounded-incoherence.md and hot-keys.md in journal/decisions."""
    designs: dict[str, Json] = {"Invalidate on every read": {"uses_stamps": False}}
    for bound in (0, 4, 64):
        designs[f"Stamps, K = {bound}"] = {"incoherence_bound": bound}
    load: Json = {"zipf": 0.99, "updates_per_s": UPDATES_PER_S / 4, "seconds": 0.3}
    phases = [load, {**load, "batch_size": BATCH_SIZE}]
    environments: list[Json] = [{}, {"latency_ns": SWITCH_LATENCY_NS}, {"is_adversarial": True}]
    key_count = benchmark.key_count // 16
    benchmark.report["tables"].append({
        "title": "Invalidation designs, in millions of Zipf 0.99 lookups a second",
        "note": f"{key_count:,} keys. Each cell is single / batched.",
        "columns": ["Design", "Fast cache", f"{SWITCH_LATENCY_NS} ns", "Adversarial cache"],
        "rows": [
            [name, *("{:.1f} / {:.1f}".format(*benchmark.measure_rates(
                phases, key_count=key_count, **design, **environment))
                for environment in environments)]
            for name, design in designs.items()
        ],
    })
    phases = [{"operation": "publish", "key_count": 1, "seconds": 0.4}]
    benchmark.report["tables"].append({
        "title": "Publishes of one key, in millions a second",
        "columns": ["A writer that loses a race", "Fast cache", f"{SWITCH_LATENCY_NS} ns"],
        "rows": [
            [name, *(benchmark.measure_rates(phases, key_count=1, supersedes_writes=is_enabled,
                                             **environment)[0] for environment in environments[:2])]
            for name, is_enabled in (("is superseded", True), ("retries", False))
        ],
    })


STEPS = {
    "peer": compare_with_peers,
    "tundra": measure_tundra_load,
    "sizes": compare_sizes,
    "atomic": measure_atomic_publishes,
    "latency": measure_switch_latency,
    "nodes": measure_node_scaling,
    "hot": measure_hot_metadata,
    "designs": compare_designs,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("--steps", nargs="+", choices=STEPS,
                        default=[step for step in STEPS if step != "sizes"])
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    benchmark = Benchmark(arguments.quick)
    for step in arguments.steps:
        STEPS[step](benchmark)
        arguments.output.write_text(json.dumps(benchmark.report, indent=1) + "\n")
    for target in benchmark.report["targets"]:
        print(f"{target['name']}: {target['measured']}")


if __name__ == "__main__":
    main()
