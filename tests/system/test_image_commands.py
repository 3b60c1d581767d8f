"""rackpool pull, prefetch, mount, images and remove."""

import json
import random
import re
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from container_fixtures import create_registry  # noqa: F401
from image_builder import build_image, build_layer
from rack_driver import (EXIT_ACCESS_DENIED, EXIT_CORRUPT, EXIT_FULL, EXIT_NOT_FOUND, EXIT_OTHER,
                         EXIT_UNAVAILABLE, EXIT_USAGE, needs_root, wait_until)
from registry_fixtures import Registry

MIB = 1 << 20


def make_contents(seed, size=2 * MIB):
    return random.Random(seed).randbytes(size)


def list_images(rack, *flags, **options):
    return json.loads(rack.run_command("images", "--json", *flags, **options).stdout)


def test_metrics_expose_no_tenant_key_or_image_name(rack, registry):
    image = build_image([{"private-file": make_contents(1)}])
    reference = registry.push_image("private-image:private-tag", image)
    tenant = "private-tenant"
    rack.put_value("private-key", bytes(100_000), tenant=tenant)
    rack.get_value("private-key", tenant=tenant, node=1)
    rack.run_command("lock", "private-lock", "--", "true", tenant=tenant)
    for node in (0, 1):
        rack.run_command("pull", reference, tenant=tenant, node=node)
    rack.expect_error(EXIT_NOT_FOUND, "private-image", "pull", f"{reference}-absent", tenant=tenant)
    wait_until(lambda: rack.get_metrics(2)["rackpool_pool_value_bytes"] >= 100_000)
    digests = [digest.removeprefix("sha256:")[:12] for digest in (image.digest, *image.blobs)]
    for node in range(3):
        text = rack.run_command("metrics", node=node).stdout.decode()
        assert "rackpool_pool_value_bytes" in text
        assert [name for name in ("private-", registry.host, *digests) if name in text] == []


def test_pull_shows_progress_and_fetches_once_per_rack(rack, registry):
    image = build_image([{"a": make_contents(1)}, {"b": make_contents(2)}])
    reference = registry.push_image("app", image)
    result = rack.run_command("pull", reference)
    assert result.stdout.decode() == f"{reference} {image.digest}\n"
    assert "2 of 2 layers" in result.stderr
    assert "0 B downloaded" in rack.run_command("pull", reference, node=1).stderr
    assert rack.run_command("pull", reference, "--quiet", node=2).stderr == ""
    assert registry.count_blob_bytes() < 1.05 * image.layer_bytes
    assert rack.get_metrics(1)["rackpool_image_layer_hits_total"] == 2


@needs_root
def test_pulls_and_first_reads_report_their_durations(rack, registry):
    reference = registry.push_image("app", build_image([{"file": make_contents(1)}]))
    (rack.mount_image(reference) / "file").read_bytes()
    [line] = [line for line in rack.read_log(0).splitlines() if reference in line]
    assert re.search(r"took .+ \(manifest .+, layers .+, tree .+, record .+\), loaded 1 of 1", line)
    metrics = rack.get_metrics()
    assert metrics["rackpool_image_pull_duration_seconds_count"] == 1
    for name in ("rackpool_image_pull_duration", "rackpool_mount_first_read_duration"):
        assert metrics[f'{name}_seconds_bucket{{le="+Inf"}}'] == metrics[f"{name}_seconds_count"]
        assert metrics[f"{name}_seconds_sum"] > 0


def test_images_reports_sizes_sharing_and_nodes(rack, registry):
    assert list_images(rack) == []
    base = build_layer({"base": make_contents(1)})
    first = registry.push_image("first", build_image([base]))
    second = registry.push_image("second", build_image([base, {"top": make_contents(2, MIB)}]))
    for reference, node in ((first, 0), (second, 0), (second, 1)):
        rack.run_command("pull", reference, node=node)
    rack.run_command("pull", first, node=2, tenant="other")
    images = list_images(rack)
    assert [(image["image"], image["size_bytes"], image["resident_bytes"], image["nodes"])
            for image in images] == [(first, 2 * MIB, 2 * MIB, [0]),
                                     (second, 3 * MIB, 3 * MIB, [0, 1])]
    assert sum(image["shared_bytes"] for image in images) == 2 * MIB
    assert [image["image"] for image in list_images(rack, node=1)] == [second]
    assert len(list_images(rack, "--all-tenants")) == 3
    assert b"2 MiB of identical pages, 3 MiB of copies" in rack.run_command("images").stdout
    rack.inject_fault("kill", 1)
    assert "node 1 is unavailable" in rack.run_command("images").stderr
    rack.expect_error(EXIT_UNAVAILABLE, "node 1 is unavailable", "images", node=1)


