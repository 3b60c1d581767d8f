"""After a pull, the kubelet's calls give the pod exactly the image and the user that it pulled."""

import select
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from containerd_driver import CALL_TIMEOUT_S, VERSIONS, Containerd
from containerd_fixtures import (  # noqa: F401
    BASE_LAYER, SLEEP, expect_rpc_error, pull_as, restart_node_and_reconnect, start_cluster)
from image_builder import build_image, compute_digest
from rack_driver import needs_root, wait_until

pytestmark = needs_root
for_each_version = pytest.mark.parametrize("version", VERSIONS)


def build_named_image(name, uid=1000):
    return build_image([BASE_LAYER, {"name": name.encode()}], {"User": str(uid)})


COMMON_IMAGE, PRIVATE_IMAGE = build_named_image("common\n"), build_named_image("private\n")


def get_id_and_uid(containerd, reference):
    """The kubelet takes an absent image for uid 0."""
    images = containerd.proxy.call_method("ImageStatus", "ImageRequest", "ImageList",
                                          image={"image": reference}).images
    return (images[0].id, images[0].uid.value) if images else (None, 0)


def set_tag_target(containerd, reference, image, digest):
    request = containerd.images.classes["UpdateImageRequest"](
        image={"name": reference, "target": {"media_type": image.media_type, "digest": digest,
                                             "size": len(image.manifest)}},
        update_mask={"paths": ["target"]})
    containerd.images.channel.unary_unary("/containerd.services.images.v1.Images/Update")(
        request.SerializeToString(), CALL_TIMEOUT_S, [("containerd-namespace", "k8s.io")])


def delay_events(containerd, reference, image):
    """Makes CRI fail on an event of `reference` twice. It then queues further ones for 2 s."""
    set_tag_target(containerd, reference, image, compute_digest(b"absent"))
    wait_until(lambda: "Failed to handle backOff event" in containerd.read_log())


def start_with_a_common_image(cluster, version, settings=""):
    """Returns containerd, Alice's tag and Bob's image id. CRI sorts Alice's tag before Bob's."""
    cluster.start_rack(settings, nodes=1)
    cluster.permissions["alice"].append("alice")
    containerd, registry = cluster.start_containerd(0, version=version), cluster.registry
    pull_as(containerd, "alice", registry.push_image("private", PRIVATE_IMAGE))
    alice_reference = registry.push_image("alice:latest", COMMON_IMAGE)
    pull_as(containerd, "alice", alice_reference)
    return containerd, alice_reference, pull_as(containerd, "bob",
                                                registry.push_image("bob:v1", COMMON_IMAGE))


@for_each_version
def test_moving_tag_does_not_change_image_of_other_tenant(cluster, version):
    containerd, alice_reference, bob_image_id = start_with_a_common_image(cluster, version)
    alice_pod, bob_pod = containerd.run_pod("team-alice"), containerd.run_pod("team-bob")
    delay_events(containerd, alice_reference, COMMON_IMAGE)
    set_tag_target(containerd, alice_reference, COMMON_IMAGE, COMMON_IMAGE.digest)
    cluster.registry.push_image("alice:latest", PRIVATE_IMAGE)
    with ThreadPoolExecutor(1) as executor:
        pull = executor.submit(pull_as, containerd, "alice", alice_reference)
        wait_until(lambda: PRIVATE_IMAGE.digest in containerd.run_ctr(
            "images", "list", f'name=="{alice_reference}"'))
        assert containerd.run_container(bob_pod, bob_image_id, ["cat", "/name"]) == "common\n"
    assert get_id_and_uid(containerd, alice_reference) == (pull.result(), 1000)
    assert containerd.run_container(alice_pod, pull.result(), ["cat", "/name"]) == "private\n"
    containerd.remove_image(bob_image_id)
    assert COMMON_IMAGE.digest not in containerd.run_ctr("images", "list")


@for_each_version
def test_tag_that_moves_without_the_proxy_gives_no_other_image(cluster, version):
    containerd, alice_reference, bob_image_id = start_with_a_common_image(cluster, version)
    pod = containerd.run_pod("team-bob")
    delay_events(containerd, alice_reference, PRIVATE_IMAGE)
    set_tag_target(containerd, alice_reference, PRIVATE_IMAGE, PRIVATE_IMAGE.digest)
    assert "not authorised" in expect_rpc_error(None, containerd.start_container, pod,
                                                bob_image_id, SLEEP)
    wait_until(lambda: get_id_and_uid(containerd, alice_reference)[0] != bob_image_id)
    assert containerd.run_container(pod, bob_image_id, ["cat", "/name"]) == "common\n"


