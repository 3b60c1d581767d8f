"""Turns replay reports into the targets, tables and plots that bench/run.py renders."""

from collections.abc import Iterator
from itertools import product
from statistics import median
from typing import Any

Json = dict[str, Any]
Reports = dict[str, Json]

# A rate counts as sustained from this share of the offered rate.
SUSTAINED_SHARE = 0.99


def make_target(name: str, target: str, measured: str, is_met: bool, value: float,
                unit: str) -> Json:
    return {"name": name, "target": target, "measured": measured, "is_met": is_met,
            "value": value, "unit": unit}


def get_warm_p99(report: Json) -> float:
    return float(report["starts"]["warm"]["p99_ms"])


def is_sustained(report: Json) -> bool:
    index = report["index"]
    return (all(index[rate] >= SUSTAINED_SHARE * index[f"offered_{rate}"]
                for rate in ("lookups_per_s", "updates_per_s"))
            and index["refused_count"] == report["starts"]["failed"] == 0
            and report["violation_count"] == report["false_fence_count"] == 0)


def describe_rates(report: Json) -> str:
    index = report["index"]
    return ", ".join(f"{index[f'{kind}_per_s'] / 1e6:.{digits}f}M of "
                     f"{index[f'offered_{kind}_per_s'] / 1e6:.{digits}f}M {kind}/s"
                     for kind, digits in (("lookups", 1), ("updates", 2)))


def get_tundra_reports(reports: Reports) -> list[Json]:
    return [report for name, report in reports.items() if name.startswith("tundra_")]


def list_rate_targets(reports: Reports) -> Iterator[Json]:
    for transport, (batch_size, call) in product(("file", "native"),
                                                 ((64, "put_batch"), (1, "put"))):
        runs = [report for name, report in reports.items()
                if name.startswith(f"rates_{transport}_{batch_size}_")]
        if not runs:
            continue
        rates = [run["index"]["lookups_per_s"] / 1e6 for run in runs]
        cores = [run["mean_busy_cores"] for run in runs]
        yield make_target(
            f"Tundra's index load on {transport}, with `{call}`", "All of it",
            f"{median(rates):.1f}M ({min(rates):.1f}M to {max(rates):.1f}M) of "
            f"{runs[0]['index']['offered_lookups_per_s'] / 1e6:.1f}M lookups/s, on "
            f"{median(cores):.1f} cores ({min(cores):.1f} to {max(cores):.1f})",
            all(map(is_sustained, runs)), median(rates), "M/s")


def list_start_targets(reports: Reports) -> Iterator[Json]:
    runs = get_tundra_reports(reports)
    if not runs or not all(run["starts"]["memcpy_peer"]["count"] for run in runs):
        return
    p99s = [get_warm_p99(run) for run in runs]
    ratios = [get_warm_p99(run) / run["starts"]["memcpy_peer"]["p99_ms"] for run in runs]
    yield make_target(
        "p99 of a warm start at Tundra's load, one node failing",
        "At most 2x `memcpy` and 150 ms",
        f"{median(p99s):.1f} ms, {median(ratios):.2f}x `memcpy` (worst of {len(runs)} runs: "
        f"{max(p99s):.1f} ms, {max(ratios):.2f}x)",
        max(ratios) <= 2 and max(p99s) <= 150 and all(map(is_sustained, runs)), median(p99s), "ms")
    for name, title in [("starts_10x", "Ten times the starts"),
                        ("lookups_10x", "Ten times the lookups")]:
        if report := reports.get(name):
            p99 = get_warm_p99(report)
            yield make_target(
                title, "Sustained, with that p99 at most doubled",
                f"p99 {p99:.1f} ms, {p99 / median(p99s):.2f}x; {describe_rates(report)}",
                is_sustained(report) and 0 < p99 <= 2 * median(p99s), p99, "ms")


def get_pause_slowdown(report: Json) -> float:
    """Returns the p99 with the pause over the p99 without, for the slower kind of operation."""
    before = report["index"]["latency_without_fault"]
    during = report["index"]["latency_with_other_fault"]
    return float(max(during[kind]["p99_us"] / before[kind]["p99_us"] for kind in before))


def list_pause_targets(reports: Reports) -> Iterator[Json]:
    for name, deadline_ms, title in [
            ("paused_node", 1000, "A paused node at 2M frees/s of 4 KiB"),
            ("paused_node_100ms", 100, "The same with `renew_deadline` 100 ms"),
            ("paused_node_100ms_soak", 100, "`renew_deadline` 100 ms for 10 minutes")]:
        if report := reports.get(name):
            slowdown = get_pause_slowdown(report)
            yield make_target(
                title, f"No refusal or false fence; fenced in {deadline_ms + 50} ms; "
                "other nodes' p99 within 1.5x",
                f"{report['index']['refused_count']} refused, {report['false_fence_count']} false "
                f"fences; fenced in {report['max_fence_ms']:.0f} ms; p99 {slowdown:.2f}x; "
                f"{report['index']['frees_per_s'] / 1e6:.2f}M frees/s",
                is_sustained(report) and 0 < report["max_fence_ms"] <= deadline_ms + 50
                and slowdown <= 1.5, report["max_fence_ms"], "ms")


