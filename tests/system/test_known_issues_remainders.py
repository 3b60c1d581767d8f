"""Known issues: the cases that the fixes of related bugs do not cover."""

import os
import signal
import subprocess
import sys
from contextlib import closing, suppress

import pytest

from container_fixtures import create_registry  # noqa: F401
from rack_application import Application
from rack_driver import BUILD_DIRECTORY, IS_SANITIZED, is_running
from test_lock_command import get_supervisor_pid, start_holder
from test_lock_supervision import (  # noqa: F401
    START_DAEMON, assert_dead_before_next_holder, read_pid)

LIBRARY = BUILD_DIRECTORY / "lib/librackpool.so"

requires_plain_library = pytest.mark.skipif(IS_SANITIZED,
                                            reason="the client cannot load a sanitized library")


def send_signal(pid, signal_number):
    with suppress(ProcessLookupError):
        os.kill(pid, signal_number)


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Without ptrace, only a process of `lock` can kill the descendants.")
def test_untraced_descendants_die_with_both_lock_processes(make_rack, read_pid):  # noqa: F811
    rack = make_rack(2, "16MiB")
    with rack.spawn_command("lock", "--no-trace", "name", "--", "sh", "-c",
                            f"{START_DAEMON}; echo $PPID; exec cat") as holder:
        pid, supervisor_pid = read_pid(holder.stdout), read_pid(holder.stdout)
        # SIGSTOP keeps each process from reacting to the other's death.
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            holder.send_signal(signal_number)
            send_signal(supervisor_pid, signal_number)
        assert_dead_before_next_holder(rack, pid)


@requires_plain_library
@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Only `rackpool lock` waits for the extensions of an earlier pool.")
def test_acquire_lock_waits_for_the_extensions_of_a_deleted_pool(create_rack):
    old_rack, new_rack = create_rack().start_nodes(1, "16MiB"), create_rack()
    with closing(Application(LIBRARY, new_rack)) as application:
        holder, pid = start_holder(old_rack)
        with holder:
            # The holder does not notice the loss. Its command runs for the rest of the extension.
            send_signal(get_supervisor_pid(holder), signal.SIGSTOP)
            old_rack.inject_fault("kill", 0)
            (old_rack.directory / "pool").resolve(strict=True).unlink()
            new_rack.start_nodes(1, "16MiB")
            assert [application.call("join"), application.call("open_session")] == ["ok", "ok"]
            assert application.call("lock", "name") != "ok" or not is_running(pid)


def test_signal_to_the_process_group_reaches_the_command_once(make_rack):
    # Real-time signals are queued, and delivered in order. SIGRTMIN + 1 ends the count.
    source = ("import signal;"
              "numbers = [signal.SIGRTMIN, signal.SIGRTMIN + 1];"
              "signal.pthread_sigmask(signal.SIG_BLOCK, numbers);"
              "signal.alarm(30);"
              "print(flush=True);"
              "print(len(list(iter(lambda: signal.sigwait(numbers), numbers[1]))))")
    command = make_rack(1, "16MiB").build_command("lock", "name", "--", sys.executable, "-c",
                                                  source)
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as holder:
        assert holder.stdout.readline() == b"\n"
        os.killpg(holder.pid, signal.SIGRTMIN)
        holder.send_signal(signal.SIGRTMIN + 1)
        assert holder.stdout.read() == b"1\n"