def test_image_id_of_a_pod_has_no_tag(cluster):
    containerd, alice_reference, image_id = start_with_a_common_image(
        cluster, "2", '[images]\nidle_timeout = "1s"')
    container_id = containerd.create_container(containerd.run_pod("team-bob"), image_id, SLEEP)

    def has_plain_image_id():
        reply = containerd.runtime.call_method("ContainerStatus", "Id", "ContainerStatusResponse",
                                               id=container_id)
        return reply.status.image_ref == f"{cluster.registry.host}/alice@{COMMON_IMAGE.digest}"

    assert has_plain_image_id()
    cluster.registry.push_image("alice:latest", PRIVATE_IMAGE)
    pull_as(containerd, "alice", alice_reference)
    # The next process deletes the temporary name without waiting for 10 s.
    restart_node_and_reconnect(cluster.rack, containerd)
    wait_until(has_plain_image_id)


@for_each_version
def test_image_has_its_user_under_each_spelling_of_its_registry(cluster, version):
    registry = cluster.registry
    spellings = {f"localhost:{registry.port}": [f"LocalHost:{registry.port}/"],
                 "docker.io": ["registry-1.docker.io/", "index.docker.io/", "docker.io/", ""]}
    # Under each of these names, both programs reach only the loopback registry.
    hosts_directory = cluster.directory / "hosts"
    cluster.start_rack(f'[registry]\ncertificates_directory = "{hosts_directory}"\n' + "".join(
        f'[registry.hosts."{name}"]\nmirrors = ["{registry.host}"]\nfall_back_to_registry = false\n'
        for name in spellings), nodes=1)
    for name in filter(None, [*spellings, *sum(spellings.values(), [])]):
        (hosts_directory / name).mkdir(parents=True, exist_ok=True)
        (hosts_directory / name / "hosts.toml").write_text(
            f'server = "http://{registry.host}"\n[host."http://{registry.host}"]\n')
    containerd = cluster.start_containerd(0, version=version)
    containerd.stop_process()
    plugin = "io.containerd.cri.v1.images" if version == "2" else "io.containerd.grpc.v1.cri"
    with open(containerd.directory / "base.toml", "a") as file:
        file.write(f'[plugins."{plugin}".registry]\n  config_path = "{hosts_directory}"\n')
    containerd.write_config(cluster.rack.get_node_status(0)["snapshotter_socket"])
    containerd.start_process()

    cluster.permissions[""].append("library/app")
    names = [prefix + "library/app" for prefix in sum(spellings.values(), [])]
    for uid, name in enumerate([*names, "app", "docker.io/app"], 1000):
        image = build_named_image(name, uid)
        registry.push_image(f"library/app:v{uid}", image)
        for suffix in (f"@{image.digest}", f":v{uid}", f":other@{image.digest}"):
            image_id = containerd.pull_image(name + suffix, True, "team")
            assert get_id_and_uid(containerd, name + suffix) == (image_id, uid)
        containerd.remove_image(f"{name}:v{uid}")
        assert image.digest not in containerd.run_ctr("images", "list")


@for_each_version
def test_image_has_its_user_after_containerd_started_before_the_node(cluster, version):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version=version)
    reference = cluster.registry.push_image("bob:v1", build_named_image("app\n"))
    image_id = pull_as(containerd, "bob", reference)
    containerd.stop_process()
    rack.inject_fault("kill", 0)
    containerd.start_process()
    restart_node_and_reconnect(rack, containerd)
    assert pull_as(containerd, "bob", reference) == image_id
    assert get_id_and_uid(containerd, reference) == (image_id, 1000)
    pod = containerd.run_pod("team-bob")
    assert containerd.run_container(pod, image_id, ["cat", "/name"]) == "app\n"


