#!/usr/bin/python3
"""Runs the main job's index load on one machine, with a delay on each round trip.

It prints one line of JSON for each batch size. Arguments after `--` replace the flags of
`rackpool pool`.
"""

import argparse
import json
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from built_programs import PROGRAM_DIRECTORY  # noqa: E402

JOIN_DURATION_S = 2
# The pacer scales its pauses by this count.
NODE_COUNT = 32
Record = dict[str, Any]


def run_rackpool(rack: Path, *arguments: str) -> None:
    subprocess.run([PROGRAM_DIRECTORY / "rackpool", f"--rack={rack}", *arguments], check=True,
                   stdout=subprocess.DEVNULL)


def run_clients(options: argparse.Namespace, rack: Path, batch_size: int,
                lookups_per_s: float) -> list[Record]:
    """Without `lookups_per_s`, the clients insert the keys."""
    settings = {"client_count": options.clients, "thread_count": options.threads,
                "key_count": options.keys, "batch_size": batch_size, "zipf_exponent": 0.99,
                "lookups_per_s": lookups_per_s / options.clients,
                "updates_per_lookup": options.updates_per_lookup,
                "start_time": time.time() + JOIN_DURATION_S, "duration_s": options.duration}
    clients = [subprocess.Popen([PROGRAM_DIRECTORY / "machines_index_client",
                                 json.dumps({**settings, "client_index": index, "node_id": index})],
                                env={**os.environ, "RACKPOOL_RACK": str(rack)},
                                stdout=subprocess.PIPE) for index in range(options.clients)]
    records = [json.loads(client.communicate()[0]) for client in clients]
    if wrong_answers := [answer for record in records for answer in record["wrong_answers"]]:
        raise AssertionError(f"the clients got wrong answers: {wrong_answers}")
    return records


def read_child_time_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_load(options: argparse.Namespace, rack: Path, batch_size: int) -> Record:
    start_time_s = read_child_time_s()
    records = run_clients(options, rack, batch_size, options.lookups_per_s)
    lookup_count = sum(sum(record["lookups"]["key_counts_by_second"]) for record in records)
    result: Record = {
        "batch_size": batch_size, "lookups_per_s": round(lookup_count / options.duration),
        "client_ns_per_lookup": round((read_child_time_s() - start_time_s) * 1e9 / lookup_count)}
    for kind in ("lookups", "updates"):
        latencies_s = [value for record in records for value in record[kind]["quantiles_s"]]
        if latencies_s:
            result[f"{kind}_median_ms"] = round(statistics.median(latencies_s) * 1e3, 1)
            result[f"{kind}_mean_ms"] = round(statistics.mean(latencies_s) * 1e3, 1)
    return {**result, "fence_count": sum(len(record["fences"]) for record in records),
            "errors": [error for record in records for error in record["error_counts"]],
            "load_average": round(os.getloadavg()[0])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--delay", default="14ms", help="0 for none")
    parser.add_argument("--batch-sizes", default="1024,8192", help="separated by commas")
    parser.add_argument("--clients", type=int, default=2)
    parser.add_argument("--threads", type=int, default=4, help="of each client")
    parser.add_argument("--keys", type=int, default=400_000)
    parser.add_argument("--lookups-per-s", type=float, default=20e6, help="offered by all clients")
    parser.add_argument("--updates-per-lookup", type=float, default=0.1)
    parser.add_argument("--duration", type=float, default=8, help="seconds for each batch size")
    parser.add_argument("pool_flags", nargs="*", default=["--devices=4"])
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        rack = Path(directory, "rack")
        try:
            run_rackpool(rack, "pool", "--detach", f"--nodes={NODE_COUNT}",
                         f"--pool-size={options.keys * 1000 + (512 << 20)}B",
                         f"--index-capacity={2 * options.keys}", *options.pool_flags)
            run_clients(options, rack, batch_size=1024, lookups_per_s=0)
            if options.delay != "0":
                run_rackpool(rack, "fault", "delay", "--all", f"--by={options.delay}")
            for batch_size in options.batch_sizes.split(","):
                print(json.dumps(measure_load(options, rack, int(batch_size))), flush=True)
        finally:
            run_rackpool(rack, "down", "--purge")


if __name__ == "__main__":
    main()
