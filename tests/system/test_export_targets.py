"""Exports to symbolic links and devices."""

import os
import random
import stat
import subprocess
from pathlib import Path

import pytest

from rack_driver import EXIT_CORRUPT, EXIT_NOT_FOUND, EXIT_OTHER, EXIT_USAGE, needs_root
from test_full_file_system import MIB, fill_file_system, mount_small_file_system  # noqa: F401

WITHOUT_READ_OVERRIDE = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def test_an_export_creates_the_target_of_a_link(rack, tmp_path):
    rack.put_value("key", b"value")
    (tmp_path / "disk").mkdir()
    (tmp_path / "first").symlink_to("second")
    (tmp_path / "second").symlink_to("disk/backup")
    rack.run_command("export", tmp_path / "first")
    assert (tmp_path / "first").is_symlink() and (tmp_path / "second").is_symlink()
    assert (tmp_path / "disk/backup").read_bytes() == rack.run_command("export", "-").stdout

    (tmp_path / "loop").symlink_to("loop")
    rack.expect_error(EXIT_OTHER, "symbolic links", "export", tmp_path / "loop")
    (tmp_path / "detour").symlink_to("missing/../detour")
    assert rack.run_command("export", tmp_path / "detour", check=False).returncode > 0


@needs_root
@pytest.mark.parametrize("is_standard_output", [False, True])
def test_an_export_fails_if_its_device_fails_the_writes(file_system, rack, is_standard_output):
    rack.put_value("key", random.randbytes(MIB))
    with open(file_system / "image", "wb") as image:
        image.truncate(8 * MIB)
    fill_file_system(file_system / "filler")
    device = subprocess.check_output(["losetup", "--find", "--show", image.name], text=True).strip()
    try:
        with open(device, "wb") as output:
            result = subprocess.run(
                rack.build_command("export", "-" if is_standard_output else device), stdout=output,
                stderr=subprocess.PIPE, timeout=60)
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)
    assert result.returncode == EXIT_OTHER and b"cannot write" in result.stderr


@needs_root
def test_an_export_to_a_block_device_can_be_imported(rack, tmp_path):
    rack.put_value("key", b"value")
    disk_path = tmp_path / "disk"
    disk_path.write_bytes(random.randbytes(MIB))
    device = subprocess.check_output(["losetup", "--find", "--show", disk_path], text=True).strip()
    try:
        rack.run_command("export", device)
        rack.run_command("erase", "key")
        rack.run_command("import", device)
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)
    assert rack.run_command("get", "key").stdout == b"value"


@needs_root
def test_refused_export_keeps_the_backup_on_a_block_device(make_rack, tmp_path):
    rack = make_rack(1, "32MiB")
    rack.put_value("key", b"saved", tenant="acme")
    disk_path = tmp_path / "disk"
    disk_path.write_bytes(bytes(1 << 20))
    device = subprocess.check_output(["losetup", "--find", "--show", disk_path], text=True).strip()
    try:
        rack.run_command("export", "--all-tenants", device)
        assert rack.run_command("export", device, check=False).returncode != 0
        rack.run_command("erase", "key", tenant="acme")
        result = rack.run_command("import", "--all-tenants", device, check=False)
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)
    assert result.returncode == 0, result.stderr
    assert rack.get_value("key", tenant="acme") == b"saved"


@pytest.fixture
def block_device(tmp_path):
    (tmp_path / "disk").write_bytes(bytes(MIB))
    device = subprocess.check_output(["losetup", "--find", "--show", tmp_path / "disk"],
                                     text=True).strip()
    yield Path(device)
    subprocess.run(["losetup", "--detach", device], check=True)


@needs_root
def test_only_a_complete_export_replaces_the_backup_on_a_block_device(rack, block_device, tmp_path,
                                                                      monkeypatch):
    staging_directory = tmp_path / "staging"
    staging_directory.mkdir()
    monkeypatch.setenv("TMPDIR", str(staging_directory))
    rack.put_value("key", b"first", tenant="acme")
    rack.run_command("export", "--all-tenants", block_device)
    expected_contents = block_device.read_bytes()

    rack.put_value("large", bytes(MIB))
    rack.expect_error(EXIT_USAGE, "is an export of all tenants", "export", block_device)
    rack.expect_error(EXIT_NOT_FOUND, "nothing was exported", "export", block_device, tenant="typo")
    rack.expect_error(EXIT_OTHER, "the device has only", "export", "--all-tenants", block_device)
    with block_device.open("wb") as output:
        result = subprocess.run(rack.build_command("export", "-", tenant="typo"), stdout=output)
    assert result.returncode == EXIT_NOT_FOUND
    assert block_device.read_bytes() == expected_contents

    rack.put_value("large", b"second" * 100_000)
    rack.run_command("export", "--all-tenants", block_device)
    assert list(staging_directory.iterdir()) == []
    rack.run_command("erase", "large")
    rack.run_command("import", "--all-tenants", block_device)
    assert rack.get_value("large") == b"second" * 100_000


