"""Containers that start from a start index before their layers are verified."""

import gzip
import json
import signal
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor, wait

import grpc
import pytest

from container_fixtures import evict_pages, list_layer_mounts, start_shell
from containerd_driver import VERSIONS
from containerd_fixtures import (  # noqa: F401
    BASE_LAYER, SLEEP, USERS, expect_rpc_error, pull_as, restart_node_and_reconnect, start_cluster)
from image_builder import build_image, build_layer
from lazy_start_fixtures import (DATA_LAYER, HASH_OTHER, HASH_PACKED, OTHER_OUTPUT, PACKED_OUTPUT,
                                 IndexedImages, get_index_count)
from node_records import list_image_records, read_database_bytes
from rack_driver import needs_root, wait_until
from registry_fixtures import encode_auth
from start_index_fixtures import create_key_pair

pytestmark = needs_root
for_each_version = pytest.mark.parametrize("version", VERSIONS)
TIMEOUT_S = 120


@pytest.fixture(name="images")
def start_trusting_rack(cluster):
    images = IndexedImages(cluster)
    cluster.start_rack(images.settings, nodes=2)
    return images


def get_unverified_bytes(rack):
    return json.loads(rack.run_command("images", "--json", node=0).stdout)[0]["unverified_bytes"]


def list_volume_mounts(image_id):
    return [{"container_path": "/image", "readonly": True, "image": {"image": image_id}}]


def test_run_starts_without_the_layer_and_shows_the_fill(cluster, images):
    rack, reference = cluster.rack, images.push_image("app")
    images.hide_layer()
    for node in (0, 1):
        output = rack.run_command("run", reference, "--", *HASH_PACKED, node=node).stdout
        assert output.decode() == PACKED_OUTPUT
    assert get_unverified_bytes(rack) == 3_000_000
    assert b" filling " in rack.run_command("images", node=0).stdout
    metrics = rack.get_metrics()
    assert metrics["rackpool_image_fills"] == 1
    assert metrics["rackpool_image_fill_missing_bytes"] == 2_000_000
    layer_mounts = list_layer_mounts(rack)

    images.restore_layer()
    wait_until(lambda: get_index_count(rack, "confirmed") == 1, TIMEOUT_S)
    assert get_unverified_bytes(rack) == rack.get_metrics()["rackpool_image_fills"] == 0
    assert rack.run_command("run", reference, "--", *HASH_OTHER).stdout.decode() == OTHER_OUTPUT
    # The second start has found the first one's cache.
    assert list_layer_mounts(rack) == layer_mounts
    rack.run_command("remove", reference)
    wait_until(lambda: rack.get_metrics()["rackpool_mount_trees"] == 0)


def test_container_survives_kills_of_its_node_before_and_after_the_verification(cluster, images):
    rack, reference = cluster.rack, images.push_image("app")
    images.hide_layer()
    container = start_shell(rack, reference, f"read line; {' '.join(HASH_OTHER)}")
    rack.inject_fault("kill", 0)
    images.restore_layer()
    rack.inject_fault("restart", 0)
    wait_until(lambda: get_index_count(rack, "confirmed") == 1, TIMEOUT_S)
    rack.inject_fault("kill", 0)
    rack.inject_fault("restart", 0)
    assert container.communicate(b"\n", TIMEOUT_S)[0].decode() == OTHER_OUTPUT


def test_rejection_kills_only_the_containers_of_that_image_on_every_node(cluster, images):
    rack, reference = cluster.rack, images.push_forged_image("app")
    images.hide_layer()
    containers = [start_shell(rack, reference, "read line", node=node) for node in (0, 1)]
    other = start_shell(rack, reference.replace(":latest", ":base"), "read line; echo alive")
    images.restore_layer()
    for container in containers:
        assert container.wait(TIMEOUT_S) == 128 + signal.SIGKILL
        container.communicate()
    assert other.communicate(b"\n", TIMEOUT_S)[0] == b"alive\n"
    assert "is rejected" in rack.read_log(0)
    assert get_index_count(rack, "rejected") == 1

    # The next start loads the real layer.
    result = rack.run_command("run", reference, "--", *HASH_PACKED, check=False)
    assert result.returncode != 0 and "diffID mismatch" in result.stderr
    assert get_index_count(rack, "ignored") == 1


