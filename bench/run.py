#!/usr/bin/python3
"""Runs the benchmarks, keeps their results in bench/results/ and writes docs/performance.md.

A benchmark is bench/TOPIC/benchmark.py, or else the program TOPIC_benchmark of the build. It takes
--output FILE and --quick, and writes the JSON that bench/README.md describes.
"""

import argparse
import datetime
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from report.details import write_details
from report.results import Json, get_result_path
from report.summary import write_summary

REPOSITORY = Path(__file__).resolve().parents[1]
# Seconds after which a benchmark is stopped, in the order of the run.
TIMEOUTS = {"starts": 2400, "replay": 600, "page_cache": 60, "space": 60, "index": 600,
            "scale": 900, "tcp": 400, "native": 300, "commands": 240, "images": 600,
            "commit": 400, "devices": 400, "gateway": 240, "zero_copy": 3600, "deployments": 1500}
# Entry points that share the modules of another topic.
SCRIPTS = {"zero_copy": "starts/zero_copy.py", "deployments": "starts/deployments.py"}
SOAK_TOPICS = ["replay"]
SOAK_TIMEOUT = 1800
# What the programs of bench/BASELINE can run, and with which arguments.
BASELINE_ARGUMENTS: dict[str, list[str]] = {
    "replay": ["tundra_1", "starts_10x", "lookups_10x", "nodes_1000"],
    "starts": ["--scenarios", "first"]}
# No benchmark is started with fewer seconds of --time-limit left.
MIN_REMAINING_SECONDS = 20


@dataclass(frozen=True)
class Build:
    directory: Path
    commit: str


@dataclass(frozen=True)
class Step:
    topic: str
    # "", "soak" or "baseline".
    variant: str
    arguments: list[str]


def run_git(*arguments: str) -> str:
    return subprocess.run(["git", "-C", REPOSITORY, *arguments], capture_output=True, text=True,
                          check=False).stdout.strip()


def build_baseline(topic: str) -> Build:
    commit = (REPOSITORY / "bench/BASELINE").read_text().split()[0]
    source_directory = REPOSITORY / f"build-baseline-{commit[:8]}"
    if not source_directory.exists():
        archive = subprocess.check_output(["git", "-C", REPOSITORY, "archive", commit])
        source_directory.mkdir()
        subprocess.run(["tar", "-x", "-C", source_directory], input=archive, check=True)
    build_directory = source_directory / "build"
    subprocess.run(["cmake", "-S", source_directory, "-B", build_directory, "-G", "Ninja",
                    *(["-DCMAKE_CXX_COMPILER_LAUNCHER=ccache"] if shutil.which("ccache") else [])],
                   stdout=subprocess.DEVNULL, check=True)
    subprocess.run(["cmake", "--build", build_directory,
                    *(["--target", "rackpool_cli"] if topic == "replay" else [])],
                   stdout=subprocess.DEVNULL, check=True)
    return Build(build_directory, commit[:7])


def describe_machine() -> str:
    fields = {name.strip(): value.strip()
              for path in ("/proc/cpuinfo", "/proc/meminfo")
              for name, _, value in (line.partition(":")
                                     for line in Path(path).read_text().splitlines())}
    is_virtual = "hypervisor" in fields["flags"].split()
    return (f"{len(os.sched_getaffinity(0))} {'virtual ' if is_virtual else ''}cores "
            f"({fields['model name']}, family {fields['cpu family']}), "
            f"{int(fields['MemTotal'].split()[0]) >> 20} GiB, "
            f"Linux {os.uname().release.split('-')[0]}")


def stop_process_group(process: subprocess.Popen[bytes]) -> None:
    """Gives the benchmark 20 s to clean up after SIGTERM."""
    for signal_number in (signal.SIGTERM, signal.SIGKILL):
        try:
            os.killpg(process.pid, signal_number)
            process.wait(20)
        except (ProcessLookupError, subprocess.TimeoutExpired):
            continue


def run_command(command: list[str], build: Build, timeout: float) -> list[str]:
    """Returns the failures."""
    try:
        process = subprocess.Popen(
            command, cwd=REPOSITORY, stdin=subprocess.DEVNULL, start_new_session=True,
            env={**os.environ, "RACKPOOL_BUILD_DIRECTORY": str(build.directory)})
    except OSError as error:
        return [f"could not start: {error.strerror}"]
    try:
        exit_code = process.wait(timeout)
        return [f"exited with code {exit_code}"] if exit_code else []
    except subprocess.TimeoutExpired:
        return [f"was stopped after {timeout:.0f} s"]
    finally:
        stop_process_group(process)


