#!/usr/bin/env python3
"""Fails each host of a native pool in turn, on QEMU guests that share one memory device.

Every guest runs a standby pool process, a node with a container that maps its image from the pool,
and a node of `rackpool torture`. The faults are, in order:

1. All guests are renamed, stall, and resume one by one.
2. The serving guest freezes, the fence agent hangs and then fails, and the guest resumes.
3. The serving pool process is killed and restarts under a container's name. The next one hangs.
4. Each guest is frozen or killed, the agent powers it off, and it boots again.
5. The serving guest is killed, and so is the guest that runs the agent for it.

The last line of output is a JSON summary. The exit code is 0 only if the agent ran for the failed
hosts alone, every container read the right bytes, and the history has no violation.
"""

import argparse
import hashlib
import json
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

from guest_commands import (RACKPOOL, Host, check_condition, install_prerequisites, run_on_hosts,
                            wait_until)
from guest_rack import Scenario
from guests import HOST_ADDRESS, Guest, start_guests
from loopback_registry import start_registry
from real_image import LayerPlan, build_image, list_package_files, list_packages

MEMORY_MIB = 1024
POOL_BYTES = 384 << 20
# On one emulated core, the pool process's real-time polling slows the other programs up to tenfold.
CORE_COUNT = 2
# It writes its host's name to a request file, and succeeds once this machine has deleted that file.
FENCE_AGENT = """#!/bin/sh
[ ! -e /shared/agent-fails ] || exit 1
request=/shared/power-off/$(sed -n 's/^plug=//p')
nsenter --target 1 --uts hostname >"$request"
while [ -e "$request" ]; do sleep 0.05; done
"""


def get_name(host: Host) -> str:
    return f"host{host.node // 2}"


def start_service(host: Host, name: str, command: str, ready_message: str) -> None:
    """Starts `command` as systemd would. On a busy machine, --detach can time out in a guest."""
    log_file = f"/run/{name}-{time.monotonic_ns()}.log"
    pid = int(host.run_script(f": >{log_file}; setsid {command} >{log_file} 2>&1 & echo $!"))
    wait_until(f"the {name} process of {get_name(host)} is ready",
               lambda: ready_message in host.run_script(f"cat {log_file}; kill -0 {pid}"),
               interval_s=1)


def read_health(host: Host) -> str:
    address = host.get_status()["nodes"][host.node]["metrics_address"]
    return host.run_script(f"curl --silent --noproxy '*' http://{address}/healthz")


def print_host_logs(host: Host) -> None:
    print(host.run_script("tail -n 50 /run/*.log || true"), file=sys.stderr)


