"""A container refetches its layers with the credentials of its own tenant."""

import hashlib
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from containerd_driver import VERSIONS
from containerd_fixtures import (  # noqa: F401
    BASE_LAYER, SLEEP, USERS, build_data_image, fill_pool, get_fallback_count,
    restart_node_and_reconnect, start_cluster)
from image_builder import build_image, build_index, build_layer
from rack_driver import needs_root, wait_until
from registry_fixtures import Registry
from registry_fixtures import encode_auth
from slow_proxy import SlowProxy

pytestmark = needs_root


def pull_as(containerd, user, reference, namespace=None):
    return containerd.pull_image(reference, True, namespace or f"team-{user}", username=user,
                                 password=USERS[user])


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


@pytest.mark.parametrize("earlier_start_count, repository", [(0, "private"), (1, "app")])
def test_only_the_start_after_a_pull_uses_that_tenant(cluster, node, earlier_start_count,
                                                      repository):
    containerd, pod = node
    image, expected = build_data_image(1, 12_000_000)
    containerd.pull_image(cluster.registry.push_image("app", image))
    image_id = pull_as(containerd, "alice", cluster.registry.push_image("private", image))
    for _ in range(earlier_start_count):
        containerd.create_container(pod, image_id, SLEEP)
    assert list_refetched_repositories(cluster, containerd, pod, image_id, expected) == {repository}


@pytest.mark.deadline
def test_cancelled_load_uses_no_other_tenants_credentials(cluster, node, tmp_path):
    containerd = node[0]
    base_image, expected = build_data_image(1, 12_000_000)
    pull_as(containerd, "alice", cluster.registry.push_image("private", base_image))
    image = build_image([*base_image.layers, {"public": random.Random(2).randbytes(2_000_000)}])
    with Registry(tmp_path / "public") as registry, SlowProxy(registry.port, 50_000) as proxy, \
            ThreadPoolExecutor() as executor:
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


def test_start_waits_for_the_background_pull_and_blocks_no_other_pod(cluster, node, tmp_path):
    containerd, pod = node
    base_image, expected = build_data_image(1, 12_000_000)
    alice_id = pull_as(containerd, "alice", cluster.registry.push_image("private", base_image))
    image = build_image([*base_image.layers, {"first": b""}, {"second": b""}])

    def collect_garbage():
        containerd.runtime.call_method("RemoveContainer", "Id",
                                       id=containerd.create_container(pod, alice_id, SLEEP))
        containerd.run_ctr("leases", "create", "--id", "unused")
        containerd.run_ctr("leases", "delete", "--sync", "unused")

    with Registry(tmp_path / "public") as registry, SlowProxy(registry.port, 50_000) as proxy, \
            ThreadPoolExecutor() as executor:
        registry.push_image("app", image)
        pull = executor.submit(containerd.pull_image, f"{proxy.host}/app:latest")
        wait_until(lambda: proxy.list_request_times(base_image.layers[-1].digest))
        collect_garbage()
        start = executor.submit(containerd.start_container, pod, pull.result(), SLEEP)
        with pytest.raises(TimeoutError):
            start.result(timeout=1)
        collect_garbage()
        containerd.start_container(containerd.run_pod("team-alice"), alice_id, SLEEP)
        assert not start.done()
        proxy.bytes_per_second = 1e9
        container_id = start.result()
        fill_pool(cluster.rack)
        registry.reset_counters()
        assert containerd.execute_script(container_id, "sha256sum /data") == expected
        assert "app" in list_blob_repositories(registry)


@pytest.mark.xfail(reason="containerd reports no pull that finds its snapshots present",
                   raises=AssertionError, strict=True)
def test_pull_that_bypasses_the_proxy_takes_over_a_tenants_snapshot(cluster, node):
    containerd, pod = node
    image, expected = build_data_image(1, 12_000_000)
    pull_as(containerd, "alice", cluster.registry.push_image("private", image))
    image_id = containerd.pull_image(cluster.registry.push_image("app", image))
    assert list_refetched_repositories(cluster, containerd, pod, image_id, expected) == {"app"}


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
    registry.reset_counters()
    assert containerd.execute_script(container_id, "sha256sum /volume/data")[:64] == expected[:64]
    assert "private" in list_blob_repositories(registry)


def test_container_with_a_corrected_tenant_survives_a_restart(cluster, node):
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


