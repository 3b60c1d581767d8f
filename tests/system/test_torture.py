"""Short runs of `rackpool torture`, and its handling of histories and of bad input."""

import json
import os
import signal
import struct
import subprocess
import time

import pytest

from rack_driver import EXIT_CORRUPT, EXIT_OTHER, EXIT_USAGE, RACKPOOL, wait_until

pytestmark = pytest.mark.deadline

SEED = os.environ.get("RACKPOOL_TEST_SEED")
CORE_COUNT = len(os.sched_getaffinity(0))
OPERATIONS_PER_S = min(400 * CORE_COUNT, 10_000)
RECORD = struct.Struct("qqQQQQQHBBBBBB")
SUBJECT_FIELD, VALUE_FIELD, VERSION_FIELD, KIND_FIELD, OUTCOME_FIELD = 3, 4, 6, 9, 10


def run_torture(*arguments):
    return subprocess.run([RACKPOOL, "torture", *map(str, arguments)], capture_output=True,
                          text=True, timeout=400)


def expect_pass(report_path, *arguments):
    seed_options = ["--seed", SEED] if SEED and arguments[0] != "check" else []
    result = run_torture(*arguments, *seed_options, "--report", report_path)
    print(result.stderr, result.stdout)
    assert result.returncode == 0 and result.stdout.endswith("PASSED\n")
    return json.loads(report_path.read_text())


@pytest.mark.cores(10)
@pytest.mark.parametrize("transport, node_count", [
    pytest.param("file", min(32, 4 * CORE_COUNT), id="file-32"),
    pytest.param("file", 1000 if CORE_COUNT >= 32 else 12 * CORE_COUNT, id="file-1000",
                 marks=pytest.mark.exclusive),
    pytest.param("native", min(32, 4 * CORE_COUNT), id="native-32"),
    pytest.param("tcp", min(32, 4 * CORE_COUNT), id="tcp-32"),
    pytest.param("tcp", min(256, 8 * CORE_COUNT), id="tcp-256", marks=pytest.mark.exclusive)])
def test_rack_keeps_every_promise(tmp_path, transport, node_count):
    report = expect_pass(tmp_path / "report.json", "--nodes", node_count, "--transport", transport,
                         "--duration", "15s", "--operations-per-s", OPERATIONS_PER_S)
    assert {check["result"] for check in report["checks"].values()} == {"ok"}
    missing_faults = [kind for kind, count in report["faults"].items() if count == 0]
    impossible_faults = {"file": ["pool-restart"], "tcp": ["executor"], "native": []}
    assert missing_faults == impossible_faults[transport] + ["device"]


