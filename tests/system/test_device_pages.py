"""Image pages have one copy on several devices, and a lost one is fetched again."""

import subprocess

import pytest

import container_fixtures
from container_fixtures import compute_sha256, generate_bytes, push_shell_image, start_shell
from device_fixtures import (assert_values, inject_device_fault, list_incarnations, put_values,
                             start_devices, wait_for_repair)
from expected_failures import expect_promise, mark_known_issue
from image_builder import Entry, build_image, build_layer
from rack_driver import needs_root

create_registry = container_fixtures.create_registry

pytestmark = [needs_root, pytest.mark.deadline, pytest.mark.cores(2)]

DEVICE_COUNT = 4
FILE_BYTES = 16 << 20
FILE_COUNT = 8
IMAGE_BYTES = FILE_COUNT * FILE_BYTES


def push_files(registry, compression):
    files = [generate_bytes(FILE_BYTES, seed) for seed in range(FILE_COUNT)]
    entries = [Entry(str(index), data) for index, data in enumerate(files)]
    return push_shell_image(registry, build_layer(entries, compression)), files


def start_reader(rack, image):
    return start_shell(rack, image, "while read name; do sha256sum /$name; done")


def request_files(container):
    container.stdin.write(b"".join(b"%d\n" % index for index in range(FILE_COUNT)))
    container.stdin.flush()


def assert_digests(container, files):
    for data in files:
        assert container.stdout.readline().split()[0].decode() == compute_sha256(data)


def measure_memory_bytes(rack):
    output = subprocess.check_output(["du", "-sB1", f"{rack.directory}/device-memory/"])
    return int(output.split()[0])


def get_fetched_bytes(rack):
    return rack.get_metrics()["rackpool_registry_blob_bytes_total"]


def assert_no_damage(rack):
    for node in range(2):
        assert rack.get_metrics(node)["rackpool_node_checksum_mismatches_total"] == 0


@pytest.mark.parametrize("transport, compression", [("tcp", "gzip"), ("file", "none")])
def test_container_reads_while_a_device_is_erased(make_rack, registry, transport, compression):
    rack = start_devices(make_rack, DEVICE_COUNT, pool_size="512MiB", transport=transport)
    image, files = push_files(registry, compression)
    values = put_values(rack)
    initial_bytes = measure_memory_bytes(rack)
    assert initial_bytes < 1.25 * (512 << 20)
    rack.run_command("pull", image, node=1)
    assert measure_memory_bytes(rack) - initial_bytes < IMAGE_BYTES / 8
    incarnations = list_incarnations(rack)
    container = start_reader(rack, image)
    inject_device_fault(rack, "erase", 2)
    request_files(container)
    rack.run_command("check")
    assert_digests(container, files)
    container.communicate()
    assert container.returncode == 0
    assert 0 < get_fetched_bytes(rack) <= 1.5 / DEVICE_COUNT * IMAGE_BYTES
    wait_for_repair(rack, DEVICE_COUNT - 1)
    assert_values(rack, values)
    assert_no_damage(rack)
    assert list_incarnations(rack) == incarnations


def test_drain_and_a_restart_of_all_devices_keep_the_pages(make_rack, registry):
    rack = start_devices(make_rack, DEVICE_COUNT, pool_size="512MiB")
    image, files = push_files(registry, "none")
    rack.run_command("pull", image, node=1)
    rack.run_command("device", "drain", "2")
    inject_device_fault(rack, "erase", 2)
    rack.run_command("down", "--keep-pool", reap_timeout=0)
    rack.run_command("up", pool_threads=1)
    container = start_reader(rack, image)
    request_files(container)
    assert_digests(container, files)
    container.communicate()
    assert get_fetched_bytes(rack) == 0


@mark_known_issue("A device that returns gets new replicas, which are copied from the heads.")
@pytest.mark.parametrize("kind, ending_kind", [("kill", "restart"), ("pause", "resume")])
def test_device_that_returns_with_its_memory_keeps_its_pages(make_rack, registry, kind,
                                                             ending_kind):
    rack = start_devices(make_rack, DEVICE_COUNT, pool_size="512MiB")
    image, files = push_files(registry, "none")
    rack.run_command("pull", image, node=1)
    inject_device_fault(rack, kind, 2)
    wait_for_repair(rack, DEVICE_COUNT - 1)
    inject_device_fault(rack, ending_kind, 2)
    wait_for_repair(rack, DEVICE_COUNT)
    container = start_reader(rack, image)
    request_files(container)
    assert_digests(container, files)
    container.communicate()
    expect_promise(get_fetched_bytes(rack) == 0, "pages were fetched from the registry again")


def test_memory_of_lost_pages_takes_values(make_rack, registry):
    rack = start_devices(make_rack, DEVICE_COUNT, pool_size="192MiB", tenant_quota_percent=100)
    image, _ = push_files(registry, "none")
    rack.run_command("pull", image, node=1)
    inject_device_fault(rack, "erase", 1)
    wait_for_repair(rack, DEVICE_COUNT - 1)
    value = generate_bytes(900 << 10, 0)
    for index in range(160):
        rack.put_value(f"key{index}", value)
    # No value is in memory that has one copy.
    inject_device_fault(rack, "erase", 3)
    wait_for_repair(rack, DEVICE_COUNT - 2)
    assert_values(rack, {f"key{index}": value for index in range(160)})
    assert_no_damage(rack)


def test_zstd_pages_that_a_gzip_layer_shares_have_two_copies(make_rack, registry):
    files = {"data": generate_bytes(48 << 20)}
    layer = build_layer(files, "zstd")
    rack = start_devices(make_rack, 3, pool_size="384MiB")
    wait_for_repair(rack, 3)
    rack.run_command("pull", registry.push_image("other", build_image([files])), tenant="other")
    root = rack.mount_image(registry.push_image("app", build_image([layer])))
    registry.reset_counters()
    inject_device_fault(rack, "erase", 1)
    assert (root / "data").read_bytes() == files["data"]
    assert registry.count_blob_bytes([layer.digest]) == 0


@mark_known_issue("Only a load of a layer adds second copies.")
def test_pooled_image_gets_two_copies_after_the_setting_is_raised(make_rack, registry):
    data = generate_bytes(48 << 20)
    layer = build_layer({"data": data})
    image = registry.push_image("app", build_image([layer]))
    rack = start_devices(make_rack, 3, pool_size="384MiB")
    wait_for_repair(rack, 3)
    rack.run_command("pull", image)
    rack.inject_fault("kill", 0)
    rack.run_command("node", "--detach", "--node=0", "--page-copies=2")
    root = rack.mount_image(image)
    registry.reset_counters()
    inject_device_fault(rack, "erase", 1)
    assert (root / "data").read_bytes() == data
    fetched_bytes = registry.count_blob_bytes([layer.digest])
    expect_promise(fetched_bytes == 0, f"{fetched_bytes} bytes were fetched again")
