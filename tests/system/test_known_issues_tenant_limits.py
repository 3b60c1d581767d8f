"""Known issues: one tenant's images or pulls affect those of another tenant.

A failed set-up calls pytest.fail, which the expected AssertionError does not cover.
"""

import time

import pytest

from container_fixtures import create_registry, requires_containers  # noqa: F401
from containerd_fixtures import start_cluster  # noqa: F401
from image_builder import build_image, replace_config
from test_blocked_reads import MIB, provide_processes  # noqa: F401
from test_containerd_names import build_named_image, get_id_and_uid, pull_as

pytestmark = requires_containers


@pytest.mark.deadline
@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="One mutex serialises the parsing of all documents above 512 KiB.")
def test_large_configuration_does_not_wait_for_another_tenant(make_rack, registry, start_process):
    def push_padded_image(name, padding):
        image = replace_config(build_image([{"file": b"text"}]), b'"rootfs"',
                               b'"padding": ' + padding + b', "rootfs"')
        return registry.push_image(name, image)

    def measure_pull_s(reference):
        start_time = time.monotonic()
        if rack.run_command("pull", "-q", reference, tenant="second", check=False).returncode != 0:
            pytest.fail(f"the pull of {reference} failed")
        return time.monotonic() - start_time

    rack = make_rack(1, "32MiB", None)
    small, large = (push_padded_image(f"second:{kibibytes}", b'"%s"' % (b"x" * (kibibytes << 10)))
                    for kibibytes in (500, 520))
    references = [push_padded_image(f"first:{index}", b"[" + b"{}," * MIB + b"%d]" % index)
                  for index in range(8)]
    for reference in references:
        start_process(rack.build_command("pull", "-q", reference, tenant="first"))
    time.sleep(0.5)
    # Both pulls have the same load beside them, and only `large` needs the mutex.
    small_s = measure_pull_s(small)
    assert measure_pull_s(large) < 3 * small_s + 0.2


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
