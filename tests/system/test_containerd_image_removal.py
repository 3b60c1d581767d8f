"""CRI's RemoveImage deletes an image's record, and with it the pull secret."""

from container_fixtures import requires_containers
from containerd_fixtures import BASE_LAYER, build_data_image, start_cluster  # noqa: F401
from image_builder import build_image
from rack_driver import wait_until
from test_containerd_credentials import pull_as

pytestmark = requires_containers


def test_large_configuration_does_not_keep_a_removed_image(cluster):
    rack = cluster.start_rack('[images]\nidle_timeout = "1s"\n', nodes=1)
    containerd, registry = cluster.start_containerd(0, version="2"), cluster.registry
    image_id = pull_as(containerd, "alice",
                       registry.push_image("private", build_image([BASE_LAYER])))
    [record] = rack.directory.glob("nodes/0/images/records/*")
    pull_as(containerd, "bob", registry.push_image("bob", build_data_image(1, 1000)[0]))
    # containerd escapes each "<" as six bytes, so ImageStatus exceeds 16 MiB.
    large_image = build_image([{"file": b"1"}], {"Env": ["A=" + "<" * 3_000_000]})
    large_reference = registry.push_image("bob:large", large_image)
    pull_as(containerd, "bob", large_reference)
    extension = build_image([*large_image.layers, {"file": b"2"}])
    pull_as(containerd, "bob", registry.push_image("bob:extension", extension))
    containerd.remove_image(image_id)
    wait_until(lambda: not record.exists())
    assert large_reference in rack.run_command("images", node=0, tenant="team-bob").stdout.decode()


def test_image_without_layers_does_not_keep_a_removed_image(cluster):
    rack = cluster.start_rack('[images]\nidle_timeout = "1s"\n', nodes=1)
    containerd, registry = cluster.start_containerd(0, version="2"), cluster.registry
    image_id = pull_as(containerd, "alice",
                       registry.push_image("private", build_image([BASE_LAYER])))
    [record] = rack.directory.glob("nodes/0/images/records/*")
    pull_as(containerd, "bob", registry.push_image("bob", build_data_image(1, 1000)[0]))
    pull_as(containerd, "bob", registry.push_image("bob:empty", build_image([])))
    containerd.remove_image(image_id)
    wait_until(lambda: not record.exists())
