"""bench/machines/main_job.py and its report on loopback, with a rack directory for each machine."""

import json
import subprocess
import sys
import time

import pytest

from container_fixtures import requires_containers
from rack_driver import SOURCE_DIRECTORY, format_flags, wait_until

TOOLS = SOURCE_DIRECTORY / "bench/machines"


@requires_containers
def test_report_counts_every_phase_and_a_wrong_digest_fails(create_rack, tmp_path, request):
    def start_tool(*arguments, **options):
        process = subprocess.Popen(
            [sys.executable, TOOLS / "main_job.py", *arguments, *format_flags(options)],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        request.addfinalizer(process.terminate)
        return process

    def start_server(*arguments):
        line = start_tool(*arguments, listen="127.0.0.1:0").stderr.readline()
        return line.removeprefix("listening on ").strip()

    def run_tool(*arguments, exit_code=0, **options):
        process = start_tool(*arguments, **options)
        output, errors = process.communicate()
        assert process.returncode == exit_code, output + errors
        return output

    images, machine = tmp_path / "images", tmp_path / "node-0"
    machine.mkdir()
    subprocess.run([sys.executable, TOOLS / "../starts/export_images.py", images, "--bytes=2e8"],
                   check=True)
    registry = start_server("serve", images)
    pool, rack = create_rack(), create_rack()
    pool.run_command("pool", "--detach", listen="127.0.0.1:0", pool_size="1GiB",
                     renew_deadline="30s")
    (tmp_path / "node.toml").write_text(f'registry.hosts."{registry}".allow_plain_http = true')
    rack.run_command("node", "--detach", node=0, config=tmp_path / "node.toml",
                     pool_address=(pool.directory / "pool.address").read_text().strip(),
                     credentials=pool.directory / "credentials")
    descriptions = json.loads((images / "images.json").read_text())
    descriptions[0]["outputs"][0] = "0 0"
    (tmp_path / "wrong.json").write_text(json.dumps(descriptions))

    def run_phase(*arguments, images=images / "images.json", **options):
        return run_tool("run", *arguments, start_time=time.time(), duration_s=1, node=0,
                        node_count=1, rack=rack.directory, registry=registry, images=images,
                        key_count=5000, **options)

    sampler = start_tool("sample", machine / "samples.jsonl", interface="lo", interval_s=1)
    (machine / "records.jsonl").write_text("".join([
        run_tool("probe", "link", start_time=time.time(), duration_s=1,
                 peers=start_server("serve-probes")),
        run_phase("rollout", "--insert", rollout=0),
        run_phase("wrong", rollout=0, images=tmp_path / "wrong.json", exit_code=1)]))
    wait_until(lambda: (machine / "samples.jsonl").read_text().count("\n") >= 2)
    sampler.terminate()

    result = subprocess.run([sys.executable, TOOLS / "main_job_report.py", machine],
                            capture_output=True, text=True)
    assert result.returncode == 1, result.stderr
    link, rollout, wrong = map(json.loads, result.stdout.splitlines())
    assert (link["phase"], rollout["is_correct"], wrong["is_correct"]) == ("link", True, False)
    assert rollout["starts"]["completed"] == 1 and rollout["starts"]["errors"] == {}
    assert sum(rollout["starts"]["fastest_90_percent"].values()) == pytest.approx(
        rollout["starts"]["latency_s"]["last"], rel=0.03)
    assert rollout["index"]["updates"]["count"] == 8 and rollout["index"]["errors"] == {}
