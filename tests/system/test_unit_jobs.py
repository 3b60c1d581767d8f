"""`leave` and `fault restart` stop and start a unit's process through a stub of systemctl."""

import os
import re
import subprocess

import pytest

from rack_driver import EXIT_NOT_FOUND, EXIT_UNAVAILABLE, SOURCE_DIRECTORY, wait_until


class UnitStub:
    """Starts a foreground process with the environment of rackpool-`command`.service."""

    def __init__(self, rack, command, job_log):
        self.rack, self.command, self.job_log = rack, command, job_log
        self.name = f"rackpool-{command}.service"
        self.processes = []

    def start_process(self, **options):
        text = (SOURCE_DIRECTORY / "packaging/systemd" / self.name).read_text()
        variables = dict(re.findall(r"(?m)^Environment=(\w+)=(.*)", text.replace("%n", self.name)))
        self.processes.append(subprocess.Popen(self.rack.build_command(self.command, **options),
                                               env={**os.environ, **variables}))
        return self.processes[-1]

    def list_jobs(self):
        return re.findall(rf"(?m)(\w+) -- {self.name}$", self.job_log.read_text())


@pytest.fixture(name="create_unit")
def provide_units(make_rack, tmp_path, monkeypatch):
    job_log = tmp_path / "jobs"
    job_log.touch()
    (tmp_path / "systemctl").write_text(f'#!/bin/sh\necho "$*" >>{job_log}\n')
    (tmp_path / "systemctl").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    units = []

    def create_unit(rack, command):
        units.append(UnitStub(rack, command, job_log))
        return units[-1]

    yield create_unit
    for process in (process for unit in units for process in unit.processes):
        process.kill()
        process.wait()


def wait_for_put(rack):
    wait_until(lambda: rack.run_command("put", "key", check=False).returncode == 0)


def test_leave_of_a_dead_node_stops_its_unit(make_rack, create_unit):
    rack = make_rack(1, "16MiB")
    unit = create_unit(rack, "node")
    rack.run_command("leave")
    unit.start_process()
    wait_for_put(rack)
    rack.inject_fault("kill", 0)
    rack.run_command("leave")
    assert unit.list_jobs() == ["stop"]
    # This start is outside the unit.
    rack.run_command("node", "--detach")
    rack.inject_fault("restart", 0)
    rack.run_command("leave")
    assert unit.list_jobs() == ["stop"]


@pytest.mark.parametrize("command, flags", [("node", []), ("pool", ["--pool"])])
def test_fault_restart_starts_the_process_in_its_unit(make_rack, create_unit, command, flags):
    rack = make_rack(1, "16MiB", None, transport="native")
    unit = create_unit(rack, command)
    options = {"transport": "native"} if command == "pool" else {}
    rack.run_command("fault", "kill", *flags)
    first_process = unit.start_process(**options)
    wait_until(lambda: os.readlink(f"/proc/{first_process.pid}/exe").endswith(
        f"/rackpool-{command}"))
    with rack.spawn_command("fault", "restart", *flags) as restart:
        wait_until(lambda: unit.list_jobs() or restart.poll() is not None)
        assert unit.list_jobs() == ["start"]
        assert first_process.wait(timeout=30) != 0
        second_process = unit.start_process(**options)
        assert restart.wait(timeout=30) == 0, restart.stderr.read()
    wait_for_put(rack)
    assert second_process.poll() is None
    rack.run_command("down", reap_timeout=0)
    rack.assert_removed()


def test_commands_for_a_former_node_id_enqueue_no_unit_job(make_rack, create_unit):
    rack = make_rack(2, "32MiB")
    unit = create_unit(rack, "node")
    for node in (0, 1):
        rack.run_command("leave", node=node)
    for node in (0, 1):
        process = unit.start_process(node=node)
        wait_until(lambda: rack.run_command("put", "key", node=node, check=False).returncode == 0)
        if node == 0:
            process.terminate()
            process.wait(timeout=30)
    rack.run_command("leave", node=0)
    assert unit.list_jobs() == []
    rack.inject_fault("restart", 0)
    assert unit.list_jobs() == []
    rack.run_command("leave", node=1)
    assert unit.list_jobs() == ["stop"]


def test_former_node_id_is_not_a_default_target(create_rack, create_unit):
    rack = create_rack()
    rack.run_command("pool", "--detach", listen="127.0.0.1:0", nodes=2, pool_size="32MiB")
    unit = create_unit(rack, "node")
    for node in (0, 1, 0):
        process = unit.start_process(node=node)
        wait_until(lambda: rack.run_command("put", "key", node=node, check=False).returncode == 0)
        (rack.directory / f"nodes/{node}/images").mkdir(exist_ok=True)
        rack.run_command("leave", node=1 - node, check=False)
        rack.run_command("get", "key")
        rack.expect_error(EXIT_NOT_FOUND, "not found", "remove", "absent")
        rack.run_command("leave")
        assert process.wait(timeout=30) == 0
    rack.run_command("node", "--detach", node=0)
    rack.run_command("fault", "restart", "--all")
    rack.expect_error(EXIT_UNAVAILABLE, "node 1 is unavailable", "get", "key", node=1)
