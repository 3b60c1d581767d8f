"""Known issues: a node's table budget, mounts, page buffer and descriptors."""

import itertools
import os

import pytest

from container_fixtures import create_registry, requires_containers  # noqa: F401
from image_builder import build_image, build_layer
from rack_driver import IS_SANITIZED, wait_until
from test_blocked_reads import (  # noqa: F401
    MIB, build_sparse_layer, provide_processes, wait_for_exit)
from test_degraded_node import mount_images_tmpfs
from test_layer_mounts import preload_library
from test_snapshot_service import Snapshots
from test_tenant_shares import start_rack_on_small_file_system  # noqa: F401

pytestmark = requires_containers

PAGE_BYTES = 64 << 10
# Only gRPC calls this function. It fails while $FAULT_FILE exists.
NO_DESCRIPTOR_SOURCE = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int epoll_create1(int flags) {
  if (access(getenv("FAULT_FILE"), F_OK) != 0) return syscall(SYS_epoll_create1, flags);
  errno = EMFILE;
  return -1;
}
"""


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="Each tenant's share is half of the budget.")
def test_tables_of_two_tenants_leave_space_for_a_third(small_rack, registry):
    numbers = itertools.count()

    def mount_sparse_image(tenant, file_bytes):
        name = f"sparse-{next(numbers)}"
        image = registry.push_image(name, build_image([build_sparse_layer(name, file_bytes)]))
        return small_rack.run_command("mount", image, tenant=tenant, check=False)

    for tenant, file_bytes in itertools.product(("first", "second"), (3072 * MIB, 256 * MIB)):
        while (result := mount_sparse_image(tenant, file_bytes)).returncode == 0:
            pass
        if "the budget for" not in result.stderr:
            pytest.fail(f"the table budget did not refuse the mount: {result.stderr}")
    result = mount_sparse_image("third", 768 * MIB)
    assert result.returncode == 0, result.stderr


@pytest.mark.skipif(IS_SANITIZED, reason="it decompresses over 1 GiB")
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="The page buffer keeps only the latest 256 MiB.")
def test_span_above_the_page_buffer_is_fetched_at_most_twice(make_rack, registry):
    def build_page(index):
        return (index + 1).to_bytes(8, "little") * (PAGE_BYTES // 8)

    rack = make_rack(1, "32MiB", None)
    layer = build_layer({"data": b"".join(map(build_page, range(320 * MIB // PAGE_BYTES)))}, "zstd")
    with mount_images_tmpfs(rack):
        root = rack.mount_image(registry.push_image("app", build_image([layer])))
        registry.reset_counters()
        with open(root / "data", "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
            # A fetch of the span displaces its first 64 MiB from the buffer.
            for index in itertools.chain(*((4219 + start, start) for start in range(900, 0, -50))):
                if os.pread(file.fileno(), PAGE_BYTES, index * PAGE_BYTES) != build_page(index):
                    pytest.fail(f"page {index} has other contents")
                assert registry.count_blob_bytes([layer.digest]) <= 2 * layer.size


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer interposes the functions that wait")
@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="gRPC's initialisation can neither fail nor be cancelled.")
def test_node_start_ends_while_grpc_lacks_a_descriptor(make_rack, start_process, tmp_path,
                                                       monkeypatch):
    rack, fault_file = make_rack(1, "32MiB", None), tmp_path / "fault"
    # A node with a snapshot directory initialises gRPC at its start.
    snapshots = Snapshots(rack)
    with snapshots.channel:
        snapshots.list_snapshots()
    preload_library(NO_DESCRIPTOR_SOURCE, tmp_path, monkeypatch)
    monkeypatch.setenv("FAULT_FILE", str(fault_file))
    fault_file.touch()
    try:
        restart = start_process(rack.build_command("fault", "restart", node=0))
        wait_until(lambda: "waits for a free file descriptor" in rack.read_log(0))
        exit_code = wait_for_exit(restart, timeout_s=5)
    finally:
        fault_file.unlink()
    restart.wait(60)
    assert exit_code is not None, "the node neither started nor exited within 5 s"