class FailoverScenario(Scenario):
    OPERATIONS_PER_S = 100

    def __init__(self, hosts: list[Host], image: str, expected_digest: str) -> None:
        super().__init__([*hosts, hosts[-1]], image, expected_digest)
        self.requests_directory = self.shared_directory / "power-off"
        self.requests_directory.mkdir()
        self.summary = {"takeovers": [], "host_failures": []}

    def prepare_host(self, host: Host) -> None:
        """Gives the guest what a machine keeps on its disk."""
        host.create_devices()
        host.run_script(f"hostname old{host.node}; mkdir -p /run/lists /var/lib/rackpool-host; "
                        "hostname >/var/lib/rackpool-host/token; cp /shared/paths /run/lists")
        host.cache_programs()

    def start_standby(self, host: Host, is_in_container: bool = False) -> None:
        command = f"{RACKPOOL} pool --config /shared/node.toml"
        if is_in_container:
            command = f"unshare --uts sh -ec 'hostname container; exec {command}'"
        start_service(host, "pool", command, "listening on")

    def start_node(self, host: Host) -> None:
        start_service(host, "node", f"{RACKPOOL} node --node {host.node} --config /shared/node.toml"
                      " --fsdax-device /dev/pmem1", "joined as")
        wait_until(f"node {host.node} answers", lambda: host.run_script(
            f"{RACKPOOL} metrics --node {host.node} || true"))

    def rename_host(self, host: Host) -> None:
        """The host has pinned under its old name, and the agent must get the new one."""
        host.run_script(f"hostname {get_name(host)}")
        wait_until(f"the pool has the name {get_name(host)}",
                   lambda: self.observer.get_status()["nodes"][host.node]["host"] == get_name(host))

    def start_workloads(self, host: Host) -> None:
        host.start_job(f"container-{host.node}", host.make_run_command(
            self.image, "until [ -e /lists/stop ]; do "
            "cat $(cat /lists/paths) | md5sum; sleep 0.5; done"))

    def start_history(self, host: Host) -> None:
        history = f"/shared/history-{host.torture_node}-{len(self.summary['host_failures'])}"
        self.start_recorder(host, f"torture-{host.node}",
                            f"--first-node {host.torture_node} --nodes 1 --history {history}")

    def start_hosts(self) -> None:
        run_on_hosts([*self.hosts, self.observer], self.prepare_host)
        self.observer.run_script("mkdir /run/rackpool; ln -s /dev/dax0.0 /run/rackpool/pool")
        self.first.run_script(f"{RACKPOOL} format --config /shared/node.toml")
        self.start_standby(self.first)
        run_on_hosts(self.hosts[1:], self.start_standby)
        run_on_hosts(self.hosts, self.start_node)
        self.first.run_script(f"{RACKPOOL} pull --node 0 {self.image}")
        run_on_hosts(self.hosts, self.start_workloads)
        self.check_containers(self.hosts)
        run_on_hosts(self.hosts, self.rename_host)

    def start_recorders(self, hosts: list[Host]) -> None:
        run_on_hosts(hosts, self.start_history)
        self.wait_for_state("live", *(host.node for host in hosts),
                            *(host.torture_node for host in hosts))

    def find_server(self) -> Host | None:
        name = self.observer.get_status()["pool"]["host"]
        return next((host for host in self.hosts if get_name(host) == name), None)

    def partition_hosts(self) -> tuple[Host, list[Host]]:
        """Returns the serving host, and the others."""
        server = self.find_server()
        assert server is not None
        return server, [host for host in self.hosts if host is not server]

    def list_incarnations(self, hosts: list[Host]) -> list[tuple[int, str]]:
        nodes = self.observer.get_status()["nodes"]
        return [(nodes[node]["incarnation"], nodes[node]["state"])
                for host in hosts for node in (host.node, host.torture_node)]

    def check_incarnations(self, hosts: list[Host], expected: list[tuple[int, str]]) -> None:
        check_condition((current := self.list_incarnations(hosts)) == expected,
                        f"the healthy nodes changed from {expected} to {current}")

    def fail_pool_process(self, signal_name: str) -> None:
        incarnations = self.list_incarnations(self.hosts)
        server, standbys = self.partition_hosts()
        server.run_script(f"kill -{signal_name} {server.get_status()['pool']['pid']}")
        start_time = time.monotonic()
        wait_until("a standby serves", lambda: self.find_server() in standbys)
        self.summary["takeovers"].append(
            {"signal": signal_name, "observed_after_s": round(time.monotonic() - start_time, 2)})
        self.start_standby(server, is_in_container=signal_name == "KILL")
        self.check_incarnations(self.hosts, incarnations)

    def stall_hosts(self, duration_s: float) -> None:
        """It precedes the history, whose checker takes a call on a stalled guest for blocked."""
        for host in self.hosts:
            host.guest.process.send_signal(signal.SIGSTOP)
        for host in self.hosts:
            time.sleep(duration_s)
            host.guest.process.send_signal(signal.SIGCONT)
        time.sleep(duration_s)
        self.wait_for_state("live", *(host.node for host in self.hosts))
        check_condition(not any(self.requests_directory.iterdir()), "the stall ran the agent")

    def wait_for_agent(self, victim: Host, survivors: list[Host]) -> Host:
        """Returns the survivor that runs the agent for `victim`."""
        request = self.requests_directory / get_name(victim)
        host_by_line = {get_name(host) + "\n": host for host in survivors}
        wait_until(f"the agent runs for {request.name}",
                   lambda: request.exists() and request.read_text() in host_by_line)
        return host_by_line[request.read_text()]

    def wait_for_health(self, hosts: list[Host], text: str) -> None:
        wait_until(f"/healthz contains '{text}'",
                   lambda: all(text in health for health in run_on_hosts(hosts, read_health)))

    def fail_agent(self) -> None:
        """Starts the frozen host's recorder last, because a frozen call would count as blocked."""
        server, survivors = self.partition_hosts()
        self.start_recorders(survivors)
        prefix = f"the pool process waits until the silent host {get_name(server)} is off: "
        with self.record_fault(0, 2 * len(self.hosts) - 1):
            server.guest.process.send_signal(signal.SIGSTOP)
            fencer = self.wait_for_agent(server, survivors)
            (self.shared_directory / "agent-fails").touch()
            self.wait_for_health(survivors,
                                 f"{prefix}the fence agent is running on host {get_name(fencer)}")
            self.wait_for_health(survivors, f"{prefix}the fence agent has failed")
            wait_until("the agent has run again", lambda: any(
                host.run_script("grep 'exited with 1' /run/*.log || true")
                for host in survivors))
            check_condition(self.find_server() is server, "a second pool process serves")
            self.check_pins(server)
            self.check_containers(survivors)
            server.guest.process.send_signal(signal.SIGCONT)
            self.wait_for_state("live", *(host.node for host in self.hosts),
                                *(host.torture_node for host in survivors))
        wait_until("every node is healthy",
                   lambda: set(run_on_hosts(self.hosts, read_health)) == {"ok\n"})
        self.check_containers(self.hosts)
        (self.requests_directory / get_name(server)).unlink()
        (self.shared_directory / "agent-fails").unlink()
        self.start_recorders([server])

    def check_pins(self, host: Host) -> None:
        check_condition(self.observer.get_status()["nodes"][host.node]["pinned_bytes"] > 0,
                        f"node {host.node} has no pins")

    def power_off(self, victim: Host, survivors: list[Host]) -> None:
        self.wait_for_agent(victim, survivors)
        victim.guest.close()
        (self.requests_directory / get_name(victim)).unlink()

    def measure_recovery(self, survivors: list[Host]) -> float:
        """Returns an upper bound in seconds, which includes one or two runs of `status`."""
        def has_recovered() -> bool:
            status = self.observer.get_status()
            return status["pool"]["quarantined_bytes"] == 0 and all(
                node["state"] == "live" if node["host"] in map(get_name, survivors) else
                node["is_revoked"] and not node["is_quarantined"] and not node["pinned_bytes"]
                for node in status["nodes"][:2 * len(self.hosts)])

        start_time = time.monotonic()
        wait_until("the rack has recovered", has_recovered, interval_s=0)
        return round(time.monotonic() - start_time, 2)

    def fail_host(self, victim: Host, survivors: list[Host], fault: signal.Signals) -> None:
        was_serving = self.find_server() is victim
        incarnations = self.list_incarnations(survivors)
        self.check_pins(victim)
        # The logs are in the guest's memory.
        print_host_logs(victim)
        # Every node's lease expires while the serving host is silent.
        with self.record_fault(*((0, 2 * len(self.hosts) - 1) if was_serving else
                                 (victim.node, victim.torture_node))):
            victim.guest.process.send_signal(fault)
            fault_time = time.monotonic()
            self.power_off(victim, survivors)
            self.summary["host_failures"].append({
                "host": get_name(victim), "signal": fault.name, "was_serving": was_serving,
                "agent_after_s": round(time.monotonic() - fault_time, 2),
                "observed_recovery_after_agent_s": self.measure_recovery(survivors)})
        last_host = self.observer.get_status()["nodes"][victim.node]["host"]
        check_condition(last_host == get_name(victim),
                        f"node {victim.node} does not name its last host")
        self.check_containers(survivors)
        if not was_serving:
            self.check_incarnations(survivors, incarnations)

    def fail_fencing_host(self) -> list[Host]:
        """Returns the survivors."""
        server, survivors = self.partition_hosts()
        self.print_logs()
        with self.record_fault(0, 2 * len(self.hosts) - 1):
            server.guest.close()
            fencer = self.wait_for_agent(server, survivors)
            fencer.guest.close()
            survivors.remove(fencer)
            run_on_hosts([server, fencer], lambda host: self.power_off(host, survivors))
            self.summary["fencing_host_failure"] = {
                "observed_recovery_after_agent_s": self.measure_recovery(survivors)}
        self.check_containers(survivors)
        return survivors

    def restart_host(self, host: Host) -> None:
        check_condition(set(host.list_digests()) == {self.expected_digest},
                        f"the container of node {host.node} printed {host.list_digests()}")
        self.prepare_host(host)
        self.start_standby(host)
        self.start_node(host)
        self.start_workloads(host)
        self.start_recorders([host])
        self.check_containers([host])
        self.rename_host(host)

    def print_logs(self) -> None:
        for host in self.hosts:
            host.guest.process.send_signal(signal.SIGCONT)
            if host.guest.process.poll() is None:
                print_host_logs(host)

    def check_history(self, survivors: list[Host]) -> None:
        self.stop_recorders(survivors)
        requests = [path.name for path in self.requests_directory.iterdir()]
        check_condition(not requests, f"the agent also ran for {requests}")
        subprocess.run([RACKPOOL, "torture", "check", *self.shared_directory.glob("history-*"),
                        "--external-faults", self.shared_directory / "faults.txt"], check=True)