def test_export_on_a_block_device_imports_from_a_pipe(rack):
    rack.put_value("key", b"saved")
    export = rack.run_command("export", "-").stdout
    rack.run_command("erase", "key")
    rack.run_command("import", "-", input=export.ljust(MIB, b"\xff"))
    assert rack.get_value("key") == b"saved"
    for contents in (export.ljust(MIB + 1, b"\0"), (2 * export).ljust(MIB, b"\0")):
        rack.expect_error(EXIT_CORRUPT, "more bytes follow", "import", "-", input=contents)


@pytest.mark.parametrize("is_standard_input", [False, True])
def test_export_on_a_block_device_imports_from_an_image_file(rack, tmp_path, is_standard_input):
    rack.put_value("key", b"saved")
    image_path = tmp_path / "device.img"
    image_path.write_bytes(rack.run_command("export", "-").stdout.ljust(MIB, b"\0"))
    rack.run_command("erase", "key")
    with image_path.open("rb") as image_file:
        subprocess.run(rack.build_command("import", "-" if is_standard_input else image_path),
                       stdin=image_file, check=True)
    assert rack.get_value("key") == b"saved"


def test_export_refuses_to_replace_a_pool_file(make_rack, tmp_path):
    pool_file = tmp_path / "pool"
    rack = make_rack(1, "16MiB", pool_file=pool_file)
    rack.put_value("key", b"saved")
    for path in (pool_file, rack.directory / "pool"):
        rack.expect_error(EXIT_USAGE, "is a pool file", "export", "--all-tenants", path)
    assert rack.get_value("key") == b"saved"
    (tmp_path / "truncated").write_bytes(b"RackPool export\n".ljust(MIB, b"\0"))
    rack.run_command("export", tmp_path / "truncated")


@pytest.mark.parametrize("path", ["/dev/stdout", "/dev/fd/1", "/dev/stderr"])
def test_export_appends_to_a_named_descriptor(rack, tmp_path, path):
    rack.put_value("key", b"saved")
    backup = tmp_path / "backup"
    backup.write_bytes(b"earlier")
    with backup.open("ab") as output:
        subprocess.run(rack.build_command("export", path), stdout=output, stderr=output, check=True)
    assert backup.read_bytes() == b"earlier" + rack.run_command("export", "-").stdout


def test_export_to_standard_error_can_be_imported(rack):
    rack.put_value("key", b"saved")
    export = subprocess.check_output(rack.build_command("export", "-"), stderr=subprocess.STDOUT)
    assert export == rack.run_command("export", "-").stdout
    rack.run_command("erase", "key")
    released_export = export + b"Exported values: 1\n"
    rack.run_command("import", "-", input=released_export)
    assert rack.get_value("key") == b"saved"
    rack.expect_error(EXIT_CORRUPT, "more bytes follow", "import", "-",
                      input=(2 * released_export).ljust(512, b"\0"))