def test_tag_keeps_its_user_while_the_kubelet_may_ask_for_it(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    reference = cluster.registry.push_image("bob:v1", build_named_image("old"))
    start_time = time.monotonic()
    pull_as(containerd, "bob", reference)
    cluster.registry.push_image("bob:v1", build_named_image("new", uid=0))
    new_id = pull_as(containerd, "bob", reference)
    assert time.monotonic() - start_time >= 5
    assert get_id_and_uid(containerd, reference) == (new_id, 0)


def test_removal_of_old_image_does_not_delete_the_tag_of_a_successful_pull(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    old_image, new_image = build_named_image("old"), build_named_image("new")
    reference = cluster.registry.push_image("bob:v1", old_image)
    old_id = pull_as(containerd, "bob", reference)
    delay_events(containerd, reference, old_image)
    cluster.registry.push_image("bob:v1", new_image)
    with ThreadPoolExecutor(1) as executor:
        pull = executor.submit(pull_as, containerd, "bob", reference)
        wait_until(lambda: new_image.digest in containerd.run_ctr(
            "images", "list", f'name=="{reference}"'))
        containerd.remove_image(old_id)
        assert get_id_and_uid(containerd, reference) == (pull.result(), 1000)


def relay_connection(listener, target_path, marker, on_marker):
    """Relays one connection, and calls `on_marker` before the first bytes that contain `marker`."""
    with listener, listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as server:
        server.connect(str(target_path))
        while True:
            source = select.select([client, server], [], [])[0][0]
            if not (data := source.recv(65536)):
                return
            if marker and marker in data:
                marker = None
                on_marker()
            (server if source is client else client).sendall(data)


def test_removal_that_bypasses_the_proxy_fails_only_the_current_pull(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    image = build_named_image("app")
    reference = cluster.registry.push_image("bob:v1", image)

    def remove_image():
        containerd.images.call_method("RemoveImage", "ImageRequest", image={
            "image": f"{cluster.registry.host}/bob@{image.digest}"})

    # The test's own channels are connected already, so the node is the listener's only client.
    real_path = containerd.socket_path.rename(containerd.directory / "real.sock")
    listener = socket.create_server(str(containerd.socket_path), family=socket.AF_UNIX)
    threading.Thread(target=relay_connection, daemon=True,
                     args=(listener, real_path, b"Images/Create", remove_image)).start()
    try:
        with pytest.raises(grpc.RpcError, match="was removed during the pull"):
            pull_as(containerd, "bob", reference)
    finally:
        real_path.replace(containerd.socket_path)
    assert containerd.run_ctr("images", "list", "-q") == ""
    image_id = pull_as(containerd, "bob", reference)
    assert get_id_and_uid(containerd, reference) == (image_id, 1000)


@pytest.mark.parametrize("removes_digest_name", [False, True])
def test_tag_moves_after_other_names_of_its_old_image_were_removed(cluster, removes_digest_name):
    cluster.start_rack(nodes=1)
    containerd, old_image = cluster.start_containerd(0), build_named_image("old")
    reference = cluster.registry.push_image("app:v1", old_image)
    containerd.run_ctr("images", "remove", containerd.pull_image(reference))
    if removes_digest_name:
        containerd.run_ctr("images", "remove",
                           f"{reference.removesuffix(':v1')}@{compute_digest(old_image.manifest)}")
    cluster.registry.push_image("app:v1", build_named_image("new", uid=2000))
    image_id = containerd.pull_image(reference, True, "team")
    assert get_id_and_uid(containerd, reference) == (image_id, 2000)


@pytest.mark.parametrize("uses_rackpool", [True, False])
def test_stalled_kubelet_gets_the_user_of_a_moved_tag_as_with_containerd_alone(cluster,
                                                                               uses_rackpool):
    if uses_rackpool:
        cluster.start_rack(nodes=1)
        containerd = cluster.start_containerd(0)
    else:
        containerd = Containerd(cluster.directory / "c0", cluster.sandbox_image)
        cluster.containerds.append(containerd)
    reference = cluster.registry.push_image("bob:v1", build_named_image("old", uid=1000))
    pull_as(containerd, "bob", reference)
    # The kubelet stalls between this pod's PullImage and ImageStatus, while another pod pulls.
    cluster.registry.push_image("bob:v1", build_named_image("new", uid=2000))
    new_id = pull_as(containerd, "bob", reference)
    assert get_id_and_uid(containerd, reference) == (new_id, 2000)