@for_each_version
def test_pod_starts_without_the_layer_and_keeps_running(cluster, images, version):
    rack, reference = cluster.rack, images.push_image("private")
    containerd = cluster.start_containerd(0, version=version)
    pod = containerd.run_pod("team-alice")
    images.hide_layer()
    image_id = pull_as(containerd, "alice", reference)
    assert containerd.run_container(pod, image_id, HASH_PACKED) == PACKED_OUTPUT
    container = containerd.start_container(pod, image_id, SLEEP)
    assert rack.get_metrics()["rackpool_image_fills"] == 1

    images.restore_layer()
    wait_until(lambda: get_index_count(rack, "confirmed") == 1, TIMEOUT_S)
    restart_node_and_reconnect(rack, containerd)
    assert containerd.execute_script(container, " ".join(HASH_OTHER)) == OTHER_OUTPUT
    assert containerd.run_container(pod, image_id, HASH_OTHER) == OTHER_OUTPUT
    message = expect_rpc_error(None, containerd.start_container, containerd.run_pod("team-bob"),
                               image_id, SLEEP)
    assert "not authorised" in message


def test_new_container_waits_for_the_verification_after_a_key_change(cluster, images):
    rack, reference = cluster.rack, images.push_image("private")
    containerd = cluster.start_containerd(0, version="2")
    pod = containerd.run_pod("team-alice")
    images.hide_layer()
    image_id = pull_as(containerd, "alice", reference)
    container = containerd.start_container(pod, image_id, SLEEP)
    # The node's own settings hold the PEM text, whose second line is the key.
    old_key = images.keys.public_file.read_text().splitlines()[1]
    new_key = create_key_pair(cluster.directory).public_file.read_text().splitlines()[1]
    settings_file = rack.directory / "nodes/0/settings.toml"
    settings_file.write_text(settings_file.read_text().replace(old_key, new_key))
    restart_node_and_reconnect(rack, containerd)
    with ThreadPoolExecutor(1) as executor:
        start = executor.submit(containerd.start_container, pod, image_id, SLEEP)
        has_started_early = bool(wait([start], timeout=2).done)
        images.restore_layer()
        assert not has_started_early
        for container_id in (start.result(), container):
            assert containerd.execute_script(container_id, " ".join(HASH_OTHER)) == OTHER_OUTPUT


def test_rejection_kills_the_pods_container_and_ends_its_authorisation(cluster, images):
    reference = images.push_forged_image("private")
    containerd = cluster.start_containerd(0, version="2")
    pod = containerd.run_pod("team-alice")
    images.hide_layer()
    image_id = pull_as(containerd, "alice", reference)
    container = containerd.start_container(pod, image_id, SLEEP)
    created = containerd.create_container(pod, image_id, SLEEP)
    images.restore_layer()
    wait_until(lambda: containerd.has_exited(container), TIMEOUT_S)
    expect_rpc_error(None, containerd.runtime.call_method, "StartContainer", "Id", id=created)
    expect_rpc_error(None, containerd.start_container, pod, image_id, SLEEP)


def test_claim_of_another_tenants_layers_gets_no_copy_of_their_volume(cluster, images):
    """containerd fills a VOLUME from a snapshot before it tells whose container that is."""
    reference = images.push_forged_image("bob", Volumes={"/volume": {}})
    containerd = cluster.start_containerd(0, version="2")
    pods = {user: containerd.run_pod(f"team-{user}") for user in ("alice", "bob")}
    alice_id = pull_as(containerd, "alice", cluster.registry.push_image(
        "private", build_image([BASE_LAYER, DATA_LAYER])))
    images.hide_layer()
    bob_id = pull_as(containerd, "bob", reference)
    container = containerd.create_container(pods["bob"], bob_id, HASH_OTHER)
    with ThreadPoolExecutor(1) as executor:
        start = executor.submit(expect_rpc_error, None, containerd.runtime.call_method,
                                "StartContainer", "Id", id=container)
        assert containerd.run_container(pods["alice"], alice_id, HASH_OTHER) == OTHER_OUTPUT
        images.restore_layer()
        assert "not authorised" in start.result()


