"""The pool's time after a takeover by a host that has not observed a native pool's server."""

import os
import signal
import time
from contextlib import closing, suppress
from pathlib import Path

import pytest

from rack_application import Application
from rack_driver import BUILD_DIRECTORY, Rack, is_running, needs_root, wait_until
from stored_files import Machine
from test_expiry import MAX_LATENESS_S, get_time_to_live, make_host_program, preloads_library

pytestmark = [needs_root, preloads_library]


def list_pool_processes(rack):
    """Returns the ids of the rack's pool process and of its executor."""
    log = rack.directory / "nodes/pool-process/process.log"
    process_ids = []
    for link in Path("/proc").glob("[0-9]*/fd/2"):
        with suppress(OSError):
            if link.readlink() == log:
                process_ids.append(int(link.parts[2]))
    assert process_ids
    return process_ids


def send_signal(process_ids, signal_number):
    for process_id in process_ids:
        with suppress(ProcessLookupError):
            os.kill(process_id, signal_number)


def measure_takeover(create_rack, directory, has_standby, outage_s):
    """Returns the seconds by which the takeover moves an expiry, as a lower and an upper bound."""
    server, successor, node = create_rack(), create_rack(), create_rack()
    successor.program = make_host_program(directory / "rackpool", "--time", "--boottime=100000")

    def start_pool_process(rack):
        rack.run_command("pool", "--detach", "--standby", pool_file=directory / "memory", nodes=2,
                         pool_size="64MiB")

    start_pool_process(server)
    if has_standby:
        start_pool_process(successor)
    node.run_command("node", "--detach", node=0, pool_file=directory / "memory")
    min_expiry_time = time.monotonic() + 3600
    node.put_value("key", b"value", ttl="1h")
    max_expiry_time = time.monotonic() + 3600
    server_ids = list_pool_processes(server)
    if has_standby:
        standby_ids = list_pool_processes(successor)
        send_signal(standby_ids, signal.SIGSTOP)
        send_signal(server_ids, signal.SIGKILL)
        time.sleep(outage_s)
        send_signal(standby_ids, signal.SIGCONT)
    else:
        send_signal([server.get_status()["pool"]["pid"]], signal.SIGTERM)
        wait_until(lambda: not any(map(is_running, server_ids)))
        time.sleep(outage_s)
        start_pool_process(successor)
    wait_until(lambda: "listening on mailboxes" in successor.read_log("pool-process"))
    wait_until(lambda: node.run_command("put", "other", check=False).returncode == 0)
    # The node's previous sample of the time is valid for 500 ms.
    time.sleep(0.5)
    start_time = time.monotonic()
    time_to_live = get_time_to_live(node, "key")
    return (start_time + time_to_live - max_expiry_time,
            time.monotonic() + time_to_live - min_expiry_time)


@pytest.mark.parametrize(("has_standby", "outage_s"), [(True, 1), (False, 0)])
def test_takeover_ignores_the_wall_clock(create_rack, tmp_path, has_standby, outage_s):
    _, max_delay = measure_takeover(create_rack, tmp_path, has_standby, outage_s)
    assert -0.1 <= max_delay < 600


@pytest.mark.deadline
def test_outage_before_a_takeover_counts(create_rack, tmp_path):
    min_delay, max_delay = measure_takeover(create_rack, tmp_path, has_standby=False, outage_s=5)
    assert min_delay <= MAX_LATENESS_S, f"the value expires {min_delay:.1f} s late"
    assert max_delay >= -0.1


def test_downtime_of_a_reboot_counts_although_a_port_stayed_attached(create_rack, tmp_path):
    options = {"pool_file": tmp_path / "pool", "transport": "native"}
    rack = create_rack().start_nodes(1, "16MiB", None, **options)
    rack.put_value("key", b"value", ttl="1h")
    put_time = time.monotonic()
    with closing(Application(BUILD_DIRECTORY / "lib/librackpool.so", rack)) as application:
        assert application.call("join") == "ok"
        rack.run_command("down", "--keep-pool", reap_timeout=0)
    time.sleep(MAX_LATENESS_S + 1)
    with closing(Machine(tmp_path / "machine")) as machine:
        rebooted_rack = Rack(rack.directory, machine.program)
        rebooted_rack.start_nodes(1, "16MiB", None, **options)
        expiry_time = time.monotonic() + get_time_to_live(rebooted_rack, "key")
        rebooted_rack.run_command("down")
    assert expiry_time <= put_time + 3600 + MAX_LATENESS_S