def test_import_refuses_concatenated_padded_exports(rack, tmp_path):
    rack.put_value("key", b"saved")
    export = rack.run_command("export", "-").stdout
    for padded_bytes in (512, MIB // 4, MIB):
        (tmp_path / "backup").write_bytes(2 * export.ljust(padded_bytes, b"\0"))
        rack.expect_error(EXIT_CORRUPT, "more bytes follow", "import", tmp_path / "backup")


def test_empty_option_value_does_not_consume_the_next_argument(rack):
    rack.put_value("--key=", b"saved")
    export = rack.run_command("export", "-").stdout
    rack.expect_error(EXIT_USAGE, "--tenant= has an empty value", "import", "--tenant=",
                      "--all-tenants", "-", input=export)


def test_tenant_option_does_not_consume_the_next_option(rack):
    rack.put_value("key", b"saved")
    export = rack.run_command("export", "-").stdout
    rack.expect_error(EXIT_USAGE, "--tenant has no value", "import", "--tenant", "--all-tenants",
                      "-", input=export)
    rack.run_command("import", "--tenant=--all-tenants", "-", input=export)


def test_import_refuses_a_second_export_after_unaligned_padding(rack, tmp_path):
    rack.put_value("key", b"saved")
    export = rack.run_command("export", "-").stdout
    for padding_bytes in (1, MIB // 4 - 5):
        (tmp_path / "backup").write_bytes((2 * (export + bytes(padding_bytes))).ljust(MIB, b"\0"))
        rack.expect_error(EXIT_CORRUPT, "more bytes follow", "import", tmp_path / "backup")


def test_export_to_a_descriptor_never_damages_an_earlier_export(rack, tmp_path):
    backup = tmp_path / "backup"

    def run_export(mode, *arguments):
        with backup.open(mode) as output:
            return subprocess.call(rack.build_command("export", *arguments), stdout=output,
                                   stderr=output)

    rack.put_value("key", b"the earlier, longer value")
    rack.run_command("export", "--all-tenants", backup)
    earlier_export = backup.read_bytes()
    rack.put_value("key", b"new")
    for case in (("r+b", "--all-tenants", "-"), ("ab", "--all-tenants", "-"),
                 ("ab", "--all-tenants", "/dev/stdout"), ("r+b", "/dev/stdout")):
        assert run_export(*case) == EXIT_USAGE, case
        assert backup.read_bytes() == earlier_export, case
    for mode in ("r+b", "wb"):
        backup.chmod(0o644)
        assert run_export(mode, "--all-tenants", "/dev/stdout") == 0
        assert backup.read_bytes() == rack.run_command("export", "--all-tenants", "-").stdout
        assert backup.stat().st_mode & 0o777 == 0o600


def assert_early_errors_keep_backup(rack, backup_path, mode, prefix=()):
    rack.put_value("key", b"saved")
    export = rack.run_command("export", "-").stdout
    backup_path.write_bytes(export)
    expected_contents = backup_path.read_bytes()
    rack.run_command("down")
    for arguments in (["-"], ["/dev/stdout"], ["--unknown", "-"], ["--tenant=", "-"],
                      ["--tenant=acme", "--all-tenants", "-"]):
        with backup_path.open(mode) as output:
            assert subprocess.call([*prefix, *rack.build_command("export", *arguments)],
                                   stdout=output, stderr=output) > EXIT_OTHER, arguments
        assert backup_path.read_bytes() == expected_contents, arguments


@pytest.mark.parametrize("mode", ["r+b", "ab"])
def test_early_export_error_keeps_a_backup_file(rack, tmp_path, mode):
    assert_early_errors_keep_backup(rack, tmp_path / "backup", mode)
    log_path = tmp_path / "log"
    log_path.write_text("an earlier message\n")
    with log_path.open(mode) as log:
        subprocess.call(rack.build_command("export", tmp_path / "backup"), stdout=log, stderr=log)
    assert "rackpool: " in log_path.read_text()


@needs_root
def test_early_export_error_keeps_a_backup_device(rack, block_device):
    assert_early_errors_keep_backup(rack, block_device, "r+b")


@needs_root
def test_early_export_error_keeps_an_unreadable_backup(rack, tmp_path):
    (tmp_path / "backup").touch(mode=0o200)
    assert_early_errors_keep_backup(rack, tmp_path / "backup", "r+b", WITHOUT_READ_OVERRIDE)


@needs_root
def test_early_export_error_keeps_an_unreadable_backup_device(rack, block_device, tmp_path):
    os.mknod(tmp_path / "device", stat.S_IFBLK | 0o200, block_device.stat().st_rdev)
    assert_early_errors_keep_backup(rack, tmp_path / "device", "r+b", WITHOUT_READ_OVERRIDE)


@needs_root
def test_unreadable_backup_stays_importable_after_appended_output(rack, tmp_path):
    backup = tmp_path / "backup"
    rack.put_value("key", b"saved")
    rack.run_command("export", backup)
    backup.chmod(0o200)
    rack.put_value("key", b"later")
    for arguments, exit_code in [(["--unknown"], EXIT_USAGE), (["-"], EXIT_USAGE),
                                 ([tmp_path / "other"], 0)]:
        with backup.open("ab") as output:
            command = [*WITHOUT_READ_OVERRIDE, *rack.build_command("export", *arguments)]
            assert subprocess.call(command, stdout=output, stderr=output) == exit_code
    rack.run_command("import", backup)
    assert rack.get_value("key") == b"saved"
