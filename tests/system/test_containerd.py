"""The snapshotter and the CRI proxy, with one real containerd for each node."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest

from container_fixtures import run_in_layer_namespace
from containerd_fixtures import (  # noqa: F401
    BASE_LAYER, POOL_LAYERS, SLEEP, USERS, build_data_image, expect_rpc_error, fill_pool,
    get_fallback_count, hash_data, is_snapshotter_reachable, start_cluster)
from image_builder import (Entry, build_image, build_index, build_layer, make_directory,
                           make_opaque_marker, make_whiteout, replace_config)
from node_records import query_database
from rack_driver import EXIT_OTHER, list_processes, needs_root, wait_until
from registry_fixtures import Registry, encode_auth

pytestmark = needs_root


@pytest.mark.parametrize("uses_proxy, sends_labels", [(False, True), (True, True), (True, False)])
def test_second_node_downloads_and_unpacks_no_layer(cluster, uses_proxy, sends_labels):
    rack = cluster.start_rack()
    image = build_image([
        BASE_LAYER,
        [Entry("etc/old", b"old"), Entry("opaque/old"), make_directory("tmp", mode=0o1777)],
        [make_whiteout("etc/old"), Entry("etc/new", b"new\n", uid=7), make_opaque_marker("opaque"),
         Entry("opaque/new")]])
    reference = cluster.registry.push_image("app", image)
    script = "cat /etc/new; ls /opaque /etc/old 2>&-; stat -c '%a %u' / /tmp /etc/new; : >/etc/new"
    for node in range(2):
        cluster.registry.reset_counters()
        containerd = cluster.start_containerd(node, sends_labels=sends_labels)
        containerd.pull_image(reference, uses_proxy)
        assert cluster.count_layer_bytes(image, "containerd") == 0
        assert cluster.count_layer_bytes(image) == (0 if node else image.layer_bytes)
        assert rack.get_metrics(node)[POOL_LAYERS] == 3
        assert list(rack.directory.glob(f"nodes/{node}/snapshots/data/*")) == []
        pod = containerd.run_pod()
        for _ in range(2):
            assert containerd.run_container(pod, reference, ["sh", "-c", script]) == (
                "new\n/opaque:\nnew\n755 0\n1777 0\n644 7\n")


def test_simultaneous_pulls_fetch_image_once(cluster):
    node_count = 32 if len(os.sched_getaffinity(0)) >= 16 else 4
    cluster.start_rack(nodes=node_count, pool_size="1GiB")
    image, expected = build_data_image(1, 20_000_000)
    reference = cluster.registry.push_image("app", image)
    with ThreadPoolExecutor(node_count) as executor:
        containerds = list(executor.map(cluster.start_containerd, range(node_count)))
        list(executor.map(lambda node: containerds[node].pull_image(reference, node % 2 == 0),
                          range(node_count)))
        assert cluster.registry.count_blob_bytes() <= 1.05 * image.layer_bytes
        assert set(executor.map(lambda item: hash_data(item, reference), containerds)) == {expected}
    assert cluster.count_layer_bytes(image) <= 1.05 * image.layer_bytes


@pytest.mark.parametrize("sends_labels", [True, False])
def test_runs_image_of_127_layers_with_repeats(cluster, sends_labels):
    cluster.start_rack()
    layers = [{f"files/{index % 100}": b"%d\n" % (index % 100)} for index in range(126)]
    reference = cluster.registry.push_image("app", build_image([BASE_LAYER, *layers]))
    containerd = cluster.start_containerd(0, sends_labels=sends_labels)
    containerd.pull_image(reference)
    output = containerd.run_container(containerd.run_pod(), reference, ["sh", "-c", "cat /files/*"])
    assert sorted(map(int, output.split())) == list(range(100))


def test_pull_without_labels_stacks_on_pool_layers_and_under_them(cluster):
    rack = cluster.start_rack()
    layers = [BASE_LAYER, {"a": b"a\n", "b": b"b\n"}, [make_whiteout("a"), Entry("c", b"c\n")],
              {"d": b"d\n"}]
    lower, middle, upper = (cluster.registry.push_image(f"app:{count}", build_image(layers[:count]))
                            for count in (2, 3, 4))
    containerd = cluster.start_containerd(0)
    containerd.pull_image(lower)
    containerd.run_ctr("images", "pull", "--plain-http", "--snapshotter", "rackpool", middle)
    containerd.pull_image(upper)
    assert (rack.get_metrics()[POOL_LAYERS], get_fallback_count(rack, "no_labels")) == (3, 1)
    assert "itself (no_labels)" in rack.read_log(0)
    pod = containerd.run_pod()
    wait_until(lambda: any(middle in image.repo_tags for image in containerd.proxy.call_method(
        "ListImages", "Empty", "ImageList").images))
    for reference, expected in [(lower, "a\nb\n"), (middle, "b\nc\n"), (upper, "b\nc\nd\n")]:
        assert containerd.run_container(pod, reference, ["sh", "-c", "cat /?"]) == expected


@pytest.mark.parametrize("uses_proxy", [False, True])
def test_full_pool_falls_back_to_containerd(cluster, uses_proxy):
    rack = cluster.start_rack(nodes=1, pool_size="16MiB")
    fill_pool(rack)
    image, expected = build_data_image(2, 10_000_000)
    reference = cluster.registry.push_image("app", image)
    containerd = cluster.start_containerd(0)
    containerd.pull_image(reference, uses_proxy)
    assert get_fallback_count(rack, "pool_full") == 2
    assert "itself (pool_full)" in rack.read_log(0)
    assert cluster.count_layer_bytes(image, "containerd") == image.layer_bytes
    assert hash_data(containerd, reference) == expected


def test_proxy_learns_credentials_and_tenant(cluster):
    rack = cluster.start_rack()
    image, expected = build_data_image(3)
    reference = cluster.registry.push_image("private", image)
    first, second = cluster.start_containerd(0), cluster.start_containerd(1)
    first.pull_image(reference, True, "team-a", username="alice", password=USERS["alice"])
    alice_auth = encode_auth("alice", USERS["alice"])
    for containerd in (first, second):
        for auth in ({}, {"username": "bob", "password": USERS["bob"]},
                     {"auth": alice_auth, "server_address": "https://registry.example"}):
            expect_rpc_error(grpc.StatusCode.PERMISSION_DENIED, containerd.pull_image, reference,
                             True, "team-b", **auth)
    expect_rpc_error(None, second.pull_image, reference)
    assert rack.get_metrics(1)["rackpool_snapshotter_refused_pulls_total"] == 3

    second.pull_image(reference, True, "team-c", auth=alice_auth)
    assert cluster.count_layer_bytes(image) == image.layer_bytes
    assert hash_data(second, reference, "team-c") == expected
    assert b"team-c" in rack.run_command("images", "--json", node=1, tenant="team-c").stdout
    secrets = [USERS["alice"].encode(), alice_auth.encode()]
    for path in [rack.directory / "pool", *rack.directory.glob("nodes/*/process.log"),
                 *rack.directory.glob("nodes/*/snapshots/records.db*")]:
        assert not any(secret in path.read_bytes() for secret in secrets), path


def test_container_refetches_with_credentials_of_its_tenant(cluster):
    rack = cluster.start_rack(nodes=1, pool_size="32MiB")
    image, expected = build_data_image(12, 12_000_000)
    containerd = cluster.start_containerd(0)
    container_ids = {}
    for user, repository in [("alice", "private"), ("bob", "bob")]:
        reference = cluster.registry.push_image(repository, image)
        containerd.pull_image(reference, True, user, username=user, password=USERS[user])
        container_ids[user] = containerd.start_container(containerd.run_pod(user), reference, SLEEP)

    def drop_cached_data():
        [path] = Path("/layers").glob("*/data")
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    for user, repository in [("bob", "bob"), ("alice", "private")]:
        fill_pool(rack)
        cluster.registry.reset_counters()
        # The containers share the node's spill file and the kernel's cache of the layer.
        rack.inject_fault("restart", 0)
        run_in_layer_namespace(rack, drop_cached_data)
        assert containerd.execute_script(container_ids[user], "sha256sum /data") == expected
        assert {request.path.split("/")[2] for request in cluster.registry.list_requests()} == {
            repository}


def test_pull_waits_for_rejoin_of_fenced_node(cluster):
    rack = cluster.start_rack()
    image, expected = build_data_image(13)
    reference = cluster.registry.push_image("app", image)
    containerd = cluster.start_containerd(0)
    containerd.run_pod()
    rack.inject_fault("cut", 0)
    with ThreadPoolExecutor(1) as executor:
        pull = executor.submit(containerd.pull_image, reference, True)
        rack.wait_for_state(0, "fenced")
        rack.inject_fault("heal", 0)
        pull.result()
    assert cluster.count_layer_bytes(image, "containerd") == 0
    assert hash_data(containerd, reference) == expected


def test_private_image_without_proxy_needs_auth_file_or_falls_back(cluster):
    auth_file = cluster.registry.write_auth_file("bob")
    rack = cluster.start_rack(f'auth_file = "{auth_file}"\ntenant_from_namespace = false')
    containerd = cluster.start_containerd(0)
    for seed, (user, repository) in enumerate([("bob", "bob"), ("alice", "private")]):
        image, expected = build_data_image(seed)
        reference = cluster.registry.push_image(repository, image)
        containerd.pull_image(reference, username=user, password=USERS[user])
        assert get_fallback_count(rack, "pull_failed") == seed
        assert hash_data(containerd, reference) == expected


def test_proxy_forwards_calls_and_reports_errors(cluster):
    cluster.start_rack()
    containerd = cluster.start_containerd(0)
    image_id = containerd.pull_image(cluster.sandbox_image, True)
    containerd.stop_process()
    expect_rpc_error(grpc.StatusCode.UNAVAILABLE, containerd.remove_image, image_id)
    containerd.start_process()
    for method, request_type, fields in [
        ("ListImages", "Empty", {}), ("ImageStatus", "ImageRequest", {"image": {"image": image_id}})
    ]:
        actual, expected = (service.call_method(method, request_type, "ImageList", **fields)
                            for service in (containerd.proxy, containerd.images))
        assert actual == expected and actual.images[0].id == image_id
    reply = containerd.proxy.call_method("ImageFsInfo", "Empty", "ImageFsInfoResponse")
    assert reply.image_filesystems[0].timestamp > 0
    assert "app:absent" in expect_rpc_error(grpc.StatusCode.NOT_FOUND, containerd.pull_image,
                                            f"{cluster.registry.host}/app:absent", True)
    expect_rpc_error(grpc.StatusCode.INVALID_ARGUMENT, containerd.pull_image,
                     f"{cluster.registry.host}/App", True)


def test_proxy_refuses_configuration_with_two_readings(cluster):
    cluster.start_rack(nodes=1)
    private_image, _ = build_data_image(4)
    containerd = cluster.start_containerd(0)
    containerd.pull_image(cluster.registry.push_image("private", private_image), True, "team-a",
                          username="alice", password=USERS["alice"])
    diff_ids = json.dumps([layer.diff_id for layer in private_image.layers])
    own_image = build_image([BASE_LAYER, {"data": b"own"}])
    # Go's decoder takes the last member whose name matches under Unicode case folding.
    images = [replace_config(own_image, b"]}}", suffix.encode()) for suffix in (
        f'], "DIFF_IDS": {diff_ids}}}}}', f'], "diff_id\u017f": {diff_ids}}}}}',
        f']}}, "RootFS": {{"diff_ids": {diff_ids}}}}}')]
    # The diffID of this layer is the chain id of the private image.
    images.append(build_image([" ".join(json.loads(diff_ids)).encode()]))
    for index, image in enumerate(images):
        reference = cluster.registry.push_image(f"other:{index}", image)
        expect_rpc_error(grpc.StatusCode.DATA_LOSS, containerd.pull_image, reference, True,
                         "team-b")


def test_image_that_names_other_tenants_layers_gets_nothing(cluster):
    cluster.start_rack()
    private_image, _ = build_data_image(4)
    private_reference = cluster.registry.push_image("private", private_image)
    first = cluster.start_containerd(0)
    first.pull_image(private_reference, True, "team-a", username="alice", password=USERS["alice"])
    others = [cluster.start_containerd(1), cluster.start_containerd(2, sends_labels=False)]

    own_layer = build_layer({"data": b"own"})
    own_layer.diff_id = private_image.layers[1].diff_id
    own_layer.annotations = {"containerd.io/snapshot/cri.image-ref": private_reference,
                             "containerd.io/snapshot/cri.manifest-digest": private_image.digest}
    without_blob, _ = build_data_image(4)
    del without_blob.blobs[private_image.layers[1].digest]
    # containerd accepts this size of a configuration, which exceeds RackPool's limit.
    over_limit = build_image([BASE_LAYER, own_layer], {"Unused": "x" * (8 << 20)})
    for tag, image in enumerate([build_image([BASE_LAYER, own_layer]), without_blob, over_limit]):
        reference = cluster.registry.push_image(f"app:{tag}", image)
        for containerd in [first, *others]:
            expect_rpc_error(None, containerd.pull_image, reference, True, "team-b")
        for containerd in others:
            expect_rpc_error(None, containerd.pull_image, reference)


def test_containerd_gets_only_the_image_that_the_proxy_verified(cluster, tmp_path):
    """containerd's registry has another image under the tag than RackPool's mirror."""
    with Registry(tmp_path / "mirror") as mirror:
        cluster.start_rack(f'[registry.hosts."{cluster.registry.host}"]\n'
                           f'mirrors = ["{mirror.host}"]')
        containerd = cluster.start_containerd(0)
        reference = cluster.registry.push_image("app", build_data_image(14)[0])
        for seed in (15, 16):
            image, expected = build_data_image(seed)
            index = build_index([image])
            mirror.push_image("app", index)
            assert "not found" in expect_rpc_error(None, containerd.pull_image, reference, True)
            cluster.registry.push_image("app:other", index)
            containerd.pull_image(reference, True)
            assert hash_data(containerd, reference) == expected
            assert index.digest in containerd.run_ctr("images", "list", f'name=="{reference}"')
        assert not any(request.path.endswith("/app/manifests/latest")
                       for request in cluster.registry.list_requests())


def test_proxy_verifies_manifest_that_containerd_selects(cluster):
    cluster.start_rack()
    containerd = cluster.start_containerd(0, version="1.6")
    private_image, _ = build_data_image(17)
    containerd.pull_image(cluster.registry.push_image("private", private_image), True, "team-a",
                          username="alice", password=USERS["alice"])
    own_layer = build_layer({"data": b"own"})
    own_layer.diff_id = private_image.layers[1].diff_id
    # This version of containerd selects the first entry, and RackPool the second.
    first = build_image([BASE_LAYER, own_layer])
    first.platform["os.features"] = ["feature"]
    reference = cluster.registry.push_image("app", build_index([first, build_data_image(18)[0]]))
    assert "diffID" in expect_rpc_error(grpc.StatusCode.DATA_LOSS, containerd.pull_image, reference,
                                        True, "team-b")
    assert reference not in containerd.run_ctr("images", "list")


def test_labels_from_annotations_replace_no_content(cluster):
    rack = cluster.start_rack()
    other_image, _ = build_data_image(5)
    other_reference = cluster.registry.push_image("other", other_image)
    labels = {"containerd.io/snapshot/cri.image-ref": other_reference,
              "containerd.io/snapshot/cri.manifest-digest": other_image.digest,
              "containerd.io/snapshot.ref": BASE_LAYER.diff_id}
    image, expected = build_data_image(6)
    image.layers[1].annotations = labels
    reference = cluster.registry.push_image("app", build_image(image.layers[1:] + [BASE_LAYER]))
    containerd = cluster.start_containerd(0, sends_labels=False)
    containerd.pull_image(reference)
    assert (rack.get_metrics()[POOL_LAYERS], get_fallback_count(rack, "wrong_labels")) == (0, 1)
    assert containerd.run_container(containerd.run_pod(), reference, ["sha256sum", "/data"],
                                    annotations=labels) == expected


def test_containers_survive_restarts_while_registry_is_down(cluster):
    rack = cluster.start_rack()
    image, expected = build_data_image(7)
    reference = cluster.registry.push_image("app", image)
    containerd = cluster.start_containerd(0)
    containerd.pull_image(reference, True)
    container_id = containerd.start_container(containerd.run_pod(), reference, SLEEP)
    containerd.execute_script(container_id, "echo saved >/written")
    cluster.registry.stop_server()
    rack.inject_fault("kill", 0)
    rack.inject_fault("restart", 0)
    assert containerd.execute_script(container_id, "sha256sum /data") == expected
    # containerd reconnects to the snapshotter within 3 s, and fails its calls until then.
    wait_until(lambda: is_snapshotter_reachable(containerd))
    assert hash_data(containerd, reference) == expected
    containerd.stop_process()
    containerd.start_process()
    assert containerd.execute_script(container_id, "cat /written") == "saved\n"
    assert hash_data(containerd, reference) == expected


def test_containers_that_lost_their_mount_exit(cluster):
    rack = cluster.start_rack(nodes=1)
    image, expected = build_data_image(7)
    reference = cluster.registry.push_image("app", image)
    # Without labels, the pod's sandbox and `local_id` have all their layers on disk.
    containerd = cluster.start_containerd(0, sends_labels=False)
    local_id = containerd.start_container(containerd.run_pod(), cluster.sandbox_image, SLEEP)
    containerd.pull_image(reference, True)
    container_id = containerd.start_container(containerd.run_pod(), reference, SLEEP)
    rack.inject_fault("kill", 0)
    for keeper_pid in list_processes(f"{rack.directory}/nodes/0/mount"):
        os.kill(keeper_pid, signal.SIGKILL)
    rack.inject_fault("restart", 0)
    wait_until(lambda: containerd.has_exited(container_id))
    wait_until(lambda: is_snapshotter_reachable(containerd))
    assert hash_data(containerd, reference) == expected
    assert not containerd.has_exited(local_id)


def test_snapshots_and_writable_layers_survive_new_pool(cluster):
    rack = cluster.start_rack()
    image, expected = build_data_image(8)
    image = build_image(image.layers, {"Cmd": ["sh", "-c", "sha256sum /data >>/log; cat /log"]})
    reference = cluster.registry.push_image("private", image)
    containerd = cluster.start_containerd(0)
    containerd.pull_image(reference, True, "team-a", username="alice", password=USERS["alice"])
    containerd.run_ctr("containers", "create", "--snapshotter", "rackpool", reference, "kept")
    start_arguments = ["tasks", "start", "--fifo-dir", str(containerd.directory / "fifo"), "kept"]
    assert containerd.run_ctr(*start_arguments) == expected

    rack.run_command("down")
    cluster.registry.push_image("private", build_data_image(9)[0])
    cluster.registry.reset_counters()
    cluster.start_rack()
    containerd.stop_process()
    containerd.start_process()
    assert containerd.run_ctr(*start_arguments) == expected * 2
    assert cluster.count_layer_bytes(image, "rackpool") >= 2_000_000


def test_removal_keeps_shared_layers_and_finally_frees_everything(cluster):
    rack = cluster.start_rack()
    (first_image, _), (second_image, expected) = build_data_image(10), build_data_image(11)
    containerd = cluster.start_containerd(0)
    first = cluster.registry.push_image("app:1", first_image)
    second = cluster.registry.push_image("other:2", second_image)
    base = cluster.registry.push_image("other:base", build_image([BASE_LAYER]))
    for reference in (first, second, base):
        containerd.pull_image(reference, True)

    def count_snapshots():
        return len(query_database(rack.directory / "nodes/0/snapshots/records.db",
                                  "SELECT name FROM snapshots"))

    containerd.remove_image(first)
    wait_until(lambda: count_snapshots() == 2)
    rack.expect_error(EXIT_OTHER, "containerd uses", "remove", second)
    assert hash_data(containerd, second) == expected
    assert containerd.run_container(containerd.run_pod(), base, ["ls", "/bin/sh"]) == "/bin/sh\n"

    containerd.remove_pods()
    for reference in (second, base, cluster.sandbox_image):
        containerd.remove_image(reference)
    wait_until(lambda: count_snapshots() == 0
               and not list(rack.directory.glob("nodes/0/snapshots/data/*")))
    wait_until(lambda: cluster.registry.host.encode() not in rack.run_command("images").stdout)