@needs_root
def test_remove_unmounts_one_image_and_keeps_the_other(rack, registry):
    base = build_layer({"base": make_contents(1)})
    first = registry.push_image("first", build_image([base, {"top": b"1"}]))
    second = registry.push_image("second", build_image([base, {"top": b"2"}]))
    first_root, second_root = rack.mount_image(first), rack.mount_image(second)
    rack.run_command("pull", first, node=1)
    assert (first_root / "top").read_bytes() == b"1"
    rack.expect_error(EXIT_NOT_FOUND, "not found", "remove", first, tenant="other")
    rack.run_command("remove", first)
    assert not first_root.exists()
    remaining, = list_images(rack)
    assert (remaining["image"], remaining["is_mounted"]) == (second, True)
    assert (second_root / "base").read_bytes() == make_contents(1)
    rack.expect_error(EXIT_NOT_FOUND, "not found", "remove", first)


@needs_root
def test_remove_unmounts_every_version_of_a_tag_and_no_other_tag(rack, registry):
    versions = [build_image([{"file": b"old"}]), build_image([{"file": b"new"}])]
    roots = [rack.mount_image(registry.push_image("app:moving", image)) for image in versions]
    rack.run_command("pull", f"{registry.host}/app:moving")
    assert rack.mount_image(registry.push_image("app:fixed", versions[1])) == roots[1]
    assert len(list_images(rack)) == 3
    rack.run_command("remove", f"{registry.host}/app:moving")
    assert [root.exists() for root in roots] == [False, True]
    rack.run_command("remove", f"{registry.host}/app:fixed")
    assert not roots[1].exists() and list_images(rack) == []


@needs_root
@pytest.mark.parametrize("fault", ["kill", "pause", "restart"])
def test_down_removes_mounts_after_a_fault(create_rack, registry, fault):
    rack = create_rack("a b," + "d" * 150).start_nodes()
    root = rack.mount_image(registry.push_image("app", build_image([{"file": b"contents"}])))
    with open(root / "file", "rb") as file:
        assert file.read() == b"contents"
        rack.inject_fault(fault, 0)
        rack.run_command("down")
        rack.assert_removed()


