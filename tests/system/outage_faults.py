"""Faults that take the pool away from node 0, or that slow a process down."""

import os
import signal
import threading
import time
from contextlib import contextmanager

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