def run_benchmark(topic: str, arguments: list[str], build: Build, timeout: float,
                  result_path: Path) -> bool:
    """Returns whether it succeeded. A run that measured nothing keeps the earlier figures."""
    script = REPOSITORY / "bench" / SCRIPTS.get(topic, f"{topic}/benchmark.py")
    command = ([sys.executable, str(script)] if script.exists()
               else [str(build.directory / "bin" / f"{topic}_benchmark")])
    print(f"=== {topic} at {build.commit}", flush=True)
    begin_time = time.monotonic()
    with tempfile.TemporaryDirectory() as directory:
        output_path = Path(directory, "result.json")
        failures = run_command([*command, "--output", str(output_path), *arguments], build, timeout)
        result: Json = {}
        try:
            result = json.loads(output_path.read_text())
        except (OSError, ValueError):
            failures.append("wrote no result")
    seconds = round(time.monotonic() - begin_time)
    if not result and result_path.exists():
        result = json.loads(result_path.read_text())
        result["failures"] = [f"a rerun at {build.commit} {' and '.join(failures)}"]
    else:
        result["failures"] = [*result.get("failures", []), *failures]
        result["run"] = {"commit": build.commit, "date": str(datetime.date.today()),
                         "machine": describe_machine(), "arguments": arguments, "seconds": seconds}
    result_path.parent.mkdir(parents=True, exist_ok=True)
    result_path.write_text(json.dumps(result, separators=(",", ":")) + "\n")
    print(f"=== {topic}: {'; '.join(failures) or 'succeeded'} in {seconds} s", flush=True)
    return not failures


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("topics", nargs="*", metavar="TOPIC",
                        help=f"default: all of {', '.join(TIMEOUTS)}")
    parser.add_argument("--time-limit", type=float, default=float("inf"), metavar="MINUTES",
                        help="stop after this long; what has not run keeps its stored results")
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--quick", action="store_true",
                      help="run small versions, and write to the build directory's bench-quick/")
    mode.add_argument("--soak", action="store_true",
                      help="run the long scenarios of replay")
    mode.add_argument("--baseline", action="store_true",
                      help="build the commit in bench/BASELINE and measure that")
    mode.add_argument("--render-only", action="store_true",
                      help="only write the two pages, from the stored results")
    arguments = parser.parse_args()
    if unknown_topics := set(arguments.topics) - set(TIMEOUTS):
        parser.error(f"unknown topics: {', '.join(sorted(unknown_topics))}")
    return arguments


def list_steps(arguments: argparse.Namespace) -> list[Step]:
    topics = arguments.topics
    if arguments.render_only:
        return []
    if arguments.soak:
        return [Step(topic, "soak", ["--soak"]) for topic in topics or SOAK_TOPICS]
    if arguments.baseline:
        return [Step(topic, "baseline", BASELINE_ARGUMENTS.get(topic, []))
                for topic in topics or BASELINE_ARGUMENTS]
    flags = ["--quick"] if arguments.quick else []
    steps = [Step(topic, "", flags) for topic in topics or TIMEOUTS]
    if not topics:
        steps.insert(-1, Step("replay", "baseline", flags + BASELINE_ARGUMENTS["replay"]))
    return steps


def run_step(step: Step, build: Build, deadline: float, results_directory: Path) -> bool:
    if deadline - time.monotonic() < MIN_REMAINING_SECONDS:
        print(f"=== {step.topic} {step.variant}: skipped, because of --time-limit")
        return False
    if step.variant == "baseline":
        try:
            build = build_baseline(step.topic)
        except subprocess.CalledProcessError as error:
            print(f"=== cannot build the baseline: {error}")
            return False
    timeout = SOAK_TIMEOUT if step.variant == "soak" else TIMEOUTS[step.topic]
    return run_benchmark(step.topic, step.arguments, build,
                         min(timeout, deadline - time.monotonic()),
                         get_result_path(results_directory, step.topic, step.variant))


def main() -> int:
    arguments = parse_arguments()
    deadline = time.monotonic() + 60 * arguments.time_limit
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    build = Build(REPOSITORY / os.environ.get("RACKPOOL_BUILD_DIRECTORY", "build"),
                  run_git("rev-parse", "--short=7", "HEAD") or "unknown")
    output_root = build.directory / "bench-quick" if arguments.quick else REPOSITORY
    results_directory = output_root / "bench/results"
    steps = list_steps(arguments)
    if "RACKPOOL_BUILD_DIRECTORY" not in os.environ and any(
            step.variant != "baseline" for step in steps):
        subprocess.run(["cmake", "--build", build.directory], check=True)
    try:
        failed_steps = [step for step in steps
                        if not run_step(step, build, deadline, results_directory)]
    finally:
        write_details(list(TIMEOUTS), results_directory)
        write_summary(results_directory, output_root / "docs/performance.md")
        print(f"wrote {output_root / 'docs/performance.md'} and {results_directory / 'README.md'}")
    for step in failed_steps:
        print(f"failed or skipped: {step.topic} {step.variant}", file=sys.stderr)
    return 1 if failed_steps else 0


if __name__ == "__main__":
    sys.exit(main())
