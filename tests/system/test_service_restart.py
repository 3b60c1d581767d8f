"""The commands of rackpool.service keep a pool in memory across a stop, a reboot and a start."""

import os
import re
import signal
import subprocess

import pytest

from rack_driver import (EXIT_CORRUPT, EXIT_NOT_FOUND, EXIT_OTHER, EXIT_USAGE, SOURCE_DIRECTORY,
                         Rack, is_running, needs_root, wait_until)
from test_disk_failures import (  # noqa: F401
    VALUES, fill_file_system, lock_cached_pages, mount_thin_disk)
from test_executor_faults import list_executors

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


def reboot_machine(rack):
    subprocess.run(["umount", "--lazy", rack.directory / "pool-memory"], check=True)


@needs_root
@pytest.mark.parametrize("transport", ["file", "tcp", "native"])
def test_values_survive_a_reboot_with_the_packaged_settings(create_rack, tmp_path, transport):
    rack, settings = create_rack(), tmp_path / "rackpool.toml"
    text = (SOURCE_DIRECTORY / "packaging/rackpool.toml").read_text()
    settings.write_text(text.replace('size = "1GiB"', f'size = "64MiB"\ntransport = "{transport}"')
                        .replace("127.0.0.1:9470", "127.0.0.1:0"))
    run_unit_commands(rack, r"ExecStart\w*", settings)
    for value in (b"first", b"second"):
        rack.put_value("key", value)
        run_unit_commands(rack, "ExecStop", settings)
        reboot_machine(rack)
        run_unit_commands(rack, r"ExecStart\w*", settings)
        assert rack.get_value("key") == value
    rack.run_command("check")
    rack.run_command("down")
    rack.assert_removed()


@needs_root
def test_values_of_a_pool_process_survive_a_reboot(create_rack):
    """rackpool-pool.service stops it with SIGTERM."""
    rack, options = create_rack(), {"listen": "127.0.0.1:0", "nodes": 1, "pool_size": "16MiB"}
    rack.run_command("pool", "--detach", **options)
    rack.run_command("node", "--detach")
    rack.put_value("key", b"saved")
    rack.run_command("leave")
    pid = rack.get_status()["pool"]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_running(pid))
    reboot_machine(rack)
    rack.run_command("pool", "--detach", **options)
    assert rack.run_command("list").stdout == b"key\n"


@needs_root
@pytest.mark.cores(2)
@pytest.mark.parametrize("device_count", [1, 3])
def test_values_of_a_dead_pool_process_survive_the_stop_of_its_unit(create_rack, device_count):
    assert re.search(r"(?m)^Wants=.*rackpool-pool-snapshot.service",
                     (UNIT_DIRECTORY / "rackpool-pool.service").read_text())
    [command] = re.findall(r"(?m)^ExecStop=/usr/bin/rackpool (.*)",
                           (UNIT_DIRECTORY / "rackpool-pool-snapshot.service").read_text())
    rack = create_rack()
    options = {"nodes": 1, "pool_size": "64MiB", "transport": "tcp", "devices": device_count,
               "pool_threads": 1}
    rack.run_command(command)
    rack.run_command("up", **options)
    # A snapshot of the running pool would lack the value.
    rack.run_command(command)
    rack.put_value("key", b"saved")
    rack.run_command("leave")
    rack.run_command("fault", "kill", "--pool")
    rack.run_command(command)
    subprocess.run(["umount", "--lazy", rack.directory / (
        "pool-memory" if device_count == 1 else "device-memory.tmpfs")], check=True)
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    rack.run_command("up", **options)
    assert rack.get_value("key") == b"saved"


@needs_root
def test_start_after_a_power_loss_serves_no_older_snapshot(make_rack):
    rack = make_rack(1, "16MiB", transport="tcp")
    rack.put_value("key", b"old")
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    rack.start_nodes(1, "16MiB", transport="tcp").put_value("key", b"new")
    rack.run_command("fault", "kill", "--pool")
    rack.run_command("fault", "kill", "--all")
    reboot_machine(rack)
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    assert "is gone with its values" in rack.run_command("up", nodes=1, pool_size="16MiB").stderr
    assert rack.run_command("get", "key", check=False).returncode == EXIT_NOT_FOUND


