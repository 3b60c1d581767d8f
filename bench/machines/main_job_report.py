#!/usr/bin/python3
"""Summarizes each phase of main_job.py from the records and samples of all machines."""

import argparse
import itertools
import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from typing import Any

from machine_samples import CPU_FIELDS, Sample, load_samples, subtract_samples

Record = dict[str, Any]


@dataclass
class Machine:
    name: str
    samples: list[Sample]
    records: list[Record]


def load_machine(directory: Path) -> Machine:
    records = directory / "records.jsonl"
    return Machine(directory.name, load_samples(directory / "samples.jsonl"),
                   list(map(json.loads, records.read_text().splitlines()))
                   if records.exists() else [])


def get_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(quantile * len(ordered)) - 1]


def summarize_calls(summaries: list[Record]) -> Record:
    """Merges the quantiles of several machines, weighted by their call counts."""
    points = sorted((latency_s, summary["call_count"] / len(summary["quantiles_s"]))
                    for summary in summaries for latency_s in summary["quantiles_s"])
    if not points:
        return {"count": 0}
    totals = list(itertools.accumulate(weight for _, weight in points))
    return {"count": round(totals[-1]), **{
        name: 1000 * next(point[0] for point, total in zip(points, totals)
                          if total >= quantile * totals[-1])
        for name, quantile in (("p50_ms", 0.5), ("p99_ms", 0.99), ("max_ms", 1))}}


def split_start(start: Record) -> dict[str, float]:
    """The parts add up to the time from the arrival to the last read."""
    return {"behind_previous_start_s": start["begin_s"] - start["due_s"],
            "pull_mount_runc_s": start["main_s"] - start["begin_s"],
            "reader_computing_s": start["run_s"], "reader_run_queue_s": start["queue_s"],
            "reader_blocked_s": (start["end_s"] - start["main_s"] - start["run_s"]
                                 - start["queue_s"])}


def average_parts(starts: list[Record]) -> dict[str, float]:
    parts = list(map(split_start, starts))
    return {name: mean(part[name] for part in parts) for name in parts[0]}


def get_latency(start: Record) -> float:
    return float(start["end_s"] - start["due_s"])


def summarize_starts(records: dict[str, Record]) -> Record:
    offered = [{**start, "machine": name} for name, record in records.items()
               for start in record.get("starts", [])]
    starts: list[Record] = [start for start in offered if "end_s" in start]
    starts.sort(key=get_latency)
    summary: Record = {
        "offered": len(offered), "completed": len(starts),
        "dropped": sum("begin_s" not in start for start in offered),
        "errors": Counter(start[key] for start in offered for key in ("error", "removal_error")
                          if key in start)}
    if not starts:
        return summary
    fast_count = math.ceil(0.9 * len(starts))
    return summary | {
        "per_s": len(starts) / max(max(start["end_s"] for start in starts),
                                   *(record["duration_s"] for record in records.values())),
        "latency_s": {name: get_quantile(map(get_latency, starts), quantile) for name, quantile
                      in (("p50", 0.5), ("p90", 0.9), ("p99", 0.99), ("last", 1))},
        "fastest_90_percent": average_parts(starts[:fast_count]),
        "slowest_10_percent": average_parts(starts[fast_count:] or starts[-1:]),
        "slowest_machines": [start["machine"] for start in starts[:-6:-1]],
        "removal_s": median(start["removed_s"] - start["end_s"] for start in starts)}


def summarize_index(records: list[Record]) -> Record:
    clients = [record["index"] for record in records if "index" in record]
    summary: Record = {
        "offered_lookups_per_s": records[0]["lookups_per_s"],
        "errors": sum((Counter(item["error_counts"]) for item in clients), Counter()),
        "fences": Counter(reason for item in clients for _, reason in item["fences"])}
    for kind in ("lookups", "updates"):
        counts = list(map(sum, itertools.zip_longest(
            *(item[kind]["key_counts_by_second"] for item in clients), fillvalue=0)))
        duration_s = math.ceil(records[0]["duration_s"])
        summary[kind] = {"keys_per_s": sum(counts[:duration_s]) / duration_s,
                         **summarize_calls([item[kind] for item in clients]),
                         "thousand_keys_by_second": [round(count / 1000) for count in counts]}
    return summary


