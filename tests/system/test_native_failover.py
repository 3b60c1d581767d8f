"""Standbys and fence agents on a native pool in a file. test_guest_failover.py has real hosts."""

import mmap
import os
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path

import pytest

from container_fixtures import LIBC, create_registry  # noqa: F401
from image_builder import build_image
from rack_driver import EXIT_OTHER, EXIT_USAGE, is_running, needs_root, wait_until
from test_health import fetch_page

# Positions in a pool file with 54 to 80 ports; see native_layout.h.
HOST_RECORDS, HOST_RECORD_BYTES = 0x829000, 256
DEPARTURES, HAS_LEFT_BIT, FENCE_TARGET_OFFSET = 0x825000, 1 << 36, 128
HOST_REQUESTS, HOST_REQUEST_COUNT, RELEASE_KIND = 0x200000, 8, 1

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_O_TRACEEXIT = 17, 0x4206, 0x40


@pytest.fixture
def pool_file(tmp_path):
    return tmp_path / "memory"


@pytest.fixture
def start_standby(create_rack, pool_file):
    def start(**options):
        rack = create_rack()
        rack.run_command("pool", "--detach", "--standby", pool_file=pool_file, nodes=2,
                         pool_size="64MiB", **options)
        return rack

    return start


@pytest.fixture
def add_dead_server(start_standby, pool_file):
    """Returns a function that leaves the pool as if the serving host `name` had died."""
    def add(name):
        start_standby().run_command("down")
        with open(pool_file, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            struct.pack_into("8Q64s", memory, HOST_RECORDS + HOST_RECORD_BYTES,
                             1, 1, 7, 7, 7, 0, 5, 0, name)

    return add


def write_agent(directory, script, settings=""):
    """Returns a settings file whose agent appends its arguments and input to `directory`/input."""
    agent = directory / "fence agent"
    agent.write_text(f'#!/bin/sh\ncd "{directory}"\n(echo "$#"; cat) >>input\n{script}\n')
    agent.chmod(0o755)
    (directory / "rackpool.toml").write_text(f'[pool]\nfence_command = "{agent}"\n{settings}')
    return directory / "rackpool.toml"


def find_executor(rack):
    pid = rack.get_status()["pool"]["pid"]
    return int(subprocess.check_output(["pgrep", "--parent", str(pid)]))


def is_serving(rack):
    return "listening on mailboxes" in rack.read_log("pool-process")


@pytest.mark.parametrize("signal_number, kills_executor", [
    (signal.SIGKILL, False), (signal.SIGSTOP, False), (signal.SIGTERM, False),
    (signal.SIGKILL, True), (signal.SIGSTOP, True)])
def test_standby_takes_over_without_a_fence(create_rack, start_standby, pool_file, signal_number,
                                            kills_executor):
    server, standby = start_standby(), start_standby()
    # Only a node in the pool process's rack directory can confirm the death of both processes.
    node = server if kills_executor else create_rack()
    node.run_command("node", "--detach", node=1, pool_file=pool_file)
    node.put_value("key", b"before", node=1)
    status = node.get_node_status(1)
    assert status["host"] == socket.gethostname()
    assert is_serving(server) and not is_serving(standby)

    pid = server.get_status()["pool"]["pid"]
    if kills_executor:
        executor_pid = find_executor(server)
        os.kill(pid, signal.SIGSTOP)
        os.kill(executor_pid, signal.SIGKILL)
    os.kill(pid, signal_number)
    wait_until(lambda: is_serving(standby), timeout_s=2)
    assert node.get_value("key", node=1) == b"before"
    node.put_value("key", b"after", node=1)
    assert node.get_node_status(1)["incarnation"] == status["incarnation"]
    node.run_command("check")


@pytest.mark.deadline
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_executor_is_replaced_without_a_standby_or_a_fence(make_rack, signal_number):
    rack = make_rack(2, "64MiB", None, transport="native")
    incarnation = rack.get_node_status(1)["incarnation"]
    for index in range(4):
        os.kill(find_executor(rack), signal_number)
        start_time = time.monotonic()
        rack.put_value("key", b"%d" % index, node=1)
        assert time.monotonic() - start_time < 0.5
        assert rack.get_value("key", node=0) == b"%d" % index
    assert rack.get_node_status(1)["incarnation"] == incarnation
    rack.run_command("check")


def test_executor_ignores_termination_signals(make_rack):
    rack = make_rack(1, "64MiB", None, transport="native")
    pid = find_executor(rack)
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        os.kill(pid, signal_number)
    time.sleep(0.2)
    rack.put_value("key", b"value")
    assert find_executor(rack) == pid


def test_crash_of_the_executor_ends_the_pool_process(start_standby):
    server, standby = start_standby(), start_standby()
    pid = server.get_status()["pool"]["pid"]
    os.kill(find_executor(server), signal.SIGALRM)
    wait_until(lambda: is_serving(standby) and not is_running(pid))
    assert f"the executor ended with signal {signal.SIGALRM:d}" in server.read_log("pool-process")


def test_paused_pool_process_is_not_killed_without_a_standby(start_standby, pool_file):
    server = start_standby()
    server.run_command("node", "--detach", pool_file=pool_file)
    pid = server.get_status()["pool"]["pid"]
    os.kill(pid, signal.SIGSTOP)
    time.sleep(1.5)
    assert is_running(pid)
    os.kill(pid, signal.SIGCONT)


def test_node_does_not_kill_a_pool_process_before_a_third_of_a_long_lease(start_standby, pool_file):
    server, standby = start_standby(renew_deadline="120s"), start_standby()
    server.run_command("node", "--detach", pool_file=pool_file)
    pid = server.get_status()["pool"]["pid"]
    os.kill(pid, signal.SIGSTOP)
    # For its host's heartbeat, the node polls at least 20 times in this interval.
    time.sleep(5)
    assert is_running(pid) and not is_serving(standby)
    os.kill(pid, signal.SIGCONT)


def test_node_does_not_redirect_a_running_rack_to_another_pool_file(create_rack, start_standby,
                                                                    pool_file, tmp_path):
    server, node = start_standby(), create_rack()
    node.run_command("node", "--detach", pool_file=pool_file)
    for rack in (server, node):
        result = rack.run_command("node", "--detach", node=1, pool_file=tmp_path / "missing",
                                  check=False)
        assert rack.get_node_status(0)["state"] == "live"
        assert result.returncode != 0 and "with another --pool-file is already" in result.stderr


def test_pool_process_does_not_redirect_a_running_node(create_rack, start_standby, pool_file,
                                                       tmp_path):
    start_standby()
    rack, other_file = create_rack(), tmp_path / "other"
    rack.run_command("node", "--detach", pool_file=pool_file)
    result = rack.run_command("pool", "--detach", "--standby", pool_file=other_file, nodes=2,
                              pool_size="64MiB", check=False)
    assert result.returncode != 0 and "with another --pool-file is already" in result.stderr
    assert not other_file.exists()
    rack.run_command("pool", "--detach", "--standby", pool_file=pool_file)


def test_missing_pool_file_does_not_redirect_a_stopped_rack(start_standby, pool_file, tmp_path):
    """The link is the rack's only record of having used its pool file."""
    rack = start_standby()
    rack.run_command("down", "--keep-pool")
    result = rack.run_command("node", "--detach", pool_file=tmp_path / "typo", check=False)
    assert os.readlink(rack.directory / "nodes/pool") == str(pool_file)
    assert result.returncode != 0 and "is missing" in result.stderr


def test_link_to_an_unchanged_pool_file_is_not_replaced(create_rack, start_standby, pool_file,
                                                        tmp_path):
    """A concurrent process must find the link at any time."""
    start_standby()
    rack, file_link, link_inodes = create_rack(), tmp_path / "link", set()
    file_link.symlink_to(pool_file)
    for node, path in enumerate((pool_file, file_link)):
        rack.run_command("node", "--detach", node=node, pool_file=path)
        assert os.readlink(rack.directory / "nodes/pool") == str(pool_file)
        link_inodes.add((rack.directory / "nodes/pool").lstat().st_ino)
    assert len(link_inodes) == 1


def test_agent_gets_pacemakers_input_and_is_repeated(add_dead_server, start_standby, tmp_path):
    add_dead_server(b"Host7")
    config = write_agent(tmp_path, "test -e works", 'fence_parameters = ["password=a b=$c"]\n'
                         'fence_host_map = ["host70:1", "host7:fe80::7"]')
    standby = start_standby(config=config)
    wait_until(lambda: "exited with 1" in standby.read_log("pool-process"))
    assert not is_serving(standby)
    (tmp_path / "works").touch()
    wait_until(lambda: is_serving(standby))
    assert (tmp_path / "input").read_text().startswith(
        2 * "0\npassword=a b=$c\naction=off\nnodename=Host7\nport=fe80::7\nplug=fe80::7\n")


def test_agent_does_not_run_for_a_host_that_the_map_lacks(add_dead_server, start_standby, tmp_path):
    add_dead_server(b"7")
    standby = start_standby(config=write_agent(tmp_path, "true", 'fence_host_map = ["host7:7"]'))
    wait_until(lambda: "fence_host_map has no entry for 7" in standby.read_log("pool-process"))
    assert not is_serving(standby) and not (tmp_path / "input").exists()


def read_word(pool_file, position):
    with open(pool_file, "rb") as file:
        return struct.unpack("Q", os.pread(file.fileno(), 8, position))[0]


def test_node_that_stops_while_fenced_records_that_it_left(create_rack, start_standby, pool_file):
    server, node = start_standby(), create_rack()
    node.run_command("node", "--detach", pool_file=pool_file)
    incarnation = node.get_node_status(0)["incarnation"]
    server.run_command("down")
    wait_until(lambda: "was fenced" in node.read_log(0))
    node.run_command("down")
    assert read_word(pool_file, DEPARTURES) == incarnation | HAS_LEFT_BIT


@pytest.mark.parametrize("last_service", ["node", "pool process", "standby"])
def test_clean_stop_records_the_departure_of_a_killed_process(create_rack, start_standby, pool_file,
                                                              last_service):
    """Otherwise other hosts would power this one off."""
    # While a pool process serves, the victim's lease must not expire.
    server = start_standby(renew_deadline=None if last_service == "node" else "120s")
    victim = create_rack()
    victim.run_command("node", "--detach", node=1, pool_file=pool_file)
    incarnation = victim.get_node_status(1)["incarnation"]
    service = server
    if last_service == "node":
        service = create_rack()
        service.run_command("node", "--detach", pool_file=pool_file)
        server.run_command("down")
    elif last_service == "standby":
        service = start_standby()
    victim.inject_fault("kill", 1)
    service.run_command("down")
    assert read_word(pool_file, DEPARTURES + 8) == incarnation | HAS_LEFT_BIT


def test_standby_asks_the_serving_host_to_end_a_quarantine(add_dead_server, create_rack,
                                                           start_standby, pool_file):
    server, victim = start_standby(), create_rack()
    server.run_command("node", "--detach", pool_file=pool_file)
    victim.run_command("node", "--detach", node=1, pool_file=pool_file)
    victim.inject_fault("pause", 1)
    wait_until(lambda: server.get_node_status(1)["is_quarantined"])
    request = (RELEASE_KIND, 1, server.get_node_status(1)["incarnation"])
    server.run_command("down")
    add_dead_server(b"serving")
    start_standby()
    victim.inject_fault("kill", 1)
    with open(pool_file, "rb") as file:
        wait_until(lambda: any(
            struct.unpack("IIQ", os.pread(file.fileno(), 16, HOST_REQUESTS + 64 * index)) == request
            for index in range(HOST_REQUEST_COUNT)))


def test_node_that_stops_during_its_agent_withdraws_the_target(add_dead_server, create_rack,
                                                               pool_file, tmp_path):
    add_dead_server(b"victim")
    node = create_rack()
    node.run_command("node", "--detach", pool_file=pool_file,
                     config=write_agent(tmp_path, "sleep 600"))
    wait_until((tmp_path / "input").exists)
    assert read_word(pool_file, HOST_RECORDS + FENCE_TARGET_OFFSET) != 0
    node.run_command("down")
    assert read_word(pool_file, HOST_RECORDS + FENCE_TARGET_OFFSET) == 0


@pytest.mark.parametrize("cause", ["timeout", signal.SIGKILL, signal.SIGTERM])
def test_hanging_agent_ends_with_its_children(add_dead_server, start_standby, tmp_path, cause):
    add_dead_server(b"victim")
    standby = start_standby(config=write_agent(
        tmp_path, "sleep 600 & echo $! >new; mv new pid; wait",
        'fence_timeout = "500ms"' if cause == "timeout" else ""))
    wait_until((tmp_path / "pid").exists)
    child = int((tmp_path / "pid").read_text())
    if cause == "timeout":
        wait_until(lambda: "ran for longer than 500" in standby.read_log("pool-process"))
    else:
        os.kill(standby.get_status()["pool"]["pid"], cause)
    wait_until(lambda: not is_running(child), timeout_s=5)
    assert standby.get_status()["pool"]["host"] == "victim"


def test_node_reports_and_fences_without_a_pool_process(add_dead_server, create_rack, pool_file,
                                                        tmp_path):
    add_dead_server(b"a;$(b)\n")
    node = create_rack()
    node.run_command("node", "--detach", pool_file=pool_file,
                     config=write_agent(tmp_path, "until [ -e works ]; do sleep 0.05; done"))
    wait_until(lambda: "the pool process waits until the silent host a;$(b)%0A is off: the fence "
               f"agent is running on host {socket.gethostname()}\n" in fetch_page(node, 0)[1])
    assert node.get_metrics()[
        'rackpool_pool_silent_hosts{host="a;$(b)%0A",blocks="pool_process",'
        f'state="agent_running",fencing_host="{socket.gethostname()}"}}'] == 1
    assert "\nnodename=a;$(b)%0A\n" in (tmp_path / "input").read_text()
    (tmp_path / "works").touch()
    wait_until(lambda: "silent_hosts{" not in str(node.get_metrics()))
    assert node.get_status()["pool"]["host"] is None


def test_unhealthy_node_names_the_silent_host(add_dead_server, create_rack, pool_file, registry):
    image = registry.push_image("app", build_image([{"file": b""}]))
    registry.stop_server()
    add_dead_server(b"victim")
    node = create_rack()
    node.run_command("node", "--detach", pool_file=pool_file)
    assert node.run_command("pull", image, check=False).returncode != 0
    wait_until(lambda: "silent host victim" in node.read_log(0) and fetch_page(node, 0)[0] == 503)
    assert "the pool process waits until the silent host victim is off" in fetch_page(node, 0)[1]


def test_operator_fences_the_serving_host_by_name(add_dead_server, start_standby):
    add_dead_server(b"victim")
    standby = start_standby()
    assert b"on host victim" in standby.run_command("status").stdout
    standby.expect_error(EXIT_USAGE, "no host named 'victin'", "fence", host="victin")
    standby.expect_error(EXIT_OTHER, "still running", "fence", host=socket.gethostname())
    assert not is_serving(standby)
    standby.run_command("fence", host="VICTIM")
    wait_until(lambda: is_serving(standby), timeout_s=2)


@pytest.mark.parametrize("setting, message", [
    ('fence_command = "/bin/true --off"', "is not the path of a program"),
    ('fence_parameters = ["ip"]', "entry 1 is not one line NAME=VALUE"),
    ('fence_parameters = ["ip=a\\naction=on"]', "entry 1 is not one line NAME=VALUE"),
    ('fence_parameters = ["Plug=3"]', "sets 'plug' itself"),
    ('fence_host_map = "a:1;b:2"', "is not one HOST:PLUG"),
    ('fence_host_map = ["a:1", "A:2"]', "appears twice"),
    ('fence_host_map = ["a:1", "b:1"]', "plug '1' appears twice"),
    ('transport = "tcp"', "--standby needs --transport native"),
])
def test_invalid_setting_is_refused(create_rack, tmp_path, setting, message):
    config = tmp_path / "rackpool.toml"
    config.write_text(f"[pool]\n{setting}\n")
    create_rack().expect_error(EXIT_USAGE, message, "pool", "--detach", "--standby", config=config)


@needs_root
@pytest.mark.deadline
def test_executor_that_cannot_exit_is_replaced(start_standby):
    server, standby = start_standby(), start_standby()
    pid = find_executor(server)
    # The tracer holds the process at the start of its exit, as an uninterruptible sleep would.
    LIBC.ptrace(PTRACE_SEIZE, pid, None, PTRACE_O_TRACEEXIT)
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: is_serving(standby)
                   or server.read_log("pool-process").count("listening on mailboxes") == 2,
                   timeout_s=4)
        assert os.path.exists(f"/proc/{pid}/fd/0")
        assert server.get_status()["pool"]["pid"] is not None
    finally:
        LIBC.ptrace(PTRACE_DETACH, pid, None, None)


@needs_root
@pytest.mark.deadline
def test_standby_replaces_hung_init_that_cannot_be_traced(create_rack, tmp_path):
    options = {"transport": "native", "pool_file": tmp_path / "pool", "pool_size": "32MiB"}
    server, standby, log_path = create_rack(), create_rack(), tmp_path / "server.log"
    with log_path.open("w") as log:
        launcher = subprocess.Popen(["unshare", "--pid", "--fork", "--kill-child", "--mount-proc",
                                     *server.build_command("pool", "--standby", **options)],
                                    stdout=log, stderr=log)
    children_path = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children")
    try:
        wait_until(lambda: "listening on mailboxes" in log_path.read_text())
        standby.run_command("pool", "--standby", "--detach", **options)
        pid = int(children_path.read_text())
        # A thread has at most one tracer.
        assert LIBC.ptrace(PTRACE_SEIZE, pid, None, None) == 0
        os.kill(pid, signal.SIGSTOP)
        os.waitpid(pid, 0)
        wait_until(lambda: is_serving(standby), timeout_s=4)
    finally:
        for pid in map(int, children_path.read_text().split()):
            LIBC.ptrace(PTRACE_DETACH, pid, None, None)
            os.kill(pid, signal.SIGKILL)
        launcher.wait()