def test_container_that_was_created_on_a_rejected_claim_does_not_start(cluster, images):
    """Its user and its volumes have come from Bob's tree, although Alice's layers are verified."""
    reference = images.push_forged_image("bob")
    containerd = cluster.start_containerd(0, version="2")
    pod = containerd.run_pod("team-alice")
    images.hide_layer()
    image_id = pull_as(containerd, "bob", reference)
    container = containerd.create_container(pod, image_id, SLEEP)
    # This blob has the same diffID, and the image the same id.
    own_layer = build_layer(gzip.decompress(DATA_LAYER.blob), "none")
    own_reference = cluster.registry.push_image("private", build_image([BASE_LAYER, own_layer]))
    assert pull_as(containerd, "alice", own_reference) == image_id
    with ThreadPoolExecutor(1) as executor:
        start = executor.submit(expect_rpc_error, None, containerd.runtime.call_method,
                                "StartContainer", "Id", id=container)
        assert containerd.run_container(pod, image_id, HASH_OTHER) == OTHER_OUTPUT
        images.restore_layer()
        assert "is rejected" in start.result()


def test_rejected_claim_leaves_the_real_image_usable_without_the_proxy(cluster, images):
    reference = images.push_forged_image("bob")
    containerd = cluster.start_containerd(0, version="2")
    images.hide_layer()
    pull_as(containerd, "bob", reference)
    images.restore_layer()
    wait_until(lambda: get_index_count(cluster.rack, "rejected") == 1, TIMEOUT_S)
    real_layer = build_layer(gzip.decompress(DATA_LAYER.blob), "none")
    real_reference = cluster.registry.push_image("app:v1", build_image([BASE_LAYER, real_layer]))
    containerd.pull_image(real_reference)
    assert containerd.run_ctr("run", "--rm", "--snapshotter", "rackpool", "--runc-root",
                              str(containerd.directory / "runc"), real_reference,
                              uuid.uuid4().hex[:16], *HASH_OTHER) == OTHER_OUTPUT


def restart_rack(cluster, images, containerd):
    """Returns once the node has deleted the records of the trees that `down` has ended."""
    containerd.stop_process()
    cluster.rack.run_command("down")
    cluster.start_rack(images.settings, nodes=2)
    containerd.start_process()
    containerd.run_ctr("snapshots", "--snapshotter", "rackpool", "list")
    wait_until(lambda: not any(b"start_index_digest" in row.record
                               for row in list_image_records(cluster.rack)), TIMEOUT_S)


def test_writable_layer_on_a_confirmed_tree_outlasts_the_rack(cluster, images):
    reference, containerd = images.push_image("app"), cluster.start_containerd(0, version="1.7")
    images.hide_layer()
    image_id = containerd.pull_image(reference, True, "team")
    assert containerd.run_container(containerd.run_pod("team"), image_id,
                                    HASH_PACKED) == PACKED_OUTPUT
    containerd.remove_pods()
    images.restore_layer()
    wait_until(lambda: get_index_count(cluster.rack, "confirmed") == 1, TIMEOUT_S)
    name = uuid.uuid4().hex[:16]
    containerd.run_ctr("containers", "create", "--snapshotter", "rackpool", reference, name,
                       "sh", "-c", "echo start >>/history; cat /history")
    start = ["tasks", "start", "--fifo-dir", str(containerd.directory / "fifo"), name]
    assert containerd.run_ctr(*start) == "start\n"
    restart_rack(cluster, images, containerd)
    assert containerd.run_ctr(*start) == "start\nstart\n"


