"""Known issues: `up` of an existing pool file."""

import pytest

from rack_driver import EXIT_CORRUPT


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A file in memory has no time of its stop, so its inode is trusted.")
def test_torn_copy_into_a_stopped_file_on_tmpfs_is_refused(make_rack):
    rack = make_rack(1, "16MiB")
    rack.put_value("key", b"saved")
    rack.run_command("down", "--keep-pool")
    with (rack.directory / "pool").open("r+b") as pool_file:
        pool_file.seek(0x401000)
        pool_file.write(bytes(0x100000))
    assert rack.run_command("up", check=False).returncode == EXIT_CORRUPT
