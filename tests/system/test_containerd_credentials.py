"""A refetch asks the container's own tenant first, and then every other holder of the layer."""

import hashlib
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from containerd_driver import VERSIONS
from containerd_fixtures import (  # noqa: F401
    BASE_LAYER, SLEEP, USERS, build_data_image, fill_pool, get_fallback_count, pull_as,
    restart_node_and_reconnect, start_cluster)
from image_builder import build_image, build_index, build_layer
from node_records import list_leases
from rack_driver import needs_root, wait_until
from registry_fixtures import Registry
from slow_proxy import SlowProxy

pytestmark = needs_root


def list_refetched_repositories(cluster, containerd, pod, reference, expected):
    """Evicts the image's pages, and reads them in a container that follows no further pull."""
    container_id = containerd.start_container(pod, reference, SLEEP)
    fill_pool(cluster.rack)
    cluster.registry.reset_counters()
    assert containerd.execute_script(container_id, "sha256sum /data") == expected
    return {request.path.split("/")[2] for request in cluster.registry.list_requests()
            if "/blobs/" in request.path}


@pytest.fixture(name="node")
def start_node(cluster):
    """Returns a containerd and a pod."""
    cluster.start_rack(nodes=1, pool_size="32MiB")
    containerd = cluster.start_containerd(0)
    return containerd, containerd.run_pod()


@pytest.mark.parametrize("namespace", ["team-alice", "default"])
def test_pod_does_not_take_over_an_image_that_starts_without_pulls(cluster, node, namespace):
    containerd, pod = node
    image, expected = build_data_image(1, 12_000_000)
    node_reference = cluster.registry.push_image("app", image)
    containerd.pull_image(node_reference)
    alice_copy = build_image(image.layers, {"Cmd": SLEEP})
    alice_id = pull_as(containerd, "alice", cluster.registry.push_image("private", alice_copy),
                       namespace)
    container_id = containerd.create_container(pod, alice_id, SLEEP)
    containerd.runtime.call_method("RemoveContainer", "Id", id=container_id)
    cluster.permissions["alice"].clear()
    restart_node_and_reconnect(cluster.rack, containerd)
    assert "app" in list_refetched_repositories(cluster, containerd, pod, node_reference, expected)


@pytest.mark.parametrize("namespace, repository", [("team-alice", "private"), ("default", "app")])
def test_late_container_uses_the_tenant_of_its_namespace(cluster, node, namespace, repository):
    containerd = node[0]
    image, expected = build_data_image(1, 12_000_000)
    containerd.pull_image(cluster.registry.push_image("app", image))
    image_id = pull_as(containerd, "alice", cluster.registry.push_image("private", image))
    pull_as(containerd, "bob", cluster.registry.push_image("bob", image))
    restart_node_and_reconnect(cluster.rack, containerd)
    pod = containerd.run_pod(namespace)
    assert list_refetched_repositories(cluster, containerd, pod, image_id, expected) == {repository}


@pytest.mark.deadline
def test_cancelled_load_uses_no_other_tenants_credentials(cluster, tmp_path):
    base_image, expected = build_data_image(1, 12_000_000)
    image = build_image([*base_image.layers, {"public": random.Random(2).randbytes(2_000_000)}])
    with Registry(tmp_path / "public") as registry, SlowProxy(registry.port, 50_000) as proxy, \
            ThreadPoolExecutor() as executor:
        cluster.start_rack(f'[registry.hosts."{proxy.host}"]', nodes=1, pool_size="32MiB")
        containerd = cluster.start_containerd(0)
        containerd.run_pod()
        pull_as(containerd, "alice", cluster.registry.push_image("private", base_image))
        registry.push_image("app", image)
        pull = executor.submit(containerd.pull_image, f"{proxy.host}/app:latest")
        wait_until(lambda: proxy.list_request_times(image.layers[-1].digest))
        # This garbage collection waits for Prepare, so the node cancels the load.
        containerd.remove_pods()
        containerd.run_ctr("leases", "create", "--id", "unused")
        containerd.run_ctr("leases", "delete", "--sync", "unused")
        proxy.bytes_per_second = 1e9
        image_id, pod = pull.result(), containerd.run_pod()
        assert list_refetched_repositories(cluster, containerd, pod, image_id, expected) == set()


