"""Known issues: the cases that the fixes of related bugs do not cover."""

import os
import signal
import subprocess
import sys
from contextlib import suppress

import pytest

from container_fixtures import create_registry  # noqa: F401
from test_lock_supervision import (  # noqa: F401
    START_DAEMON, assert_dead_before_next_holder, read_pid)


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
