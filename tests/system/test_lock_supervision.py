"""`rackpool lock` behaves like its command, and none of that command's processes outlives it."""

import itertools
import os
import pty
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from rack_driver import EXIT_UNAVAILABLE, is_running, needs_root, wait_until
from test_lock_command import get_process_state, get_supervisor_pid, start_holder

START_DAEMON = "setsid sleep 60 >/dev/null 2>&1 & echo $!"


@pytest.fixture
def read_pid():
    """Returns a function that reads a pid from a stream. That process is killed after the test."""
    descriptors = []

    def read(stream):
        pid = int(stream.readline())
        descriptors.append(os.pidfd_open(pid))
        return pid

    yield read
    for descriptor in descriptors:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        os.close(descriptor)


def assert_dead_before_next_holder(rack, pid):
    result = rack.run_command("lock", "name", "--", "sh", "-c", f"cat /proc/{pid}/cmdline; true",
                              node=1, timeout="30s")
    assert result.stdout == b""


def assert_released(pid):
    wait_until(lambda: "TracerPid:\t0\n" in Path(f"/proc/{pid}/status").read_text())
    wait_until(lambda: get_process_state(pid) == "S", timeout_s=10)


def start_nested_daemon(rack, monkeypatch, read_pid):
    # The leak sanitizer cannot attach to the inner client, which is traced.
    monkeypatch.setenv("LSAN_OPTIONS", "detect_leaks=0")
    inner = rack.build_command("lock", "inner", "--", "sh", "-c", f"{START_DAEMON}; exit 5")
    # The substitution waits until every process has closed the inner command's output.
    holder = rack.spawn_command("lock", "name", "--", "sh", "-c",
                                'output=$("$@"); [ $? = 5 ] && echo "$output" && cat', "sh", *inner)
    pid = read_pid(holder.stdout)
    rack.run_command("lock", "inner", "--", "true", timeout="0")
    return holder, pid


def test_outer_lock_kills_the_background_process_of_a_nested_lock(rack, monkeypatch, read_pid):
    holder, pid = start_nested_daemon(rack, monkeypatch, read_pid)
    os.kill(get_supervisor_pid(holder), signal.SIGKILL)
    holder.kill()
    assert_dead_before_next_holder(rack, pid)
    holder.communicate()