def test_start_that_waits_for_its_authorisation_blocks_no_other_pod(cluster, tmp_path):
    with Registry(tmp_path / "public") as registry, SlowProxy(registry.port, 50_000) as proxy, \
            ThreadPoolExecutor() as executor:
        cluster.start_rack(f'[registry.hosts."{proxy.host}"]', nodes=1, pool_size="32MiB")
        containerd = cluster.start_containerd(0)
        pod, (image, expected) = containerd.run_pod("team-bob"), build_data_image(1, 12_000_000)
        alice_id = pull_as(containerd, "alice", cluster.registry.push_image("private", image))
        registry.push_image("app", build_image(image.layers, {"Cmd": SLEEP}))
        image_id = containerd.pull_image(f"{proxy.host}/app:latest")
        start = executor.submit(containerd.start_container, pod, image_id, SLEEP)
        wait_until(lambda: proxy.list_request_times(image.layers[0].digest))
        containerd.runtime.call_method("RemoveContainer", "Id",
                                       id=containerd.create_container(pod, alice_id, SLEEP))
        containerd.run_ctr("leases", "create", "--id", "unused")
        containerd.run_ctr("leases", "delete", "--sync", "unused")
        containerd.start_container(containerd.run_pod("team-alice"), alice_id, SLEEP)
        assert not start.done()
        proxy.bytes_per_second = 1e9
        container_id = start.result()
        fill_pool(cluster.rack)
        registry.reset_counters()
        assert containerd.execute_script(container_id, "sha256sum /data") == expected
        assert "app" in list_blob_repositories(registry)


def test_pull_that_bypasses_the_proxy_and_finds_its_snapshots_uses_its_repository(cluster, node):
    containerd, pod = node
    image, expected = build_data_image(1, 12_000_000)
    pull_as(containerd, "alice", cluster.registry.push_image("private", image))
    image_id = containerd.pull_image(cluster.registry.push_image("app", image))
    assert list_refetched_repositories(cluster, containerd, pod, image_id, expected) == {"app"}


def test_sandbox_uses_the_nodes_tenant_although_a_pod_pulled_its_layers_first(cluster):
    rack = cluster.start_rack(nodes=1, pool_size="32MiB")
    containerd = cluster.start_containerd(0)
    pull_as(containerd, "alice", cluster.registry.push_image("private", cluster.sandbox_contents))
    containerd.pull_image(cluster.sandbox_image)
    containerd.run_pod("team-bob")
    assert [lease.tenant for lease in list_leases(rack, "snapshot")] == ["default"]


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("namespace", ["team-alice", "default"])
def test_container_keeps_its_tenant_after_another_tenants_pull(cluster, version, namespace):
    cluster.start_rack(nodes=1, pool_size="32MiB")
    containerd = cluster.start_containerd(0, version=version)
    pod, (image, expected) = containerd.run_pod(namespace), build_data_image(1, 12_000_000)
    image_id = pull_as(containerd, "alice", cluster.registry.push_image("private", image),
                       namespace)
    bob_image = build_image(image.layers, {"Cmd": SLEEP})
    pull_as(containerd, "bob", cluster.registry.push_image("bob", bob_image))
    assert list_refetched_repositories(cluster, containerd, pod, image_id, expected) == {"private"}


def list_blob_repositories(registry):
    return {request.path.split("/")[2] for request in registry.list_requests()
            if "/blobs/" in request.path}


