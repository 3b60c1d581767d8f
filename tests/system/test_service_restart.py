"""The commands of rackpool.service keep a pool in memory across a stop and a start."""

import re
import subprocess

import pytest

from rack_driver import (EXIT_NOT_FOUND, EXIT_OTHER, EXIT_USAGE, SOURCE_DIRECTORY, needs_root,
                         wait_until)
from stored_files import Machine
from test_disk_failures import VALUES, lock_cached_pages, mount_thin_disk  # noqa: F401

UNIT_DIRECTORY = SOURCE_DIRECTORY / "packaging/systemd"
UNIT = (UNIT_DIRECTORY / "rackpool.service").read_text()


def run_unit_commands(rack, directive_pattern, settings, allows_failure=False):
    """With `allows_failure`, a command with systemd's "-" prefix may fail."""
    for prefix, command in re.findall(rf"(?m)^{directive_pattern}=(-?)/usr/bin/rackpool (.*)",
                                      UNIT):
        arguments = command.replace("/etc/rackpool/rackpool.toml", str(settings)).split()
        rack.run_command(*arguments, check=not (allows_failure and prefix == "-"),
                         reap_timeout=0 if arguments[0] == "down" else None)


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_values_survive_a_restart_of_the_service(create_rack, tmp_path, transport):
    rack, settings = create_rack(), tmp_path / "rackpool.toml"
    settings.write_text(f'[pool]\nnodes = 2\nsize = "64MiB"\ntransport = "{transport}"\n')
    run_unit_commands(rack, r"ExecStart\w*", settings)
    rack.put_value("key", b"saved")
    run_unit_commands(rack, "ExecStop", settings)
    run_unit_commands(rack, r"ExecStart\w*", settings)
    assert rack.get_value("key", node=1) == b"saved"
    run_unit_commands(rack, "ExecStop", settings)
    rack.run_command("down")
    rack.assert_removed()


def test_failed_start_keeps_the_pool(make_rack, tmp_path):
    rack = make_rack(1, pool_size="64MiB")
    rack.put_value("key", b"saved")
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    rack.expect_error(EXIT_USAGE, "the existing pool has", "up", pool_size="128MiB")
    rack.expect_error(EXIT_OTHER, "is another pool", "up", pool_file=tmp_path / "pool")
    rack.run_command("up")
    assert rack.get_value("key") == b"saved"


@needs_root
def test_start_after_a_reboot_creates_a_new_pool(make_rack):
    rack = make_rack(1, pool_size="64MiB")
    rack.put_value("key", b"saved")
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    subprocess.run(["umount", "--lazy", rack.directory / "pool-memory"], check=True)
    rack.run_command("down", "--keep-pool")
    rack.start_nodes(1, pool_size="64MiB")
    assert rack.run_command("get", "key", check=False).returncode == EXIT_NOT_FOUND


@needs_root
@pytest.mark.parametrize("unit_name, stop_arguments", [
    ("rackpool.service", ["down", "--keep-pool", "--reap-timeout=0"]),
    ("rackpool-node.service", ["leave"])], ids=["rack", "node"])
def test_pool_file_opens_after_a_shutdown_that_ends_an_application_last(
        make_rack, tmp_path, unit_name, stop_arguments):
    pool_file = tmp_path / "pool"
    rack = make_rack(1, "16MiB", pool_file=pool_file)
    rack.put_value("key", b"saved")
    with rack.spawn_command("import", "-") as application:
        wait_until(lambda: len(rack.get_status()["nodes"]) == 2)
        rack.run_command(*stop_arguments)
        application.kill()
    unit_text = (UNIT_DIRECTORY / unit_name).read_text()
    for dependency_name in re.findall(r"(?m)^Wants=.*?(rackpool\S*)", unit_text):
        dependency_text = (UNIT_DIRECTORY / dependency_name).read_text()
        assert {"DefaultDependencies=no", "After=local-fs.target", "Conflicts=shutdown.target",
                "Before=basic.target shutdown.target"} <= set(dependency_text.splitlines())
        rack.run_command(*re.search("ExecStop=/usr/bin/rackpool (.*)", dependency_text)[1].split())
    machine = Machine(tmp_path / "machine")
    rebooted_rack = type(rack)(tmp_path / "rack", machine.program)
    try:
        assert rebooted_rack.start_nodes(pool_file=pool_file).get_value("key") == b"saved"
    finally:
        rebooted_rack.run_command("down", reap_timeout=0)
        machine.close()


def test_single_machine_service_restarts_after_a_failure():
    assert re.search(r"(?m)^Restart=(always|on-failure)$", UNIT)


@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_service_restarts_dead_processes_but_no_node_that_left(create_rack, tmp_path, transport):
    rack, settings = create_rack(), tmp_path / "rackpool.toml"
    settings.write_text(f'[pool]\nnodes = 2\nsize = "64MiB"\ntransport = "{transport}"\n')
    run_unit_commands(rack, r"ExecStart\w*", settings)
    rack.put_value("key", b"saved")

    def kill_and_wait_for_restart(node):
        rack.inject_fault("kill", node)
        wait_until(
            lambda: rack.run_command("get", "key", node=node, check=False).stdout == b"saved")

    rack.run_command("leave", node=0)
    if transport != "file":
        rack.run_command("fault", "kill", "--pool")
    kill_and_wait_for_restart(1)
    assert rack.get_node_status(0)["pid"] is None
    rack.inject_fault("restart", 0)
    kill_and_wait_for_restart(0)
    rack.run_command("down")
    rack.assert_removed()


@needs_root
def test_service_starts_after_a_disk_write_error(disk, create_rack, tmp_path):
    rack, settings, pool_file = create_rack(), tmp_path / "rackpool.toml", disk.mount_point / "pool"
    settings.write_text(f'[pool]\nsize = "32MiB"\nfile = "{pool_file}"\n')
    run_unit_commands(rack, r"ExecStart\w*", settings)
    with lock_cached_pages(pool_file):
        with disk.fail_writes():
            for key, value in VALUES.items():
                rack.put_value(key, value)
        try:
            rack.expect_error(EXIT_OTHER, "failed writes", "down", "--keep-pool")
            run_unit_commands(rack, r"ExecStart\w*", settings, allows_failure=True)
            assert {key: rack.get_value(key) for key in VALUES} == VALUES
        finally:
            rack.run_command("down", check=False)
