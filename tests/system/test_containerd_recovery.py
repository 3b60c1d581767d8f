"""Pods after a restart of their node that has lost mounts or records."""

import os
import select
import shutil
import socket
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers)
from containerd_driver import VERSIONS
from containerd_fixtures import (  # noqa: F401
    SLEEP, build_data_image, expect_rpc_error, hash_data, is_snapshotter_reachable, pull_as,
    restart_node_and_reconnect, start_cluster)
from image_builder import build_image, list_program_entries
from node_records import damage_image_record, edit_database, list_image_records, list_leases
from rack_driver import wait_until
from test_snapshot_records import damage_record, replace_record
from test_snapshot_service import Snapshots
from test_tree_restore import kill_node_and_keeper

pytestmark = requires_containers


def test_container_with_a_lost_image_volume_is_killed(cluster):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version="2")
    volume_id = containerd.pull_image(cluster.registry.push_image("other", build_data_image(1)[0]),
                                      True, "team-a")
    reference = cluster.registry.push_image("app", build_image([list_program_entries("sleep")]))
    # Images that are first pulled during an outage get local layers.
    rack.inject_fault("cut", 0)
    wait_until(lambda: rack.get_metrics()["rackpool_node_degraded"] == 1)
    containerd.pull_image(reference, True, "team-a")
    pod = containerd.run_pod()
    rack.inject_fault("heal", 0)
    wait_until(lambda: rack.get_metrics()["rackpool_node_degraded"] == 0)
    container_id = containerd.start_container(pod, reference, SLEEP, mounts=[
        {"container_path": "/volume", "readonly": True, "image": {"image": volume_id}}])
    kill_node_and_keeper(rack)
    rack.inject_fault("restart", 0)
    wait_until(lambda: is_snapshotter_reachable(containerd), interval_s=0.2)
    wait_until(lambda: containerd.has_exited(container_id), timeout_s=3)
    wait_until(lambda: all(item.state != 0 for item in containerd.runtime.call_method(
        "ListPodSandbox", "Empty", "PodList").items))


@pytest.mark.parametrize("restart_count", [1, 2])
def test_container_that_starts_on_a_lost_mount_is_killed(cluster, tmp_path, restart_count):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    reference = cluster.registry.push_image("app", build_data_image(1)[0])
    containerd.pull_image(reference, True)
    # The shim has mounted the overlay when it runs this.
    runc, pause_file, paused_file = (tmp_path / name for name in ("runc", "pause", "paused"))
    runc.write_text(f"#!/bin/sh\nwhile [ -e {pause_file} ]; do touch {paused_file}; sleep 0.1;"
                    f' done\nexec {shutil.which("runc")} "$@"\n')
    runc.chmod(0o755)
    name = uuid.uuid4().hex
    start_arguments = ["tasks", "start", "--detach", "--null-io", name]
    # The first task loads the program into the page cache, so the second can start without reads.
    containerd.run_ctr("run", "--detach", "--null-io", "--snapshotter=rackpool",
                       f"--runc-binary={runc}", reference, name, *SLEEP)
    try:
        time.sleep(0.5)
        containerd.run_ctr("tasks", "delete", "--force", name)
        pause_file.touch()
        with ThreadPoolExecutor() as executor:
            # It fails if the node kills the container before runc has finished.
            executor.submit(containerd.run_ctr, *start_arguments)
            try:
                wait_until(paused_file.exists)
                kill_node_and_keeper(rack)
                for _ in range(restart_count):
                    restart_node_and_reconnect(rack, containerd)
            finally:
                pause_file.unlink()
        wait_until(lambda: "RUNNING" not in containerd.run_ctr("tasks", "list"))
        # A new overlay of the same snapshot is intact.
        if name in containerd.run_ctr("tasks", "list"):
            containerd.run_ctr("tasks", "delete", "--force", name)
        containerd.run_ctr(*start_arguments)
        restart_node_and_reconnect(rack, containerd)
        time.sleep(2)
        assert "RUNNING" in containerd.run_ctr("tasks", "list")
    finally:
        if name in containerd.run_ctr("tasks", "list"):
            containerd.run_ctr("tasks", "delete", "--force", name)
        containerd.run_ctr("containers", "delete", name)


def test_layers_of_a_slow_start_outlast_a_restart_of_the_node(cluster):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    # A node keeps 64 unused layers, and removes the others after 20 s.
    image = build_image([{f"file-{index}": b""} for index in range(70)])
    containerd.pull_image(cluster.registry.push_image("app", image), True)
    snapshots = Snapshots(rack)
    try:
        infos = snapshots.list_snapshots()
        [top_name] = infos.keys() - {parent for _, parent, _ in infos.values()}
        options = snapshots.get_mount("Prepare", "key", top_name).options
    finally:
        snapshots.channel.close()
    [lower_option] = [option for option in options if option.startswith("lowerdir=")]
    lower_paths = lower_option.removeprefix("lowerdir=").split(":")
    rack.inject_fault("restart", 0)
    wait_until(lambda: is_snapshotter_reachable(containerd))
    assert len(lower_paths) >= 70 and all(map(os.path.isdir, lower_paths))
    time.sleep(23)
    assert [path for path in lower_paths if not os.path.isdir(path)] == []


@pytest.mark.parametrize("version", VERSIONS)
def test_pod_starts_after_the_sandbox_image_record_is_damaged(cluster, version):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version=version)
    containerd.run_pod()
    containerd.remove_pods()
    rack.inject_fault("kill", 0)
    damage_image_record(rack, cluster.sandbox_image)
    restart_node_and_reconnect(rack, containerd)
    containerd.run_pod()
    assert "cannot read the record of image" in rack.read_log(0)