def summarize_machines(deltas: list[Sample], network_processes: list[str]) -> Record:
    """Shares are of all cores. A user-space network's process counts as sending."""
    total: defaultdict[str, float] = defaultdict(float)
    for delta in deltas:
        for name, value in delta.items():
            total[name] += value
    core_s = sum(total[f"cpu.{name}"] for name in CPU_FIELDS) or math.inf
    wall_s = total["time"] or math.inf
    sending_s = total["cpu.softirq"] + total["cpu.irq"] + sum(
        value for name, value in total.items()
        if name.startswith(tuple(f"run.{process}/" for process in network_processes)))
    busy_s = sum(total[f"cpu.{name}"] for name in ("user", "nice", "system", "irq", "softirq"))
    summary: Record = {
        "percent_of_cores": {name: 100 * seconds / core_s for name, seconds in (
            ("computing", busy_s - sending_s), ("sending", sending_s),
            ("stolen", total["cpu.steal"]), ("idle", total["cpu.idle"] + total["cpu.iowait"]))},
        "percent_of_time": {name: 100 * total[name] / wall_s for name in (
            "disk.busy_s", "pressure.cpu", "pressure.io", "pressure.memory")},
        "mean_per_s": {name: total[name] / wall_s for name in sorted(total)
                       if name.startswith("net.") or name == "disk.bytes"},
        "max_per_s": {name: max(delta[name] / (delta["time"] or math.inf) for delta in deltas)
                      for name in ("net.received_bytes", "net.sent_bytes", "net.sent_packets")}}
    for prefix in ("run.", "queue."):
        threads = sorted(((value / wall_s, name) for name, value in total.items()
                          if name.startswith(prefix)), reverse=True)[:7]
        summary[f"{prefix}cores"] = {name.removeprefix(prefix): cores for cores, name in threads}
    summary["sleeping_threads"] = {name.removeprefix("sleep."): value / wall_s
                                   for name, value in sorted(total.items())
                                   if name.startswith("sleep.") and value > 0}
    return summary


def summarize_phase(phase: str, machines: list[Machine], network_processes: list[str]) -> Record:
    records = {machine.name: record for machine in machines for record in machine.records
               if record["phase"] == phase}
    first = next(iter(records.values()))
    summary: Record = {"phase": phase, "machine_count": len(records)}
    window_s = first["duration_s"]
    if "probes" in first:
        summary["probes"] = summarize_calls([record["probes"] for record in records.values()])
    else:
        summary |= {
            "is_correct": all(record["is_correct"] for record in records.values()),
            "errors": [item["error"] for record in records.values()
                       for item in (record, *record.get("faults", [])) if "error" in item],
            "max_lateness_s": max(record["lateness_s"] for record in records.values()),
            "starts": summarize_starts(records),
            "counters": sum((Counter(record["counters"]) for record in records.values()),
                            Counter())}
        if any("index" in record for record in records.values()):
            summary["index"] = summarize_index(list(records.values()))
        if first["is_rollout"] and summary["starts"]["completed"]:
            window_s = summary["starts"]["latency_s"]["p90"]
    deltas_by_role = defaultdict(list)
    for machine in machines:
        deltas_by_role[machine.name.partition("-")[0]].append(subtract_samples(
            machine.samples, first["start_time"], first["start_time"] + window_s))
    return summary | {"window_s": window_s, "roles": {
        role: summarize_machines(deltas, network_processes)
        for role, deltas in deltas_by_role.items()}}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", metavar="ROLE-INDEX",
                        help="one machine's samples.jsonl, and its records.jsonl if any")
    parser.add_argument("--network-process", action="append", default=[], metavar="NAME",
                        help="a process that carries the machines' traffic, such as a tunnel")
    options = parser.parse_args()
    machines = list(map(load_machine, options.directories))
    start_times = {record["phase"]: record["start_time"] for machine in machines
                   for record in machine.records}
    summaries = [summarize_phase(phase, machines, options.network_process)
                 for phase in sorted(start_times, key=start_times.__getitem__)]
    for summary in summaries:
        print(json.dumps(json.loads(json.dumps(summary),
                                    parse_float=lambda text: float(f"{float(text):.3g}"))))
    return 0 if all(summary.get("is_correct", True) for summary in summaries) else 1


if __name__ == "__main__":
    sys.exit(main())
