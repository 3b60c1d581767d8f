"""Runs the tests of the given stages, which scripts/test.sh has built, in one schedule."""

import argparse
import collections
import dataclasses
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from capacity import Capacity
from costs import read_costs
from execution import Result
from jobs import BUILD_DIRECTORY, list_jobs
from scheduler import run_jobs

TIME_LOG = BUILD_DIRECTORY / "test-times.tsv"
TIME_LOG_HEADER = "outcome\tstart_s\tduration_s\tprocessor_time_s\tmemory_gib\tsteal_fraction\tname"
MAX_OUTPUT_LENGTH = 20_000
PROGRESS_INTERVAL = 250


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stages", nargs="+",
                        choices=["unit", "system", "address", "thread", "fuzz"])
    parser.add_argument("--match", default="", metavar="REGEX",
                        help="run only the tests whose names match")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--allowed-skips", type=Path, metavar="FILE",
                        help="fail each skipped test whose name matches no expression in this file")
    return parser.parse_args()


def reject_unlisted_skip(result: Result, allowed_skips: Path | None) -> Result:
    if result.outcome != "skipped" or allowed_skips is None:
        return result
    lines = (line.strip() for line in allowed_skips.read_text(encoding="utf-8-sig").splitlines())
    if any(re.search(line, result.job.name) for line in lines if line and line[0] != "#"):
        return result
    return dataclasses.replace(
        result, outcome="failed",
        output=f"{result.output}\nThe test was skipped, but {allowed_skips} does not list it.")


def describe_result(result: Result) -> str:
    return (f"{result.job.name} ({result.outcome}, {result.duration_s:.0f} s, "
            f"{result.steal_fraction:.0%} steal time)")


def print_failure(result: Result) -> None:
    output = result.output
    if len(output) > 2 * MAX_OUTPUT_LENGTH:
        output = f"{output[:MAX_OUTPUT_LENGTH]}\n[...]\n{output[-MAX_OUTPUT_LENGTH:]}"
    print(f"== FAILED: {describe_result(result)}\n{output}", flush=True)


def print_summary(results: list[Result], stages: list[str]) -> None:
    print("== Longest tests")
    for result in sorted(results, key=lambda result: -result.duration_s)[:10]:
        print(describe_result(result))
    for stage in stages:
        stage_results = [result for result in results if result.job.stage == stage]
        outcomes = collections.Counter(result.outcome for result in stage_results)
        print(f"== Stage {stage}:", *(f"{count} {name}," for name, count in outcomes.items()),
              f"{sum(result.duration_s for result in stage_results):.0f} s of tests,",
              f"{sum(result.processor_time_s for result in stage_results):.0f} processor-seconds")
    for result in results:
        if result.has_failed:
            print(f"FAILED: {describe_result(result)}")


def main() -> int:
    arguments = parse_arguments()
    jobs, has_listing_failed = [], False
    for stage in arguments.stages:
        try:
            jobs += list_jobs(stage, arguments.match)
        except (ValueError, subprocess.CalledProcessError) as error:
            print(f"== FAILED: stage {stage}: {error}", flush=True)
            has_listing_failed = True
    # Ends this process at once, whereupon each job receives SIGINT.
    signal.signal(signal.SIGINT, signal.SIG_DFL)

    results, start_time = [], time.monotonic()
    capacity = Capacity(arguments.cores)
    with TIME_LOG.open("w", buffering=1) as log:
        print(TIME_LOG_HEADER, file=log)
        for result in run_jobs(jobs, read_costs(), capacity.update_core_count):
            result = reject_unlisted_skip(result, arguments.allowed_skips)
            results.append(result)
            figures = (result.start_time - start_time, result.duration_s, result.processor_time_s,
                       result.memory_gib, result.steal_fraction)
            print(result.outcome, *(f"{figure:.2f}" for figure in figures), result.job.name,
                  sep="\t", file=log)
            if result.has_failed:
                print_failure(result)
            if len(results) % PROGRESS_INTERVAL == 0:
                print(f"{len(results)} of {len(jobs)} tests ended after "
                      f"{time.monotonic() - start_time:.0f} s, "
                      f"on {capacity.update_core_count():.0f} cores", flush=True)
    print_summary(results, arguments.stages)
    return int(has_listing_failed or not jobs or any(result.has_failed for result in results))


if __name__ == "__main__":
    sys.exit(main())
