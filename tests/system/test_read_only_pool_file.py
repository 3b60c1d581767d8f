"""The values of a pool file can be exported after its file system has become read-only."""

import json

import pytest

from rack_driver import EXIT_CORRUPT, EXIT_OTHER, IS_SANITIZED, Rack, needs_root
from stored_files import zero_page
from test_consistent_export import Ledger, start_blocked_export

pytestmark = needs_root


def use_read_only_mount(rack, directory, tmp_path):
    """Returns the same rack for commands that see `directory` as read-only.

    The processes that already have the pool file open keep working, as after an error of ext4.
    """
    script = f'mount --bind -o ro "{directory}" "{directory}" && exec "$0" "$@"'
    program = tmp_path / "rackpool"
    program.write_text(f"#!/bin/sh\nexec unshare --mount sh -c '{script}' {rack.program} \"$@\"\n")
    program.chmod(0o755)
    return Rack(rack.directory, program)


@pytest.fixture(name="disk")
def create_disk_directory(tmp_path):
    (tmp_path / "disk").mkdir()
    return tmp_path / "disk"


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
@pytest.mark.parametrize("is_running", [True, False])
def test_export_saves_the_values_of_a_read_only_pool_file(make_rack, disk, tmp_path, transport,
                                                          is_running):
    rack = make_rack(1, "32MiB", None, pool_file=disk / "pool", transport=transport)
    values = {"small": b"value", "large": bytes(range(256)) * 4096}
    for key, value in values.items():
        rack.put_value(key, value)
    rack.put_value("expiring", b"value", ttl="1h")
    rack.put_value("expired", b"value", ttl="1ms")
    rack.run_command("quota", keys=100)
    if not is_running:
        rack.run_command("down", "--keep-pool")
    read_only_rack = use_read_only_mount(rack, disk, tmp_path)
    read_only_rack.expect_error(EXIT_OTHER, "'rackpool export'", "check")
    result = read_only_rack.run_command("export", "--all-tenants", tmp_path / "backup")
    assert result.stderr == "Exported values: 3\n"

    target = make_rack(1, "32MiB")
    target.run_command("import", "--all-tenants", tmp_path / "backup")
    assert {key: target.get_value(key) for key in values} == values
    assert 3000 < float(target.run_command("ttl", "expiring").stdout) <= 3601
    assert json.loads(target.run_command("quota", "--json").stdout)["max_key_count"] == 100


def test_export_of_a_read_only_pool_file_reports_damage(make_rack, disk, tmp_path):
    rack = make_rack(1, "32MiB", pool_file=disk / "pool")
    rack.put_value("damaged", b"d" * 20_000)
    rack.put_value("intact", b"value")
    rack.run_command("down", "--keep-pool")
    zero_page(disk / "pool", (disk / "pool").read_bytes().rindex(b"d" * 20_000) + 8192)
    result = use_read_only_mount(rack, disk, tmp_path).run_command("export", "-", check=False)
    assert result.returncode == EXIT_CORRUPT and "1 damaged values" in result.stderr
    target = make_rack(1, "32MiB")
    target.run_command("import", "-", input=result.stdout)
    assert target.get_value("intact") == b"value"


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
def test_export_of_a_read_only_pool_file_reports_concurrent_publishes(make_rack, disk, tmp_path):
    rack = make_rack(1, "32MiB", pool_file=disk / "pool")
    with Ledger(rack) as ledger:
        ledger.create_accounts()
        export, _ = start_blocked_export(use_read_only_mount(rack, disk, tmp_path))
        ledger.run_transfers(1)
        export.communicate()
    assert export.returncode == EXIT_CORRUPT
