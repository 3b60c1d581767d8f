"""Several devices on the `file` back end, whose memory the nodes map and load from."""

import os
import subprocess
from pathlib import Path

import pytest

from device_fixtures import (assert_values, get_memory_directory, inject_device_fault,
                             needs_library, put_values, run_clients, start_devices, wait_for_repair)
from rack_driver import EXIT_USAGE, needs_root, wait_until

pytestmark = [pytest.mark.deadline, pytest.mark.cores(2)]


def list_replica_mappings(rack):
    """Returns the permissions of each mapping of a replica in node 0."""
    maps = Path(f"/proc/{rack.get_status()['nodes'][0]['pid']}/maps").read_text()
    return [line.split()[1] for line in maps.splitlines() if "/replica-" in line]


def get_used_bytes(rack):
    usage = os.statvfs(rack.directory / "device-memory")
    return (usage.f_blocks - usage.f_bfree) * usage.f_frsize


def test_kept_pool_changes_its_transport(make_rack):
    rack = start_devices(make_rack, 3, transport="file")
    values = put_values(rack)
    assert set(list_replica_mappings(rack)) == {"r--s"}
    rack.expect_error(EXIT_USAGE, "need a native pool of one device", "node", node=1,
                      fsdax_device="/dev/null")
    for transport, permissions in (("tcp", set()), ("file", {"r--s"})):
        rack.run_command("down", "--keep-pool", reap_timeout=0)
        rack.run_command("up", transport=transport)
        assert_values(rack, values)
        assert set(list_replica_mappings(rack)) == permissions
    rack.run_command("down", reap_timeout=0)
    rack.assert_removed()


@needs_library
@pytest.mark.parametrize("fault, ending", [("erase", "restart"), ("pause", "resume"),
                                           ("cut", "heal")])
def test_clients_survive_faults_of_two_devices_in_turn(make_rack, fault, ending):
    rack = start_devices(make_rack, 4, transport="file")
    values = put_values(rack)
    with run_clients(rack) as clients:
        for device in (0, 1):
            inject_device_fault(rack, fault, device)
            wait_for_repair(rack, 3)
            clients.wait_for_every_key()
            inject_device_fault(rack, ending, device)
            wait_for_repair(rack, 4)
    assert_values(rack, values)


@needs_library
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_mapped_memory_is_overwritten_with_an_old_copy(make_rack, tmp_path, fault):
    """cp first truncates each file, so the nodes also get SIGBUS."""
    rack = start_devices(make_rack, 3, transport="file")
    wait_for_repair(rack, 3)
    with run_clients(rack) as clients:
        subprocess.run(["cp", "-a", get_memory_directory(rack, 1), tmp_path / "old"], check=True)
        clients.wait_for_every_key()
        inject_device_fault(rack, fault, 1)
        subprocess.run(["cp", "-aT", tmp_path / "old", get_memory_directory(rack, 1)], check=True)
        inject_device_fault(rack, "restart", 1)
        wait_for_repair(rack, 3)
    rack.run_command("check")


@needs_root
def test_mappings_do_not_retain_the_memory_of_an_erased_device(make_rack):
    """Only root gives the devices a tmpfs of their own."""
    rack = start_devices(make_rack, 3, transport="file")
    wait_for_repair(rack, 3)
    initial_bytes = get_used_bytes(rack)
    rack.run_command("fault", "pause", node=0)
    inject_device_fault(rack, "erase", 1)
    wait_for_repair(rack, 2)
    wait_until(lambda: get_used_bytes(rack) < 1.1 * initial_bytes)
