"""Leases across a stall of all nodes."""

import os
import signal
import time

import pytest


@pytest.mark.deadline
def test_stall_of_all_nodes_does_not_count_against_a_lease(make_rack):
    rack = make_rack(2, "64MiB", None, renew_deadline="4s")
    observer, before = rack.get_node_status(0), rack.get_node_status(1)
    # Node 1 is silent for 3.5 s while node 0 runs, and for 1.5 s while it does not.
    os.kill(before["pid"], signal.SIGSTOP)
    time.sleep(3.2)
    os.kill(observer["pid"], signal.SIGSTOP)
    time.sleep(1.5)
    os.kill(observer["pid"], signal.SIGCONT)
    time.sleep(0.3)
    os.kill(before["pid"], signal.SIGCONT)
    after = rack.get_node_status(1)
    assert (after["state"], after["incarnation"]) == ("live", before["incarnation"])


@pytest.mark.deadline
def test_second_stall_of_all_nodes_does_not_count_against_a_lease(make_rack):
    rack = make_rack(2, "64MiB", None, renew_deadline="4s")
    observer, before = rack.get_node_status(0), rack.get_node_status(1)
    # Node 1 is silent for 3.5 s while node 0 runs, and twice for 1.5 s while it does not.
    os.kill(before["pid"], signal.SIGSTOP)
    time.sleep(2.9)
    for _ in range(2):
        os.kill(observer["pid"], signal.SIGSTOP)
        time.sleep(1.5)
        os.kill(observer["pid"], signal.SIGCONT)
        time.sleep(0.3)
    os.kill(before["pid"], signal.SIGCONT)
    after = rack.get_node_status(1)
    assert (after["state"], after["incarnation"]) == ("live", before["incarnation"])
