#!/usr/bin/python3
"""Checks a history of a TCP rack behind a link of limited packet rate, on one machine.

The pool process and the nodes run in two network namespaces. A quarter of the nodes is cut off
twice, first in both directions and then in one. Needs root. Arguments after `--` go to
`rackpool torture record`.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from built_programs import PROGRAM_DIRECTORY  # noqa: E402

RACKPOOL = str(PROGRAM_DIRECTORY / "rackpool")
# Each packet is charged this many bytes beside its own, so 50,000 packets/s are also 250 MB/s.
PACKET_OVERHEAD_BYTES = 5000
# The first quarter of the nodes uses subnet 1, and all others subnet 0.
POOL_ADDRESS = "10.0.{}.1"
NODE_ADDRESS = "10.0.{}.2"
PORT = 7470
PARTITION_S = 8


@dataclass(frozen=True)
class Namespace:
    name: str

    def wrap_command(self, *command: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.name}", *command]

    def run_command(self, command: str) -> None:
        subprocess.run(self.wrap_command(*command.split()), check=True)

    def limit_packet_rate(self, packets_per_s: int) -> None:
        rate_bytes = packets_per_s * PACKET_OVERHEAD_BYTES
        self.run_command(f"tc qdisc replace dev rack root tbf rate {rate_bytes}bps burst 512k "
                         f"limit 16m overhead {PACKET_OVERHEAD_BYTES}")

    def drop_packets(self, address: str) -> None:
        """Sends them to a hardware address that no interface has."""
        self.run_command(f"ip neighbour replace {address} dev rack lladdr 02:00:00:00:00:00")

    def deliver_packets(self, address: str) -> None:
        self.run_command(f"ip neighbour flush to {address} dev rack nud all")


@contextmanager
def create_namespace(role: str) -> Iterator[Namespace]:
    name = f"rackpool-{role}-{os.getpid()}"
    subprocess.run(["ip", "netns", "add", name], check=True)
    try:
        yield Namespace(name)
    finally:
        subprocess.run(["ip", "netns", "delete", name], check=True)


def connect_namespaces(pool: Namespace, nodes: Namespace) -> None:
    pool.run_command(f"ip link add rack mtu 60000 type veth peer rack mtu 60000 netns {nodes.name}")
    for namespace, address in ((pool, POOL_ADDRESS), (nodes, NODE_ADDRESS)):
        for subnet in (0, 1):
            namespace.run_command(f"ip address add {address.format(subnet)}/24 dev rack")
        for interface in ("lo", "rack"):
            namespace.run_command(f"ip link set {interface} up")


def vary_link(options: argparse.Namespace, pool: Namespace, nodes: Namespace) -> str:
    """Runs the schedule of rates and partitions, and returns the lines of a faults file."""
    two_way = [(nodes, POOL_ADDRESS.format(1)), (pool, NODE_ADDRESS.format(1))]
    partitions = {options.duration * 3 // 8: two_way, options.duration * 11 // 16: two_way[:1]}
    node_range = f"0 {options.nodes // 4 - 1}"
    faults = ""
    start_time = cut_start_time = cut_end_time = time.time()
    for second in range(options.duration):
        time.sleep(max(0, start_time + second - time.time()))
        is_slow = options.slow_packets_per_s and second % 5 >= 3
        for namespace in (pool, nodes):
            namespace.limit_packet_rate(
                options.slow_packets_per_s if is_slow else options.packets_per_s)
        if second in partitions:
            cut_start_time = time.time()
            for namespace, address in partitions[second]:
                namespace.drop_packets(address)
            cut_end_time = time.time()
        if second - PARTITION_S in partitions:
            faults += f"{cut_end_time:.3f} {time.time():.3f} {node_range} outage\n"
            for namespace, address in partitions[second - PARTITION_S]:
                namespace.deliver_packets(address)
            faults += f"{cut_start_time:.3f} {time.time():.3f} {node_range}\n"
    for namespace in (pool, nodes):
        namespace.limit_packet_rate(options.packets_per_s)
    return faults


def run_rack(options: argparse.Namespace, directory: Path, stack: ExitStack) -> int:
    pool = stack.enter_context(create_namespace("pool"))
    nodes = stack.enter_context(create_namespace("nodes"))
    connect_namespaces(pool, nodes)
    for namespace in (pool, nodes):
        namespace.limit_packet_rate(options.packets_per_s)
    credentials = f"--credentials={directory}/credentials"
    rackpool = [RACKPOOL, f"--rack={directory}/rack"]
    subprocess.run([RACKPOOL, "credentials", f"{directory}/credentials"], check=True,
                   stdout=subprocess.DEVNULL)
    stack.callback(lambda: subprocess.check_output(pool.wrap_command(*rackpool, "down")))
    subprocess.run(pool.wrap_command(
        *rackpool, "pool", f"--nodes={options.nodes}", f"--pool-size={4 * options.nodes + 96}MiB",
        "--index-capacity=300000", "--cache-mode=adversarial", "--tick-interval=100ms",
        f"--listen=0.0.0.0:{PORT}", credentials, "--detach"), check=True, stdout=subprocess.DEVNULL)

    histories: list[Path] = []
    recorders: list[subprocess.Popen[bytes]] = []

    def start_recorder(namespace: Namespace, subnet: int, *arguments: str) -> None:
        histories.append(directory / f"history-{len(histories)}")
        recorders.append(stack.enter_context(subprocess.Popen(namespace.wrap_command(
            RACKPOOL, "torture", "record", f"--history={histories[-1]}", credentials,
            f"--pool-address={POOL_ADDRESS.format(subnet)}:{PORT}", *arguments,
            *options.load_arguments))))
        stack.callback(recorders[-1].terminate)

    start_recorder(pool, 0, "--reference", f"--duration={options.duration + 5}s")
    time.sleep(1)
    quarter = options.nodes // 4
    for subnet, first_node, node_count in ((1, 0, quarter), (0, quarter, options.nodes - quarter)):
        start_recorder(nodes, subnet, f"--first-node={first_node}", f"--nodes={node_count}",
                       f"--duration={options.duration}s")
    (directory / "faults.txt").write_text(vary_link(options, pool, nodes))
    has_recorder_failed = any([recorder.wait() for recorder in recorders])
    nodes.run_command("tc -statistics qdisc show dev rack")
    check = subprocess.run([RACKPOOL, "torture", "check", *histories,
                            f"--external-faults={directory}/faults.txt"])
    return check.returncode or has_recorder_failed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--duration", type=int, default=60, help="seconds, at least 40")
    parser.add_argument("--packets-per-s", type=int, default=24000, help="in each direction")
    parser.add_argument("--slow-packets-per-s", type=int, help="the rate in 2 s of every 5 s")
    parser.add_argument("--output-directory", type=Path, help="keeps the histories and logs")
    parser.add_argument("load_arguments", nargs="*", default=["--operations-per-s=2000"])
    options = parser.parse_args()
    if options.duration < 40:
        parser.error(f"--duration is {options.duration}, but must be at least 40")
    with ExitStack() as stack:
        directory = options.output_directory or Path(
            stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        directory.mkdir(exist_ok=True)
        exit_code = run_rack(options, directory.resolve(), stack)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
