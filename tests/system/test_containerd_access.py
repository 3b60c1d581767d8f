"""A pod gets only images that its namespace may pull, although it names them without a pull."""

import socket

import grpc
import pytest

from containerd_driver import VERSIONS, Containerd
from containerd_fixtures import (  # noqa: F401
    BASE_LAYER, SLEEP, USERS, build_data_image, expect_rpc_error, fill_pool, get_fallback_count,
    pull_as, restart_node_and_reconnect, start_cluster)
from image_builder import build_image, build_index, build_layer
from node_records import list_image_records, remove_config_digests
from rack_driver import needs_root, wait_until

pytestmark = needs_root
for_each_version = pytest.mark.parametrize("version", VERSIONS)

HASH_DATA = ["sha256sum", "/data"]


def expect_refusal(containerd, pod, image, **config):
    message = expect_rpc_error(None, containerd.start_container, pod, image, SLEEP, **config)
    assert f"tenant {pod.config['metadata']['namespace']} is not authorised" in message
    return message


def list_volume_mounts(image_id):
    return [{"container_path": "/volume", "readonly": True, "image": {"image": image_id}}]


@for_each_version
@pytest.mark.parametrize("is_pooled", [True, False])
def test_container_without_a_pull_gets_no_image_of_another_tenant(cluster, version, is_pooled):
    rack = cluster.start_rack(nodes=1, pool_size="32MiB")
    containerd = cluster.start_containerd(0, version=version)
    pods = {user: containerd.run_pod(f"team-{user}") for user in USERS}
    if not is_pooled:
        fill_pool(rack)
    image, expected = build_data_image(1, 12_000_000)
    reference = cluster.registry.push_image("private:v1", image)
    image_id = pull_as(containerd, "alice", reference)
    assert get_fallback_count(rack, "pool_full") == (0 if is_pooled else 2)
    for name in (image_id, image_id[7:19], reference):
        assert "private" not in expect_refusal(containerd, pods["bob"], name)
    expect_refusal(containerd, containerd.run_pod("default"), image_id)
    assert rack.get_metrics()["rackpool_snapshotter_refused_mounts_total"] == 4

    restart_node_and_reconnect(rack, containerd)
    expect_refusal(containerd, pods["bob"], image_id)
    assert containerd.run_container(pods["alice"], image_id, HASH_DATA) == expected


@for_each_version
def test_shared_layers_grant_neither_a_further_layer_nor_a_configuration(cluster, version):
    cluster.start_rack(nodes=1)
    containerd, registry = cluster.start_containerd(0, version=version), cluster.registry
    pod, (image, expected) = containerd.run_pod("team-bob"), build_data_image(1)
    bob_id = pull_as(containerd, "bob", registry.push_image("bob", image))
    for private_image in (build_image([*image.layers, {"secret": b"text"}]),
                          build_image(image.layers, {"Env": ["SECRET=text"]}),
                          build_image(image.layers[:1], {"Env": ["SECRET=text"]})):
        expect_refusal(containerd, pod,
                       pull_as(containerd, "alice", registry.push_image("private", private_image)))
    assert containerd.run_container(pod, bob_id, HASH_DATA) == expected


@for_each_version
def test_public_image_starts_in_any_namespace_without_a_pull(cluster, version):
    cluster.start_rack(nodes=1)
    containerd, registry = cluster.start_containerd(0, version=version), cluster.registry
    image, expected = build_data_image(1)
    # CRI sorts the private name first.
    cluster.permissions["alice"].append("alice")
    pull_as(containerd, "alice", registry.push_image("alice", image))
    image_id = containerd.pull_image(registry.push_image("app", build_index([image])), True, "team")
    pod = containerd.run_pod("team-bob")
    registry.reset_counters()
    assert containerd.run_container(pod, image_id, HASH_DATA) == expected
    assert cluster.count_layer_bytes(image) < 100
    registry.stop_server()
    assert containerd.run_container(pod, image_id, HASH_DATA) == expected


def test_private_image_needs_each_namespaces_pull_or_the_auth_file(cluster):
    auth_file = cluster.registry.write_auth_file("bob")
    cluster.start_rack(f'auth_file = "{auth_file}"', nodes=1)
    containerd, registry = cluster.start_containerd(0), cluster.registry
    pod, (image, expected) = containerd.run_pod("team-carol"), build_data_image(1)
    reference = registry.push_image("private", image)
    image_id = pull_as(containerd, "alice", reference)
    expect_refusal(containerd, pod, image_id)
    pull_as(containerd, "alice", reference, "team-carol")
    assert containerd.run_container(pod, image_id, HASH_DATA) == expected
    image, expected = build_data_image(2)
    image_id = pull_as(containerd, "bob", registry.push_image("bob", image))
    assert containerd.run_container(pod, image_id, HASH_DATA) == expected


