"""`rackpool down` ends a mount keeper that is stopped."""

import os
import signal

from container_fixtures import create_registry, requires_containers  # noqa: F401
from image_builder import build_image, build_layer
from rack_driver import list_processes

pytestmark = requires_containers


def test_down_removes_the_mounts_of_a_paused_keeper(make_rack, registry):
    rack = make_rack(1, "64MiB")
    image = build_image([build_layer({"file": b"x"}, "none")])
    rack.mount_image(registry.push_image("data", image))
    [keeper_pid] = list_processes(f"keeper\0{rack.directory}/nodes/0/mount\0")
    rack.inject_fault("pause", 0)
    os.kill(keeper_pid, signal.SIGSTOP)
    result = rack.run_command("down", "--force", check=False)
    if result.returncode != 0:
        os.kill(keeper_pid, signal.SIGCONT)
    assert result.returncode == 0, result.stderr
    rack.assert_removed()
