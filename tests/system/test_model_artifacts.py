"""Model artifacts in the ModelPack format, whose raw layers are bare files."""

import gzip
import json
from pathlib import Path

from container_fixtures import (  # noqa: F401
    create_registry, evict_pages, generate_bytes, requires_containers)
from containerd_fixtures import expect_rpc_error, start_cluster  # noqa: F401
from image_builder import OCI_MANIFEST, Image, build_layer, compute_digest

pytestmark = requires_containers

MEDIA_TYPE_PREFIX = "application/vnd.cncf.model."
# It is downloaded in parallel ranges, and ends inside a tar block.
WEIGHTS = generate_bytes(20_000_001)


def describe_blob(media_type, blob, **members):
    return {"mediaType": MEDIA_TYPE_PREFIX + media_type, "digest": compute_digest(blob),
            "size": len(blob), **members}


def build_model(files, tar_layers=()):
    config = json.dumps({"modelfs": {"type": "layers", "diffIds": [
        *(layer.diff_id for layer in tar_layers), *map(compute_digest, files.values())]}}).encode()
    manifest = {"schemaVersion": 2, "mediaType": OCI_MANIFEST,
                "config": describe_blob("config.v1+json", config), "layers": [
                    *(describe_blob("doc.v1.tar+gzip", layer.blob) for layer in tar_layers),
                    *(describe_blob("weight.v1.raw", contents,
                                    annotations={"org.cncf.model.filepath": path})
                      for path, contents in files.items())]}
    blobs = [config, *files.values(), *(layer.blob for layer in tar_layers)]
    return Image(json.dumps(manifest).encode(), OCI_MANIFEST,
                 {compute_digest(blob): blob for blob in blobs})


def mount_model(rack, reference, **options):
    return Path(rack.run_command("mount", reference, **options).stdout.decode().strip())


def read_files(root):
    return {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*")
            if path.is_file()}


def test_every_node_has_the_files_after_one_download(make_rack, registry):
    rack, tar_layer = make_rack(2, "128MiB"), build_layer({"README": b"text"})
    # The paths' lengths cover a change in the digits of a PAX record's length.
    files = {"model.safetensors": WEIGHTS, "empty": b"", "directory/ü \n=": b"{}",
             **{"a" * size: b"{}" for size in range(88, 94)}, "b/" * 400 + "c": bytes(512),
             "not-decompressed": gzip.compress(b"text"), "not-unpacked": tar_layer.blob}
    reference = registry.push_image("model", build_model(files, [tar_layer]))
    for node in (0, 1):
        assert read_files(mount_model(rack, reference, node=node)) == {**files, "README": b"text"}
    assert registry.count_blob_bytes([compute_digest(WEIGHTS)]) <= 1.5 * len(WEIGHTS)


def test_evicted_file_is_refetched_after_a_restart(make_rack, registry):
    rack = make_rack(2, "64MiB")
    root = mount_model(rack, registry.push_image("model", build_model({"weights": WEIGHTS})))
    evict_pages(rack)
    rack.inject_fault("restart", 0)
    registry.reset_counters()
    assert read_files(root) == {"weights": WEIGHTS}
    assert registry.count_blob_bytes() > 0


def test_another_manifest_changes_no_path_and_gets_no_file(cluster):
    rack, registry = cluster.start_rack(nodes=1), cluster.registry
    contents = generate_bytes(100_000)
    for tenant in ("first", "second"):
        reference = registry.push_image(f"private:{tenant}", build_model({tenant: contents}))
        root = mount_model(rack, reference, tenant=tenant,
                           auth_file=registry.write_auth_file("alice"))
        assert read_files(root) == {tenant: contents}
    forged_model = build_model({"first": contents})
    del forged_model.blobs[compute_digest(contents)]
    rack.expect_error(7, "access denied", "mount", registry.push_image("app", forged_model))


def test_wrong_bytes_are_refused(make_rack, registry):
    reference = registry.push_image("model", build_model({"weights": b"right"}))
    registry.get_blob_path(compute_digest(b"right")).write_bytes(b"wrong")
    make_rack(1).expect_error(6, "digest mismatch", "mount", reference)


def test_path_that_names_no_file_of_the_model_is_refused(make_rack, registry):
    rack = make_rack(1)
    for path in ["", ".", "/file", "a/../../file", "directory/", ".wh.file", "a\0b", "a" * 4096]:
        rack.expect_error(2, "org.cncf.model.filepath", "mount",
                          registry.push_image("model", build_model({path: b"text"})))


def test_proxy_refuses_a_model_before_its_download(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0, version="2")
    reference = cluster.registry.push_image("app", build_model({"weights": WEIGHTS}))
    assert "is a model artifact" in expect_rpc_error(None, containerd.pull_image, reference, True)
    assert cluster.registry.count_blob_bytes([compute_digest(WEIGHTS)]) == 0
