"""A rack whose directory is on a file system that has turned read-only after an error."""

import subprocess
from pathlib import Path

import pytest

from container_fixtures import create_registry, push_shell_image, requires_containers  # noqa: F401
from rack_driver import EXIT_OTHER, Rack, is_running


@pytest.fixture(name="disk")
def mount_disk(create_rack):
    directory = create_rack().directory.parent
    disk, image = directory / "disk", directory / "image"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "128M"], check=True)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    yield disk
    subprocess.run(["umount", "--lazy", disk], check=True)


@requires_containers
def test_down_ends_every_process_and_mount(disk, registry):
    rack, image = Rack(disk / "rack"), push_shell_image(registry)
    try:
        rack.start_nodes(2, "64MiB")
        for node in range(2):
            rack.run_command("mount", image, node=node)
        pids = [node["pid"] for node in rack.get_status()["nodes"]]
        subprocess.run(["mount", "-o", "remount,abort", disk], check=True)
    finally:
        result = rack.run_command("down", reap_timeout=0, check=False)
    assert result.returncode == EXIT_OTHER and "Read-only file system" in result.stderr
    assert not any(map(is_running, pids))
    assert f"{rack.directory}/nodes" not in Path("/proc/self/mounts").read_text()
