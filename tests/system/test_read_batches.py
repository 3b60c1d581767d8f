"""A mount batches its reads exactly if its node reaches the pool over a network."""

import pytest

from container_fixtures import create_registry, generate_bytes, requires_containers  # noqa: F401
from image_builder import Entry, build_image, build_layer

pytestmark = requires_containers


def count_batches_of_one_file(rack, registry):
    content = generate_bytes(1 << 20)
    image = registry.push_image("app", build_image([build_layer([Entry("file", content)])]))
    assert (rack.mount_image(image) / "file").read_bytes() == content
    return rack.get_metrics()["rackpool_mount_read_batches_total"]


@pytest.mark.parametrize("is_own_machine", [True, False])
def test_separately_started_tcp_node_batches_reads(create_rack, registry, is_own_machine):
    pool = create_rack()
    pool.run_command("pool", "--detach", listen="127.0.0.1:0", pool_size="64MiB")
    rack, options = pool, {}
    if is_own_machine:
        rack, options = create_rack(), {
            "pool_address": (pool.directory / "pool.address").read_text().strip(),
            "credentials": pool.directory / "credentials"}
    rack.run_command("node", "--detach", node=0, **options)
    assert count_batches_of_one_file(rack, registry) > 0


@pytest.mark.parametrize("transport, devices", [("tcp", 1), ("tcp", 2), ("file", 1), ("file", 2)])
def test_nodes_of_up_batch_reads_only_over_tcp(create_rack, registry, transport, devices):
    rack = create_rack().start_nodes(1, transport=transport, devices=devices)
    assert (count_batches_of_one_file(rack, registry) > 0) == (transport == "tcp")