@pytest.mark.cores(6)
@pytest.mark.parametrize("transport", ["file", "tcp"])
def test_rack_of_several_devices_keeps_every_promise(tmp_path, transport):
    report = expect_pass(tmp_path / "report.json", "--nodes", min(8, 2 * CORE_COUNT), "--devices",
                         4, "--transport", transport, "--duration", "15s", "--operations-per-s",
                         OPERATIONS_PER_S // 4)
    assert [kind for kind, count in report["faults"].items() if count == 0] == ["executor"]


@pytest.mark.cores(4)
@pytest.mark.parametrize("transport, device_count", [("file", 1), ("tcp", 1), ("native", 1),
                                                     ("tcp", 3)])
def test_growing_rack_keeps_every_promise(tmp_path, transport, device_count):
    expect_pass(tmp_path / "report.json", "--resize", "--nodes", 8, "--transport", transport,
                "--devices", device_count, "--duration", "15s", "--operations-per-s",
                OPERATIONS_PER_S // 4)


@pytest.mark.parametrize("transport", ["file", "tcp"])
def test_large_caches_have_no_mismatch_without_wild_stores(tmp_path, transport):
    expect_pass(tmp_path / "report.json", "--nodes", 4, "--transport", transport, "--duration",
                "5s", "--operations-per-s", OPERATIONS_PER_S, "--cache-size", "256MiB",
                "--pool-size", "48MiB", "--faults", "kill,pause,cut")


def test_bulk_load_is_verified(tmp_path):
    report = expect_pass(tmp_path / "report.json", "--nodes", 4, "--duration", "5s", "--faults",
                         "kill,pause", "--operations-per-s", 1000, "--bulk-keys", 20_000,
                         "--bulk-lookups-per-s", 100_000, "--bulk-updates-per-s", 10_000)
    checks = report["checks"]
    assert checks["value_bytes"]["case_count"] > checks["linearizability"]["case_count"]


def test_bulk_keys_are_corrupt_only_inside_the_fault_box(tmp_path):
    report = expect_pass(tmp_path / "report.json", "--nodes", 4, "--transport", "tcp", "--duration",
                         "5s", "--faults", "scribble", "--operations-per-s", 1000, "--bulk-keys",
                         20_000, "--bulk-lookups-per-s", 100_000, "--bulk-updates-per-s", 10_000)
    assert report["checks"]["damage_containment"]["case_count"] > 0


def test_stored_history_with_stale_read_fails(tmp_path):
    history = tmp_path / "history"
    expect_pass(tmp_path / "report.json", "--nodes", 4, "--duration", "2s", "--faults", "none",
                "--operations-per-s", 2000, "--history", history)
    expect_pass(tmp_path / "report.json", "check", history)

    path = history / "node-0.history"
    records = [list(record) for record in RECORD.iter_unpack(path.read_bytes())]
    reads = [record for record in records
             if record[SUBJECT_FIELD] == record[KIND_FIELD] == record[OUTCOME_FIELD] == 0]
    for field in (VALUE_FIELD, VERSION_FIELD):
        reads[-1][field] = reads[0][field]
    path.write_bytes(b"".join(RECORD.pack(*record) for record in records))
    result = run_torture("check", history)
    assert result.returncode == EXIT_OTHER
    assert "Violation of linearizability: key 0" in result.stdout

    path.write_bytes(b"x" * 64)
    result = run_torture("check", history)
    assert result.returncode == EXIT_CORRUPT and "invalid record" in result.stderr


def test_histories_of_several_machines_are_merged(create_rack, tmp_path):
    rack = create_rack()
    rack.run_command("pool", "--detach", nodes=4, pool_size="128MiB", cache_mode="adversarial",
                     listen="127.0.0.1:0")

    def start_recorder(name, *arguments, prefix=()):
        return subprocess.Popen([*prefix, *rack.build_command(
            "torture", "record", "--history", tmp_path / name, "--duration", "8s",
            "--operations-per-s", 1000, *arguments)])

    recorders = [start_recorder("reference", "--reference")]
    try:
        wait_until((tmp_path / "reference" / "workload.json").exists)
        # Only root can give a process another monotonic clock.
        skew = ["unshare", "--time", "--monotonic=98765"] if os.geteuid() == 0 else []
        recorders.append(start_recorder("a", "--nodes", 2, "--faults", "kill,pause", prefix=skew))
        recorders.append(start_recorder("b", "--nodes", 2, "--first-node", 2))
        wait_until(lambda: [node["state"] for node in rack.get_status()["nodes"][2:4]]
                   == ["live"] * 2)
        start = time.time()
        rack.inject_fault("stall", 3)
        outage_start = time.time()
        time.sleep(2.5)
        outage_end = time.time()
        rack.inject_fault("heal", 3)
        end = time.time()
        assert [recorder.wait(timeout=120) for recorder in recorders] == [0, 0, 0]
    finally:
        for recorder in recorders:
            recorder.kill()

    histories = [tmp_path / name for name in ("a", "b", "reference")]
    faults = tmp_path / "faults.txt"
    faults.write_text(f"\ufeff# A stall\r\n{start} {end} 3 3\r\n\r\n"
                      f"{outage_start} {outage_end} 3 3 Outage\r\n")
    report = expect_pass(tmp_path / "report.json", "check", *histories, "--external-faults", faults)
    assert report["max_clock_uncertainty_ms"] > 0

    faults.write_bytes(faults.read_bytes().replace(b"\r\n", b"\r"))
    expect_pass(tmp_path / "report.json", "check", *histories, "--external-faults", faults)

    result = run_torture("check", *histories)
    assert result.returncode == EXIT_OTHER and "Violation of false_fence: node 3" in result.stdout
    result = run_torture("check", *histories[:2])
    assert result.returncode == EXIT_USAGE and "--reference" in result.stderr
    faults.write_text(f"{start} {end} 3 4\n")
    result = run_torture("check", *histories, "--external-faults", faults)
    assert result.returncode == EXIT_USAGE and "faults.txt:1" in result.stderr


def test_pool_that_holds_values_is_refused(rack, tmp_path):
    rack.put_value("key", b"value")
    rack.expect_error(EXIT_USAGE, "holds 1 values", "torture", "record", "--reference",
                      "--history", tmp_path / "history")
    rack.expect_error(EXIT_USAGE, "node 1 is live", "torture", "record", "--first-node", 1,
                      "--nodes", 1, "--faults", "cut", "--history", tmp_path / "other")
    assert rack.get_value("key") == b"value"


def test_interruption_removes_pool_and_processes(tmp_path):
    history = tmp_path / "history"

    def list_node_processes():
        return subprocess.run(["pgrep", "-f", f"torture node --history {history} "],
                              capture_output=True).stdout.split()

    with subprocess.Popen([RACKPOOL, "torture", "--nodes=4", "--duration=100s", "--history",
                           history, "--operations-per-s=100"], stderr=subprocess.PIPE) as process:
        wait_until(list_node_processes)
        process.send_signal(signal.SIGINT)
        assert b"interrupted" in process.communicate(timeout=60)[1]
    assert process.returncode == EXIT_OTHER
    assert not list_node_processes()
    assert not list(history.glob("rack/*"))


@pytest.mark.parametrize("arguments, message", [
    (["--nodes", 3], "at least 4 nodes"),
    (["--faults", "flood"], "unknown fault 'flood'"),
    (["--faults", "whole-rack"], "need one of"),
    (["--threads", 0], "--threads"),
    (["--cache-size", "3MiB"], "--cache-size is"),
    (["--nodes", "03000"], "Value 3000 not in range"),
    (["--seed=-1"], "is not an integer"),
    (["--history", "/etc"], "is not empty"),
    (["record"], "--history")])
def test_bad_options_are_refused(arguments, message):
    result = run_torture(*arguments)
    assert result.returncode == EXIT_USAGE and message in result.stderr
