"""Known issues: hosts of a native pool on which no process can confirm a death."""

import os
import signal
from contextlib import closing

import pytest

from container_fixtures import LIBC
from rack_application import Application
from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, list_processes, needs_root, wait_until
from test_native_failover import DEPARTURES, is_serving, read_word

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_O_TRACEEXIT = 17, 0x4206, 0x40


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


@needs_root
@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A standby waits for the death of a process that could still store.")
def test_standby_replaces_pool_process_that_cannot_be_killed(create_rack, tmp_path):
    server, standby = create_rack(), create_rack()
    for rack in (server, standby):
        rack.run_command("pool", "--standby", "--detach", transport="native",
                         pool_file=tmp_path / "pool", pool_size="32MiB")
    [pid] = list_processes(f"rackpool-pool\0--pool-file\0{server.directory}/")
    # The tracer holds the process at the start of its exit, as an uninterruptible sleep would.
    LIBC.ptrace(PTRACE_SEIZE, pid, None, PTRACE_O_TRACEEXIT)
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: is_serving(standby), timeout_s=4)
    finally:
        LIBC.ptrace(PTRACE_DETACH, pid, None, None)
