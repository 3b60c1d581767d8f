"""Known issues: commands beside a stopped process, restarts, upgrades, and the pool process."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, run_shell)
from image_builder import build_image
from known_issue_fixtures import TIMED_OUT, run_with_timeout
from rack_driver import EXIT_UNAVAILABLE, RACKPOOL, needs_root, wait_until


@requires_containers
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="The keeper holds the unused FUSE mount open, and answers no request.")
def test_df_returns_after_leave(make_rack, registry):
    rack = make_rack(2, "64MiB")
    run_shell(rack, push_shell_image(registry), "true", node=1)
    rack.run_command("leave", node=1)
    mount_points = [line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()
                    if f" {rack.directory}/" in line]
    assert run_with_timeout(["df", rack.directory, *mount_points], timeout_s=3) != TIMED_OUT


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="A join waits 2 s for each node id that is reserved for applications.")
def test_export_fails_in_time_without_native_pool_process(make_rack, tmp_path):
    rack = make_rack(1, "64MiB", None, transport="native")
    rack.put_value("key", b"saved")
    rack.run_command("fault", "kill", "--pool")
    command = rack.build_command("export", tmp_path / "backup")
    assert run_with_timeout(command, timeout_s=6) == EXIT_UNAVAILABLE


@requires_containers
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="`down --keep-pool` deletes the records of mounted trees.")
def test_mount_path_survives_restart_with_keep_pool(make_rack, registry):
    rack = make_rack(1, "64MiB")
    root = rack.mount_image(registry.push_image("app", build_image([{"file": b"contents"}])))
    rack.run_command("down", "--keep-pool")
    rack.start_nodes(1, "64MiB")
    assert os.path.exists(root / "file")


@requires_containers
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="A node executes rackpool-mount-keeper by its path for each mount.")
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


@needs_root
@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Linux drops a SIGKILL for a pid namespace's init from inside it.")
def test_standby_replaces_hung_pool_process_that_is_init(create_rack, tmp_path):
    options = {"transport": "native", "pool_file": tmp_path / "pool", "pool_size": "32MiB"}
    server, standby, log_path = create_rack(), create_rack(), tmp_path / "server.log"
    with log_path.open("w") as log:
        launcher = subprocess.Popen(["unshare", "--pid", "--fork", "--kill-child", "--mount-proc",
                                     *server.build_command("pool", "--standby", **options)],
                                    stdout=log, stderr=log)
    children = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children")
    try:
        wait_until(lambda: "listening on mailboxes" in log_path.read_text())
        standby.run_command("pool", "--standby", "--detach", **options)
        os.kill(int(children.read_text()), signal.SIGSTOP)
        wait_until(lambda: "listening on mailboxes" in standby.read_log("pool-process"),
                   timeout_s=4)
    finally:
        # `unshare` exits once every process of the namespace has exited.
        for pid in children.read_text().split():
            os.kill(int(pid), signal.SIGKILL)
        launcher.wait()
