"""Mounts across a node's leave, a restart of the rack, and a package upgrade."""

import os
import shutil
import socket
from pathlib import Path

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, run_shell)
from image_builder import build_image
from known_issue_fixtures import TIMED_OUT, run_with_timeout
from rack_driver import EXIT_OTHER, RACKPOOL


def assert_df_returns(rack):
    mount_points = [line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()
                    if f" {rack.directory}/" in line]
    assert run_with_timeout(["df", rack.directory, *mount_points], timeout_s=3) != TIMED_OUT


@requires_containers
def test_df_returns_after_leave(make_rack, registry):
    rack = make_rack(2, "64MiB")
    run_shell(rack, push_shell_image(registry), "true", node=1)
    rack.run_command("leave", node=1)
    assert_df_returns(rack)
    rack.inject_fault("restart", 1)
    image = push_shell_image(registry, {"file": b"new layer"}, name="new")
    assert run_shell(rack, image, "cat /file", node=1) == "new layer"
    rack.run_command("leave", node=1)
    rack.run_command("down")
    rack.assert_removed()


@requires_containers
def test_df_returns_after_leave_of_a_dead_node(make_rack, registry):
    rack = make_rack(1, "64MiB")
    run_shell(rack, push_shell_image(registry), "true")
    rack.inject_fault("kill", 0)
    for _ in range(2):
        rack.run_command("leave")
        assert_df_returns(rack)
    assert Path("/proc/self/mounts").read_text().count(
        f" {rack.directory}/nodes/0/mount/images tmpfs ") == 1
    rack.inject_fault("restart", 0)
    image = push_shell_image(registry, {"file": b"new layer"}, name="new")
    assert run_shell(rack, image, "cat /file") == "new layer"


@requires_containers
def test_df_returns_after_a_failed_start(make_rack, registry):
    rack = make_rack(1, "64MiB")
    run_shell(rack, push_shell_image(registry), "true")
    rack.run_command("leave")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        rack.expect_error(EXIT_OTHER, "in use", "node",
                          metrics_listen=f"127.0.0.1:{listener.getsockname()[1]}")
    assert_df_returns(rack)


@requires_containers
def test_mount_path_survives_restart_with_keep_pool(make_rack, registry):
    rack = make_rack(1, "64MiB")
    root = rack.mount_image(registry.push_image("app", build_image([{"file": b"contents"}])))
    rack.run_command("down", "--keep-pool")
    rack.start_nodes(1, "64MiB")
    assert (root / "file").read_bytes() == b"contents"
    rack.run_command("down", "--keep-pool")
    rack.run_command("down")
    rack.assert_removed()


@requires_containers
def test_running_node_mounts_after_its_programs_are_replaced(create_rack, registry, tmp_path):
    """`false` stands for the helper of a release that takes other arguments."""
    for name in ("rackpool", "rackpool-node", "rackpool-pool", "rackpool-mount-keeper"):
        shutil.copy(RACKPOOL.with_name(name), tmp_path)
    rack = create_rack()
    rack.program = tmp_path / "rackpool"
    rack.start_nodes(1, "64MiB")
    rack.program = RACKPOOL
    rack.mount_image(registry.push_image("old", build_image([{"file": b"old"}])))
    os.replace(shutil.copy("/bin/false", tmp_path), tmp_path / "rackpool-mount-keeper")
    image = registry.push_image("new", build_image([{"file": b"new"}]))
    result = rack.run_command("mount", image, check=False)
    assert result.returncode == 0, result.stderr