def test_container_keeps_its_tenant_if_containerd_selects_another_manifest(cluster):
    cluster.start_rack(nodes=1, pool_size="32MiB")
    containerd, registry = cluster.start_containerd(0, version="1.7"), cluster.registry
    pod, (image, expected) = containerd.run_pod("team-alice"), build_data_image(1, 12_000_000)
    bob_reference = registry.push_image("bob", image)
    pull_as(containerd, "bob", bob_reference)
    # containerd 1.7 selects the first entry, and the proxy has loaded the second.
    image.platform["os.features"] = ["feature"]
    index = build_index([image, build_image([{"file": b""}])])
    image_id = pull_as(containerd, "alice", registry.push_image("private", index))
    pull_as(containerd, "bob", bob_reference)
    assert "private" in list_refetched_repositories(cluster, containerd, pod, image_id, expected)


@pytest.mark.parametrize("pool_state", ["full", "unreachable"])
def test_container_keeps_its_tenant_without_pool_capacity(cluster, node, pool_state):
    containerd, rack, registry = node[0], cluster.rack, cluster.registry
    pod, (image, expected) = containerd.run_pod("team-alice"), build_data_image(1, 12_000_000)
    bob_reference = registry.push_image("bob", image)
    pull_as(containerd, "bob", bob_reference)
    if pool_state == "full":
        fill_pool(rack)
    else:
        rack.inject_fault("cut", 0)
        wait_until(lambda: rack.get_metrics()["rackpool_node_degraded"] == 1)
    image_id = pull_as(containerd, "alice", registry.push_image("private", image))
    pull_as(containerd, "bob", bob_reference)
    container_id = containerd.start_container(pod, image_id, SLEEP)
    registry.reset_counters()
    assert containerd.execute_script(container_id, "sha256sum /data") == expected
    assert "private" in list_blob_repositories(registry)


def test_image_volume_keeps_its_tenant_after_another_tenants_pull(cluster):
    rack, registry = cluster.start_rack(nodes=1, pool_size="32MiB"), cluster.registry
    containerd = cluster.start_containerd(0, version="2")
    pod, (image, expected) = containerd.run_pod("team-alice"), build_data_image(1, 12_000_000)
    volume_id = pull_as(containerd, "alice", registry.push_image("private", image))
    pull_as(containerd, "bob", registry.push_image("bob", image))
    image_id = containerd.pull_image(registry.push_image("app", build_image([BASE_LAYER])), True,
                                     "team-alice")
    container_id = containerd.start_container(pod, image_id, SLEEP, mounts=[
        {"container_path": "/volume", "readonly": True, "image": {"image": volume_id}}])
    fill_pool(rack)
    cluster.permissions["bob"].clear()
    # The restart drops the cached tokens, as their expiry would.
    restart_node_and_reconnect(rack, containerd)
    assert containerd.execute_script(container_id, "sha256sum /volume/data")[:64] == expected[:64]
    assert {lease.tenant for lease in list_leases(rack, "snapshot")} == {"default", "team-alice"}


def test_container_keeps_its_tenant_across_a_restart(cluster, node):
    containerd, (image, expected) = node[0], build_data_image(1, 12_000_000)
    image_id = pull_as(containerd, "alice", cluster.registry.push_image("private", image))
    pull_as(containerd, "bob", cluster.registry.push_image("bob", image))
    container_id = containerd.start_container(containerd.run_pod("team-alice"), image_id, SLEEP)
    restart_node_and_reconnect(cluster.rack, containerd)
    fill_pool(cluster.rack)
    cluster.registry.reset_counters()
    assert containerd.execute_script(container_id, "sha256sum /data") == expected
    assert {request.path.split("/")[2] for request in cluster.registry.list_requests()
            if "/blobs/" in request.path} == {"private"}


def test_sandbox_keeps_the_nodes_tenant_after_a_pods_pull_of_its_image(cluster, node):
    containerd, rack = node[0], cluster.rack
    pull_as(containerd, "bob", cluster.sandbox_image)
    containerd.run_pod("team-bob")
    assert [lease.tenant for lease in list_leases(rack, "snapshot")] == ["default"]


