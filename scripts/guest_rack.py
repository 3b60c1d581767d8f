#!/usr/bin/env python3
"""Runs a native pool on QEMU guests that share one memory device, and checks it under faults.

Every guest runs containers that map one image from the pool, beside `rackpool torture`. One guest
loses its node process and is then paused, and one is killed. The last line of output is a JSON
summary. The exit code is 0 only if every container read the right bytes, the pins were kept and
released at the right times, and the history has no violation.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from guest_commands import (RACKPOOL, TIMING_OPTIONS, Host, build_reader, check_condition,
                            install_prerequisites, run_on_hosts, wait_until)
from guests import HOST_ADDRESS, start_guests
from loopback_registry import start_registry
from real_image import build_image, plan_layers

sys.path.append(str(Path(__file__).resolve().parents[1] / "bench"))
from starts.working_set import write_lists  # noqa: E402

READ_SCRIPT = "/lists/read_working_set /lists/common /lists/0 /lists/tails"


class Scenario:
    """`server` runs the pool process, and `observer` the reference of `rackpool torture`."""

    # Multiplied by the host count, it is the recorders' --operations-per-s.
    OPERATIONS_PER_S = 200

    def __init__(self, hosts: list[Host], image: str, expected_digest: str) -> None:
        *self.hosts, self.server, self.observer = hosts
        self.image, self.expected_digest = image, expected_digest
        self.first, self.shared_directory = hosts[0], hosts[0].shared_directory
        self.summary: dict[str, Any] = {}

    def start_rack(self, pool_bytes: int) -> None:
        run_on_hosts([*self.hosts, self.server, self.observer], Host.create_devices)
        run_on_hosts([*self.hosts, self.server, self.observer], Host.cache_programs)
        self.observer.run_script("mkdir /run/rackpool; ln -s /dev/dax0.0 /run/rackpool/pool")
        self.server.run_script(
            f"{RACKPOOL} format --pool-file /dev/dax0.0 --nodes {2 * len(self.hosts)} "
            f"--pool-size {pool_bytes}B {TIMING_OPTIONS}; "
            f"{RACKPOOL} pool --detach --transport native --pool-file /dev/dax0.0")
        run_on_hosts(self.hosts, Host.start_node)
        # The programs are cached now, so that they do not count as growth later.
        run_on_hosts(self.hosts, lambda host: host.run_script(
            "mkdir /run/lists; cd /shared/lists; cp read_working_set common 0 tails /run/lists; "
            f"cat {RACKPOOL}-mount-keeper $(which runc) >/dev/null"))
        self.first.run_script(f"{RACKPOOL} pull --node 0 {self.image}")

    def measure_start(self, host: Host) -> dict[str, float]:
        cached_bytes, start_time = host.get_cached_bytes(), time.monotonic()
        digest = host.run_script(host.make_run_command(self.image, READ_SCRIPT)).split()[0]
        check_condition(digest == self.expected_digest, f"node {host.node} read digest {digest}")
        return {"duration_s": round(time.monotonic() - start_time, 1),
                "cache_growth_bytes": host.get_cached_bytes() - cached_bytes}

    def measure_starts(self) -> None:
        starts = [self.measure_start(self.first)]
        self.summary["pinned_bytes_of_one_node"] = self.first.get_status()["pool"]["pinned_bytes"]
        self.summary["first_starts"] = starts + run_on_hosts(self.hosts[1:], self.measure_start)
        self.summary["pinned_bytes"] = self.first.get_status()["pool"]["pinned_bytes"]
        self.summary["second_start"] = self.measure_start(self.first)
        for host in self.hosts:
            check_condition(host.get_status()["nodes"][host.node]["pinned_bytes"] > 0,
                            host.run_script(f"cat /run/rackpool/nodes/{host.node}/*log"))
        print(json.dumps(self.summary), flush=True)

    def check_containers(self, hosts: Sequence[Host]) -> None:
        counts = {host: len(host.list_digests()) for host in hosts}

        def has_new_pass(host: Host) -> bool:
            digests = host.list_digests()
            check_condition(set(digests) <= {self.expected_digest},
                            f"the container of node {host.node} printed {digests}")
            return len(digests) >= counts[host] + 2

        wait_until("the containers have read everything again",
                   lambda: all(map(has_new_pass, hosts)))

    @contextmanager
    def record_fault(self, first_node: int, last_node: int) -> Iterator[None]:
        start = self.observer.run_script("date +%s.%N").strip()
        yield
        end = self.observer.run_script("date +%s.%N").strip()
        with open(self.shared_directory / "faults.txt", "a") as faults:
            print(start, end, first_node, last_node, file=faults)

    def wait_for_state(self, state: str, *nodes: int) -> None:
        def has_state() -> bool:
            statuses = self.observer.get_status()["nodes"]
            return all(statuses[node]["state"] == state for node in nodes)

        wait_until(f"the nodes {list(nodes)} are {state}", has_state)

    def check_quarantine(self, host: Host) -> None:
        node = self.observer.get_status()["nodes"][host.node]
        check_condition(node["quarantined_bytes"] >= node["pinned_bytes"] > 0,
                        f"the pins of a fenced node are not quarantined: {node}")

    def inject_faults(self) -> None:
        paused, killed = self.hosts[1], self.hosts[-1]
        with (self.record_fault(paused.node, paused.torture_node),
              self.record_fault(killed.node, killed.torture_node)):
            paused.guest.process.send_signal(signal.SIGSTOP)
            killed.guest.close()
            for host in (paused, killed):
                self.wait_for_state("fenced", host.node, host.torture_node)
                self.check_quarantine(host)
            paused.guest.process.send_signal(signal.SIGCONT)
            self.wait_for_state("live", paused.node, paused.torture_node)
        for node in (killed.node, killed.torture_node):
            self.observer.run_script(f"{RACKPOOL} fence --node {node}")
        self.check_containers(self.hosts[:-1])

    def start_containers(self) -> None:
        for host in self.hosts:
            host.start_job(f"container-{host.node}", host.make_run_command(
                self.image, f"until [ -e /lists/stop ]; do {READ_SCRIPT}; sleep 0.5; done"))
        self.check_containers(self.hosts)

    def restart_node_process(self, host: Host) -> None:
        pinned_bytes = host.get_status()["nodes"][host.node]["pinned_bytes"]
        host.stop_node("KILL")
        self.wait_for_state("fenced", host.node)
        host.run_script(f"{RACKPOOL} fence --node {host.node} 2>&1 | grep 'still mounted'")
        self.check_quarantine(host)
        self.check_containers([host])
        host.start_node()
        self.check_containers([host])
        check_condition(host.get_status()["nodes"][host.node]["pinned_bytes"] == pinned_bytes,
                        "a restarted node changed the pins of a running container")

    def remove_image(self, host: Host) -> None:
        host.run_script("touch /run/lists/stop")
        host.wait_for_job(f"container-{host.node}")
        check_condition(set(host.list_digests()) == {self.expected_digest},
                        f"the container of node {host.node} printed {host.list_digests()}")
        host.run_script(f"{RACKPOOL} remove --node {host.node} {self.image}")

    def start_recorder(self, host: Host, name: str, options: str) -> None:
        host.start_job(name, f"{RACKPOOL} torture record --threads 1 --operations-per-s "
                       f"{self.OPERATIONS_PER_S * len(self.hosts)} {options} "
                       "--duration 10h & echo $! >/run/recorder.pid; wait $!")

    def start_reference(self) -> None:
        # The observer never fails, so its history avoids a 9P round trip for each record.
        self.start_recorder(self.observer, "reference", "--reference --history /run/history")
        wait_until("the reference has started",
                   lambda: self.observer.run_script("ls /run/history/workload.json || true"))

    def stop_recorders(self, survivors: list[Host]) -> None:
        def stop_recorder(host: Host, name: str) -> None:
            host.run_script("kill -USR1 $(cat /run/recorder.pid)")
            host.wait_for_job(name)

        run_on_hosts(survivors, lambda host: stop_recorder(host, f"torture-{host.node}"))
        stop_recorder(self.observer, "reference")
        self.observer.run_script("cp -r /run/history /shared/history-reference")

    def run_torture(self, min_duration_s: int) -> None:
        """The history covers every fault and removal, however slow the guests are."""
        self.start_reference()
        run_on_hosts(self.hosts, lambda host: self.start_recorder(
            host, f"torture-{host.node}",
            f"--history /shared/history-{host.node} --first-node {host.torture_node} --nodes 1"))
        end_time = time.monotonic() + min_duration_s
        self.wait_for_state("live", *range(2 * len(self.hosts)))
        self.check_containers(self.hosts)
        self.inject_faults()
        run_on_hosts(self.hosts[:-1], self.remove_image)
        wait_until("nothing is pinned",
                   lambda: not self.observer.get_status()["pool"]["pinned_bytes"])
        run_on_hosts(self.hosts[:-1], lambda host: host.stop_node("TERM"))
        time.sleep(max(0, end_time - time.monotonic()))
        self.stop_recorders(self.hosts[:-1])
        subprocess.run([RACKPOOL, "torture", "check", *self.shared_directory.glob("history-*"),
                        "--external-faults", self.shared_directory / "faults.txt"], check=True)

    def measure_fallback(self) -> None:
        """The node cannot use DAX, because its kernel would panic at a warning."""
        self.first.run_script("echo 1 >/proc/sys/kernel/panic_on_warn")
        self.first.start_node()
        self.first.run_script(f"{RACKPOOL} pull --node 0 {self.image}")
        self.summary["start_without_dax"] = self.measure_start(self.first)
        self.summary["kernel_warnings"] = self.first.run_script(
            "dmesg | sed -n 's/.*WARNING: CPU.* at //p'").splitlines()


def run_scenario(directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    plans = plan_layers(int(1.3e6 * options.working_set_mb))
    image = build_image(plans)
    pool_bytes = (3 * image.uncompressed_bytes >> 27) + 1 << 27
    with (start_registry(directory / "registry") as registry,
          start_guests(directory, options.guests + 2, pool_bytes + (128 << 20), core_count=1,
                       memory_mib=1024 + 3 * options.working_set_mb) as guests):
        shared_directory = directory / "shared"
        (lists := shared_directory / "lists").mkdir()
        sizes_by_path = {path: size for plan in plans for path, size in plan.sizes_by_path.items()
                         if not Path(path).is_symlink()}
        write_lists(lists, sizes_by_path, 1e6 * options.working_set_mb, seed=0)
        # A mapping of a file's last page must show zeros past the file's end.
        (lists / "tails").write_text("".join(
            f"mmap {size // 4096 * 4096} 4096 {path[1:]}\n"
            for path, size in list(sizes_by_path.items())[::20] if size % 4096))
        digest, byte_count, _ = subprocess.check_output(
            [build_reader(lists), lists / "common", lists / "0", lists / "tails"], cwd="/",
            text=True).split()
        reference = registry.link_image(image.layout, "app", "1").replace("127.0.0.1", HOST_ADDRESS)
        (shared_directory / "node.toml").write_text(
            f'[registry.hosts."{reference.split("/")[0]}"]\nallow_plain_http = true\n')
        hosts = [Host(guest, index, shared_directory) for index, guest in enumerate(guests)]
        scenario = Scenario(hosts, reference, digest)
        print(time.strftime("%T"), "Starting the rack and pulling the image", flush=True)
        scenario.start_rack(pool_bytes)
        scenario.measure_starts()
        scenario.start_containers()
        scenario.restart_node_process(hosts[1])
        scenario.run_torture(options.duration_s)
        scenario.measure_fallback()
        return {"image_bytes": image.uncompressed_bytes, "working_set_bytes": int(byte_count),
                **scenario.summary}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--guests", type=int, default=3, choices=range(3, 33), metavar="3..32",
                        help="with containers; two more run the pool process and observe")
    parser.add_argument("--working-set-mb", type=int, default=384)
    parser.add_argument("--duration-s", type=int, default=120,
                        help="the minimum duration of the torture load")
    parser.add_argument("--directory", type=Path, help="a new directory that keeps the logs")
    options = parser.parse_args()
    install_prerequisites()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as temporary_directory:
        directory = options.directory or Path(temporary_directory) / "rack"
        directory.mkdir()
        try:
            print(json.dumps(run_scenario(directory.resolve(), options)))
        finally:
            (directory / "device").unlink(missing_ok=True)


if __name__ == "__main__":
    main()
