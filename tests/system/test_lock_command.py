"""rackpool lock."""

import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from rack_driver import EXIT_OTHER, EXIT_UNAVAILABLE, EXIT_USAGE, is_running, wait_until


def start_holder(rack, **options):
    """Returns the client and the pid of a process that ends with the client's standard input.

    That process is a grandchild of the command, in a session of its own.
    """
    script = "(setsid sh -c 'echo $$; exec cat'; true); true"
    holder = rack.spawn_command("lock", "name", "--", "sh", "-c", script, **options)
    return holder, int(holder.stdout.readline())


def test_lock_passes_on_arguments_streams_and_exit_code(rack):
    result = rack.run_command("lock", "name", "--", "sh", "-c", 'cat; printf "%s|" "$@"; exit 9',
                              "sh", "[a,b]", "--node", "--", "", input=b"input|", check=False)
    assert (result.returncode, result.stdout) == (9, b"input|[a,b]|--node|--||")
    rack.expect_error(127, "cannot run /missing", "lock", "name", "--", "/missing")
    rack.expect_error(128 + signal.SIGKILL, "", "lock", "name", "--", "sh", "-c", "kill -9 $$")
    rack.expect_error(EXIT_USAGE, "COMMAND is required", "lock", "name")
    rack.expect_error(EXIT_USAGE, "1024", "lock", "n" * 1025, "--", "true")
    rack.run_command("lock", "name", "--", "true", timeout="0")


def test_lock_excludes_other_holders_and_tokens_rise(rack, tmp_path):
    script = (f"mkdir {tmp_path}/held && echo $RACKPOOL_FENCING_TOKEN >> {tmp_path}/tokens"
              f" && sleep 0.01 && rmdir {tmp_path}/held")
    with ThreadPoolExecutor(12) as executor:
        list(executor.map(lambda index: rack.run_command("lock", "name", "--", "sh", "-c", script,
                                                         node=index % 3), range(36)))
    tokens = [int(token) for token in (tmp_path / "tokens").read_text().split()]
    assert len(tokens) == 36 and tokens == sorted(set(tokens))


def test_waiter_outlasts_the_silence_timeout(rack):
    holder, _ = start_holder(rack)
    rack.run_command("lock", "name", "--", "true", tenant="other", timeout="0")
    rack.expect_error(EXIT_OTHER, "still held after 6 s", "lock", "name", "--", "true", node=1,
                      timeout="6s")
    holder.communicate()
    assert holder.returncode == 0


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_death_of_the_client_ends_its_command_and_releases_the_lock(rack, signal_number):
    holder, child_pid = start_holder(rack)
    holder.send_signal(signal_number)
    rack.run_command("lock", "name", "--", "true", node=1, timeout="30s")
    assert not is_running(child_pid)
    holder.communicate()


@pytest.mark.parametrize("fault, repair", [("kill", "restart"), ("pause", "resume"),
                                           ("cut", "heal")])
def test_lost_lock_is_free_and_fails_its_command(rack, fault, repair):
    holder, _ = start_holder(rack, node=1)
    rack.inject_fault(fault, 1)
    successor, _ = start_holder(rack, node=2)
    rack.inject_fault(repair, 1)
    _, errors = holder.communicate()
    assert (holder.returncode, b"was lost" in errors) == (EXIT_UNAVAILABLE, True)
    rack.expect_error(EXIT_OTHER, "still held", "lock", "name", "--", "true", timeout="0")
    successor.communicate()
    assert successor.returncode == 0


@pytest.mark.parametrize("fault", ["kill", "pause", "cut"])
def test_loss_of_the_lock_kills_the_descendants_of_the_command(rack, fault):
    holder, child_pid = start_holder(rack, node=1)
    rack.inject_fault(fault, 1)
    assert holder.wait(timeout=30) == EXIT_UNAVAILABLE
    assert not is_running(child_pid)
    holder.communicate()


def get_supervisor_pid(client):
    return int(Path(f"/proc/{client.pid}/task/{client.pid}/children").read_text())


def get_process_state(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]


