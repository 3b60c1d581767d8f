"""P7 and P8 from outside: tenants read their images through the mounts while nodes fail."""

import os
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest

from image_builder import build_image
from rack_driver import EXIT_ACCESS_DENIED
from registry_fixtures import Registry

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")

RACK_NODE_COUNT = 4
TENANTS = ("a", "b")
FAULTS = [("kill", "restart"), ("pause", "resume"), ("stall", "heal"), ("cut", "heal"),
          ("scribble", "heal")]


def make_files(tenant):
    """Every tenant has the same names and sizes, and other bytes."""
    generator = random.Random(tenant)
    return {f"file-{index}": generator.randbytes((1 << 20) + index) for index in range(16)}


def read_until_stopped(root, tenant, stop_path):
    """Returns the number of verified reads. Each one misses the kernel's page cache."""
    files, generator, read_count = make_files(tenant), random.Random(str(root)), 0
    while not stop_path.exists():
        name = generator.choice(list(files))
        offset = generator.randrange(len(files[name]))
        with open(root / name, "rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            is_right = os.pread(file.fileno(), 200_000, offset) == files[name][offset:][:200_000]
        assert is_right, f"{root / name} has wrong bytes at offset {offset}"
        read_count += 1
        time.sleep(0.01)
    return read_count


@pytest.mark.parametrize("transport", ["file", "tcp"])
@pytest.mark.parametrize("pool_size, fits", [("256MiB", True), ("24MiB", False)])
def test_tenants_read_their_own_bytes_while_nodes_fail(make_rack, tmp_path, transport, pool_size,
                                                       fits):
    rack = make_rack(nodes=RACK_NODE_COUNT, pool_size=pool_size, transport=transport)
    with Registry(tmp_path, users={tenant: "secret" for tenant in TENANTS},
                  permissions={tenant: [tenant] for tenant in TENANTS}) as registry:
        images = {tenant: build_image([make_files(tenant)]) for tenant in TENANTS}
        references = {tenant: registry.push_image(tenant, images[tenant]) for tenant in TENANTS}
        auth_files = {tenant: registry.write_auth_file(tenant) for tenant in TENANTS}
        readers = [(tenant, node) for tenant in TENANTS for node in range(RACK_NODE_COUNT)]
        stop_path = tmp_path / "stop"

        def mount_image(reader):
            tenant, node = reader
            return rack.mount_image(references[tenant], node=node, tenant=tenant,
                                    auth_file=auth_files[tenant])

        with ThreadPoolExecutor(len(readers)) as executor:
            roots = list(executor.map(mount_image, readers))
        # A child of this process that inherited an open file would wait for the failed node.
        with ProcessPoolExecutor(len(readers)) as executor:
            results = [executor.submit(read_until_stopped, root, tenant, stop_path)
                       for root, (tenant, _) in zip(roots, readers)]
            try:
                for index, (fault, repair) in enumerate(FAULTS):
                    if fault == "scribble":
                        bytes_before_damage = registry.count_blob_bytes()
                    rack.inject_fault(fault, index % RACK_NODE_COUNT)
                    time.sleep(1.5)
                    rack.inject_fault(repair, index % RACK_NODE_COUNT)
                    rack.wait_for_state(index % RACK_NODE_COUNT, "live")
            finally:
                stop_path.touch()
            assert min(result.result(timeout=200) for result in results) > 0

        if fits:
            assert bytes_before_damage <= 1.05 * sum(
                image.layer_bytes for image in images.values())
        rack.expect_error(EXIT_ACCESS_DENIED, "", "mount", references["a"], tenant="b",
                          auth_file=auth_files["b"])
