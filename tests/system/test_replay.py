"""`rackpool replay`, from the workload file to the report."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
RACKPOOL = REPOSITORY / os.environ.get("RACKPOOL_BUILD_DIRECTORY", "build") / "bin/rackpool"
MIB = 1 << 20
IMAGE = [{"type": "layer", "id": "L", "bytes": 6_000_000_000, "seed": 7},
         {"type": "image", "id": "I", "tenant": "t", "layers": ["L"]}]


def make_rack_record(node_count, duration_ms, pool_bytes=256 * MIB):
    return {"type": "rack", "nodes": node_count, "pool_bytes": pool_bytes,
            "duration_ms": duration_ms}


def make_start(at_ms, node, offset=2**32 - 1000, length=3 * MIB):
    return {"type": "start", "at_ms": at_ms, "node": node, "image": "I",
            "reads": [["L", offset, length], ["L", 12, 4096], ["L", 5, 0]]}


def make_load(node_count, duration_ms, **fields):
    return {"type": "index_load", "at_ms": 0, "duration_ms": duration_ms,
            "nodes": [0, node_count - 1], "tenant": "t", "key_count": 2000, "zipf": 1.2,
            "value_bytes": [0, 400], "lookups_per_s": 20000, "updates_per_s": 5000,
            "erases_per_s": 500, "seed": 3, **fields}


def make_fault(at_ms, node, kind, delay_us=0):
    return {"type": "fault", "at_ms": at_ms, "node": node, "kind": kind, "delay_us": delay_us}


def start_replay(directory, records, *flags, report_name="report.json"):
    (directory / "workload.jsonl").write_text("".join(json.dumps(r) + "\n" for r in records))
    (directory / "tmp").mkdir(exist_ok=True)
    return subprocess.Popen(
        [RACKPOOL, "replay", "workload.jsonl", "--report", report_name, *flags], cwd=directory,
        env={**os.environ, "TMPDIR": str(directory / "tmp")}, stderr=subprocess.PIPE, text=True)


def run_replay(directory, records, *flags):
    process = start_replay(directory, records, *flags)
    _, errors = process.communicate()
    assert process.returncode == 0, errors
    assert not list((directory / "tmp").iterdir())
    report = json.loads((directory / "report.json").read_text())
    assert report["messages"] == []
    for field in ("violation_count", "false_fence_count", "leaked_bytes"):
        assert report[field] == 0, field
    assert report["starts"]["failed"] == 0
    return report


@pytest.mark.parametrize("cache_mode", ["fast", "adversarial"])
def test_layer_is_fetched_once_and_later_starts_are_warm(tmp_path, cache_mode):
    starts = [make_start(at_ms, node) for at_ms in (0, 2000) for node in range(4)]
    report = run_replay(tmp_path, [make_rack_record(4, 2200), *IMAGE, make_load(4, 2200), *starts],
                        "--cache-mode", cache_mode, "--memcpy-peer")
    assert report["starts"]["completed"] == 8
    assert report["starts"]["cold"]["max_ms"] >= 5
    assert report["starts"]["warm"]["count"] >= 4
    assert report["starts"]["memcpy_peer"]["count"] == report["starts"]["warm"]["count"]
    assert report["unique_read_bytes"] == 5 * MIB
    assert report["fetch_ratio"] <= 1
    assert report["index"]["offered_lookups_per_s"] == pytest.approx(20000)
    assert 0 < report["index"]["lookups_per_s"] <= 20010
    assert report["index"]["frees_per_s"] > 0


@pytest.mark.parametrize("flags", ["--cache-mode adversarial --cache-size 1MiB",
                                   "--cache-mode adversarial --cache-size 256MiB",
                                   "--transport native", "--update-batch-size 1"])
def test_each_fault_kind_is_fenced_and_counted(tmp_path, flags):
    report = run_replay(tmp_path, [
        make_rack_record(5, 4500), *IMAGE, make_load(5, 4500),
        make_fault(500, 0, "kill"), make_fault(500, 1, "pause"), make_fault(500, 2, "cut"),
        make_fault(500, 3, "delay", 100), *(make_start(1000, node) for node in range(4)),
        make_fault(3000, 0, "restart"), make_fault(3000, 1, "resume"), make_fault(3000, 2, "heal"),
        make_fault(3000, 3, "delay"), make_start(3000, 0)],
        *flags.split())
    assert (report["starts"]["completed"], report["starts"]["dropped"]) == (4, 1)
    assert report["starts"]["during_fault"]["count"] >= 3
    assert report["starts"]["during_fault"]["max_ms"] >= 2000
    assert report["fence_count"] == 3
    assert 0 < report["max_fence_ms"] <= report["max_recovery_ms"] <= 2000
    # Three of five nodes are offered no load for at least 2.5 of 4.5 s. They rejoin at any speed,
    # and the lookups that they then make must count as offered.
    index = report["index"]
    assert index["lookups_per_s"] / 1.02 <= index["offered_lookups_per_s"]
    assert index["offered_lookups_per_s"] > 20000 * (2 * 4.5 + 3 * 0.5) / (5 * 4.5) * 1.01
    assert index["offered_lookups_per_s"] <= 20000 * 2 / 3 * 1.15


def test_single_node_that_is_never_restarted_drops_its_starts(tmp_path):
    report = run_replay(tmp_path, [make_rack_record(1, 600), *IMAGE, make_load(1, 600),
                                   make_fault(300, 0, "kill"), make_start(400, 0)])
    assert report["starts"]["dropped"] == 1
    assert report["max_fence_ms"] == 0


def test_layer_larger_than_the_pool_is_read_beside_late_loads_of_two_tenants(tmp_path):
    report = run_replay(tmp_path, [
        make_rack_record(2, 1000, 64 * MIB), *IMAGE, make_start(0, 0, length=200 * MIB),
        make_load(2, 500, at_ms=100), make_load(1, 500, at_ms=200, tenant="u", key_count=10**9)])
    assert report["starts"]["cold"]["count"] == 1
    assert report["starts"]["cold"]["max_ms"] >= 200 * MIB / 1.25e6


def test_keys_that_exceed_the_pool_are_refused(tmp_path):
    report = run_replay(tmp_path, [make_rack_record(2, 500, 32 * MIB),
                                   make_load(2, 500, key_count=1000, value_bytes=[60000, 65000])])
    assert report["index"]["initial_refused_count"] > 0


def test_bad_input_is_reported_before_the_run(tmp_path):
    records = [make_rack_record(2, 10**6)]
    for extra_records, report_name, exit_code, message in [
            ([make_fault(0, 2, "kill")], "report.json", 2, "line 2: node must be"),
            ([], "workload.jsonl", 2, "names the workload file"),
            ([], "missing/report.json", 3, "cannot write missing/report.json")]:
        process = start_replay(tmp_path, records + extra_records, report_name=report_name)
        assert message in process.communicate()[1]
        assert process.returncode == exit_code


@pytest.mark.parametrize("cache_size", ["2KiB", "3MiB", "2GiB"])
def test_bad_cache_size_is_a_usage_error(tmp_path, cache_size):
    process = start_replay(tmp_path, [make_rack_record(2, 10**6)], "--cache-size", cache_size)
    assert "--cache-size is" in process.communicate()[1]
    assert process.returncode == 2


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_signal_leaves_no_process_or_mount(tmp_path, signal_number):
    process = start_replay(tmp_path, [make_rack_record(3, 10**6), make_fault(0, 1, "pause")])
    children = Path(f"/proc/{process.pid}/task/{process.pid}/children")
    while len(children.read_text().split()) < 3:
        assert process.poll() is None
        time.sleep(0.01)
    time.sleep(0.5)
    process.send_signal(signal_number)
    # The node processes hold the pipe, so this returns only when all of them have exited.
    errors = process.communicate(timeout=60)[1]
    assert str(tmp_path) not in Path("/proc/mounts").read_text()
    assert not (tmp_path / "report.json").exists()
    if signal_number == signal.SIGTERM:
        assert "SIGTERM" in errors
        assert not list((tmp_path / "tmp").iterdir())


@pytest.mark.parametrize("name", ["tundra", "scan", "changing_sizes", "correlated_failures"])
def test_generated_workload_is_reproducible_and_replays(tmp_path, name):
    command = [sys.executable, REPOSITORY / "bench/replay/workloads.py", name, "--nodes", "8",
               "--duration-ms", "1000", "--scale", "0.002"]
    output = subprocess.check_output(command)
    assert subprocess.check_output(command) == output
    report = run_replay(tmp_path, [json.loads(line) for line in output.splitlines()])
    assert report["starts"]["completed"] > 0 or report["index"]["updates_per_s"] > 0


@pytest.mark.deadline
@pytest.mark.parametrize("batch_size", ["1", "64"])
def test_failed_device_fences_no_node(tmp_path, batch_size):
    load = make_load(2, 2500, lookups_per_s=2000, updates_per_s=200, erases_per_s=20)
    report = run_replay(tmp_path, [
        make_rack_record(2, 2500, 128 * MIB), *IMAGE, load, make_start(0, 0),
        {"type": "fault", "at_ms": 500, "device": 0, "kind": "erase"}, make_start(600, 1),
        {"type": "fault", "at_ms": 1500, "device": 0, "kind": "restart"}],
        "--devices", "3", "--update-batch-size", batch_size)
    assert report["starts"]["completed"] == 2
    assert str(tmp_path) not in Path("/proc/mounts").read_text()


@pytest.mark.deadline
def test_layer_is_not_fetched_again_after_a_device_is_erased(tmp_path):
    report = run_replay(tmp_path, [
        make_rack_record(2, 2500, 128 * MIB), *IMAGE, make_start(0, 0),
        {"type": "fault", "at_ms": 2000, "device": 0, "kind": "erase"}, make_start(2100, 1),
        {"type": "fault", "at_ms": 2400, "device": 0, "kind": "restart"}], "--devices", "3")
    assert report["starts"]["completed"] == 2
    assert report["fetch_ratio"] == 1