def test_prefetch_reloads_evicted_pages(make_rack, registry):
    rack = make_rack(nodes=1, pool_size="48MiB")
    reference = registry.push_image("app", build_image([{"file": make_contents(1, 8 * MIB)}]))
    rack.run_command("pull", reference)
    keys = []
    while list_images(rack)[0]["resident_bytes"] == 8 * MIB:
        keys.append(f"key-{len(keys)}")
        rack.put_value(keys[-1], bytes(MIB // 2))
    for key in keys:
        rack.run_command("erase", key)
    rack.run_command("prefetch", reference)
    assert list_images(rack)[0]["resident_bytes"] == 8 * MIB


def test_prefetch_fails_if_the_pool_cannot_hold_the_image(make_rack, registry):
    image = build_image([build_layer({"file": make_contents(1, 24 * MIB)}, "none")])
    make_rack(nodes=1, pool_size="16MiB").expect_error(
        EXIT_FULL, "no space for", "prefetch", registry.push_image("app", image))


@pytest.mark.parametrize("media_type, blob", [
    ("application/vnd.oci.image.layer.nydus.blob.v1", b"\x28\xb5\x2f\xfd" + b"chunks" * 1000),
    ("application/vnd.oci.image.layer.v1.tar+gzip+encrypted", make_contents(1, 8192)),
    ("application/vnd.erofs.layer.v1", bytes(1024) + b"\xe2\xe1\xf5\xe0" + bytes(3068)),
], ids=["nydus", "encrypted", "erofs"])
def test_layer_in_another_format_is_refused_by_its_media_type(rack, registry, media_type, blob):
    layer = build_layer(blob, compression="none")
    layer.media_type = media_type
    rack.expect_error(EXIT_USAGE, media_type, "pull",
                      registry.push_image("app", build_image([layer])))


def test_bad_images_are_refused_and_never_listed(rack, registry):
    layer = build_layer({"file": b"true contents"}, compression="none")
    layer.blob = layer.blob.replace(b"true", b"fake")
    damaged = registry.push_image("damaged", build_image([layer]))
    for command in ("pull", "prefetch", "mount"):
        rack.expect_error(EXIT_NOT_FOUND, "missing", command, f"{registry.host}/missing")
        rack.expect_error(EXIT_CORRUPT, layer.digest, command, damaged)
        rack.expect_error(EXIT_USAGE, "reference", command, f"{registry.host}/a b")
        rack.expect_error(EXIT_USAGE, "/missing.json", command, damaged, auth_file="/missing.json")
        rack.expect_error(EXIT_USAGE, "unknown node 7", command, damaged, node=7)
    assert list_images(rack) == []
    rack.run_command("check")


def test_pull_ends_with_its_client_and_with_its_node(rack):
    with socket.create_server(("127.0.0.1", 0)) as silent_registry:
        silent_registry.settimeout(30)
        reference = "127.0.0.1:%d/app" % silent_registry.getsockname()[1]
        pull = rack.spawn_command("pull", reference)
        with silent_registry.accept()[0]:
            pull.kill()
            pull.communicate()
            wait_until(lambda: rack.get_metrics()["rackpool_image_pull_failures_total"] == 1)
        pull = rack.spawn_command("pull", reference, node=1)
        with silent_registry.accept()[0]:
            rack.run_command("leave", node=1)
            pull.communicate()
    assert (pull.returncode, rack.get_node_status(1)["state"]) == (EXIT_UNAVAILABLE, "absent")


def test_unreachable_registry_is_named(rack):
    with socket.socket() as reserved_port:
        reserved_port.bind(("127.0.0.1", 0))
        host = "127.0.0.1:%d" % reserved_port.getsockname()[1]
        rack.expect_error(EXIT_OTHER, host, "pull", f"{host}/app")


def test_credentials_are_required_and_never_logged(make_rack, tmp_path):
    rack = make_rack(log_level="debug")
    with Registry(tmp_path, users={"user": "the-password"}) as registry:
        reference = registry.push_image("app", build_image([{"file": b"contents"}]))
        rack.run_command("pull", reference, auth_file=registry.write_auth_file("user"), tenant="a")
        rack.expect_error(EXIT_ACCESS_DENIED, registry.host, "pull", reference, tenant="b")
        rack.expect_error(EXIT_ACCESS_DENIED, registry.host, "pull", reference, tenant="b",
                          auth_file=registry.write_auth_file("user", "wrong-password"))
    assert reference in rack.read_log(0) and "-password" not in rack.read_log(0)


def test_settings_file_configures_a_private_authority(make_rack, tmp_path):
    with Registry(tmp_path, use_tls=True) as registry:
        reference = registry.push_image("app", build_image([{"file": b"contents"}]))
        settings = tmp_path / "settings.toml"
        settings.write_text(f'[registry.hosts."{registry.host}"]\n'
                            f'ca_file = "{registry.ca_file.name}"\n')
        make_rack(nodes=1, config=settings).run_command("pull", reference)


def test_images_and_remove_with_hundreds_of_tags(rack, registry):
    image = build_image([{"file": make_contents(1)}])
    references = [registry.push_image(f"app:{index:03}", image) for index in range(300)]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda reference: rack.run_command("pull", reference), references))
    rack.run_command("pull", references[0], node=1)
    rack.run_command("remove", references.pop())
    assert [image["image"] for image in list_images(rack)] == references
