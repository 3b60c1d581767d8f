"""Known issues: one tenant's images or pulls affect those of another tenant.

A failed set-up calls pytest.fail, which the expected AssertionError does not cover.
"""

import pytest

from container_fixtures import create_registry, requires_containers  # noqa: F401
from containerd_fixtures import start_cluster  # noqa: F401
from image_builder import build_image, replace_config
from rack_driver import wait_until
from test_blocked_reads import MIB, get_peak_memory_bytes, provide_processes  # noqa: F401
from test_containerd_names import build_named_image, get_id_and_uid, pull_as

pytestmark = requires_containers


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="A tag keeps its user for only 5 s after a pull.")
def test_stalled_kubelet_gets_the_user_of_the_image_that_it_pulled(cluster):
    cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    reference = cluster.registry.push_image("bob:v1", build_named_image("old", uid=1000))
    pull_as(containerd, "bob", reference)
    # The kubelet stalls between this pod's PullImage and ImageStatus, while another pod pulls.
    cluster.registry.push_image("bob:v1", build_named_image("new", uid=2000))
    pull_as(containerd, "bob", reference)
    assert get_id_and_uid(containerd, reference)[1] == 1000


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="No budget covers the text of a document that waits for its parser.")
def test_waiting_configurations_take_bounded_memory(make_rack, registry, start_process):
    rack = make_rack(1, "32MiB", None)
    image = replace_config(build_image([{"file": b"text"}]), b'"rootfs"',
                           b'"padding": [' + b"1000," * (3 * MIB // 2) + b'0], "rootfs"')
    references = [registry.push_image(f"app:{index}", image) for index in range(32)]
    pid = rack.get_node_status(0)["pid"]
    rack.run_command("pull", "-q", references[0])
    single_peak_bytes = get_peak_memory_bytes(pid)
    registry.reset_counters()
    for reference in references:
        start_process(rack.build_command("pull", "-q", reference))
    wait_until(lambda: sum("/blobs/" in request.path for request in registry.list_requests()) >= 32)
    assert get_peak_memory_bytes(pid) < single_peak_bytes + 128 * MIB