def test_background_process_of_a_nested_lock_outlives_a_normal_exit(rack, monkeypatch, read_pid):
    holder, pid = start_nested_daemon(rack, monkeypatch, read_pid)
    holder.communicate(timeout=30)
    assert holder.returncode == 0
    assert_released(pid)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_descendants_die_with_the_supervisor(rack, read_pid, signal_number):
    command = rack.build_command("lock", "name", "--", "sh", "-c",
                                 f"{START_DAEMON}; echo $PPID; cat")
    with subprocess.Popen(["sh", "-c", f'{START_DAEMON}; exec "$@"', "sh", *command],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        unrelated_pid, pid = read_pid(holder.stdout), read_pid(holder.stdout)
        os.kill(int(holder.stdout.readline()), signal_number)
        assert holder.wait(timeout=30) == EXIT_UNAVAILABLE
        assert_dead_before_next_holder(rack, pid)
        assert is_running(unrelated_pid)


def test_descendants_die_with_both_lock_processes(rack, read_pid):
    with rack.spawn_command("lock", "name", "--", "sh", "-c",
                            f"{START_DAEMON}; echo $PPID; exec cat") as holder:
        pid, supervisor_pid = read_pid(holder.stdout), read_pid(holder.stdout)
        # SIGSTOP keeps each process from reacting to the other's death.
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            holder.send_signal(signal_number)
            with suppress(ProcessLookupError):
                os.kill(supervisor_pid, signal_number)
        assert_dead_before_next_holder(rack, pid)


def test_paused_client_loses_its_lock(rack):
    holder, pid = start_holder(rack)
    holder.send_signal(signal.SIGSTOP)
    try:
        assert_dead_before_next_holder(rack, pid)
    finally:
        holder.send_signal(signal.SIGCONT)
        _, errors = holder.communicate(timeout=30)
    assert (holder.returncode, b"was lost" in errors) == (EXIT_UNAVAILABLE, True)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_hangup_reaches_the_command(rack, read_pid, is_stopped):
    master, terminal = pty.openpty()
    command = rack.build_command("lock", "name", "--", "sh", "-c",
                                 "trap 'exit 7' HUP; sleep 60 & echo $$; wait")
    with subprocess.Popen(["env", "--default-signal", "setsid", "--ctty", *command],
                          stdin=terminal, stdout=subprocess.PIPE) as holder:
        os.close(terminal)
        try:
            pid = read_pid(holder.stdout)
            if is_stopped:
                os.kill(pid, signal.SIGSTOP)
                wait_until(lambda: get_process_state(pid) in "tT")
            os.close(master)
            assert holder.wait(timeout=20) == 7
        finally:
            holder.kill()


@pytest.mark.parametrize("name", ["USR1", "ALRM"])
def test_other_signals_reach_the_command(rack, name):
    holder = rack.spawn_command("lock", "name", "--", "sh", "-c",
                                f"trap 'kill $!; exit 7' {name}; sleep 60 & echo; wait")
    holder.stdout.readline()
    holder.send_signal(signal.Signals[f"SIG{name}"])
    holder.communicate(timeout=30)
    assert holder.returncode == 7


def test_exited_main_thread_does_not_keep_the_lock(rack, read_pid):
    source = ("import ctypes, threading, time;"
              "threading.Thread(target=time.sleep, args=(60,)).start();"
              "ctypes.CDLL(None).pthread_exit(None)")
    holder = rack.spawn_command("lock", "name", "--", "sh", "-c",
                                '"$@" >/dev/null 2>&1 & echo $!; cat', "sh", sys.executable, "-c",
                                source)
    pid = read_pid(holder.stdout)
    wait_until(lambda: get_process_state(pid) == "Z")
    holder.communicate(timeout=20)
    assert holder.returncode == 0
    rack.run_command("lock", "name", "--", "true", timeout="0")
    assert_released(max(set(map(int, os.listdir(f"/proc/{pid}/task"))) - {pid}))


def test_thread_that_cannot_stop_does_not_keep_the_lock(rack, read_pid, tmp_path):
    # The parent of a vfork waits uninterruptibly until its child has opened the FIFO.
    os.mkfifo(tmp_path / "fifo")
    source = ("import os, sys, time;"
              "os.posix_spawn('/bin/true', ['true'], {},"
              " file_actions=[(os.POSIX_SPAWN_OPEN, 0, sys.argv[1], os.O_RDONLY, 0)]);"
              "time.sleep(60)")
    holder = rack.spawn_command("lock", "name", "--", "sh", "-c",
                                '"$@" >/dev/null 2>&1 & echo $!; cat', "sh", sys.executable, "-c",
                                source, tmp_path / "fifo")
    pid = read_pid(holder.stdout)
    wait_until(lambda: Path(f"/proc/{pid}/task/{pid}/children").read_text()
               and get_process_state(pid) == "D")
    try:
        holder.communicate(timeout=20)
        assert holder.returncode == 0
        rack.run_command("lock", "name", "--", "true", timeout="0")
    finally:
        (tmp_path / "fifo").write_text("")
    assert_released(pid)


@pytest.mark.parametrize("wrapper, signal_number, exit_code, survives", [
    ([], None, 255, True),
    (["nohup"], signal.SIGHUP, 1, True),
    ([], signal.SIGHUP, 0, True),
    ([], signal.SIGHUP, 1, False),
    ([], signal.SIGTERM, 0, False),
])
def test_background_process_dies_only_if_a_signal_ends_the_command(
        rack, read_pid, wrapper, signal_number, exit_code, survives):
    source = ("import os, signal, sys;"
              "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP, signal.SIGTERM]);"
              f"os.system('{START_DAEMON}');"
              f"{bool(signal_number)} and signal.sigwait([signal.SIGHUP, signal.SIGTERM]);"
              f"sys.stdin.read(); sys.exit({exit_code})")
    command = rack.build_command("lock", "name", "--", sys.executable, "-c", source)
    holder = subprocess.Popen(["env", "--default-signal", *wrapper, *command],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    pid = read_pid(holder.stdout)
    if signal_number:
        holder.send_signal(signal_number)
    holder.communicate(timeout=30)
    assert holder.returncode == exit_code
    if survives:
        assert_released(pid)
    else:
        assert not is_running(pid)


@needs_root
def test_command_of_another_uid_dies_before_the_next_holder(make_rack, read_pid):
    rack = make_rack(nodes=2)
    command = rack.build_command("lock", "name", "--", "setpriv", "--reuid=60002",
                                 "sh", "-c", "echo $$; exec sleep 300 >/dev/null 2>&1")
    with subprocess.Popen(["setpriv", "--bounding-set=-kill", "--inh-caps=-kill", *command],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as holder:
        try:
            pid = read_pid(holder.stdout)
            os.kill(rack.get_node_status(0)["pid"], signal.SIGKILL)
            assert_dead_before_next_holder(rack, pid)
            assert holder.wait(timeout=30) == EXIT_UNAVAILABLE
        finally:
            holder.kill()


@contextmanager
def start_signal_counter(rack, prefix, round_count):
    """Yields the client, and a function that returns the SIGRTMIN count since its last call."""
    # Real-time signals are queued, and delivered in order. SIGRTMIN + 1 ends each count.
    source = ("import signal;"
              "numbers = [signal.SIGRTMIN, signal.SIGRTMIN + 1];"
              "signal.pthread_sigmask(signal.SIG_BLOCK, numbers);"
              "signal.alarm(30);"
              "print(flush=True);"
              "[print(len(list(iter(lambda: signal.sigwait(numbers), numbers[1]))), flush=True)"
              f" for _ in range({round_count})]")
    command = rack.build_command("lock", "name", "--", *prefix, sys.executable, "-c", source)
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as holder:
        def count_signals():
            holder.send_signal(signal.SIGRTMIN + 1)
            return int(holder.stdout.readline())

        assert holder.stdout.readline() == b"\n"
        yield holder, count_signals
    assert holder.returncode == 0


@pytest.mark.parametrize("prefix", [[], ["setsid"]])
def test_signals_to_the_group_and_to_each_process_arrive_once(rack, prefix):
    with start_signal_counter(rack, prefix, 6) as (holder, count_signals):
        for pid in [-holder.pid, holder.pid, get_supervisor_pid(holder)] * 2:
            os.kill(pid, signal.SIGRTMIN)
            assert count_signals() == 1, pid


def test_signal_to_both_lock_processes_reaches_the_command_once(rack):
    with start_signal_counter(rack, [], 2) as (holder, count_signals):
        for pids in itertools.permutations([get_supervisor_pid(holder), holder.pid]):
            for pid in pids:
                os.kill(pid, signal.SIGRTMIN)
            assert count_signals() == 1, pids


@pytest.mark.parametrize("prefix", [[], ["setsid"]])
def test_repeated_signals_to_the_group_arrive_once_each(rack, prefix):
    with start_signal_counter(rack, prefix, 1) as (holder, count_signals):
        for _ in range(5):
            os.killpg(holder.pid, signal.SIGRTMIN)
        assert count_signals() == 5