def test_removal_deletes_the_secret_of_a_confirmed_tree(cluster, images):
    reference, containerd = images.push_image("private"), cluster.start_containerd(0, version="2")
    images.hide_layer()
    image_id = pull_as(containerd, "alice", reference)
    containerd.run_container(containerd.run_pod("team-alice"), image_id, HASH_PACKED)
    images.restore_layer()
    wait_until(lambda: get_index_count(cluster.rack, "confirmed") == 1, TIMEOUT_S)
    public_image = build_image([BASE_LAYER, DATA_LAYER], {"Env": ["A=b"]})
    containerd.pull_image(cluster.registry.push_image("app", public_image), True, "team-alice")
    secret = encode_auth("alice", USERS["alice"]).encode()
    assert secret in read_database_bytes(cluster.rack)
    containerd.remove_pods()
    containerd.remove_image(reference)
    wait_until(lambda: secret not in read_database_bytes(cluster.rack), 45)


def test_removal_deletes_the_secret_of_confirmed_trees_of_two_repositories(cluster, images):
    cluster.permissions["alice"].append("bob")
    references = [images.push_image(name, Env=[f"A={name}"]) for name in ("private", "bob")]
    containerd = cluster.start_containerd(0, version="2")
    images.hide_layer()
    # The proxy mounts the tree of each pull for a pod.
    for reference in references:
        pull_as(containerd, "alice", reference)
    assert cluster.rack.get_metrics()["rackpool_image_fills"] == 2
    images.restore_layer()
    wait_until(lambda: get_index_count(cluster.rack, "confirmed") == 2, TIMEOUT_S)
    public_image = build_image([BASE_LAYER, DATA_LAYER], {"Env": ["A=b"]})
    containerd.pull_image(cluster.registry.push_image("app", public_image), True, "team-alice")
    secret = encode_auth("alice", USERS["alice"]).encode()
    assert secret in read_database_bytes(cluster.rack)
    for reference in references:
        containerd.remove_image(reference)
    wait_until(lambda: secret not in read_database_bytes(cluster.rack), TIMEOUT_S)


def test_evicted_page_is_read_although_the_verdict_cannot_be_recorded(cluster):
    images = IndexedImages(cluster)
    rack = cluster.start_rack('[images]\nretry_timeout = "20s"\n' + images.settings, nodes=2,
                              pool_size="32MiB")
    reference = images.push_image("app")
    # The registry answers 500 for a cyclic link. Status 404 would make the node write a denial.
    images.hide_layer()
    images.blob_path.symlink_to(images.blob_path.name)
    container = start_shell(rack, reference, f"read line; {' '.join(HASH_OTHER)}")
    files = list(rack.directory.glob("nodes/0/images/records.db*"))
    subprocess.run(["chattr", "+i", *files], check=True)
    try:
        images.restore_layer()
        wait_until(lambda: "filled and verified" in rack.read_log(0), TIMEOUT_S)
        evict_pages(rack, keeps_values=False)
        assert container.communicate(b"\n", TIMEOUT_S)[0].decode() == OTHER_OUTPUT
    finally:
        subprocess.run(["chattr", "-i", *files], check=True)


def test_image_volume_waits_for_the_verification(cluster, images):
    reference, containerd = images.push_image("private"), cluster.start_containerd(0, version="2")
    pod = containerd.run_pod("team-alice")
    base_id = pull_as(containerd, "alice", reference.replace(":latest", ":base"))
    images.hide_layer()
    mounts = list_volume_mounts(pull_as(containerd, "alice", reference))
    # The start pack has /packed, but no mount is made while the layer is hidden.
    expect_rpc_error(grpc.StatusCode.DEADLINE_EXCEEDED, containerd.runtime.call_method,
                     "CreateContainer", "CreateContainerRequest", "Id", 2, pod_sandbox_id=pod.id,
                     sandbox_config=pod.config,
                     config={"metadata": {"name": "waiting"}, "image": {"image": base_id},
                             "command": SLEEP, "mounts": mounts})
    images.restore_layer()
    wait_until(lambda: get_index_count(cluster.rack, "confirmed") == 1, TIMEOUT_S)
    pod = containerd.run_pod("team-alice")
    assert containerd.run_container(pod, base_id, ["sha256sum", "/image/volume/other"],
                                    mounts=mounts)[:64] == OTHER_OUTPUT[:64]
