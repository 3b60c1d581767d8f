"""Known issues: `up` of an existing pool file."""

import subprocess
from contextlib import closing, suppress

import pytest

from rack_driver import EXIT_CORRUPT, Rack, needs_root, wait_until
from stored_files import Machine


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


@needs_root
@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="systemd stops scope units concurrently with rackpool-sync.service.")
def test_pool_file_opens_after_an_application_outlives_the_start_of_sync(create_rack, tmp_path):
    rack = create_rack().start_nodes(1, "16MiB", None, transport="file",
                                     pool_file=tmp_path / "pool")
    rack.put_value("key", b"saved")
    with rack.spawn_command("import", "-") as application:
        wait_until(lambda: len(rack.get_status()["nodes"]) == 2)
        rack.run_command("down", "--keep-pool", reap_timeout=0)
        with rack.spawn_command("sync") as sync_process:
            with suppress(subprocess.TimeoutExpired):
                sync_process.wait(timeout=2)
            application.kill()
    with closing(Machine(tmp_path / "rebooted")) as machine:
        result = Rack(rack.directory, machine.program).run_command("list", check=False)
    assert result.stdout == b"key\n", result.stderr
