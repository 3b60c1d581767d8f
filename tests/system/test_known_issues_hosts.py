"""Known issues: hosts of a native pool on which no process can confirm a death."""

from contextlib import closing

import pytest

from rack_application import Application
from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, wait_until
from test_native_failover import DEPARTURES, read_word


@pytest.mark.skipif(IS_SANITIZED, reason="Python cannot load a sanitized library")
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="The host has no process that could flush the application's lines.")
def test_application_that_is_killed_after_both_units_departs(make_rack, tmp_path):
    """Without a recorded departure, the other hosts power this one off."""
    pool_file = tmp_path / "memory"
    rack = make_rack(1, "64MiB", None, transport="native", pool_file=pool_file, applications=1,
                     renew_deadline="120s")
    with closing(Application(BUILD_DIRECTORY / "lib/librackpool.so", rack)) as application:
        application.call("join")
        rack.run_command("leave")
        rack.run_command("fault", "kill", "--pool")
        application.process.kill()
        wait_until(lambda: read_word(pool_file, DEPARTURES + 8) != 0, timeout_s=4)
