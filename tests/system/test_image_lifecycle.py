"""Images whose tags move, whose registries fail or change, and that compete for a small pool."""

import errno
import itertools
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, generate_bytes, push_shell_image, requires_containers, run_shell, start_shell)
from image_builder import build_image, build_layer
from node_records import list_image_records
from rack_driver import EXIT_FULL, block_fsync, wait_until
from registry_fixtures import Registry, encode_auth

pytestmark = requires_containers

MIB = 1 << 20


def build_data_layer(seed, file_count, file_bytes=MIB):
    return build_layer({f"data/{index}": generate_bytes(file_bytes, f"{seed} {index}")
                        for index in range(file_count)}, compression="none")


def get_resident_fraction(rack, reference):
    images = json.loads(rack.run_command("images", "--json").stdout)
    [image] = [image for image in images if image["image"] == reference]
    return image["resident_bytes"] / image["size_bytes"]


def fill_pool_with_values(rack):
    """Values displace the pages of mounted images."""
    for index in itertools.count():
        result = rack.run_command("put", "key", input=bytes(MIB // 2), check=False,
                                  tenant=f"tenant{index}")
        if result.returncode != 0:
            assert result.returncode == EXIT_FULL, result.stderr
            return


def read_node_files(rack):
    return [path.read_bytes() for path in (rack.directory / "nodes/0/images").rglob("*")
            if path.is_file()]


def count_node_files(rack):
    table_names = os.listdir(rack.directory / "nodes/0/images/tables")
    return len(list_image_records(rack)) + len(table_names)


def time_failing_read(path):
    start_time = time.monotonic()
    with pytest.raises(OSError) as failure:
        path.read_bytes()
    assert failure.value.errno == errno.EIO
    return time.monotonic() - start_time


def test_moving_tag_leaves_one_version_and_remove_leaves_none(make_rack, registry):
    rack = make_rack(nodes=1)
    file_counts = []
    for version in range(5):
        image = push_shell_image(registry, {"version": b"%d" % version})
        assert run_shell(rack, image, "cat version") == str(version)
        file_counts.append(count_node_files(rack))
    wait_until(lambda: count_node_files(rack) == file_counts[0])

    containers = [start_shell(rack, push_shell_image(registry, {"version": version}), "read line")
                  for version in (b"a", b"b", b"c")]
    for container in containers:
        container.communicate(b"\n", timeout=60)
    rack.run_command("remove", image)
    wait_until(lambda: rack.get_metrics()["rackpool_mount_trees"] + count_node_files(rack) == 0)


def test_images_are_listed_or_their_node_is_named_while_values_fill_the_index(make_rack, registry):
    rack = make_rack(nodes=2, pool_size="32MiB", index_capacity=16)
    # Node 1's list has more pages than the few index entries that values leave free.
    image = build_image([build_layer({"file": b""})] * 200)
    common, *others = (registry.push_image(f"app:{tag}", image) for tag in range(24))
    for node, reference in [(0, common), (1, common), *((1, other) for other in others)]:
        rack.run_command("pull", reference, node=node)
    exit_codes = [rack.run_command("put", str(key), input=b"value", check=False).returncode
                  for key in range(40)]
    assert exit_codes[-1] == EXIT_FULL
    entries = json.loads(rack.run_command("images", "--json").stdout)
    assert {entry["image"]: entry["nodes"] for entry in entries} == {
        common: [0, 1], **{other: [1] for other in others}}

    # Without its socket, a node is as unreachable as one on another machine.
    socket_path = rack.directory / "nodes/1/control.sock"
    hidden_path = socket_path.rename(rack.directory / "hidden")
    try:
        images, tenants = (rack.run_command(name, check=False) for name in ("images", "tenants"))
    finally:
        hidden_path.rename(socket_path)
    assert (images.returncode, tenants.returncode) == (EXIT_FULL, EXIT_FULL)
    assert common.encode() in images.stdout
    assert "node 1 are omitted" in images.stderr and "node 1 are omitted" in tenants.stderr


def test_refetch_uses_the_rotated_password_and_no_other_is_stored(make_rack, tmp_path):
    rack = make_rack(nodes=1, pool_size="32MiB")
    auth_file = tmp_path / "config.json"
    with Registry(tmp_path, users={"user": ""}, permissions={"user": ["app"]}) as registry:
        def set_user(name):
            # Tokens of the previous user stay valid, so the node must also forget them.
            registry.users.clear()
            registry.users[name], registry.permissions[name] = "secret", ["app"]
            auth_file.write_text(json.dumps({"auths": {
                registry.host: {"auth": encode_auth(name, "secret")},
                "other.invalid": {"auth": encode_auth("other", "unused")}}}))

        set_user("first")
        image = registry.push_image("app", build_image([build_data_layer(0, 8)]))
        root = rack.mount_image(image, auth_file=auth_file)
        assert encode_auth("other", "unused").encode() not in b"".join(read_node_files(rack))
        set_user("second")
        rack.inject_fault("restart", 0)
        fill_pool_with_values(rack)
        registry.reset_counters()
        for index in range(8):
            assert (root / f"data/{index}").read_bytes() == generate_bytes(MIB, f"0 {index}")
        assert registry.count_blob_bytes() > 0


def test_reads_of_a_lost_blob_cause_few_requests_and_log_lines(make_rack, registry):
    rack = make_rack(nodes=1, pool_size="32MiB")
    layer = build_data_layer(0, 8)
    root = rack.mount_image(registry.push_image("app", build_image([layer])))
    fill_pool_with_values(rack)
    registry.get_blob_path(layer.digest).unlink()
    registry.reset_counters()
    line_count = rack.read_log(0).count("\n")
    duration_s = sum(time_failing_read(root / "data/3") for _ in range(1000))
    assert len(registry.list_requests()) < 10 + duration_s
    assert rack.read_log(0).count("\n") - line_count < 20 + duration_s


def test_outage_fails_reads_after_one_timeout_and_delays_no_other(make_rack, registry, tmp_path):
    timeout_s = 6
    rack = make_rack(nodes=1, pool_size="64MiB", retry_timeout=f"{timeout_s}s")
    healthy_root = rack.mount_image(
        registry.push_image("app", build_image([build_data_layer(1, 4)])))
    with Registry(tmp_path / "failing") as failing_registry:
        root = rack.mount_image(
            failing_registry.push_image("app", build_image([build_data_layer(0, 48)])))
    fill_pool_with_values(rack)
    with ThreadPoolExecutor(40) as executor:
        # Two readers wait for each page.
        reads = [executor.submit(time_failing_read, root / f"data/{index // 2}")
                 for index in range(40)]
        wait_until(lambda: rack.get_metrics()["rackpool_mount_deferred_reads_total"] >= 20)
        assert (healthy_root / "data/1").read_bytes() == generate_bytes(MIB, "1 1")
        assert not any(read.done() for read in reads)
        durations_s = [read.result() for read in reads]
    assert timeout_s - 1 < min(durations_s) and max(durations_s) < timeout_s + 4


def test_start_that_reads_nothing_downloads_no_evicted_layer(make_rack, registry):
    rack = make_rack(nodes=1, pool_size="64MiB")
    layers = [build_data_layer(seed, 24) for seed in range(5)]
    images = [push_shell_image(registry, layer, name=f"app{index}")
              for index, layer in enumerate(layers)]
    for image in images:
        rack.mount_image(image)
    registry.reset_counters()
    for image in images:
        run_shell(rack, image, "exit 0")
    assert registry.count_blob_bytes([layer.digest for layer in layers]) == 0


@pytest.mark.parametrize("earlier_state", ["exited", "mounted", "sleeping"])
def test_new_image_displaces_unused_ones_and_is_fetched_once(make_rack, registry, earlier_state):
    rack = make_rack(nodes=3, pool_size="128MiB")
    layers = [build_data_layer(seed, 48) for seed in range(4)]
    *earlier_images, image = (push_shell_image(registry, layer, name=f"app{index}")
                              for index, layer in enumerate(layers))
    containers = []
    for earlier_image in earlier_images:
        run_shell(rack, earlier_image, "cat data/* >/dev/null")
        if earlier_state == "mounted":
            rack.mount_image(earlier_image)
        if earlier_state == "sleeping":
            containers.append(start_shell(rack, earlier_image, "read line"))
    with ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda node: run_shell(rack, image, "cat data/* >/dev/null", node=node),
                          range(3)))
    assert registry.count_blob_bytes([layers[-1].digest]) == layers[-1].size
    for container in containers:
        container.communicate(b"\n", timeout=60)


