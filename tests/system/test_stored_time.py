"""The pool's time in the files of release 0.3.0, and across a restore."""

import json
import subprocess
import time

import pytest

from rack_driver import needs_root, wait_until
from stored_files import FIXTURE_DIRECTORY, make_values, start_rack, take_token
from test_expiry import MAX_LATENESS_S, get_time_to_live, has_value
from test_stored_files import create_machine_rack, for_each_transport, read_values  # noqa: F401

pytestmark = needs_root


def get_quota(rack, tenant):
    return json.loads(rack.run_command("quota", "--json", tenant=tenant).stdout)


@pytest.mark.parametrize("name", ["file", "tcp", "native", "snapshot"])
def test_rack_kept_by_release_0_3_opens_whole(create_machine_rack, tmp_path, name):  # noqa: F811
    subprocess.run(["tar", "-xf", FIXTURE_DIRECTORY / "expiring-format-4.tar.xz", "--no-same-owner",
                    "-C", tmp_path, f"./{name}", f"./{name}.json"], check=True)
    record = json.loads((tmp_path / f"{name}.json").read_text())

    def get_expected_time_to_live():
        """The pool's time never falls, even if this machine's clock precedes the fixture."""
        return record["time_to_live_s"] - max(0, time.time() - record["unix_time"])

    rack = create_machine_rack()
    start_time, max_time_to_live = time.monotonic(), get_expected_time_to_live()
    if name == "snapshot":
        rack.directory.mkdir()
        subprocess.run(["cp", "-a", tmp_path / name, rack.directory / "nodes"], check=True)
        start_rack(rack, None, "file")
    else:
        start_rack(rack, tmp_path / name, name)
    assert read_values(rack) == make_values(1)
    time_to_live = get_time_to_live(rack, "expiring")
    # The fixture was stopped within 2 s of its record.
    assert -2 - (time.monotonic() - start_time) <= time_to_live - max_time_to_live <= MAX_LATENESS_S
    assert take_token(rack) > record["fencing_token"]
    assert get_quota(rack, "a") == record["quota"]
    assert rack.run_command("token", "list", "--tenant=a").stdout.decode() == record["tokens"]
    rack.run_command("check")


@for_each_transport
def test_restore_keeps_the_time_and_the_sweep(create_rack, tmp_path, transport):
    rack = start_rack(create_rack(), tmp_path / "pool", transport)
    min_time = time.monotonic() + 3600
    rack.put_value("long", b"value", ttl="1h")
    rack.put_value("short", b"value", ttl="2s")
    rack.put_value("unread", b"value", ttl="2s", tenant="other")
    put_time = time.monotonic()
    rack.run_command("down")
    rack.run_command("restore", tmp_path / "pool")
    start_rack(rack, tmp_path / "pool", transport)
    wait_until(lambda: get_quota(rack, "other")["key_count"] == 0)
    time.sleep(max(0, put_time + 2 + MAX_LATENESS_S - time.monotonic()))
    assert not has_value(rack, "short")
    rack.run_command("export", tmp_path / "backup")
    rack.run_command("erase", "long")
    rack.run_command("import", tmp_path / "backup")
    assert min_time - 0.1 <= get_time_to_live(rack, "long") + time.monotonic()
    assert get_time_to_live(rack, "long") <= 3599