def expect_creation_blocks_no_pod(containerd, registry, pod, reference, **config):
    """The container's creation waits for `registry`, which accepts connections but is silent."""
    containerd.run_ctr("snapshots", "--snapshotter", "rackpool", "prepare", "unused")
    registry.stop_server()
    with ThreadPoolExecutor(3) as executor:
        with socket.create_server(("127.0.0.1", registry.port)) as listener:
            executor.submit(containerd.create_container, pod, reference, ["true"], **config)
            assert select.select([listener], [], [], 30)[0], "the node did not ask the registry"
            # After a removal, containerd's garbage collection waits for each Prepare call.
            containerd.run_ctr("snapshots", "--snapshotter", "rackpool", "remove", "unused")
            containerd.run_ctr("leases", "create", "--id", "unused")
            executor.submit(containerd.run_ctr, "leases", "delete", "--sync", "unused")
            time.sleep(1)
            start = executor.submit(containerd.run_pod)
            is_blocked = bool(wait([start], timeout=6).not_done)
        registry.start_server()
        start.result()
    assert not is_blocked, "the start of a pod waited for the registry of another image"


def test_prepare_that_restores_an_image_record_blocks_no_pod(cluster, registry):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    pod = containerd.run_pod()
    reference = push_shell_image(registry)
    containerd.pull_image(reference)
    rack.inject_fault("kill", 0)
    damage_image_record(rack, reference)
    restart_node_and_reconnect(rack, containerd)
    expect_creation_blocks_no_pod(containerd, registry, pod, reference)


def test_image_volume_that_rebuilds_its_tables_blocks_no_pod(cluster, registry):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version="2")
    pod = containerd.run_pod()
    reference = cluster.registry.push_image("app", build_data_image(1)[0])
    containerd.pull_image(reference, True)
    other_tables = set(rack.directory.glob("nodes/0/images/tables/*"))
    volume_id = containerd.pull_image(registry.push_image("data", build_image([{"file": b"text"}])))
    rack.inject_fault("kill", 0)
    for path in set(rack.directory.glob("nodes/0/images/tables/*")) - other_tables:
        path.unlink()
    restart_node_and_reconnect(rack, containerd)
    rack.inject_fault("cut", 0)
    wait_until(lambda: rack.get_metrics()["rackpool_node_degraded"] == 1)
    mounts = [{"container_path": "/volume", "readonly": True, "image": {"image": volume_id}}]
    expect_creation_blocks_no_pod(containerd, registry, pod, reference, mounts=mounts)
    assert containerd.run_container(pod, reference, ["cat", "/volume/file"],
                                    mounts=mounts).strip() == "text"


def test_only_the_container_whose_mount_has_lost_its_record_is_killed(cluster):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    pod, container_ids, tree_ids = containerd.run_pod(), [], []
    for seed, name in enumerate(("app", "other")):
        image_id = containerd.pull_image(
            cluster.registry.push_image(name, build_data_image(seed)[0]), True)
        container_ids.append(containerd.start_container(pod, image_id, SLEEP))
        tree_ids.append(max(lease.holder_id for lease in list_leases(rack, "tree")))
    rack.inject_fault("kill", 0)
    assert edit_database(rack, "DELETE FROM leases WHERE holder_id = ?", tree_ids[0]) == 1
    restart_node_and_reconnect(rack, containerd)
    wait_until(lambda: containerd.has_exited(container_ids[0]))
    assert "the mounts of 1 containers or image volumes have no record" in rack.read_log(0)
    assert containerd.execute_script(container_ids[1], "sha256sum /data") == build_data_image(1)[1]


def get_latest_snapshot(rack):
    snapshots = Snapshots(rack)
    with snapshots.channel:
        return max(snapshots.list_snapshots(), key=lambda name: int(name.split("/")[1]))


def test_image_with_a_damaged_snapshot_record_can_be_pulled_again(cluster):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    image, expected = build_data_image(1)
    reference = cluster.registry.push_image("app", image)
    containerd.pull_image(reference, True)
    name = get_latest_snapshot(rack)
    other_reference = cluster.registry.push_image("other", build_data_image(2)[0])
    containerd.pull_image(other_reference, True)
    container_id = containerd.start_container(containerd.run_pod(), other_reference, SLEEP)
    containerd.execute_script(container_id, "echo saved >/file")
    damage_record(rack, name)
    restart_node_and_reconnect(rack, containerd)
    expect_rpc_error(None, containerd.create_container, containerd.run_pod(), reference, SLEEP)

    containerd.remove_image(reference)
    containerd.pull_image(reference, True)
    assert hash_data(containerd, reference) == expected
    assert containerd.execute_script(container_id, "cat /file") == "saved\n"


def test_image_record_outlasts_a_damaged_top_snapshot_record(cluster):
    rack = cluster.start_rack('[images]\nidle_timeout = "1s"\n', nodes=1)
    containerd = cluster.start_containerd(0)
    image, expected = build_data_image(1)
    other_reference = cluster.registry.push_image("other", build_data_image(2)[0])
    containerd.pull_image(other_reference, True, "team-a")
    reference = cluster.registry.push_image("private", image)
    pull_as(containerd, "alice", reference)
    name = get_latest_snapshot(rack)
    contents = damage_record(rack, name)
    restart_node_and_reconnect(rack, containerd)
    containerd.remove_image(other_reference)
    wait_until(lambda: [record.tenant for record in list_image_records(rack)] == ["team-alice"])
    replace_record(rack, name, contents)
    restart_node_and_reconnect(rack, containerd)
    assert hash_data(containerd, reference, "team-alice") == expected
    containerd.remove_pods_and_images()
    wait_until(lambda: not list_image_records(rack))