def test_finished_jobs_do_not_displace_a_running_container(make_rack, registry):
    rack = make_rack(nodes=1, pool_size="128MiB")
    service, *jobs = (push_shell_image(registry, build_data_layer(seed, 44), name=f"app{seed}")
                      for seed in range(3))
    container = start_shell(rack, service, "read line")
    run_shell(rack, jobs[0], "cat data/* >/dev/null")
    # For about 3 s, a job's own reads count for more than a running container.
    time.sleep(4)
    run_shell(rack, jobs[1], "cat data/* >/dev/null")
    assert get_resident_fraction(rack, service) == 1
    assert get_resident_fraction(rack, jobs[0]) < 1
    container.communicate(b"\n", timeout=60)


@pytest.mark.deadline
def test_blocked_fsync_does_not_end_the_protection_of_a_running_container(make_rack, registry):
    rack = make_rack(nodes=1, pool_size="128MiB")
    service, *jobs = (push_shell_image(registry, build_data_layer(seed, 44), name=f"app{seed}")
                      for seed in range(3))
    container = start_shell(rack, service, "read line")
    with block_fsync(rack.get_node_status(0)["pid"]):
        # The node synchronises this image's record in the background.
        run_shell(rack, jobs[0], "cat data/* >/dev/null")
        time.sleep(6)
        run_shell(rack, jobs[1], "cat data/* >/dev/null")
        assert get_resident_fraction(rack, service) == 1
        assert get_resident_fraction(rack, jobs[0]) < 1
    container.communicate(b"\n", timeout=60)
