"""Pulls that wait in the proxy or in the snapshotter delay nothing else."""

import os
import socket
from contextlib import ExitStack

import grpc
import pytest

from containerd_driver import Service
from containerd_fixtures import build_data_image, hash_data, start_cluster  # noqa: F401
from image_builder import build_image, build_index
from rack_driver import needs_root, wait_until
from registry_fixtures import Registry
from slow_proxy import SlowProxy

pytestmark = needs_root

CALL_COUNT = 1100


def start_call(service, method, request_type, **fields):
    return service.channel.unary_unary(f"/{service.name}/{method}").future(
        service.classes[request_type](**fields).SerializeToString(), wait_for_ready=True)


def start_pull(containerd, reference, namespace):
    return start_call(containerd.proxy, "PullImage", "PullImageRequest", image={"image": reference},
                      sandbox_config={"metadata": {"namespace": namespace}})


def test_pulls_from_silent_registry_delay_no_other_call(cluster):
    image, expected = build_data_image(1)
    with socket.create_server(("127.0.0.1", 0), backlog=4096) as listener, ExitStack() as stack:
        silent_host = f"127.0.0.1:{listener.getsockname()[1]}"
        rack = cluster.start_rack(
            f'[registry]\nstall_timeout = "1h"\n[registry.hosts."{silent_host}"]', nodes=1)
        containerd = cluster.start_containerd(0)
        snapshots = Service(rack.get_node_status(0)["snapshotter_socket"],
                            "containerd.services.snapshots.v1.Snapshots")
        stack.enter_context(snapshots.channel)
        silent_reference = f"{silent_host}/app"
        labels = {"containerd.io/snapshot.ref": image.digest,
                  "containerd.io/snapshot/cri.image-ref": silent_reference,
                  "containerd.io/snapshot/cri.manifest-digest": image.digest}
        calls = []
        for index in range(CALL_COUNT):
            calls += [start_call(snapshots, "Prepare", "SnapshotRequest", labels=labels,
                                 key=f"test/{index}/extract-{index} x"),
                      start_pull(containerd, silent_reference, f"team-{index % 10}")]
        wait_until(lambda: rack.get_metrics()["rackpool_snapshotter_proxied_pulls_total"]
                   == CALL_COUNT)

        reference = cluster.registry.push_image("other", image)
        containerd.pull_image(reference, True, "healthy")
        assert hash_data(containerd, reference, "healthy") == expected
        rack.put_value("key", b"value")
        containerd.remove_pods()
        containerd.remove_image(reference)
        wait_until(lambda: b"/other" not in rack.run_command("images", tenant="healthy").stdout)
        assert all(call.cancel() for call in calls)
        threads_directory = f"/proc/{rack.get_node_status(0)['pid']}/task"
        wait_until(lambda: len(os.listdir(threads_directory)) < 200)


@pytest.mark.parametrize("version, uses_proxy", [("1.6", False), ("1.7", True), ("2", False)])
def test_load_inside_prepare_blocks_no_pod(cluster, tmp_path, version, uses_proxy):
    image, expected = build_data_image(1, 4_000_000)
    manifest = image
    if uses_proxy:
        # containerd 1.7 selects the first entry, and the proxy has loaded the second.
        image.platform["os.features"] = ["feature"]
        manifest = build_index([image, build_image([{"file": b""}])])
    with Registry(tmp_path / "slow") as registry, SlowProxy(registry.port, 50_000) as slow_proxy:
        cluster.start_rack('[registry]\nstall_timeout = "1h"\n'
                           f'[registry.hosts."{slow_proxy.host}"]', nodes=1)
        containerd = cluster.start_containerd(0, version=version)
        containerd.run_pod()
        registry.push_image("slow", manifest)
        reference = f"{slow_proxy.host}/slow:latest"
        call = start_call(containerd.proxy if uses_proxy else containerd.images, "PullImage",
                          "PullImageRequest", image={"image": reference})
        wait_until(lambda: slow_proxy.list_request_times(image.layers[1].digest))
        # After a removal, containerd's garbage collection waits for each Prepare call, and blocks
        # all later ones. `--sync` runs it at once.
        containerd.remove_pods()
        containerd.run_ctr("leases", "create", "--id", "unused")
        containerd.run_ctr("leases", "delete", "--sync", "unused")
        containerd.run_pod()
        assert not call.done()
        slow_proxy.bytes_per_second = 1e9
        assert call.code() == grpc.StatusCode.OK, call.details()
        assert hash_data(containerd, reference) == expected


def test_simultaneous_pulls_of_cold_image_all_succeed(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    image, expected = build_data_image(1, 20_000_000)
    reference = cluster.registry.push_image("app", image)
    calls = [start_pull(containerd, reference, f"team-{index % 10}") for index in range(CALL_COUNT)]
    assert [call.details() for call in calls if call.code() != grpc.StatusCode.OK] == []
    assert hash_data(containerd, reference) == expected
    assert cluster.count_layer_bytes(image) <= 1.01 * image.layer_bytes
