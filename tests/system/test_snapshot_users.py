"""The node and `down` know who uses a snapshot's layers, also in unusual states."""

import json
import os
import signal
import subprocess
import time
import uuid

import pytest

from container_fixtures import create_registry, requires_containers  # noqa: F401
from containerd_fixtures import start_cluster  # noqa: F401
from image_builder import Entry, build_image
from rack_driver import EXIT_OTHER, Rack, list_processes, wait_until
from test_layer_mounts import mount_snapshot, unpack_image
from test_snapshot_commits import collect_garbage
from test_snapshot_service import (  # noqa: F401
    Snapshots, connect_snapshot_service, get_error_code)

pytestmark = requires_containers

# Calls chroot with one argument and pivot_root with two, or without any ends its main thread. Then
# it creates /ready. A third argument is the old root, which it unmounts.
PROGRAM_SOURCE = r"""
#include <fcntl.h>
#include <pthread.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <unistd.h>
static int root;
static pthread_t main_thread;
static void* wait_for_signal(void* joins_main_thread) {
  if (joins_main_thread) pthread_join(main_thread, 0);
  openat(root, "ready", O_CREAT, 0600);
  for (;;) pause();
}
int main(int count, char** arguments) {
  root = open("/", O_RDONLY);
  if (count > 2) return syscall(SYS_pivot_root, arguments[1], arguments[2]) ||
                        (count > 3 && umount2(arguments[3], MNT_DETACH)) || wait_for_signal(0);
  if (count > 1) return chroot(arguments[1]) || wait_for_signal(0);
  pthread_t thread;
  main_thread = pthread_self();
  pthread_create(&thread, 0, wait_for_signal, &thread);
  pthread_exit(0);
}
"""


@pytest.mark.parametrize("arguments", [["/jail"], ["/dev"], [], ["/dev", "/dev/shm"],
                                       ["/dev", "/dev/shm", "/shm"]],
                         ids=["chroot", "chroot to a mount", "exited main thread", "pivot_root",
                              "unmounted root"])
def test_down_finds_container_that_does_not_list_its_root(cluster, tmp_path, arguments):
    subprocess.run(["gcc", "-static", "-pthread", "-xc", "-", "-o", tmp_path / "program"],
                   input=PROGRAM_SOURCE.encode(), check=True)
    rack = cluster.start_rack(nodes=1)
    reference = cluster.registry.push_image("app", build_image(
        [[Entry("program", (tmp_path / "program").read_bytes(), mode=0o755), Entry("jail/file")]],
        {"Cmd": ["/program", *arguments]}))
    containerd, name = cluster.start_containerd(0), uuid.uuid4().hex
    containerd.pull_image(reference, True)
    flags = ["--cap-add", "CAP_SYS_ADMIN"] if len(arguments) >= 2 else []
    containerd.run_ctr("run", "--detach", "--null-io", "--snapshotter", "rackpool", *flags,
                       reference, name)
    try:
        wait_until(lambda: list(rack.directory.glob("nodes/0/snapshots/data/*/fs/ready")))
        rack.expect_error(EXIT_OTHER, "containerd has 1 running container", "down", "--purge")
        rack.run_command("down", "--force", reap_timeout=0)
        wait_until(lambda: "STOPPED" in containerd.run_ctr("tasks", "list"))
    finally:
        containerd.run_ctr("tasks", "delete", "--force", name)


@pytest.mark.parametrize("loses_mount", [False, True])
def test_layer_that_was_unpacked_across_a_lost_mount_is_not_committed(snapshots, registry,
                                                                      loses_mount):
    rack, key = snapshots.rack, "k8s.io/2/extract-local x"
    parent = unpack_image(snapshots, registry, {"file": b"image"})
    snapshots.get_mount("Prepare", key, parent)
    rack.inject_fault("kill", 0)
    if loses_mount:
        for pid in list_processes(f"keeper\0{rack.directory}/nodes/0/mount\0"):
            os.kill(pid, signal.SIGKILL)
    snapshots.restart_node()
    # Another snapshot has the layers mounted again by the time of the commit.
    snapshots.get_mount("Prepare", "container", parent)
    if loses_mount:
        assert get_error_code(snapshots.commit_snapshot, "layer", key) == "ABORTED"
        key = "k8s.io/3/extract-local x"
        snapshots.get_mount("Prepare", key, parent)
    snapshots.commit_snapshot("layer", key)


@pytest.mark.parametrize("restarts_through_link", [False, True])
def test_overlay_keeps_its_layers_after_a_commit(cluster, tmp_path, restarts_through_link):
    rack = cluster.start_rack('[images]\nidle_timeout = "0s"\n', nodes=1)
    snapshots, trees = Snapshots(rack), rack.directory / "nodes/0/mount/trees"
    parent = unpack_image(snapshots, cluster.registry, {"file": b"image"})
    with mount_snapshot(snapshots.get_mount("Prepare", "key", parent), tmp_path / "root") as root:
        if restarts_through_link:
            (tmp_path / "link").symlink_to(rack.directory)
            snapshots.channel.close()
            Rack(tmp_path / "link").inject_fault("restart", 0)
            snapshots = Snapshots(rack)
        snapshots.commit_snapshot("name", "key")
        collect_garbage(snapshots, {parent, "name"})
        time.sleep(10 if restarts_through_link else 3)  # Trees close in the background.
        assert os.listdir(trees)
        assert (root / "file").read_text() == "image"
    wait_until(lambda: not os.listdir(trees))
    snapshots.channel.close()


def test_volume_outlives_remove_after_its_main_thread_has_exited(make_rack, registry, tmp_path):
    subprocess.run(["gcc", "-static", "-pthread", "-xc", "-", "-o", tmp_path / "program"],
                   input=PROGRAM_SOURCE.encode(), check=True)
    rack = make_rack(1, "64MiB")
    volume_image = registry.push_image("volume", build_image([{"file": bytes(1 << 20)}]))
    image = registry.push_image("app", build_image(
        [[Entry("program", (tmp_path / "program").read_bytes(), mode=0o755)]],
        {"Cmd": ["/program"]}))
    with rack.spawn_command("run", image, volume=f"{rack.mount_image(volume_image)}:/v") as process:
        try:
            [ready_file] = wait_until(
                lambda: list(rack.directory.glob("nodes/0/containers/*/upper/ready")))
            [state_file] = ready_file.parents[1].glob("runc/*/state.json")
            pid = str(json.loads(state_file.read_text())["init_process_pid"])
            [thread_id] = set(os.listdir(f"/proc/{pid}/task")) - {pid}
            # The namespace of `run` has a copy of the volume, which that of a shim lacks.
            subprocess.run(["nsenter", "-t", str(process.pid), "-m", "-r", "umount", "--lazy",
                            rack.mount_image(volume_image)], check=True)
            rack.run_command("remove", volume_image)
            with open(f"/proc/{pid}/task/{thread_id}/root/v/file", "rb") as file:
                assert file.read() == bytes(1 << 20)
        finally:
            process.kill()