def list_large_rack_targets(reports: Reports) -> Iterator[Json]:
    if report := reports.get("nodes_1000"):
        yield make_target(
            "1,000 nodes: Tundra's load", "Sustained, no false fence",
            f"{describe_rates(report)}; warm p99 {get_warm_p99(report):.1f} ms; "
            f"{report['false_fence_count']} false fences",
            is_sustained(report), get_warm_p99(report), "ms")
    if report := reports.get("nodes_1000_overload"):
        yield make_target(
            "1,000 nodes: overload", "No false fence",
            f"{report['false_fence_count']} false fences at {describe_rates(report)}",
            report["false_fence_count"] == 0, report["index"]["lookups_per_s"] / 1e6, "M/s")
    if report := reports.get("nodes_1000_failures"):
        yield make_target(
            "1,000 nodes: 250 simultaneous failures", "Recovered in 2 s",
            f"Fenced in {report['max_fence_ms']:.0f} ms, recovered in "
            f"{report['max_recovery_ms']:.0f} ms; {report['false_fence_count']} false fences",
            0 < report["max_recovery_ms"] <= 2000 and report["false_fence_count"] == 0,
            report["max_recovery_ms"], "ms")
    if report := reports.get("nodes_1000_idle"):
        yield make_target(
            "1,000 nodes: start-up and idle cost", "Up in 10 s; idle under 2 cores",
            f"Up in {report['join_ms'] / 1000:.2f} s; {report['mean_busy_cores']:.2f} cores",
            report["join_ms"] <= 10_000 and report["mean_busy_cores"] < 2,
            report["mean_busy_cores"], "cores")


def format_percentiles(latencies: Json | None) -> str:
    if not latencies or not latencies["count"]:
        return ""
    return f"{latencies['p50_ms']:.1f} / {latencies['p99_ms']:.1f} ({latencies['count']})"


def build_tables(reports: Reports) -> list[Json]:
    start_rows = [
        [f"`{name}`",
         *(format_percentiles(report["starts"].get(kind))
           for kind in ("warm", "memcpy_peer", "cold")),
         report["starts"]["dropped"], report["starts"]["failed"], report["fetch_ratio"]]
        for name, report in reports.items() if report["starts"]["offered"]]
    index_rows = [
        [f"`{name}`", describe_rates(report), report["index"]["refused_count"],
         report["mean_busy_cores"], round(report["max_fence_ms"]), round(report["max_recovery_ms"]),
         report["false_fence_count"], report["violation_count"], report["leaked_bytes"]]
        for name, report in reports.items()]
    return [
        {"title": "Starts in every scenario",
         "note": "Latencies are p50 / p99 in ms, with the number of starts. `latency_750ns` has "
                 "the latency profile at 750 ns. [Replay](../../docs/replay.md) describes "
                 "the workloads.",
         "columns": ["Scenario", "Warm", "`memcpy`", "Cold", "Dropped", "Failed", "Fetch ratio"],
         "rows": start_rows},
        {"title": "Index load and faults in every scenario",
         "columns": ["Scenario", "Achieved of offered", "Refused", "Busy cores", "Fence (ms)",
                     "Recovery (ms)", "False fences", "Violations", "Leaked bytes"],
         "rows": index_rows}]


def build_plots(reports: Reports) -> Iterator[Json]:
    runs = [reports[name] for name in ("tundra_1", "starts_3x", "starts_6x", "starts_10x")
            if name in reports]
    if len(runs) > 1:
        yield {"name": "start_latency_by_load", "title": "Warm starts of 384 MB against their rate",
               "x_label": "Multiple of Tundra's 11.1 starts/s", "y_label": "Latency (ms)",
               "series": {field.removesuffix("_ms"): [
                   [run["scenario"]["settings"]["start_factor"], run["starts"]["warm"][field]]
                   for run in runs] for field in ("p50_ms", "p99_ms")}}
    timelines = {label: reports[name]["timeline"] for name, label in
                 [("paused_node", "renew_deadline 1 s"), ("paused_node_100ms", "100 ms")]
                 if name in reports}
    if timelines:
        yield {"name": "pending_reclaim", "title": "Pending reclaim through a pause of one node",
               "x_label": "Time (s)", "y_label": "Pending reclaim (GB)",
               "series": {label: [[at_ms / 1e3, size / 1e9] for at_ms, size in
                                  zip(timeline["at_ms"], timeline["pending_reclaim_bytes"])]
                          for label, timeline in timelines.items()}}


def summarise_reports(reports: Reports) -> Json:
    return {"targets": [*list_rate_targets(reports), *list_start_targets(reports),
                        *list_pause_targets(reports), *list_large_rack_targets(reports)],
            "tables": build_tables(reports), "plots": list(build_plots(reports))}
