"""containerd 2.1 pulls the base image of a checkpoint itself, which would bypass the proxy."""

import json
from dataclasses import replace

import grpc
import pytest

from containerd_fixtures import BASE_LAYER, expect_rpc_error, start_cluster  # noqa: F401
from image_builder import build_image, build_index
from rack_driver import needs_root

pytestmark = needs_root

ANNOTATION = "org.criu.checkpoint.container.name"


def add_members(image, **members):
    return replace(image, manifest=json.dumps({**json.loads(image.manifest), **members}).encode())


def test_proxy_refuses_checkpoint_images(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version="2")
    image = build_image([BASE_LAYER])
    for tag, checkpoint in enumerate([
        add_members(image, annotations={ANNOTATION: "app"}),
        add_members(image, Annotations={ANNOTATION: None}),
        add_members(build_index([image]), annotations={ANNOTATION: ""}),
    ]):
        reference = cluster.registry.push_image(f"app:{tag}", checkpoint)
        assert "checkpoint" in expect_rpc_error(grpc.StatusCode.INVALID_ARGUMENT,
                                                containerd.pull_image, reference, True, "team")
    assert containerd.run_ctr("images", "list", "-q") == ""
    reference = cluster.registry.push_image("app", add_members(image, annotations={"other": ""}))
    containerd.pull_image(reference, True, "team")


def test_proxy_refuses_a_checkpoint_that_only_containerd_selects(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version="1.7")
    checkpoint = add_members(build_image([BASE_LAYER]), annotations={ANNOTATION: "app"})
    # containerd 1.7 selects the first entry, and the proxy has loaded the second.
    checkpoint.platform["os.features"] = ["feature"]
    index = build_index([checkpoint, build_image([{"file": b""}])])
    reference = cluster.registry.push_image("app", index)
    assert "checkpoint" in expect_rpc_error(grpc.StatusCode.INVALID_ARGUMENT,
                                            containerd.pull_image, reference, True, "team")


def test_proxy_refuses_a_checkpoint_with_a_shared_configuration(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version="1.7")
    image = build_image([BASE_LAYER])
    checkpoint = replace(add_members(image, annotations={ANNOTATION: "app"}),
                         platform={**image.platform, "os.features": ["feature"]})
    reference = cluster.registry.push_image("app", build_index([checkpoint, image]))
    with pytest.raises(grpc.RpcError, match="checkpoint"):
        containerd.pull_image(reference, True, "team")


def test_checkpoint_that_bypassed_the_proxy_is_not_restored(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version="2")
    checkpoint = add_members(build_image([BASE_LAYER]), annotations={ANNOTATION: "app"})
    image_id = containerd.pull_image(cluster.registry.push_image("app", checkpoint))
    assert "restores no container checkpoint" in expect_rpc_error(
        None, containerd.create_container, containerd.run_pod("team"), image_id, ["true"])
