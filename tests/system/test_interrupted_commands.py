"""A command that joins a stopped rack leaves its pool file clean, also if a signal ends it."""

import contextlib
import signal

import pytest

from rack_driver import Rack, needs_root
from stored_files import Machine


@needs_root
@pytest.mark.parametrize("number", [signal.SIGPIPE, signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_interrupted_export_leaves_a_file_that_opens_after_a_reboot(make_rack, tmp_path, number):
    pool_file = tmp_path / "pool"
    rack = make_rack(nodes=1, pool_size="32MiB", pool_file=pool_file)
    value = b"v" * 1_000_000
    rack.put_value("key", value)
    rack.run_command("down", "--keep-pool")

    # The export exceeds the pipe's capacity, so the command is blocked in a write.
    with rack.spawn_command("export", "-") as process:
        assert len(process.stdout.read(10_000)) == 10_000
        if number == signal.SIGPIPE:
            process.stdout.close()
        else:
            process.send_signal(number)
        assert process.wait(60) == -number
        assert process.stderr.read() == b""

    with contextlib.closing(Machine(tmp_path / "rebooted")) as machine:
        rebooted_rack = Rack(tmp_path / "rack", machine.program)
        try:
            assert rebooted_rack.start_nodes(pool_file=pool_file).get_value("key") == value
        finally:
            rebooted_rack.run_command("down", check=False)
