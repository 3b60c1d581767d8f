"""Known issues in which an image or a pull secret outlasts its authorisation."""

from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from containerd_fixtures import SLEEP, USERS, build_data_image, start_cluster  # noqa: F401
from image_builder import build_image
from rack_driver import needs_root, wait_until
from registry_fixtures import Registry, encode_auth
from slow_proxy import SlowProxy
from test_containerd_credentials import pull_as

pytestmark = needs_root


@pytest.mark.xfail(reason="only an admission policy makes the kubelet pull for such a container",
                   raises=AssertionError, strict=True)
def test_container_without_a_pull_gets_no_image_of_another_tenant(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version="2")
    image, private_digest = build_data_image(1)
    image_id = pull_as(containerd, "alice", cluster.registry.push_image("private", image))
    pod = containerd.run_pod("team-bob")
    try:
        container_id = containerd.start_container(pod, image_id, SLEEP)
    except grpc.RpcError:
        return
    assert containerd.execute_script(container_id, "sha256sum /data") != private_digest


@pytest.mark.xfail(reason="RemoveImage does not stop a background pull", raises=AssertionError)
def test_background_pull_keeps_no_other_pull_secret(cluster, tmp_path):
    rack = cluster.start_rack('[images]\nidle_timeout = "1s"', nodes=1, cache_mode="fast")
    containerd = cluster.start_containerd(0, version="1.7")
    containerd.run_pod()
    base_image = build_data_image(1, 12_000_000)[0]
    pull_as(containerd, "alice", cluster.registry.push_image("private", base_image))
    bob_reference = cluster.registry.push_image("bob", build_image([{"bob": b""}]))
    secret = encode_auth("bob", USERS["bob"]).encode()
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
        wait_until(lambda: all(secret not in path.read_bytes()
                               for path in rack.directory.glob("nodes/0/images/records/*")), 8)
