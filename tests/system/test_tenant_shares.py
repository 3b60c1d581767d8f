"""One tenant's images and pulls leave a share of the node's resources to other tenants."""

import itertools
import subprocess

import pytest

from container_fixtures import create_registry, requires_containers  # noqa: F401
from image_builder import build_image, replace_config
from rack_driver import EXIT_FULL, Rack, wait_until
from stored_files import Machine
from test_blocked_reads import MIB, build_sparse_layer, provide_processes  # noqa: F401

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


def test_tables_of_two_tenants_leave_space_for_a_third(small_rack, registry):
    numbers = itertools.count()

    def mount_sparse_image(tenant, file_bytes):
        name = f"sparse-{next(numbers)}"
        image = registry.push_image(name, build_image([build_sparse_layer(name, file_bytes)]))
        return small_rack.run_command("mount", image, tenant=tenant, check=False)

    for tenant, file_bytes in itertools.product(("first", "second"), (3072 * MIB, 256 * MIB)):
        while (result := mount_sparse_image(tenant, file_bytes)).returncode == 0:
            pass
        assert "the budget for" in result.stderr
    result = mount_sparse_image("third", 768 * MIB)
    assert result.returncode == 0, result.stderr


def test_cached_tables_count_towards_the_tenants_share(small_rack, registry):
    # Each image has 2.3 MiB of tables.
    images = [registry.push_image(name, build_image([build_sparse_layer(name, 2048 * MIB)]))
              for name in ("first", "second")]
    for image in images:
        small_rack.run_command("pull", image)
    small_rack.inject_fault("restart", 0)
    small_rack.mount_image(images[0])
    small_rack.expect_error(EXIT_FULL, "its share of the budget", "mount", images[1])
    small_rack.mount_image(images[0])
    small_rack.mount_image(images[1], tenant="other")


def test_mounts_of_one_tenant_use_at_most_half_of_mount_max(create_rack, registry, tmp_path):
    images = [registry.push_image(name, build_image([{"base": b"text"}, {name: b"text"}]))
              for name in ("first", "second", "third")]
    machine = Machine(tmp_path / "machine")
    rack = Rack(create_rack().directory, machine.program)
    try:
        # Only the node's mount namespace shows this value. The kernel's limit is unchanged.
        (tmp_path / "mount-max").write_text("10\n")
        subprocess.run(["nsenter", "--mount", f"--target={machine.process.pid}", "mount", "--bind",
                        tmp_path / "mount-max", "/proc/sys/fs/mount-max"], check=True)
        rack.start_nodes(1, "32MiB", None)
        for image in images[:2]:
            rack.run_command("mount", image)
        rack.expect_error(EXIT_FULL, "fs.mount-max", "mount", images[2])
        rack.run_command("mount", images[2], tenant="other")
        rack.run_command("remove", images[0])
        rack.run_command("mount", images[2])
    finally:
        rack.run_command("down", reap_timeout=0, check=False)
        machine.close()


@pytest.mark.deadline
def test_large_configuration_does_not_wait_for_another_tenant(make_rack, registry, start_process):
    def push_padded_images(name, padding, count):
        image = replace_config(build_image([{"file": b"text"}]), b'"rootfs"',
                               b'"padding": ' + padding + b', "rootfs"')
        return [registry.push_image(f"{name}:{index}", image) for index in range(count)]

    rack = make_rack(1, "32MiB", None)
    [reference] = push_padded_images("second", b'"%s"' % (b"x" * (520 << 10)), 1)
    references = push_padded_images("first", b"[" + b"{}," * MIB + b"0]", 16)
    registry.reset_counters()
    pulls = [start_process(rack.build_command("pull", "-q", other, tenant="first"))
             for other in references]
    wait_until(lambda: sum("/blobs/" in request.path for request in registry.list_requests()) >= 16)
    rack.run_command("pull", "-q", reference, tenant="second")
    assert sum(pull.poll() is None for pull in pulls) >= 4
