"""Known issues: one tenant's images or pulls affect those of another tenant.

A failed set-up calls pytest.fail, which the expected AssertionError does not cover.
"""

import itertools
import subprocess
import time

import pytest

from container_fixtures import create_registry, requires_containers  # noqa: F401
from containerd_fixtures import start_cluster  # noqa: F401
from image_builder import build_image, replace_config
from rack_driver import Rack
from test_blocked_reads import MIB, build_sparse_layer, provide_processes  # noqa: F401
from test_containerd_names import build_named_image, get_id_and_uid, pull_as

pytestmark = requires_containers


@pytest.fixture(name="small_rack")
def start_rack_on_small_file_system(tmp_path):
    """The node's table budget is half of the file system: 8 MiB."""
    mount_point = tmp_path / "small"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", mount_point], check=True)
    rack = Rack(mount_point / "rack")
    try:
        yield rack.start_nodes(1, cache_mode=None)
    finally:
        rack.run_command("down", "--purge", reap_timeout=0, check=False)
        subprocess.run(["umount", "--lazy", mount_point], check=True)


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="The table budget is the node's, with no share for each tenant.")
def test_tables_of_one_tenant_leave_space_for_another_tenant(small_rack, registry):
    numbers = itertools.count()

    def mount_sparse_image(tenant, file_bytes):
        name = f"sparse-{next(numbers)}"
        image = registry.push_image(name, build_image([build_sparse_layer(name, file_bytes)]))
        return small_rack.run_command("mount", image, tenant=tenant, check=False)

    for file_bytes in (2048 * MIB, 256 * MIB):
        while (result := mount_sparse_image("first", file_bytes)).returncode == 0:
            pass
        if "the budget for" not in result.stderr:
            pytest.fail(f"the table budget did not refuse the mount: {result.stderr}")
    result = mount_sparse_image("second", 512 * MIB)
    assert result.returncode == 0, result.stderr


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