def test_container_uses_its_tenant_after_another_start_has_used_the_override(cluster, node):
    (containerd, other_pod), (image, expected) = node, build_data_image(1, 12_000_000)
    containerd.pull_image(cluster.registry.push_image("app", image))
    image_id = pull_as(containerd, "bob", cluster.registry.push_image("bob", image))
    containerd.create_container(other_pod, image_id, SLEEP)
    pod = containerd.run_pod("team-bob")
    assert list_refetched_repositories(cluster, containerd, pod, image_id, expected) == {"bob"}


def test_sandbox_keeps_the_nodes_tenant_after_a_pods_pull_of_its_image(cluster, node):
    containerd, rack = node[0], cluster.rack
    pull_as(containerd, "bob", cluster.sandbox_image)
    containerd.run_pod("team-bob")
    keys = [path.with_name("key").read_bytes()
            for path in rack.directory.glob("nodes/0/*/trees/*/snapshotter")]
    assert len(keys) == 1 and b"team-bob" not in keys[0]


def test_pool_layers_under_a_local_layer_use_the_pods_tenant(cluster, node):
    (containerd, pod), rack = node, cluster.rack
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


def test_namespace_takes_over_an_image_of_a_pod_of_the_default_namespace(cluster, node):
    containerd, pod = node
    image, expected = build_data_image(1, 12_000_000)
    pull_as(containerd, "alice", cluster.registry.push_image("private", image), "default")
    image_id = pull_as(containerd, "bob", cluster.registry.push_image("bob", image))
    restart_node_and_reconnect(cluster.rack, containerd)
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


@pytest.mark.xfail(reason="a snapshot of a pull without a pod is overridden in memory, for 10 s",
                   raises=AssertionError, strict=True)
def test_late_container_of_an_image_pulled_without_a_pod_uses_its_tenant(cluster, node):
    containerd, pod = node
    image, expected = build_data_image(1, 12_000_000)
    containerd.pull_image(cluster.registry.push_image("app", image))
    image_id = pull_as(containerd, "bob", cluster.registry.push_image("bob", image))
    restart_node_and_reconnect(cluster.rack, containerd)
    assert list_refetched_repositories(cluster, containerd, pod, image_id, expected) == {"bob"}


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


def test_removed_image_with_a_shared_base_layer_leaves_no_pull_secret(cluster):
    rack = cluster.start_rack('[images]\nidle_timeout = "1s"\n', nodes=1)
    containerd = cluster.start_containerd(0)
    image_ids = {
        user: pull_as(containerd, user, cluster.registry.push_image(
            repository, build_data_image(user, 1000)[0]))
        for user, repository in [("alice", "private"), ("bob", "bob")]}

    def is_secret_stored():
        for path in rack.directory.glob("nodes/0/images/records/*"):
            with suppress(FileNotFoundError):
                if encode_auth("alice", USERS["alice"]).encode() in path.read_bytes():
                    return True
        return False

    assert is_secret_stored()
    containerd.remove_image(image_ids["alice"])
    wait_until(lambda: not is_secret_stored(), timeout_s=4)


@pytest.mark.deadline
@pytest.mark.parametrize("version", VERSIONS)
def test_removed_image_that_another_image_extends_leaves_no_record(cluster, version):
    rack = cluster.start_rack('[images]\nidle_timeout = "1s"\n', nodes=1)
    containerd, registry = cluster.start_containerd(0, version=version), cluster.registry
    reference = registry.push_image("private", build_image([BASE_LAYER]))
    image_id = pull_as(containerd, "alice", reference)
    [record] = rack.directory.glob("nodes/0/images/records/*")
    extension = registry.push_image("bob", build_data_image(1, 1000)[0])
    pull_as(containerd, "bob", extension)
    containerd.remove_image(
        pull_as(containerd, "bob", registry.push_image("bob:other", build_image([{"file": b""}]))))
    assert reference in rack.run_command("images", node=0, tenant="team-alice").stdout.decode()
    containerd.remove_image(image_id)
    wait_until(lambda: not record.exists(), timeout_s=4)
    container_id = containerd.start_container(containerd.run_pod(), extension, SLEEP)
    assert "/data" in containerd.execute_script(container_id, "sha256sum /data")


def test_pod_secret_leaves_the_credentials_of_a_mirror(cluster, tmp_path):
    registry, image = cluster.registry, build_image([{"file": b"text"}])
    with Registry(tmp_path / "mirror", {"node": "password"}) as mirror:
        cluster.start_rack(f'auth_file = "{mirror.write_auth_file("node")}"\n'
                           f'[registry.hosts."{registry.host}"]\nmirrors = ["{mirror.host}"]\n'
                           "fall_back_to_registry = false\n", nodes=1)
        mirror.push_image("bob", image)
        containerd = cluster.start_containerd(0)
        assert pull_as(containerd, "bob", registry.push_image("bob", image))
