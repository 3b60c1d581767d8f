#!/usr/bin/python3
"""Compares the gateway with Redis on loopback, by commands for each second of processor time.

The gateway's time is that of its whole node. It is also reported with the time of the executor or
pool process, which polls while any node of the rack writes.
"""

import argparse
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from built_programs import PROGRAM_DIRECTORY  # noqa: E402

# The program that Debian's redis-server links to.
REDIS_PROGRAM = "/usr/bin/redis-check-rdb"


@dataclass(frozen=True)
class Scenario:
    command: str
    depth: int
    connection_count: int = 48
    uses_unix_socket: bool = False

    def describe(self) -> str:
        return (f"{self.command}, depth {self.depth}, {self.connection_count} "
                f"{'Unix' if self.uses_unix_socket else 'TCP'} connections")


UNITS = ["M/s for each core", "The same, with the pool's cores", "M/s"]
SET_PERCENTS = {"GET": 0, "SET": 100, "10% SET": 10}
SCENARIOS = [*(Scenario(command, depth) for depth in (1, 16, 128) for command in ("GET", "SET")),
             Scenario("10% SET", 16), Scenario("GET", 16, uses_unix_socket=True),
             Scenario("SET", 128, connection_count=1)]


@dataclass(frozen=True)
class Server:
    name: str
    port: int
    socket_path: Path
    password: str
    pid: int
    pool_pids: list[int]

    def run_load(self, *arguments: object) -> list[float]:
        output = subprocess.check_output(
            [str(item) for item in (PROGRAM_DIRECTORY / "gateway_load", "--port", self.port,
                                    "--password", self.password, *arguments)], timeout=300)
        return [float(word) for word in output.split()]


def read_processor_seconds(pids: list[int]) -> float:
    # The id of a process's clock, as clock_getcpuclockid computes it.
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def list_processes(text: str) -> Iterator[int]:
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if os.fsencode(text) in path.read_bytes():
                yield int(path.parent.name)


@contextmanager
def run_gateway(directory: Path, transport: str, thread_count: int) -> Iterator[Server]:
    rack, path, config = directory / "rack", directory / "gateway.sock", directory / "rack.toml"
    config.write_text(f'[gateway]\nlisten = ["127.0.0.1:0", "{path}"]\n'
                      f"threads_per_tenant = {thread_count}\n")

    def run_command(*arguments: str) -> str:
        return subprocess.check_output([PROGRAM_DIRECTORY / "rackpool", "--rack", rack, *arguments],
                                       text=True)

    run_command("up", f"--config={config}", f"--transport={transport}", "--index-capacity=2000000")
    try:
        node = json.loads(run_command("status", "--json"))["nodes"][0]
        password = run_command("token", "create").strip()
        pids = {*list_processes(str(rack)), *list_processes(str((rack / "pool").resolve()))}
        yield Server("RackPool", int(node["gateway_address"].split(":")[1]), path, password,
                     node["pid"], list(pids - {node["pid"]}))
    finally:
        run_command("down", "--reap-timeout=0")


@contextmanager
def run_peer(directory: Path, name: str, program: str) -> Iterator[Server]:
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        port = reservation.getsockname()[1]
    path, password = directory / f"{name}.sock", os.urandom(16).hex()
    with subprocess.Popen([f"{name.lower()}-server", "--bind", "127.0.0.1", "--port", str(port),
                           "--unixsocket", str(path), "--save", "", "--requirepass", password],
                          executable=program, cwd=directory, stdout=subprocess.DEVNULL) as process:
        try:
            while not path.exists() and process.poll() is None:
                time.sleep(0.01)
            yield Server(name, port, path, password, process.pid, [])
        finally:
            process.kill()


def measure_once(server: Server, scenario: Scenario, arguments: argparse.Namespace) -> list[float]:
    """Returns the rates of UNITS."""
    groups = [[server.pid], [server.pid, *server.pool_pids]]
    start_seconds = [read_processor_seconds(pids) for pids in groups]
    count, duration_s = server.run_load(
        "--keys", arguments.keys, "--seconds", arguments.seconds, "--depth", scenario.depth,
        "--set-percent", SET_PERCENTS[scenario.command], "--connections", scenario.connection_count,
        "--threads", min(scenario.connection_count, arguments.client_threads),
        *(["--socket", server.socket_path] if scenario.uses_unix_socket else []))
    seconds = [read_processor_seconds(pids) - start for pids, start in zip(groups, start_seconds)]
    return [count / 1e6 / divisor for divisor in (*seconds, duration_s)]


def measure_scenario(servers: list[Server], scenario: Scenario,
                     arguments: argparse.Namespace) -> tuple[list[list[str]], dict[str, Any]]:
    """Returns its rows and its target. The servers take turns."""
    rounds = [[measure_once(server, scenario, arguments) for server in servers]
              for _ in range(arguments.repeats)]
    rows, medians = [], []
    for server, runs in zip(servers, zip(*rounds)):
        medians.append([median(rates) for rates in zip(*runs)])
        rows.append([scenario.describe(), server.name,
                     *(f"{median(rates):.3f} ({min(rates):.3f} to {max(rates):.3f})"
                       for rates in zip(*runs))])
        print(*rows[-1], sep=" | ", flush=True)
    node_rate, total_rate, _ = medians[0]
    peer_rate = max(rates[0] for rates in medians[1:])
    target = 1 if scenario.depth == 1 else 2
    return rows, {"name": f"Gateway: {scenario.describe()}",
                  "target": f"{target}x the best peer, for each core",
                  "measured": f"{total_rate / peer_rate:.2f}x, or {node_rate / peer_rate:.2f}x "
                              "without the pool's cores",
                  "is_met": total_rate >= target * peer_rate, "value": round(total_rate, 2),
                  "unit": "M/s"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("--valkey", help="the path of valkey-server, as a further peer")
    parser.add_argument("--transport", default="file")
    parser.add_argument("--gateway-threads", type=int, default=1)
    parser.add_argument("--client-threads", type=int, default=4)
    parser.add_argument("--match", default="", help="only the scenarios with this text")
    arguments = parser.parse_args()
    arguments.keys, arguments.seconds, arguments.repeats = (
        (10**5, 0.3, 1) if arguments.quick else (10**6, 0.7, 3))
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        directory = Path(name)
        servers = [stack.enter_context(context) for context in (
            run_gateway(directory, arguments.transport, arguments.gateway_threads),
            run_peer(directory, "Redis", REDIS_PROGRAM),
            *([run_peer(directory, "Valkey", arguments.valkey)] if arguments.valkey else []))]
        for server in servers:
            server.run_load("--fill", "--keys", arguments.keys)
        rows, targets = zip(*(measure_scenario(servers, scenario, arguments)
                              for scenario in SCENARIOS if arguments.match in scenario.describe()))
    note = (f"{arguments.keys:,} Zipf keys with values of 64 bytes, on a `{arguments.transport}` "
            "pool. Medians and ranges; every reply is checked.")
    arguments.output.write_text(json.dumps({"targets": targets, "tables": [
        {"title": "The gateway beside Redis", "columns": ["Load", "Server", *UNITS],
         "rows": [row for group in rows for row in group], "note": note}]}))


if __name__ == "__main__":
    main()
