#!/usr/bin/python3
"""Measures publishes and Tundra's load on a native pool in a shared file."""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path += [str(REPOSITORY / "scripts"), str(REPOSITORY / "bench")]

from built_programs import PROGRAM_DIRECTORY  # noqa: E402
from replay.summary import SUSTAINED_SHARE, is_sustained, make_target  # noqa: E402
from replay.workloads import TUNDRA_LOOKUPS_PER_S, Settings, write_workload  # noqa: E402

# The figures of one run, by the keys of COLUMNS.
Run = dict[str, float]
COLUMNS = {"line_us": "Flush and load (us)", "atomic_us": "Atomic (us)", "get_us": "Get (us)",
           "put_us": "Put (us)", "batch_rate": "Batched puts (M/s)",
           "lookup_rate": "Index load: M lookups/s", "node_cores": "Cores of its nodes",
           "pool_cores": "Cores of its pool process",
           "replay_share": "Replay: % of offered lookups",
           "is_replay_sustained": "Replay sustained"}


def run_program(name: str, *arguments: object) -> str:
    return subprocess.check_output([PROGRAM_DIRECTORY / name, *map(str, arguments)], text=True)


def read_processor_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_publishes(settings: Settings) -> Run:
    output = run_program("native_benchmark", "--nodes", settings.node_count // 2)
    medians_us = [int(text) / 1000 for text in re.findall(r"median (\d+) ns", output)]
    return {**dict(zip(("line_us", "atomic_us", "get_us", "put_us"), medians_us, strict=True)),
            "batch_rate": float(re.findall(r"put_batch: (\S+)", output)[0])}


def measure_index_load(settings: Settings, directory: Path) -> Run:
    rack = ("rackpool", "--rack", directory / "rack")
    duration_s = settings.duration_ms / 1000
    run_program(*rack, "pool", "--detach", "--transport=native", "--pool-size=6GiB",
                "--index-capacity=6000000", "--nodes", settings.node_count)
    try:
        pool_process_id = json.loads(run_program(*rack, "status", "--json"))["pool"]["pid"]
        with subprocess.Popen([PROGRAM_DIRECTORY / "containers_index_load",
                               str(settings.node_count),
                               str(TUNDRA_LOOKUPS_PER_S * settings.scale)],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              env={**os.environ, "RACKPOOL_RACK": str(rack[-1])}) as load:
            assert load.stdout
            if load.stdout.readline() != b"ready\n":
                raise RuntimeError("the index load did not start")
            process_ids = {"node_cores": load.pid, "pool_cores": pool_process_id}
            initial_s = {name: read_processor_seconds(pid) for name, pid in process_ids.items()}
            time.sleep(duration_s)
            run = {name: (read_processor_seconds(pid) - initial_s[name]) / duration_s
                   for name, pid in process_ids.items()}
            rates = load.communicate()[0].split()
        if load.returncode != 0:
            raise RuntimeError(f"the index load exited with {load.returncode}")
        return {**run, "lookup_rate": float(rates[0]) / 1e6}
    finally:
        run_program(*rack, "down")


def measure_replay(settings: Settings, directory: Path) -> Run:
    with (directory / "workload.jsonl").open("w") as output:
        write_workload("tundra", settings, output)
    run_program("rackpool", "replay", directory / "workload.jsonl", "--transport=native",
                "--report", directory / "report.json")
    report = json.loads((directory / "report.json").read_text())
    index = report["index"]
    return {"replay_share": 100 * index["lookups_per_s"] / index["offered_lookups_per_s"],
            "is_replay_sustained": is_sustained(report)}


def summarise_runs(runs: list[Run]) -> dict[str, Any]:
    medians = {name: median(run[name] for run in runs) for name in COLUMNS}

    def format_range(name: str, unit: str) -> str:
        values = [run[name] for run in runs]
        return (f"{medians[name]:.1f}{unit} "
                f"({min(values):.1f} to {max(values):.1f}, n = {len(values)})")

    targets = [
        make_target("One publish", "Median under 3 us", format_range("put_us", " us"),
                    medians["put_us"] < 3, medians["put_us"], "us"),
        make_target("Publishes in batches of 32", "10M/s", format_range("batch_rate", "M/s"),
                    medians["batch_rate"] >= 10, medians["batch_rate"], "M/s"),
        make_target("Index load alone", "20M lookups/s, with at most 2 cores in the pool process",
                    f"{format_range('lookup_rate', 'M lookups/s')} on "
                    f"{medians['node_cores']:.1f} cores, and {medians['pool_cores']:.1f} in the "
                    "pool process",
                    medians["lookup_rate"] * 1e6 >= SUSTAINED_SHARE * TUNDRA_LOOKUPS_PER_S
                    and medians["pool_cores"] <= 2, medians["node_cores"], "cores"),
        make_target("Replay of Tundra's load, one node failing", "Sustained in every run",
                    format_range("replay_share", "% of the offered lookups"),
                    all(run["is_replay_sustained"] for run in runs), medians["replay_share"], "%")]
    table = {"title": "Runs",
             "note": "Times are medians of one thread. The index load has one thread on each node, "
                     "which alternates a batch of 30 lookups with 3 single puts.",
             "columns": list(COLUMNS.values()),
             "rows": [[run[name] for name in COLUMNS] for run in runs]}
    return {"targets": targets, "tables": [table]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--quick", action="store_true", help="4 nodes, and 1%% of the load for 1 s")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    settings = Settings(4, 1000, scale=0.01) if arguments.quick else Settings(32, 8000)
    runs = []
    for _ in range(arguments.runs):
        with tempfile.TemporaryDirectory() as directory:
            runs.append(measure_publishes(settings) | measure_index_load(settings, Path(directory))
                        | measure_replay(settings, Path(directory)))
        print(json.dumps(runs[-1]), flush=True)
        arguments.output.write_text(json.dumps(summarise_runs(runs)))


if __name__ == "__main__":
    main()
