"""A build that omits an invalidation, the barrier or a count fails `torture` and `replay`."""

import json
import os
import subprocess

import pytest

from rack_driver import EXIT_CORRUPT, EXIT_OTHER, RACKPOOL
from test_replay import IMAGE, MIB, make_load, make_rack_record, make_start

MUTANTS = ["skip_range_invalidate", "skip_lookup_invalidate", "skip_flush_barrier"]


def run_mutant(directory, mutant, *arguments):
    """Returns the exit code and the report."""
    result = subprocess.run(
        [RACKPOOL.with_name("rackpool_mutant"), *arguments, "--cache-size", "256MiB", "--report",
         "report.json"], cwd=directory, env={**os.environ, "RACKPOOL_MUTANT": mutant}, timeout=300)
    return result.returncode, json.loads((directory / "report.json").read_text())


@pytest.mark.parametrize("transport", ["file", "tcp"])
@pytest.mark.parametrize("mutant", MUTANTS)
def test_torture_reports_checksum_mismatches(tmp_path, mutant, transport):
    exit_code, report = run_mutant(
        tmp_path, mutant, "torture", "--nodes=4", f"--transport={transport}", "--faults=none",
        "--duration=2s", "--operations-per-s=8000", "--keys=64", "--pool-size=16MiB",
        "--segment-size=256KiB", "--history=history")
    assert exit_code == EXIT_OTHER
    assert report["checks"]["checksum_mismatch"]["violation_count"] > 0


def test_torture_reports_a_batch_that_sees_half_of_a_move(tmp_path):
    exit_code, report = run_mutant(
        tmp_path, "skip_overwrite_count", "torture", "--nodes=4", "--faults=none", "--duration=8s",
        "--operations-per-s=100000", "--keys=64", "--pool-size=16MiB", "--segment-size=256KiB",
        "--history=history")
    assert exit_code == EXIT_OTHER
    assert report["checks"]["atomicity"]["violation_count"] > 0


@pytest.mark.parametrize("mutant", ["none", *MUTANTS])
def test_replay_reports_checksum_mismatches(tmp_path, mutant):
    # Both nodes read four times the pool's size, so each finds pages where it has cached others.
    starts = [make_start(100 * index, node, offset=8 * MIB * index, length=8 * MIB)
              for index in range(16) for node in range(2)]
    records = [make_rack_record(2, 1600, 32 * MIB), *IMAGE,
               make_load(2, 1600, updates_per_s=50_000), *starts]
    (tmp_path / "workload.jsonl").write_text("\n".join(map(json.dumps, records)))
    exit_code, report = run_mutant(tmp_path, mutant, "replay", "workload.jsonl")
    assert exit_code == (0 if mutant == "none" else EXIT_CORRUPT)
    assert ("checksum mismatch" in str(report["messages"])) == (mutant != "none")