def test_pool_layers_under_a_local_layer_use_the_pods_tenant(cluster, node):
    containerd, rack = node[0], cluster.rack
    pod = containerd.run_pod("team-bob")
    data = random.Random(1).randbytes(12_000_000)
    shared_layers = [BASE_LAYER, build_layer({"data": data})]
    alice_reference, bob_reference = (
        cluster.registry.push_image(name, build_image([*shared_layers, {"name": name.encode()}]))
        for name in ("private", "bob"))
    pull_as(containerd, "alice", alice_reference)
    rack.inject_fault("cut", 0)
    wait_until(lambda: rack.get_metrics()["rackpool_node_degraded"] == 1)
    pull_as(containerd, "bob", bob_reference)
    assert get_fallback_count(rack, "pool_unavailable") == 1
    rack.inject_fault("heal", 0)
    restart_node_and_reconnect(rack, containerd)
    image_id = pull_as(containerd, "bob", bob_reference)
    expected = f"{hashlib.sha256(data).hexdigest()}  /data\n"
    assert list_refetched_repositories(cluster, containerd, pod, image_id, expected) == {"bob"}


def test_public_image_is_refetched_after_a_pods_password_is_revoked(cluster, node, monkeypatch):
    containerd, pod = node
    image, expected = build_data_image(1, 12_000_000)
    reference = cluster.registry.push_image("app", image)
    containerd.pull_image(reference)
    cluster.permissions["bob"].append("app")
    pull_as(containerd, "bob", reference, "default")
    monkeypatch.setitem(cluster.registry.users, "bob", "rotated")
    restart_node_and_reconnect(cluster.rack, containerd)
    assert list_refetched_repositories(cluster, containerd, pod, reference, expected) == {"app"}


def test_pod_does_not_replace_the_nodes_credentials_for_a_private_image(cluster, node):
    containerd, pod = node
    image, expected = build_data_image(1, 12_000_000)
    reference = cluster.registry.push_image("private", image)
    containerd.pull_image(reference, True, username="alice", password=USERS["alice"])
    cluster.permissions["bob"].append("private")
    pull_as(containerd, "bob", reference, "default")
    cluster.permissions["bob"].remove("private")
    restart_node_and_reconnect(cluster.rack, containerd)
    container_id = containerd.start_container(pod, reference, SLEEP)
    fill_pool(cluster.rack)
    assert containerd.execute_script(container_id, "sha256sum /data") == expected


def test_pod_does_not_replace_the_auth_file_of_a_pull_that_bypassed_the_proxy(cluster):
    auth_file = cluster.registry.write_auth_file("alice")
    cluster.start_rack(f'auth_file = "{auth_file}"', nodes=1, pool_size="32MiB")
    containerd = cluster.start_containerd(0)
    pod, (image, expected) = containerd.run_pod(), build_data_image(1, 12_000_000)
    reference = cluster.registry.push_image("private", image)
    containerd.pull_image(reference, username="alice", password=USERS["alice"])
    cluster.permissions["bob"].append("private")
    pull_as(containerd, "bob", reference, "default")
    cluster.permissions["bob"].remove("private")
    cluster.registry.users["alice"] = "rotated"
    cluster.registry.write_auth_file("alice").replace(auth_file)
    restart_node_and_reconnect(cluster.rack, containerd)
    assert list_refetched_repositories(cluster, containerd, pod, reference, expected) == {"private"}


def test_pod_secret_leaves_the_credentials_of_a_mirror(cluster, tmp_path):
    registry, image = cluster.registry, build_image([{"file": b"text"}])
    with Registry(tmp_path / "mirror", {"node": "password"}) as mirror:
        cluster.start_rack(f'auth_file = "{mirror.write_auth_file("node")}"\n'
                           f'[registry.hosts."{registry.host}"]\nmirrors = ["{mirror.host}"]\n'
                           "fall_back_to_registry = false\n", nodes=1)
        mirror.push_image("bob", image)
        containerd = cluster.start_containerd(0)
        assert pull_as(containerd, "bob", registry.push_image("bob", image))