def write_shared_files(directory: Path, registry: str, options: argparse.Namespace) -> None:
    (directory / "fence_guest").write_text(FENCE_AGENT)
    (directory / "fence_guest").chmod(0o755)
    (directory / "node.toml").write_text(f"""
        [pool]
        file = "/dev/dax0.0"
        standby = true
        fence_command = "/shared/fence_guest"
        fence_timeout = "30s"
        nodes = {2 * options.guests}
        size = "{POOL_BYTES}B"
        renew_deadline = "{options.renew_deadline_s}s"
        tick_interval = "{20 * options.renew_deadline_s}ms"
        [registry.hosts."{registry}"]
        allow_plain_http = true""")


def run_scenario(directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    packages, _ = list_packages(("coreutils", "dash"))
    sizes_by_path = {path: size for path, size in list_package_files(packages)
                     if not path.startswith("/usr/share/") and "/gconv/" not in path}
    image = build_image([LayerPlan(sizes_by_path, is_base=True)])
    paths = [path for path in sizes_by_path
             if not Path(path).is_symlink() and path.replace("/", "").replace(".", "").isalnum()]
    paths = paths[::len(paths) // 20 + 1]
    digest = hashlib.md5(b"".join(Path(path).read_bytes() for path in paths)).hexdigest()
    with ExitStack() as stack:
        registry = stack.enter_context(start_registry(directory / "registry"))
        guests = stack.enter_context(start_guests(
            directory, options.guests + 1, POOL_BYTES + (128 << 20), CORE_COUNT, MEMORY_MIB))
        reference = registry.link_image(image.layout, "app", "1").replace("127.0.0.1", HOST_ADDRESS)
        write_shared_files(directory / "shared", reference.split("/")[0], options)
        (directory / "shared/paths").write_text("\n".join(paths))
        scenario = FailoverScenario(
            [Host(guest, index, directory / "shared") for index, guest in enumerate(guests)],
            reference, digest)
        stack.callback(scenario.print_logs)
        scenario.start_hosts()
        if options.short:
            scenario.start_reference()
            scenario.start_recorders(scenario.hosts)
        else:
            scenario.stall_hosts(5 * options.renew_deadline_s)
            scenario.start_reference()
            scenario.fail_agent()
        for signal_name in ("KILL", "STOP"):
            scenario.fail_pool_process(signal_name)
        running, remaining = list(scenario.hosts), list(scenario.hosts)
        while remaining and len(running) > 1:
            # The serving host and another one fail alternately.
            server, index = scenario.find_server(), options.guests - len(remaining)
            victim = next((host for host in remaining if (host is server) == (index % 2 == 0)),
                          remaining[0])
            remaining.remove(victim)
            running.remove(victim)
            scenario.fail_host(victim, running, signal.SIGKILL if index % 3 else signal.SIGSTOP)
            if not options.short:
                victim.guest = stack.enter_context(
                    closing(Guest(directory, victim.node // 2, CORE_COUNT, MEMORY_MIB)))
                scenario.restart_host(victim)
                running.append(victim)
        if len(running) > 2:
            running = scenario.fail_fencing_host()
        print(json.dumps(scenario.summary), flush=True)
        run_on_hosts(running, scenario.remove_image)
        wait_until("nothing is pinned",
                   lambda: not scenario.observer.get_status()["pool"]["pinned_bytes"])
        run_on_hosts(running, lambda host: host.stop_node("TERM"))
        scenario.check_history(running)
    return scenario.summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--guests", type=int, default=3, choices=range(2, 33), metavar="2..32",
                        help="that fail; one more observes")
    parser.add_argument("--short", action="store_true",
                        help="omit the stall, faults 2 and 5, and the last guest's failure")
    parser.add_argument("--renew-deadline-s", type=int, default=5)
    parser.add_argument("--directory", type=Path, help="a new directory that keeps the logs")
    options = parser.parse_args()
    install_prerequisites()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as temporary_directory:
        (directory := options.directory or Path(temporary_directory) / "rack").mkdir()
        print(json.dumps(run_scenario(directory.resolve(), options)))


if __name__ == "__main__":
    main()
