"""Pods in a user namespace, which need containerd 2 and a recent runc."""

import pytest

from container_fixtures import requires_containers
from containerd_driver import TOOLS_DIRECTORY
from containerd_fixtures import (  # noqa: F401
    BASE_LAYER, POOL_LAYERS, SLEEP, is_snapshotter_reachable, start_cluster)
from image_builder import Entry, build_image, make_directory
from rack_driver import SOURCE_DIRECTORY, wait_until
from test_known_issues_containerd import run_pod
from test_tree_restore import kill_node_and_keeper

pytestmark = requires_containers


@pytest.mark.skipif(not (TOOLS_DIRECTORY / "runc").exists(),
                    reason="needs scripts/install_containerd.sh --with-runc")
@pytest.mark.parametrize("layer_count", [1, 100])
def test_volume_in_a_user_namespace_keeps_its_owner(cluster, monkeypatch, layer_count):
    monkeypatch.setenv("PATH", f"{TOOLS_DIRECTORY}/runc/bin", prepend=":")
    monkeypatch.syspath_prepend(SOURCE_DIRECTORY / "tests/kubernetes")
    from kubernetes_driver import install_cni_plugin
    install_cni_plugin(cluster.directory / "c0/cni")
    cluster.directory.chmod(0o711)
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version="2")
    layers = [[Entry("plain", uid=999), make_directory("data", mode=0o700, uid=999),
               Entry(f"data/{index}", uid=998)] for index in range(layer_count)]
    reference = cluster.registry.push_image(
        "app", build_image([BASE_LAYER, *layers], {"Volumes": {"/data": {}}}))
    containerd.pull_image(reference, True, "team-a")
    assert rack.get_metrics()[POOL_LAYERS] == 1 + layer_count
    id_map = [{"host_id": 1 << 20, "length": 65536}]
    linux = {"security_context": {"namespace_options": {
        "userns_options": {"uids": id_map, "gids": id_map}}}}
    pod = run_pod(containerd, "team-a", linux)
    output = containerd.run_container(
        pod, reference, ["stat", "-c", "%u:%g", "/plain", "/data", "/data/0"], linux=linux)
    assert output.split() == ["999:0", "999:0", "998:0"]

    container_id = containerd.start_container(pod, reference, SLEEP, linux=linux)
    kill_node_and_keeper(rack)
    rack.inject_fault("restart", 0)
    wait_until(lambda: containerd.has_exited(container_id))
    wait_until(lambda: is_snapshotter_reachable(containerd))
    wait_until(lambda: all(item.state != 0 for item in containerd.runtime.call_method(
        "ListPodSandbox", "Empty", "PodList").items))
