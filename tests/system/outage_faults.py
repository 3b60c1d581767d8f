"""Faults that take the pool away from node 0, or that slow a process down."""

import ctypes
import os
import signal
import subprocess
import threading
import time
from contextlib import contextmanager, suppress

CLONE_NEWNET = 0x40000000
CACHE_MODES = {"file": "adversarial", "tcp": "adversarial", "native": None}
# The arguments of `rackpool fault` that begin and end each outage.
OUTAGES = {"cut": (["cut", "--node=0"], ["heal", "--node=0"]),
           "stall": (["stall", "--node=0"], ["heal", "--node=0"]),
           "pool_killed": (["kill", "--pool"], ["restart", "--pool"]),
           "pool_paused": (["pause", "--pool"], ["resume", "--pool"])}
OUTAGE_CASES = [(transport, outage) for transport in CACHE_MODES for outage in OUTAGES
                if transport != "file" or not outage.startswith("pool")]


@contextmanager
def inject_outage(rack, outage):
    begin_arguments, end_arguments = OUTAGES[outage]
    rack.run_command("fault", *begin_arguments)
    try:
        yield
    finally:
        rack.run_command("fault", *end_arguments)


@contextmanager
def delay_link(rack, node, delay):
    rack.run_command("fault", "delay", f"--node={node}", f"--by={delay}")
    try:
        yield
    finally:
        rack.run_command("fault", "heal", f"--node={node}")


@contextmanager
def enter_network_namespace():
    """Gives this thread, and the threads and processes that it starts, a loopback of their own."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original:
        assert libc.unshare(CLONE_NEWNET) == 0
        try:
            subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)
            subprocess.run("tc qdisc add dev lo root handle 1: htb".split(), check=True)
            yield
        finally:
            assert libc.setns(original.fileno(), CLONE_NEWNET) == 0


def throttle_link(rack, node, bytes_per_second, credentials):
    """Restarts the node with another address of the pool process, and limits the traffic to that.

    The rack listens on 0.0.0.0 in `enter_network_namespace`.
    """
    host, name = f"127.0.0.{node + 2}", f"1:{node + 1}"
    subprocess.run(["tc", "-batch", "-"], check=True, text=True, input=f"""
        class replace dev lo parent 1: classid {name} htb rate {bytes_per_second:.0f}bps \
            quantum 9000 burst 16k cburst 16k
        filter add dev lo parent 1: u32 match ip dst {host} flowid {name}""")
    port = (rack.directory / "pool.address").read_text().strip().split(":")[1]
    rack.run_command("fault", "kill", f"--node={node}")
    rack.run_command("node", "--detach", f"--node={node}", f"--pool-address={host}:{port}",
                     f"--credentials={credentials}")


@contextmanager
def share_core(pid, busy_loop_count):
    """Confines the process to one core, beside busy loops in sessions of their own."""
    cores = os.sched_getaffinity(pid)
    loops = [subprocess.Popen(["taskset", "-c", str(max(cores)), "sh", "-c", "while :; do :; done"],
                              start_new_session=True) for _ in range(busy_loop_count)]

    def set_affinity(allowed_cores):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), allowed_cores)

    try:
        set_affinity({max(cores)})
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()
        set_affinity(cores)


@contextmanager
def throttle_process(pid, share):
    """Lets the process run for `share` of every 100 ms, as a cgroup's processor quota does."""
    is_done = threading.Event()

    def send_signals():
        while not is_done.is_set():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.1 * (1 - share))
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.1 * share)

    thread = threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()
