"""An image's authorisation and its pull secret are deleted once containerd has removed it."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from container_fixtures import requires_containers
from containerd_driver import VERSIONS
from containerd_fixtures import (  # noqa: F401
    BASE_LAYER, SLEEP, USERS, build_data_image, expect_rpc_error, fill_pool, pull_as,
    restart_node_and_reconnect, start_cluster)
from image_builder import build_image
from node_records import list_image_records, list_leases, read_database_bytes
from rack_driver import wait_until
from registry_fixtures import Registry, encode_auth
from slow_proxy import SlowProxy

pytestmark = requires_containers

# It is also the interval of the comparison with containerd.
SETTINGS = '[images]\nidle_timeout = "1s"\n'


def is_secret_stored(rack, user):
    return encode_auth(user, USERS[user]).encode() in read_database_bytes(rack)


def wait_for_deletion(rack, user, timeout_s=4):
    wait_until(lambda: f"team-{user}" not in {record.tenant for record in list_image_records(rack)}
               and not is_secret_stored(rack, user), timeout_s)


@pytest.mark.deadline
@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("uses_proxy", [True, False])
def test_removed_image_that_another_image_extends_leaves_no_record(cluster, version, uses_proxy):
    rack = cluster.start_rack(SETTINGS, nodes=1)
    containerd, registry = cluster.start_containerd(0, version=version), cluster.registry
    image = build_image([BASE_LAYER])
    reference = registry.push_image("private:v1", image)
    image_id = pull_as(containerd, "alice", reference)
    extension, expected = build_data_image(1, 1000)
    bob_id = pull_as(containerd, "bob", registry.push_image("bob", extension))
    other_reference = registry.push_image("bob:other", build_image([{"file": b""}]))
    containerd.remove_image(pull_as(containerd, "bob", other_reference))
    wait_until(lambda: len(list_image_records(rack)) == 2)
    assert is_secret_stored(rack, "alice")
    if uses_proxy:
        containerd.remove_image(image_id)
    else:
        containerd.run_ctr("images", "rm", "--sync", reference, image_id,
                           f"{registry.host}/private@{image.digest}")
    wait_for_deletion(rack, "alice")
    assert containerd.run_container(containerd.run_pod("team-bob"), bob_id,
                                    ["sha256sum", "/data"]) == expected


@pytest.mark.deadline
@pytest.mark.parametrize("other_image", [
    build_data_image(1, 1000)[0], build_image([BASE_LAYER], {"Env": ["A=1"]}), build_image([]),
    # containerd escapes each "<" as six bytes, so a verbose ImageStatus would exceed 16 MiB.
    build_image([{"file": b"1"}], {"Env": ["A=" + "<" * 3_000_000]}),
], ids=["shared base", "same layers", "no layers", "large configuration"])
def test_removed_image_leaves_no_record_beside_another_image(cluster, other_image):
    rack = cluster.start_rack(SETTINGS, nodes=1)
    containerd, registry = cluster.start_containerd(0, version="2"), cluster.registry
    pull_as(containerd, "bob", registry.push_image("bob", other_image))
    reference = registry.push_image("private", build_image([BASE_LAYER]))
    containerd.remove_image(pull_as(containerd, "alice", reference))
    wait_for_deletion(rack, "alice", timeout_s=3)
    assert [record.tenant for record in list_image_records(rack)] == ["team-bob"]


def test_slow_pull_that_bypassed_the_proxy_keeps_no_other_pull_secret(cluster, tmp_path):
    rack = cluster.start_rack(SETTINGS, nodes=1, cache_mode="fast")
    containerd = cluster.start_containerd(0, version="1.7")
    containerd.run_pod()
    base_image = build_data_image(1, 12_000_000)[0]
    pull_as(containerd, "alice", cluster.registry.push_image("private", base_image))
    bob_reference = cluster.registry.push_image("bob", build_image([{"bob": b""}]))
    with Registry(tmp_path / "public") as registry, SlowProxy(registry.port, 50_000) as proxy, \
            ThreadPoolExecutor() as executor:
        registry.push_image("app", build_image([*base_image.layers, {"file": b""}]))
        pull = executor.submit(containerd.pull_image, f"{proxy.host}/app:latest")
        wait_until(lambda: proxy.list_request_times(base_image.layers[-1].digest))
        containerd.remove_pods()
        containerd.run_ctr("leases", "create", "--id", "unused")
        containerd.run_ctr("leases", "delete", "--sync", "unused")
        containerd.remove_image(pull.result())
        containerd.remove_image(pull_as(containerd, "bob", bob_reference, "default"))
        wait_until(lambda: not is_secret_stored(rack, "bob"), 8)


def test_failed_pull_leaves_no_record_while_containerd_is_down(cluster):
    rack = cluster.start_rack(SETTINGS, nodes=1)
    containerd, registry = cluster.start_containerd(0), cluster.registry
    pull_as(containerd, "bob", registry.push_image("bob", build_image([{"bob": b""}])))
    containerd.stop_process()
    try:
        expect_rpc_error(None, pull_as, containerd, "alice",
                         registry.push_image("private", build_image([BASE_LAYER])))
        wait_for_deletion(rack, "alice", timeout_s=30)
        assert is_secret_stored(rack, "bob")
    finally:
        containerd.start_process()


def test_removed_image_stays_a_source_until_its_layers_have_no_user(cluster):
    rack = cluster.start_rack(SETTINGS, nodes=1, pool_size="32MiB")
    containerd, registry = cluster.start_containerd(0), cluster.registry
    pod, (image, expected) = containerd.run_pod("team-alice"), build_data_image(1, 12_000_000)
    image_id = pull_as(containerd, "alice", registry.push_image("private", image))
    container_id = containerd.create_container(pod, image_id, SLEEP)
    containerd.remove_image(image_id)
    # Its deletion shows that a comparison has followed the removal.
    containerd.remove_image(pull_as(containerd, "bob", registry.push_image("bob", build_image([]))))
    wait_for_deletion(rack, "bob", timeout_s=30)
    fill_pool(rack)
    containerd.runtime.call_method("StartContainer", "Id", id=container_id)
    assert containerd.execute_script(container_id, "sha256sum /data") == expected
    containerd.remove_pods_and_images()
    wait_for_deletion(rack, "alice", timeout_s=30)


def test_removed_image_that_another_tenant_pulls_again_grants_no_new_container(cluster):
    rack = cluster.start_rack(SETTINGS, nodes=1)
    containerd, registry = cluster.start_containerd(0), cluster.registry
    cluster.permissions["bob"].append("private")
    pod, (image, expected) = containerd.run_pod("team-alice"), build_data_image(1, 1000)
    reference = registry.push_image("private", image)
    image_id = pull_as(containerd, "alice", reference)
    container_id = containerd.create_container(pod, image_id, SLEEP)

    def remove_image():
        containerd.remove_image(image_id)
        wait_until(lambda: any(lease.tenant == "team-alice" and lease.holder_data == "removed"
                               for lease in list_leases(rack, "snapshotter")))

    remove_image()
    pull_as(containerd, "alice", reference)
    assert containerd.run_container(pod, image_id, ["sha256sum", "/data"]) == expected
    remove_image()
    pull_as(containerd, "bob", reference)
    assert "not authorised" in expect_rpc_error(None, containerd.start_container, pod, image_id,
                                                SLEEP)
    containerd.runtime.call_method("StartContainer", "Id", id=container_id)
    assert containerd.execute_script(container_id, "sha256sum /data") == expected
    containerd.remove_pods()
    wait_for_deletion(rack, "alice", timeout_s=30)
    assert is_secret_stored(rack, "bob")


@pytest.mark.parametrize("uses_proxy", [False, True], ids=["without proxy", "after a restart"])
def test_removed_image_grants_no_new_container_that_gets_its_tree(cluster, uses_proxy):
    """containerd's first Mounts call names no container, and gets the latest holder's tree."""
    rack = cluster.start_rack(SETTINGS, nodes=1)
    containerd, registry = cluster.start_containerd(0, version="2"), cluster.registry
    cluster.permissions["bob"].append("private")
    reference = registry.push_image("private", build_data_image(1, 1000)[0])
    for user in ["bob", "alice"] if uses_proxy else ["alice"]:
        pod = containerd.run_pod(f"team-{user}")
        image_id = pull_as(containerd, user, reference)
        containerd.start_container(pod, image_id, SLEEP)
    containerd.remove_image(image_id)
    wait_until(lambda: any(lease.tenant == "team-alice" and lease.holder_data == "removed"
                           for lease in list_leases(rack, "snapshotter")))
    containerd.pull_image(reference, uses_proxy, "team-bob", username="bob", password=USERS["bob"])
    if uses_proxy:
        restart_node_and_reconnect(rack, containerd)
    assert "not authorised" in expect_rpc_error(None, containerd.start_container, pod, image_id,
                                                SLEEP)


@pytest.mark.parametrize("version, restarts_node, uses_proxy", [
    ("1.6", False, True), ("2", True, True), ("1.7", True, False)])
def test_removal_ends_access_although_another_tenant_pulls_before_the_next_comparison(
        cluster, version, restarts_node, uses_proxy):
    rack = cluster.start_rack(nodes=1)
    containerd, registry = cluster.start_containerd(0, version=version), cluster.registry
    cluster.permissions["bob"].append("private")
    pod, (image, expected) = containerd.run_pod("team-alice"), build_data_image(1, 1000)
    reference = registry.push_image("private:v1", image)
    image_id = pull_as(containerd, "alice", reference)
    # It keeps the snapshots, whose removal would start a comparison.
    containerd.create_container(pod, image_id, SLEEP)
    containerd.run_ctr("images", "rm", "--sync", reference, image_id,
                       f"{registry.host}/private@{image.digest}")
    # CRI forgets each name when it handles the event of its removal.
    wait_until(lambda: len(
        containerd.images.call_method("ListImages", "Empty", "IdList").items) == 1)
    containerd.pull_image(reference, uses_proxy, "team-bob", username="bob", password=USERS["bob"])
    if restarts_node:
        restart_node_and_reconnect(rack, containerd)
    if not uses_proxy:
        pull_as(containerd, "bob", reference)
    assert "not authorised" in expect_rpc_error(None, containerd.start_container, pod, image_id,
                                                SLEEP)
    assert containerd.run_container(containerd.run_pod("team-bob"), image_id,
                                    ["sha256sum", "/data"]) == expected
    containerd.remove_pods()
    # A removal through the proxy starts a comparison.
    containerd.remove_image(pull_as(containerd, "bob", registry.push_image("bob", build_image([]))))
    wait_for_deletion(rack, "alice", timeout_s=30)
