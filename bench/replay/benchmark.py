#!/usr/bin/python3
"""Runs `rackpool replay` on generated workloads and compares the reports with the targets."""

import argparse
import dataclasses
import json
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from built_programs import PROGRAM_DIRECTORY  # noqa: E402
from summary import summarise_reports  # noqa: E402
from workloads import Settings, write_workload  # noqa: E402

PEER = ("--memcpy-peer",)
SHORT_DEADLINE = ("--renew-deadline", "100ms")


@dataclass(frozen=True)
class Scenario:
    name: str
    workload: str
    settings: Settings
    flags: tuple[str, ...] = ()


SCENARIOS = [
    *(Scenario(f"tundra_{seed}", "tundra", Settings(duration_ms=15_000, seed=seed), PEER)
      for seed in (1, 2, 3)),
    *(Scenario(f"rates_{transport}_{batch_size}_{seed}", "tundra",
               Settings(duration_ms=8000, seed=seed),
               ("--transport", transport, "--update-batch-size", str(batch_size)))
      for seed in (1, 2, 3) for transport in ("file", "native") for batch_size in (64, 1)),
    Scenario("starts_10x", "tundra", Settings(duration_ms=10_000, start_factor=10)),
    Scenario("lookups_10x", "tundra", Settings(duration_ms=10_000, lookup_factor=10)),
    Scenario("paused_node", "paused_node", Settings(duration_ms=6000)),
    Scenario("paused_node_100ms", "paused_node", Settings(duration_ms=6000), SHORT_DEADLINE),
    Scenario("nodes_1000", "tundra", Settings(1000, 10_000)),
    Scenario("nodes_1000_idle", "idle", Settings(1000, 3000)),
    Scenario("nodes_1000_overload", "steady", Settings(1000, 5000, lookup_factor=100)),
    Scenario("nodes_1000_failures", "correlated_failures", Settings(1000, 6000)),
    Scenario("latency_750ns", "tundra", Settings(duration_ms=8000),
             (*PEER, "--round-trip-latency", "750ns")),
    *(Scenario(f"starts_{factor}x", "tundra", Settings(duration_ms=6000, start_factor=factor))
      for factor in (3, 6)),
    Scenario("cold_stream", "cold_stream", Settings(duration_ms=3000)),
    Scenario("scan", "scan", Settings(duration_ms=13_000)),
    Scenario("small_reads", "small_reads", Settings(duration_ms=6000), PEER),
    Scenario("bursts", "bursts", Settings(duration_ms=5000), PEER),
    *(Scenario(name, name, Settings(duration_ms=5000))
      for name in ("skewed_popularity", "hot_keys", "changing_sizes", "overlapping_pauses",
                   "correlated_failures")),
]
SOAK_SCENARIOS = [
    Scenario("paused_node_100ms_soak", "paused_node", Settings(duration_ms=600_000),
             SHORT_DEADLINE),
]


def shrink_scenario(scenario: Scenario) -> Scenario:
    """Returns a version that only shows that the scenario runs."""
    settings = dataclasses.replace(scenario.settings, duration_ms=1000, scale=0.01,
                                   node_count=max(4, scenario.settings.node_count // 25))
    return dataclasses.replace(scenario, settings=settings)


def run_scenario(scenario: Scenario) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as directory:
        workload_path = Path(directory, "workload.jsonl")
        report_path = Path(directory, "report.json")
        with workload_path.open("w") as output:
            write_workload(scenario.workload, scenario.settings, output)
        subprocess.run([PROGRAM_DIRECTORY / "rackpool", "replay", workload_path,
                        "--report", report_path, *scenario.flags],
                       timeout=scenario.settings.duration_ms / 1000 + 90, check=False)
        report: dict[str, Any] = json.loads(report_path.read_text())
    return {**report, "scenario": dataclasses.asdict(scenario)}


def main() -> int:
    scenarios = {scenario.name: scenario for scenario in SCENARIOS + SOAK_SCENARIOS}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--quick", action="store_true", help="run small, short versions")
    parser.add_argument("--soak", action="store_true", help="run the 10-minute scenario only")
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=", ".join(scenarios))
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(scenarios):
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown_names))}")
    selected_scenarios = ([scenarios[name] for name in arguments.names]
                          or (SOAK_SCENARIOS if arguments.soak else SCENARIOS))

    reports: dict[str, dict[str, Any]] = {}
    failures: list[str] = []
    for scenario in selected_scenarios:
        print(f"== {scenario.name}", flush=True)
        try:
            report = run_scenario(shrink_scenario(scenario) if arguments.quick else scenario)
            reports[scenario.name] = report
            failures += [f"{scenario.name}: {field} is {report[field]}"
                         for field in ("violation_count", "error_count", "leaked_bytes")
                         if report[field]]
        except (OSError, subprocess.TimeoutExpired) as error:
            failures.append(f"{scenario.name}: no report ({type(error).__name__})")
        arguments.output.write_text(json.dumps(
            {**summarise_reports(reports), "failures": failures, "reports": reports}))
    for failure in failures:
        print(failure, file=sys.stderr)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