@pytest.mark.parametrize("transport, faults, signal_number", [
    ("file", ["pause"], None),
    ("file", [], signal.SIGSTOP),
    ("file", [], signal.SIGKILL),
    ("file", ["pause"], signal.SIGSTOP),
    ("file", ["pause"], signal.SIGKILL),
    ("file", ["kill", "restart"], signal.SIGSTOP),
    ("tcp", ["cut"], signal.SIGSTOP),
    ("tcp", ["stall"], None),
])
def test_descendants_are_dead_before_the_next_command_starts(make_rack, transport, faults,
                                                             signal_number):
    rack = make_rack(transport=transport)
    holder, child_pid = start_holder(rack, node=1)
    successor = rack.spawn_command("lock", "name", "--", "sh", "-c",
                                   f"cat /proc/{child_pid}/cmdline; echo started", node=2)
    if signal_number is not None:
        for pid in (get_supervisor_pid(holder), holder.pid):
            os.kill(pid, signal_number)
    for fault in faults:
        rack.inject_fault(fault, 1)
    output, _ = successor.communicate(timeout=30)
    holder.send_signal(signal.SIGCONT)
    holder.communicate(timeout=30)
    assert (successor.returncode, output) == (0, b"started\n")
    assert holder.returncode == EXIT_UNAVAILABLE or signal_number == signal.SIGKILL


def test_lock_of_a_fenced_node_is_acquired_without_a_timeout(rack):
    holder, _ = start_holder(rack, node=1)
    rack.inject_fault("cut", 1)
    holder.communicate()
    rack.wait_for_state(1, "fenced")
    rack.run_command("lock", "name", "--", "true", timeout="200ms")


def test_command_that_job_control_stops_keeps_its_lock(rack):
    command = rack.build_command("lock", "name", "--", "sh", "-c", "echo $$; exec cat")
    holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              process_group=0)
    child_pid = int(holder.stdout.readline())
    os.killpg(holder.pid, signal.SIGTSTP)
    rack.expect_error(EXIT_OTHER, "still held", "lock", "name", "--", "true", timeout="2s")
    assert get_process_state(child_pid) in "tT"
    os.killpg(holder.pid, signal.SIGCONT)
    assert (holder.communicate(b"resumed")[0], holder.returncode) == (b"resumed", 0)


def test_background_process_outlives_a_normal_exit(rack):
    script = "sleep 60 >/dev/null 2>&1 & echo $!"
    pid = int(rack.run_command("lock", "name", "--", "sh", "-c", script).stdout)
    wait_until(lambda: get_process_state(pid) == "S")
    assert "TracerPid:\t0\n" in Path(f"/proc/{pid}/status").read_text()
    os.kill(pid, signal.SIGKILL)


def test_nested_locks_run_threads_and_subprocesses(rack, monkeypatch):
    # The leak sanitizer cannot attach to the inner client, which is traced.
    monkeypatch.setenv("LSAN_OPTIONS", "detect_leaks=0")
    script = ("import subprocess, concurrent.futures as futures;"
              "print(sum(futures.ThreadPoolExecutor(8).map(subprocess.call, ['false'] * 200)))")
    inner = rack.build_command("lock", "inner", "--", "/usr/bin/python3", "-c", script)
    assert rack.run_command("lock", "outer", "--", *inner).stdout == b"200\n"


def encode_request(**fields):
    """Returns a frame with a CBOR map of short strings and small integers."""
    def encode_item(item):
        return bytes([item]) if isinstance(item, int) else bytes([0x60 + len(item)]) + item.encode()

    body = bytes([0xa0 + len(fields)]) + b"".join(
        encode_item(name) + encode_item(value) for name, value in fields.items())
    return len(body).to_bytes(4, "little") + body


def test_a_client_that_reads_no_reply_loses_its_lock(rack):
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(str(rack.directory / "nodes/0/control.sock"))
        client.sendall(encode_request(operation="lock", tenant="default", key="name", timeout_ns=0))
        while b"fencing_token" not in (client.recv(4096) or pytest.fail("the node sent no grant")):
            pass
        client.settimeout(1)
        with suppress(TimeoutError):
            client.sendall(encode_request(operation="extend") * 100_000)
        rack.run_command("lock", "name", "--", "true", node=1, timeout="30s")