@needs_root
def test_last_leave_saves_the_pool_or_fails(disk):
    rack = Rack(disk.mount_point / "rack")
    try:
        rack.start_nodes(1, "64MiB").put_value("key", VALUES["key-0"])
        fill_file_system(disk.mount_point / "filler")
        rack.expect_error(EXIT_OTHER, "stays only in memory", "leave")
        (disk.mount_point / "filler").unlink()
        rack.inject_fault("restart", 0)
        rack.run_command("leave")
        assert (rack.directory / "nodes/pool.snapshot/pool").exists()
    finally:
        rack.run_command("down", reap_timeout=0)


OFFLINE_RACKS = pytest.mark.parametrize("transport, stop_command", [
    ("file", "down --keep-pool --reap-timeout=0"), ("tcp", "down --keep-pool --reap-timeout=0"),
    ("file", "leave")], ids=["file_down", "tcp_down", "file_leave"])


@needs_root
@OFFLINE_RACKS
def test_offline_write_saves_the_pool_or_fails(disk, transport, stop_command):
    rack = Rack(disk.mount_point / "rack")
    try:
        rack.start_nodes(1, "16MiB", transport=transport).put_value("key", VALUES["key-0"])
        backup = rack.run_command("export", "-").stdout
        rack.run_command(*stop_command.split())
        fill_file_system(disk.mount_point / "filler")
        for command in (["import", "-"], ["repair"], ["erase", "--all"]):
            result = rack.run_command(*command, input=backup, check=False)
            assert result.returncode == EXIT_OTHER and "stays only in memory" in result.stderr
        (disk.mount_point / "filler").unlink()
        rack.run_command("import", "-", input=backup, tenant="other")
        reboot_machine(rack)
        rack.run_command("down", "--keep-pool", reap_timeout=0)
        rack.start_nodes(1, "16MiB", transport=transport)
        assert rack.get_value("key", tenant="other") == VALUES["key-0"]
        assert rack.run_command("list").stdout == b""
    finally:
        rack.run_command("down", reap_timeout=0)


@needs_root
@OFFLINE_RACKS
def test_offline_read_with_a_full_disk_destroys_no_snapshot(disk, transport, stop_command):
    rack = Rack(disk.mount_point / "rack")
    snapshot_path = rack.directory / "nodes/pool.snapshot/pool"
    try:
        rack.start_nodes(1, "16MiB", transport=transport).put_value("key", VALUES["key-0"])
        rack.run_command(*stop_command.split())
        # As if another program took the space, deleting the snapshot frees none.
        (disk.mount_point / "link").hardlink_to(snapshot_path)
        fill_file_system(disk.mount_point / "filler")
        for command in ("check", "status", "list", "export -", "tenants", "check"):
            rack.run_command(*command.split(), check=command in ("list", "export -", "check"))
            wait_until(lambda: not list_executors(rack))
            assert snapshot_path.exists(), command
        reboot_machine(rack)
        (disk.mount_point / "filler").unlink()
        rack.run_command("down", "--keep-pool", reap_timeout=0)
        rack.expect_error(EXIT_CORRUPT, "is stale", "up")
        rack.run_command("restore", snapshot_path)
        assert rack.start_nodes(1, "16MiB", transport=transport).get_value("key") == VALUES["key-0"]
    finally:
        rack.run_command("down", reap_timeout=0)


@needs_root
def test_restarted_node_deletes_the_snapshot_of_an_offline_write(make_rack):
    rack = make_rack(1, "16MiB", transport="file")
    rack.run_command("leave")
    rack.run_command("erase", "--all")
    assert (rack.directory / "nodes/pool.snapshot/pool").exists()
    rack.inject_fault("restart", 0)
    assert not (rack.directory / "nodes/pool.snapshot/pool").exists()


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
