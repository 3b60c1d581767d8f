#!/usr/bin/python3
"""Times the rackpool command against /bin/true, and measures an idle rack of real daemons."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from built_programs import PROGRAM_DIRECTORY  # noqa: E402
from bulk_commands import measure_bulk_commands  # noqa: E402

RACKPOOL = PROGRAM_DIRECTORY / "rackpool"
IDLE_INTERVAL_S = 3

Report = dict[str, Any]


def run_command(command: list[str], value: bytes = b"") -> tuple[float, bytes]:
    """Returns the elapsed seconds and the standard output."""
    start_time = time.perf_counter()
    output = subprocess.run(command, input=value, stdout=subprocess.PIPE, check=True).stdout
    return time.perf_counter() - start_time, output


@contextmanager
def create_rack_directory() -> Iterator[list[str]]:
    """Yields the start of a command line for a new rack, which is removed afterwards."""
    with tempfile.TemporaryDirectory() as directory:
        rackpool = [str(RACKPOOL), "--rack", directory]
        try:
            yield rackpool
        finally:
            run_command([*rackpool, "down", "--reap-timeout=0"])


def read_cpu_seconds(pids: list[int]) -> float:
    return sum(int(path.read_text().split()[0])
               for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def read_status_number(pid: int, name: str) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split(f"\n{name}:")[1].split()[0])


def measure_idle_rack(node_count: int) -> Report:
    with create_rack_directory() as rackpool:
        up_s, _ = run_command([*rackpool, "up", f"--nodes={node_count}", "--pool-size=8GiB"])
        nodes = json.loads(run_command([*rackpool, "status", "--json"])[1])["nodes"]
        pids = [node["pid"] for node in nodes]
        start_time, start_cpu_s = time.monotonic(), read_cpu_seconds(pids)
        time.sleep(IDLE_INTERVAL_S)
        # Each reading takes equally long, so the interval runs from one's start to the other's.
        elapsed_s = time.monotonic() - start_time
        idle_cores = (read_cpu_seconds(pids) - start_cpu_s) / elapsed_s
        status_s, status = run_command([*rackpool, "status", "--json"])
        if [(node["state"], node["incarnation"]) for node in json.loads(status)["nodes"]] != [
                ("live", node["incarnation"]) for node in nodes]:
            raise RuntimeError(f"a node of an idle rack of {node_count} was fenced")
        return {"Nodes": node_count, "up (s)": round(up_s, 2), "Idle cores": round(idle_cores, 2),
                "Private memory (MiB)":
                    round(max(read_status_number(pid, "RssAnon") for pid in pids) / 1024, 1),
                "Threads": max(read_status_number(pid, "Threads") for pid in pids),
                "status (ms)": round(status_s * 1e3),
                "down (s)": round(run_command([*rackpool, "down", "--reap-timeout=0"])[0], 2)}


def measure_commands(repeat_count: int) -> Report:
    samples: dict[str, list[float]] = {}
    with create_rack_directory() as rackpool:
        run_command([*rackpool, "up", "--nodes=2", "--pool-size=256MiB"])
        for _ in range(repeat_count):
            cases = [("/bin/true", ["/bin/true"], b"", b""),
                     ("lock, running /bin/true", [*rackpool, "lock", "a", "--", "/bin/true"],
                      b"", b"")]
            for size_name, value in (("64 B", os.urandom(64)), ("1 MiB", os.urandom(1 << 20))):
                cases += [(f"cat, {size_name}", ["/bin/cat"], value, value),
                          (f"put, {size_name}", [*rackpool, "put", "a"], value, b""),
                          (f"get, {size_name}", [*rackpool, "get", "a", "--node=1"], b"", value)]
            for name, command, value, expected_output in cases:
                seconds, output = run_command(command, value)
                if output != expected_output:
                    raise RuntimeError(f"{name} printed other bytes than expected")
                samples.setdefault(name, []).append(seconds * 1e3)
    return {"title": "Commands, from the start of the process to its exit",
            "columns": ["Command", "Median (ms)", "Maximum (ms)"],
            "rows": [[name, round(median(times), 1), round(max(times), 1)]
                     for name, times in samples.items()]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--quick", action="store_true")
    arguments = parser.parse_args()
    racks = [measure_idle_rack(count) for count in ([32] if arguments.quick else [32, 1000])]
    largest = racks[-1]
    target = {
        "name": f"{largest['Nodes']:,} daemons: start-up and idle cost",
        "target": "Up in 10 s; idle under 2 cores; 16 MiB of private memory each",
        "measured": f"Up in {largest['up (s)']} s; {largest['Idle cores']} cores; "
                    f"{largest['Private memory (MiB)']} MiB",
        "is_met": (largest["up (s)"] <= 10 and largest["Idle cores"] < 2
                   and largest["Private memory (MiB)"] <= 16),
        "value": largest["up (s)"], "unit": "s"}
    rack_table = {"title": "Idle racks of daemons", "columns": list(largest),
                  "rows": [list(rack.values()) for rack in racks],
                  "note": "Memory and threads are those of the largest node."}
    bulk_rows = []
    for key_count in (1000, 10**6 if arguments.quick else 10**8):
        with create_rack_directory() as rackpool:
            bulk_rows += measure_bulk_commands(rackpool, key_count)
    bulk_table = {"title": "Commands that touch every key", "rows": bulk_rows,
                  "columns": ["Command", "Keys", "Seconds", "Private memory (MiB)"],
                  "note": "One run each, with values of 64 bytes and files on tmpfs."}
    arguments.output.write_text(json.dumps(
        {"targets": [target],
         "tables": [rack_table, measure_commands(10 if arguments.quick else 100), bulk_table]}))


if __name__ == "__main__":
    main()