@for_each_version
def test_forged_image_that_bypasses_the_proxy_gets_no_layer(cluster, version):
    cluster.start_rack(nodes=1)
    containerd, registry = cluster.start_containerd(0, version=version), cluster.registry
    private_image, _ = build_data_image(1)
    pull_as(containerd, "alice", registry.push_image("private", private_image))
    forged_layer = build_layer({"data": b"own"})
    forged_layer.diff_id = private_image.layers[1].diff_id
    pod = containerd.run_pod("team-bob")
    # containerd downloads no layer whose snapshot it has.
    for layers in ([BASE_LAYER, forged_layer], [BASE_LAYER, forged_layer, {"top": b""}]):
        reference = registry.push_image("app", build_image(layers, {"Env": ["A=1"]}))
        expect_refusal(containerd, pod, containerd.pull_image(reference))


@pytest.mark.parametrize("is_pooled", [True, False])
def test_image_volume_needs_an_authorisation(cluster, is_pooled):
    rack, registry = cluster.start_rack(nodes=1, pool_size="32MiB"), cluster.registry
    containerd = cluster.start_containerd(0, version="2")
    pods = {user: containerd.run_pod(f"team-{user}") for user in USERS}
    image_id = containerd.pull_image(registry.push_image("app", build_image([BASE_LAYER])), True)
    if not is_pooled:
        fill_pool(rack)
    for seed, (repository, user) in enumerate([("private", "alice"), ("other", "bob")]):
        image, expected = build_data_image(seed, 12_000_000)
        cluster.permissions["alice"].append(repository)
        mounts = list_volume_mounts(
            pull_as(containerd, "alice", registry.push_image(repository, build_index([image]))))
        if repository == "private":
            expect_refusal(containerd, pods["bob"], image_id, mounts=mounts)
        assert containerd.run_container(pods[user], image_id, ["sha256sum", "/volume/data"],
                                        mounts=mounts)[:64] == expected[:64]
    assert get_fallback_count(rack, "pool_full") == (0 if is_pooled else 2)


@for_each_version
def test_migrated_authorisation_grants_only_its_image_to_its_tenant(cluster, version):
    rack, registry = cluster.start_rack(nodes=1), cluster.registry
    containerd = cluster.start_containerd(0, version=version)
    pods = {user: containerd.run_pod(f"team-{user}") for user in USERS}
    image, expected = build_data_image(1)
    # The images differ only in their configuration, whose digest a migrated record lacks.
    bob_id = pull_as(containerd, "bob", registry.push_image("bob", build_index([image])))
    alice_id = pull_as(containerd, "alice", registry.push_image(
        "private", build_image(image.layers, {"Env": ["SECRET=text"]})))
    rack.inject_fault("kill", 0)
    remove_config_digests(rack)
    restart_node_and_reconnect(rack, containerd)
    expect_refusal(containerd, pods["bob"], alice_id)
    expect_refusal(containerd, pods["alice"], bob_id)
    assert containerd.run_container(pods["bob"], bob_id, HASH_DATA) == expected
    assert containerd.run_container(pods["alice"], alice_id, HASH_DATA) == expected


def test_without_tenant_from_namespace_every_pod_gets_every_image(cluster):
    cluster.start_rack("tenant_from_namespace = false", nodes=1)
    containerd = cluster.start_containerd(0)
    image, expected = build_data_image(1)
    image_id = containerd.pull_image(cluster.registry.push_image("private", image),
                                     username="alice", password=USERS["alice"])
    assert containerd.run_container(containerd.run_pod("team-bob"), image_id, HASH_DATA) == expected


@pytest.mark.parametrize("has_other_containerd", [False, True])
def test_wrong_containerd_socket_refuses_every_pod(cluster, has_other_containerd):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    # The test's channels are connected already, and the node's is not.
    containerd.runtime.call_method("ListPodSandbox", "Empty", "IdList")
    containerd.socket_path.unlink()
    if has_other_containerd:
        cluster.containerds.append(Containerd(cluster.directory / "other", cluster.sandbox_image))
        containerd.socket_path.symlink_to(cluster.containerds[-1].socket_path)
    assert "snapshotter.containerd_socket" in expect_rpc_error(None, containerd.run_pod)


def test_namespace_reaches_no_loopback_registry_without_a_table(cluster):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        for host in ("127.0.0.1", "localhost", "LocalHost", "127.1", "0x7f.1", "2130706433"):
            assert "[registry.hosts." in expect_rpc_error(
                grpc.StatusCode.PERMISSION_DENIED, containerd.pull_image, f"{host}:{port}/app",
                True, "team")
        listener.setblocking(False)
        with pytest.raises(BlockingIOError):
            listener.accept()
    # The table of the cluster's registry has its address, and the operator's pulls need none.
    name = cluster.registry.push_image("app", build_image([BASE_LAYER]))
    reference = name.replace("127.0.0.1", "localhost")
    expect_rpc_error(grpc.StatusCode.PERMISSION_DENIED, containerd.pull_image, reference, True,
                     "team")
    expect_refusal(containerd, containerd.run_pod("team"), containerd.pull_image(reference, True))
    wait_until(lambda: {record.tenant for record in list_image_records(rack)} == {"default"})
