"""Known issues: a node restores lost tables or a lost image record from the registry."""

import errno
import os
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, push_shell_image, requires_containers, start_shell)
from containerd_fixtures import restart_node_and_reconnect, start_cluster  # noqa: F401
from image_builder import build_image
from rack_driver import wait_until
from test_tree_restore import delete_tables

pytestmark = requires_containers

CONTENTS = b"contents" * 10_000


@pytest.fixture(name="rack")
def start_rack_without_registry_retries(make_rack, tmp_path):
    config = tmp_path / "rackpool.toml"
    config.write_text("[registry]\nmax_attempts = 1\n")
    return make_rack(2, "32MiB", config=config)


def restart_without_tables(rack, registry):
    rack.inject_fault("kill", 0)
    delete_tables(rack)
    registry.stop_server()
    rack.inject_fault("restart", 0)
    wait_until(lambda: "cannot restore tree" in rack.read_log(0))


def read_start_or_errno(file):
    try:
        return os.pread(file.fileno(), 8, 0)
    except OSError as error:
        return errno.errorcode[error.errno]


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="Reads wait only for the first attempt to restore a tree.")
def test_read_between_restore_attempts_uses_the_registry(rack, registry):
    reference = push_shell_image(registry, {"data": CONTENTS})
    root = rack.mount_image(reference)
    container = start_shell(rack, reference, "read line")
    try:
        with open(root / "data", "rb") as file:
            restart_without_tables(rack, registry)
            # The attempts start after 0, 1, 3 and 7 s.
            time.sleep(4)
            registry.start_server()
            assert read_start_or_errno(file) == b"contents"
    finally:
        container.kill()
        container.communicate()


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="A starting node unmounts a tree that has no tables and no container.")
def test_open_file_of_a_mount_path_is_readable_after_the_restore(rack, registry):
    reference = registry.push_image("app", build_image([{"data": CONTENTS}]))
    with open(rack.mount_image(reference) / "data", "rb") as file:
        restart_without_tables(rack, registry)
        registry.start_server()
        if (rack.mount_image(reference) / "data").read_bytes() != CONTENTS:
            pytest.fail("the reopened file has other contents")
        assert read_start_or_errno(file) == b"contents"


@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="containerd holds its snapshot lock while Prepare pulls the image.")
def test_prepare_that_restores_an_image_record_blocks_no_pod(cluster, registry):
    rack = cluster.start_rack(nodes=1)
    containerd = cluster.start_containerd(0)
    pod = containerd.run_pod()
    sandbox_records = set(rack.directory.glob("nodes/0/images/records/*"))
    reference = push_shell_image(registry)
    containerd.pull_image(reference)
    [record] = set(rack.directory.glob("nodes/0/images/records/*")) - sandbox_records
    record.write_bytes(b"damaged")
    restart_node_and_reconnect(rack, containerd)
    containerd.run_ctr("snapshots", "--snapshotter", "rackpool", "prepare", "unused")
    registry.stop_server()
    with ThreadPoolExecutor(3) as executor:
        with socket.create_server(("127.0.0.1", registry.port)) as listener:
            executor.submit(containerd.create_container, pod, reference, ["true"])
            if not select.select([listener], [], [], 30)[0]:
                pytest.fail("Prepare did not connect to the registry")
            # After a removal, containerd's garbage collection waits for each Prepare call.
            containerd.run_ctr("snapshots", "--snapshotter", "rackpool", "remove", "unused")
            containerd.run_ctr("leases", "create", "--id", "unused")
            executor.submit(containerd.run_ctr, "leases", "delete", "--sync", "unused")
            time.sleep(1)
            start = executor.submit(containerd.run_pod)
            is_blocked = bool(wait([start], timeout=6).not_done)
        registry.start_server()
        start.result()
    assert not is_blocked, "the start of a pod waited for the registry of another image"
