"""Known issues: `up` of an existing pool file."""

import subprocess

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


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Without O_TMPFILE, a pool file is formatted under its final name.")
def test_interrupted_first_start_without_o_tmpfile_can_be_repeated(create_rack, tmp_path):
    rack, pool_file = create_rack(), tmp_path / "pool"
    subprocess.run(
        ["strace", f"-P{tmp_path}/.", f"-P{pool_file}", "--inject=openat:error=EOPNOTSUPP:when=1",
         "--inject=pwrite64:signal=KILL",
         *rack.build_command("up", "--nodes=1", "--pool-size=16MiB", f"--pool-file={pool_file}")])
    rack.run_command("down", check=False)
    rack.start_nodes(1, "16MiB", pool_file=pool_file)
