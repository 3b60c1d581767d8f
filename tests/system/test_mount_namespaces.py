"""A start touches only its own image's mounts, however many the node has."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, list_host_mounts, push_shell_image, requires_containers, run_shell,
    start_shell)
from image_builder import list_program_entries
from rack_driver import wait_until
from test_layer_mounts import mount_snapshot, unpack_image
from test_snapshot_service import connect_snapshot_service  # noqa: F401

pytestmark = requires_containers

RETAINED_LAYER_COUNT = 64


def count_runc_mounts(rack, image):
    """Returns the size of the namespace that runc has copied and parsed."""
    container = start_shell(rack, image, "read line")
    mount_count = len(Path(f"/proc/{container.pid}/mounts").read_text().splitlines())
    container.communicate(b"\n")
    return mount_count


def test_other_images_add_no_mount_to_a_start(rack, registry):
    image = push_shell_image(registry)
    expected_count = count_runc_mounts(rack, image)
    others = [push_shell_image(registry, *({f"{name}{index}": b""} for index in range(4)),
                               name=name) for name in "ab"]
    root = rack.mount_image(others[0])
    container = start_shell(rack, others[1], "read line")
    assert count_runc_mounts(rack, image) == expected_count
    assert list_host_mounts(rack) == [f"{rack.directory}/nodes/0/mount/images", str(root)]
    container.communicate(b"\n")


def test_start_uses_the_callers_mounts_and_adds_none_to_them(rack, registry, tmp_path):
    """The volume and runc are on shared mounts that the node has never seen."""
    image = push_shell_image(registry)
    run_shell(rack, image, "true")
    script = f"""
        mount --make-rshared /
        mkdir outer programs bin
        mount -t tmpfs none outer; mkdir outer/inner; mount -t tmpfs none outer/inner
        echo text > outer/inner/file
        mount -t tmpfs none programs; cp {shutil.which("runc")} programs; ln -s ../programs/runc bin
        # Only the ids, because other tests change the options of inherited file systems.
        cut -d" " -f1 /proc/self/mountinfo > before
        PATH=$PWD/bin:/usr/bin "$@"
        comm -13 <(sort before) <(cut -d" " -f1 /proc/self/mountinfo | sort)"""
    command = rack.build_command("run", image, "--net-host", "--", "cat", "/v/file", "/etc/hosts",
                                 volume="outer/inner:/v")
    output = subprocess.check_output(["unshare", "--mount", "bash", "-ec", script, "-", *command],
                                     cwd=tmp_path, text=True)
    assert output == "text\n" + Path("/etc/hosts").read_text()


@pytest.mark.parametrize("file_system", ["proc", "sysfs"])
def test_container_cannot_mount_an_unmasked_kernel_file_system(rack, registry, file_system):
    """A user namespace may mount one if its mount namespace has an unmasked one, even hidden."""
    image = push_shell_image(registry, list_program_entries("unshare", "mount"))
    mount = "unshare --map-root-user --mount --net --pid --fork mount none /tmp -t"
    script = f"{mount} tmpfs && echo mounted; {mount} {file_system} || echo refused"
    assert run_shell(rack, image, script) == "mounted\nrefused\n"


def test_first_mount_reads_no_mount_table_of_another_process(snapshots, registry, tmp_path):
    parent = unpack_image(snapshots, registry, {"file": b""})
    pid, log = snapshots.rack.get_node_status(0)["pid"], tmp_path / "strace.log"
    with subprocess.Popen(["strace", "-f", "-b", "execve", "-e", "openat", "-o", log, f"-p{pid}"],
                          stderr=subprocess.PIPE) as tracer:
        assert b"attached" in tracer.stderr.readline()
        snapshots.get_mount("Prepare", "container", parent)
        tracer.terminate()
        tracer.communicate()
    assert "/dev/fuse" in log.read_text() and '"/proc/1/' not in log.read_text()


def get_top_layer(mount):
    return mount.options[-1].removeprefix("lowerdir=").split(":")[0]


def test_layers_of_old_snapshots_leave_the_host_and_return_on_demand(snapshots, registry, tmp_path):
    # containerd asks only once for the mounts of a layer that it downloads and unpacks.
    unpacking = snapshots.get_mount("Prepare", "k8s.io/2/extract-local x",
                                    unpack_image(snapshots, registry, {"base": b""}))
    snapshots.restart_node()
    # containerd has mounted the overlay of one of these containers.
    delayed, started = (
        snapshots.get_mount("Prepare", name, unpack_image(snapshots, registry, {name: b""}, name))
        for name in ("delayed", "started"))
    with mount_snapshot(started, tmp_path / "root") as root:
        assert os.listdir(root) == ["started"]
    mounts = [
        snapshots.get_mount("View", name, unpack_image(snapshots, registry, {name: b""}, name))
        for name in map(str, range(RETAINED_LAYER_COUNT + 3))]
    with mount_snapshot(snapshots.get_mount("Mounts", "0"), tmp_path / "root") as root:
        for name in map(str, range(4, len(mounts))):
            snapshots.get_mount("Mounts", name)
        wait_until(lambda: len(list_host_mounts(snapshots.rack)) == RETAINED_LAYER_COUNT + 1, 60)
        assert os.listdir(root) == ["0"]
    # An empty mount point would give a late overlay a tree without the layer.
    assert not os.path.exists(get_top_layer(mounts[1]))
    assert not os.path.exists(get_top_layer(started))
    with mount_snapshot(delayed, tmp_path / "root") as root:
        assert os.listdir(root) == ["delayed"]
    assert os.listdir(get_top_layer(unpacking)) == ["base"]
    assert snapshots.get_mount("Mounts", "1") == mounts[1]
    with mount_snapshot(mounts[1], tmp_path / "root") as root:
        assert os.listdir(root) == ["1"]
