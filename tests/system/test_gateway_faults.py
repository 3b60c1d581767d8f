"""Clients of several gateways record their replies while the rack fails under them."""

import os
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateway_driver import Connection, ErrorReply, Gateway
from rack_driver import list_processes, wait_until

KEY_COUNT = 8


class Workload:
    """Counts on one node's gateway, and checks the order and atomicity of the other's writes."""

    def __init__(self, gateway, node):
        self.address, self.password = gateway.get_address(node), gateway.get_password()
        self.node = node
        self.increments = Counter()
        self.saved_round = 0
        self.clean_round_count = 0

    def connect(self):
        connection = Connection(self.address)
        wait_until(lambda: connection.call("AUTH", "acme", self.password) == "OK")
        return connection

    def run_rounds(self, other, stop_event):
        connection = self.connect()
        own_keys, other_keys = ([f"{node}-{index}" for index in range(KEY_COUNT)]
                                for node in (self.node, other.node))
        number = 0
        while not stop_event.is_set():
            number += 1
            saved_before = other.saved_round
            replies = connection.run_pipeline([
                *(("SET", key, number) for key in own_keys), ("INCR", "counter"),
                ("MSET", "x", f"{self.node}-{number}", "y", f"{self.node}-{number}"),
                ("MGET", "x", "y"), *(("GET", key) for key in other_keys)])
            codes = [reply.code if isinstance(reply, ErrorReply) else "OK" for reply in replies]
            assert set(codes) <= {"OK", "TRYAGAIN", "UNKNOWN"}, replies
            self.increments[codes[KEY_COUNT]] += 1
            if codes[:KEY_COUNT] == ["OK"] * KEY_COUNT:
                self.saved_round = number
            pair, *values = replies[-KEY_COUNT - 1:]
            assert isinstance(pair, ErrorReply) or pair[0] == pair[1]
            assert all(int(value or 0) >= saved_before for value in values
                       if not isinstance(value, ErrorReply))
            self.clean_round_count += set(codes) == {"OK"}


def cut_node(rack):
    rack.inject_fault("cut", 0)
    rack.wait_for_state(0, "fenced")
    rack.inject_fault("heal", 0)


def pause_node(rack):
    rack.inject_fault("pause", 0)
    rack.wait_for_state(0, "fenced")
    rack.inject_fault("resume", 0)


def kill_executor(rack):
    command_line = f"rackpool-executor\0{(rack.directory / 'pool').resolve()}\0"
    os.kill(wait_until(lambda: list_processes(command_line))[0], signal.SIGKILL)


def restart_pool_process(rack):
    rack.run_command("fault", "restart", "--pool")


@pytest.mark.parametrize("transport, faults", [
    ("file", [cut_node, kill_executor, pause_node]), ("tcp", [cut_node, restart_pool_process]),
    ("native", [cut_node])], ids=["file", "tcp", "native"])
def test_replies_stay_true_under_faults(create_rack, transport, faults):
    gateway = Gateway(create_rack(), transport=transport, cache_mode=None)
    workloads = [Workload(gateway, node) for node in (0, 1)]
    stop_event = threading.Event()
    with ThreadPoolExecutor() as pool:
        futures = [pool.submit(workload.run_rounds, other, stop_event)
                   for workload, other in zip(workloads, reversed(workloads))]

        def wait_for_progress():
            for workload in workloads:
                count = workload.clean_round_count + 20
                wait_until(lambda: workload.clean_round_count > count
                           or any(future.done() for future in futures), 60)

        try:
            for inject_fault in faults:
                wait_for_progress()
                inject_fault(gateway.rack)
            wait_for_progress()
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    increments = workloads[0].increments + workloads[1].increments
    connection = workloads[0].connect()
    total = int(wait_until(lambda: isinstance(reply := connection.call("GET", "counter"), bytes)
                           and reply))
    assert increments["OK"] <= total <= increments["OK"] + increments["UNKNOWN"]


def test_fenced_node_serves_no_value_and_applies_a_revocation_that_it_missed(create_rack):
    gateway = Gateway(create_rack())
    rack, kept, revoked = gateway.rack, gateway.connect(), gateway.connect("other")
    assert kept.run_pipeline([("SET", "a", "old"), ("GET", "a")]) == ["OK", b"old"]
    rack.inject_fault("cut", 0)
    rack.wait_for_state(0, "fenced")
    assert gateway.connect(node=1).call("SET", "a", "new") == "OK"
    rack.run_command("token", "revoke", tenant="other")
    commands = [("GET", "a"), ("MGET", "a", "b"), ("TTL", "a"), ("SCAN", 0), ("SET", "a", "lost"),
                ("AUTH", "acme", gateway.get_password())]
    assert [reply.code for reply in kept.run_pipeline(commands)] == ["TRYAGAIN"] * len(commands)
    assert revoked.call("SET", "a", 1).code == "TRYAGAIN"
    rack.inject_fault("heal", 0)
    assert [reply.code for reply in revoked.read_until_closed()] == ["NOAUTH"]
    wait_until(lambda: kept.call("GET", "a") == b"new")
