"""A container of `rackpool run` has all its layers and volumes, or does not start."""

import os
import signal
import subprocess

import pytest

from container_fixtures import (  # noqa: F401
    LIBC, create_registry, push_shell_image, requires_containers, run_in_layer_namespace,
    start_shell)
from image_builder import build_image
from node_records import list_leases
from rack_driver import wait_until
from test_layer_mounts import preload_library

pytestmark = requires_containers

MNT_DETACH = 2
# Stops the process before it first enters a mount namespace, which follows the node's reply.
STOP_SOURCE = r"""
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>
int setns(int descriptor, int type) {
  static int call_count;
  if (call_count++ == 0) raise(SIGSTOP);
  return syscall(SYS_setns, descriptor, type);
}
"""


def test_run_refuses_a_layer_that_is_not_mounted(make_rack, registry, tmp_path, monkeypatch):
    """After a lost mount, each layer's mount point is empty until the helper has mounted it."""
    rack = make_rack(nodes=1)
    image = push_shell_image(registry, {"file": b"lower"}, {"file": b"top"})
    with monkeypatch.context() as patch:
        preload_library(STOP_SOURCE, tmp_path, patch)
        process = rack.spawn_command("run", image, "--", "cat", "/file")
    try:
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        [tree] = list_leases(rack, "tree")
        top_layer = b"/layers/" + tree.holder_data.split()[0].encode()
        assert run_in_layer_namespace(rack, lambda: LIBC.umount2(top_layer, MNT_DETACH)) == 0
    finally:
        process.send_signal(signal.SIGCONT)
    output, errors = process.communicate()
    assert (output, process.returncode != 0) == (b"", True)
    assert "is not mounted" in os.fsdecode(errors)


@pytest.mark.parametrize("subdirectory", ["", "model"])
def test_volume_stays_readable_after_its_image_is_removed(make_rack, registry, subdirectory):
    rack = make_rack(nodes=1)
    model = registry.push_image("model", build_image([{"data": b"text", "model/data": b"text"}]))
    root = rack.mount_image(model)
    container = start_shell(rack, push_shell_image(registry), "read line; cat /volume/data",
                            volume=f"{root / subdirectory}:/volume:ro")
    # A copy of the host's mounts keeps no image.
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", "echo; read line"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as other_process:
        other_process.stdout.readline()
        rack.run_command("remove", model)
        assert container.communicate(b"\n")[0] == b"text"
        wait_until(lambda: not root.exists())


def test_volume_with_the_hosts_path_stays_readable_after_its_image_is_removed(make_rack, registry):
    rack = make_rack(nodes=1)
    model = registry.push_image("model", build_image([{"data": b"text"}]))
    root = rack.mount_image(model)
    container = start_shell(rack, push_shell_image(registry), f"read line; cat {root}/data",
                            volume=f"{root}:{root}:ro")
    rack.run_command("remove", model)
    assert container.communicate(b"\n")[0] == b"text"
    wait_until(lambda: not root.exists())


@pytest.mark.parametrize("target_format", ["/host{root}", "/{root.parent.name}/{root.name}"])
def test_volume_whose_path_ends_as_the_hosts_survives_remove(make_rack, registry, target_format):
    rack = make_rack(nodes=1)
    model = registry.push_image("model", build_image([{"data": b"text"}]))
    root = rack.mount_image(model)
    target = target_format.format(root=root)
    container = start_shell(rack, push_shell_image(registry), f"read line; cat {target}/data",
                            volume=f"{root}:{target}:ro")
    rack.run_command("remove", model)
    assert container.communicate(b"\n")[0] == b"text"
    wait_until(lambda: not root.exists())


def test_volume_inside_another_volume_survives_remove(make_rack, registry):
    rack = make_rack(nodes=1)
    model = registry.push_image("model", build_image([{"data": b"text"}]))
    root = rack.mount_image(model)
    # The outer volume must be on the file system that contains `root`.
    outer_directory = rack.directory.with_name(rack.directory.name + "-volume")
    outer_directory.mkdir()
    container = rack.spawn_command(
        "run", f"--volume={outer_directory}:/host", f"--volume={root}:/host{root}",
        push_shell_image(registry), "--", "sh", "-c", f"echo; read line; cat /host{root}/data")
    assert container.stdout.readline() == b"\n"
    rack.run_command("remove", model)
    assert container.communicate(b"\n")[0] == b"text"
    wait_until(lambda: not root.exists())


def test_volume_at_its_position_in_a_parent_volume_survives_remove(make_rack, registry):
    rack = make_rack(nodes=1)
    model = registry.push_image("model", build_image([{"data": b"text"}]))
    root = rack.mount_image(model)
    container = rack.spawn_command(
        "run", f"--volume={rack.directory}:{rack.directory}:ro", f"--volume={root}:{root}",
        push_shell_image(registry), "--", "sh", "-c",
        f"cat {root}/data; read line; cat {root}/data")
    assert container.stdout.read(4) == b"text"
    rack.run_command("remove", model)
    assert container.communicate(b"\n")[0] == b"text"
    wait_until(lambda: not root.exists())
