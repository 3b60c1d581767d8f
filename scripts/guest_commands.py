"""Runs RackPool's commands in the guests of guests.py."""

import json
import re
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from built_programs import PROGRAM_DIRECTORY
from guests import Guest

RACKPOOL = PROGRAM_DIRECTORY / "rackpool"
SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
# Emulation is about 20 times slower than the processor.
TIMING_OPTIONS = "--renew-deadline 5s --tick-interval 100ms"
TIMEOUT_S = 1200
T = TypeVar("T")


def check_condition(is_true: bool, message: str) -> None:
    if not is_true:
        raise RuntimeError(message)


def wait_until(description: str, is_done: Callable[[], object], interval_s: float = 0.3) -> None:
    print(time.strftime("%T"), "Waiting until", description, flush=True)
    deadline = time.monotonic() + TIMEOUT_S / 4
    while not is_done():
        check_condition(time.monotonic() < deadline, f"timeout before {description}")
        time.sleep(interval_s)


def install_prerequisites() -> None:
    """scripts/build.sh installs QEMU and ndctl only together with the tests."""
    if not RACKPOOL.exists():
        sys.exit(f"{RACKPOOL} does not exist; run scripts/build.sh first")
    subprocess.run(["scripts/install_packages.sh", "scripts/test_packages.txt"],
                   cwd=SOURCE_DIRECTORY, check=True)


def build_reader(output_directory: Path) -> Path:
    """Returns the containers' program, which scripts/build.sh builds only with the tests."""
    program = output_directory / "read_working_set"
    subprocess.run(["g++", "-std=c++20", "-O2", "-static", "-o", program,
                    SOURCE_DIRECTORY / "bench/starts/read_working_set.cc"], check=True)
    return program


class Host:
    """A guest with a node process, whose id is `node`, and a torture node."""

    def __init__(self, guest: Guest, index: int, shared_directory: Path) -> None:
        self.guest, self.node, self.torture_node = guest, 2 * index, 2 * index + 1
        self.shared_directory = shared_directory

    def run_script(self, script: str) -> str:
        return self.guest.run_command("sh", "-ec", script, timeout_s=TIMEOUT_S)

    def start_job(self, name: str, script: str) -> None:
        self.run_script(f": >/shared/{name}.log; "
                        f"(set +e; {script}; echo $? >/shared/{name}.new; mv /shared/{name}.new "
                        f"/shared/{name}.exit) >/shared/{name}.log 2>&1 &")

    def wait_for_job(self, name: str) -> None:
        path = self.shared_directory / f"{name}.exit"
        wait_until(f"{name} has ended", path.exists)
        check_condition(path.read_text() == "0\n",
                        f"{name} failed: {path.with_suffix('.log').read_text()}")

    def create_devices(self) -> None:
        self.run_script("ndctl create-namespace -f -e namespace0.0 -m devdax -M mem; "
                        "ndctl create-namespace -f -e namespace1.0 -m fsdax -M mem")

    def cache_programs(self) -> None:
        """Page faults through 9P can outlast a start's timeout, or a read section's deadline."""
        self.run_script(f"cat {RACKPOOL} {RACKPOOL}-node {RACKPOOL}-pool {RACKPOOL}-testing "
                        f">/dev/null; {RACKPOOL}-node 2>&1 | grep -q 'is started by'")

    def start_node(self) -> None:
        self.run_script(f"{RACKPOOL} node --detach --node {self.node} --pool-file /dev/dax0.0 "
                        "--config /shared/node.toml --fsdax-device /dev/pmem1")

    def get_status(self) -> Any:
        return json.loads(self.run_script(f"{RACKPOOL} status --json"))

    def read_dax_counters(self, node: int) -> dict[str, int]:
        text = self.run_script(f"{RACKPOOL} metrics --node {node}")
        return {name: int(float(value)) for name, value
                in re.findall(r"^rackpool_mount_dax_(\w+)_total\S* (\S+)", text, re.MULTILINE)}

    def stop_node(self, signal_name: str) -> None:
        pid = self.get_status()["nodes"][self.node]["pid"]
        self.run_script(f"kill -{signal_name} {pid}; while [ -e /proc/{pid} ]; do sleep 0.1; done")

    def get_cached_bytes(self) -> int:
        rows = self.run_script("grep -E '^(Buffers|Cached):' /proc/meminfo").splitlines()
        return sum(int(row.split()[1]) << 10 for row in rows)

    def make_run_command(self, image: str, script: str) -> str:
        return (f"{RACKPOOL} run --node {self.node} -w / -v /run/lists:/lists:ro {image} -- "
                f"sh -ec '{script}'")

    def list_digests(self) -> list[str]:
        lines = (self.shared_directory / f"container-{self.node}.log").read_text().split("\n")
        return [line.split(" ")[0] for line in lines[:-1]]


def run_on_hosts(hosts: Sequence[Host], function: Callable[[Host], T]) -> list[T]:
    with ThreadPoolExecutor(len(hosts)) as executor:
        return list(executor.map(function, hosts))
