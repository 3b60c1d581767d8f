"""Racks of several devices that release 0.3.0 has kept. See write_device_racks.py."""

import json
import subprocess

import pytest

from device_machines import create_machines  # noqa: F401
from rack_driver import EXIT_NOT_FOUND, EXIT_OTHER, needs_root
from stored_files import FIXTURE_DIRECTORY, make_values, take_token

pytestmark = [needs_root, pytest.mark.cores(2)]

ARCHIVE = FIXTURE_DIRECTORY / "devices-0.3.0.tar.xz"


@pytest.fixture(autouse=True)
def forget_used_snapshots(tmp_path, monkeypatch):
    """A machine accepts each snapshot once."""
    monkeypatch.setenv("RACKPOOL_STATE_DIRECTORY", str(tmp_path))


def extract_rack(name, rack):
    subprocess.run(["tar", "-xf", ARCHIVE, "--no-same-owner", "-C", rack.directory.parent,
                    f"--transform=s,^{name},{rack.directory.name},", name], check=True)


def assert_pool_is_whole(rack, name):
    expected = json.loads(subprocess.run(["tar", "-xOf", ARCHIVE, f"{name}.json"], check=True,
                                         capture_output=True).stdout)
    assert rack.get_status()["pool"]["id"] == expected["pool_id"]
    for (tenant, key), value in make_values(1).items():
        result = rack.run_command("get", key, tenant=tenant, check=False)
        assert (result.returncode, result.stdout) == ((EXIT_NOT_FOUND, b"") if value is None
                                                      else (0, value))
    assert rack.get_value("lasting") == b"value"
    assert 0 < float(rack.run_command("ttl", "lasting").stdout) < 400_000 * 3600
    quota = json.loads(rack.run_command("quota", "--json", tenant="a").stdout)
    for field in ("max_bytes", "max_key_count"):
        assert quota[field] == expected["quota"][field]
    assert rack.run_command("token", "list", tenant="a").stdout.decode() == expected["tokens"]
    assert take_token(rack) > expected["fencing_token"]
    rack.run_command("check")


def test_rack_with_a_drained_device_opens_whole_twice(create_rack):
    rack = create_rack()
    extract_rack("local", rack)
    for _ in range(2):
        assert rack.run_command("up", pool_threads=1).stderr == ""
        assert_pool_is_whole(rack, "local")
        rack.run_command("down", "--keep-pool", reap_timeout=0)


def test_devices_on_separate_machines_open_whole_and_keep_their_ids(machines):
    del machines.options["pool_size"]
    for device, rack in enumerate(machines.racks):
        extract_rack(f"machine-{device}", rack)
        rack.expect_error(EXIT_OTHER, f"holds device {device}", "up")
    machines.start_devices()
    machines.start_nodes()
    assert_pool_is_whole(machines.client, "machines")
