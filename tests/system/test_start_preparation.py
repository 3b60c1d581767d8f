"""Work that a start would wait for is done before the start needs it."""

import re
from pathlib import Path

from container_fixtures import (  # noqa: F401
    count_served_bytes, create_registry, requires_containers)
from containerd_fixtures import build_data_image, start_cluster  # noqa: F401
from rack_driver import list_processes, wait_until
from test_layer_mounts import unpack_image
from test_snapshot_service import connect_snapshot_service  # noqa: F401

pytestmark = requires_containers

DATA_BYTES = 8 << 20


def get_descriptor_table_size(pid):
    return int(re.search(r"FDSize:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def test_pull_for_a_pod_replays_the_trace_before_the_container_exists(cluster):
    rack = cluster.start_rack(nodes=2)
    image, expected = build_data_image(1, DATA_BYTES)
    reference = cluster.registry.push_image("app", image)
    rack.run_command("run", reference, "--", "sha256sum", "/data", node=1)
    wait_until(lambda: rack.get_metrics(1)["rackpool_mount_stored_traces_total"] > 0)
    containerd, trees = cluster.start_containerd(0), rack.directory / "nodes/0/mount/trees"

    containerd.pull_image(reference, uses_proxy=True)
    assert list(trees.glob("*")) == []
    containerd.pull_image(reference, uses_proxy=True, namespace="default")
    wait_until(lambda: count_served_bytes(rack) > 0)
    # Growing a table would block all threads of these processes.
    [replay_pid] = list_processes(f"--prefetch\0{rack.directory}/nodes/0/")
    for pid in (replay_pid, rack.get_node_status(0)["pid"]):
        assert get_descriptor_table_size(pid) >= 1024

    containerd.remove_pods_and_images()
    wait_until(lambda: list(trees.glob("*")) == [])
    # The recording holds the image's tables until it has ended.
    wait_until(lambda: list(rack.directory.glob("nodes/0/images/tables/erofs*")) == [])
    assert rack.get_metrics()["rackpool_mount_stored_traces_total"] == 0
    containerd.pull_image(reference, uses_proxy=True, namespace="default")
    assert containerd.run_container(containerd.run_pod(), reference,
                                    ["sha256sum", "/data"]) == expected


def test_burst_of_containers_starts_few_lookup_processes(snapshots, registry):
    parent = unpack_image(snapshots, registry, {"file": b""})
    snapshots.get_mount("Prepare", "first", parent)
    directory = snapshots.rack.directory / "nodes/0/mount"
    [path_list] = wait_until(lambda: list(directory.glob("trees/*/paths")))
    path_list.write_bytes(b"/file\0" * 1000)
    for index in range(30):
        snapshots.get_mount("Prepare", str(index), parent)
    assert len(list_processes(f"--look-up\0{directory}\0")) <= 8
