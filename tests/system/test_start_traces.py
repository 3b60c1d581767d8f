"""A first start on a node reads ahead what earlier starts of the tenant's image have read."""

import glob
import subprocess

import pytest

from container_fixtures import (  # noqa: F401
    compute_sha256, count_served_bytes, create_registry, evict_pages, generate_bytes,
    push_shell_image, requires_containers, run_in_layer_namespace, run_shell, start_shell)
from image_builder import list_program_entries
from rack_driver import wait_until

pytestmark = requires_containers

FILE_BYTES = 12 << 20
FILES = {"used": generate_bytes(FILE_BYTES, 1), "unused": generate_bytes(FILE_BYTES, 2)}
# The shell reads less than this.
SHELL_BYTES = FILE_BYTES / 2


@pytest.fixture(name="image")
def push_image(registry):
    return push_shell_image(registry, FILES)


def count_replayed_bytes(rack, image, **options):
    """Starts an idle container on node 1, as if that were new to the image."""
    name = "rackpool_mount_replayed_bytes_total"
    initial_bytes = rack.get_metrics(1)[name]
    run_shell(rack, image, "", node=1, **options)
    rack.run_command("remove", image, node=1, **options)
    return rack.get_metrics(1)[name] - initial_bytes


def count_prefetched_bytes(rack, image):
    initial_bytes = rack.get_metrics(1)["rackpool_mount_replayed_bytes_total"]
    rack.run_command("prefetch", image, node=1)
    return rack.get_metrics(1)["rackpool_mount_replayed_bytes_total"] - initial_bytes


def end_recording(rack, image, node):
    rack.run_command("remove", image, node=node)
    # The recording holds the image's tables until it has ended.
    wait_until(lambda: list(rack.directory.glob(f"nodes/{node}/images/tables/erofs*")) == [])


def record_trace(rack, image):
    assert run_shell(rack, image, "sha256sum /used")[:64] == compute_sha256(FILES["used"])
    wait_until(lambda: count_replayed_bytes(rack, image) >= FILE_BYTES)


def test_next_node_caches_what_the_first_start_read_and_no_more(rack, image):
    record_trace(rack, image)
    container = start_shell(rack, image, "read line; sha256sum /used", node=2)
    wait_until(lambda: count_served_bytes(rack, 2) >= FILE_BYTES)
    assert container.communicate(b"\n")[0].decode()[:64] == compute_sha256(FILES["used"])
    assert count_served_bytes(rack, 2) < FILE_BYTES + SHELL_BYTES


def test_prefetch_caches_the_trace_on_its_node_for_the_next_start(rack, image):
    record_trace(rack, image)
    rack.run_command("prefetch", image, node=2)
    # The kernel may still be waiting for the last replies.
    wait_until(lambda: count_served_bytes(rack, 2) >= FILE_BYTES)
    assert run_shell(rack, image, "sha256sum /used", node=2)[:64] == compute_sha256(FILES["used"])
    assert count_served_bytes(rack, 2) < FILE_BYTES + SHELL_BYTES
    rack.run_command("remove", image, node=2)
    assert rack.get_metrics(2)["rackpool_mount_trees"] == 0


def test_replay_reads_exactly_the_ranges_inside_a_file(rack, image):
    """Sends the ranges to a prefetch process, because those of a recorded trace vary with load."""
    block_counts = [1, 5, 17, 40, 70, 130, 250]
    rack.mount_image(image)
    [path] = run_in_layer_namespace(rack, lambda: glob.glob("*/used", root_dir="/layers"))
    initial_bytes, expected_bytes = count_served_bytes(rack), sum(block_counts) * 4096
    command = [rack.program.with_name("rackpool-mount-keeper"), "--prefetch",
               rack.directory / "nodes/0/mount"]
    with subprocess.Popen(["sh", "-c", 'exec "$@" 3<&0', "sh", *command], stdin=subprocess.PIPE,
                          bufsize=0) as process:
        process.stdin.write("".join(f"1 {index * 401} {block_count} {path}\0"
                                    for index, block_count in enumerate(block_counts)).encode())
        wait_until(lambda: count_served_bytes(rack) - initial_bytes >= expected_bytes)
    assert count_served_bytes(rack) - initial_bytes == expected_bytes


@pytest.mark.parametrize("files", [{"moved": FILES["used"]}, {"used": generate_bytes(FILE_BYTES)}],
                         ids=["moved", "changed"])
def test_new_version_inherits_the_trace(rack, registry, image, files):
    record_trace(rack, image)
    new_image = push_shell_image(registry, {"new": b"x"}, {**files, "unused": FILES["unused"]})
    container = start_shell(rack, new_image, "read line", node=2)
    wait_until(lambda: count_served_bytes(rack, 2) >= FILE_BYTES)
    container.communicate(b"\n")
    assert count_served_bytes(rack, 2) < FILE_BYTES + SHELL_BYTES


def test_trace_holds_no_read_of_another_tenant_or_of_the_host(rack, image):
    observer = start_shell(rack, image, "read line", tenant="observer")
    assert (rack.mount_image(image) / "unused").read_bytes() == FILES["unused"]
    record_trace(rack, image)
    observer.communicate(b"\n")
    assert count_replayed_bytes(rack, image) < FILE_BYTES + SHELL_BYTES
    wait_until(lambda: count_replayed_bytes(rack, image, tenant="observer") > 0)
    assert count_replayed_bytes(rack, image, tenant="observer") < SHELL_BYTES


def test_overlay_that_a_container_mounts_adds_nothing_to_another_tenants_trace(rack, registry):
    """The bottom layer of the overlay is named like the marker of the previous tree."""
    image = push_shell_image(registry, list_program_entries("unshare", "mount", "mkdir", "cp"),
                             FILES)
    observer = start_shell(rack, image, "read line")
    container = start_shell(rack, image, """
        read line < /proc/mounts; number=${line##*tree-}; marker=tree-$((${number%%,*} - 4))
        mkdir /tmp/top /tmp/$marker /tmp/root; cp -r /lib* /usr /bin /tmp/top; cd /tmp; read line
        unshare --map-root-user --mount sh -ec "mount -t overlay -o lowerdir=top:$marker none root
            unshare --root=root sha256sum < /unused" """, tenant="other")
    output, errors = container.communicate(b"\n")
    assert output.decode()[:64] == compute_sha256(FILES["unused"]), errors
    observer.communicate(b"\n")
    rack.run_command("remove", image)
    rack.run_command("remove", image, tenant="other")
    # The recordings hold the image's tables until they have ended.
    wait_until(lambda: list(rack.directory.glob("nodes/0/images/tables/erofs*")) == [])
    assert count_replayed_bytes(rack, image) < SHELL_BYTES


def test_replay_fetches_nothing_from_the_registry(make_rack, registry, image):
    rack = make_rack(pool_size="96MiB")
    # Node 2 caches the shell, and node 0 stores its trace again after the eviction.
    run_shell(rack, image, "", node=2, tenant="other")
    rack.run_command("pull", image, node=2)
    container = start_shell(rack, image, "cat /used > /dev/null; echo; read line; id")
    container.stdout.readline()
    evict_pages(rack, keeps_values=False)
    name = "rackpool_mount_stored_traces_total"
    stored_count = rack.get_metrics()[name]
    container.communicate(b"\n")
    wait_until(lambda: rack.get_metrics()[name] > stored_count)

    registry.reset_counters()
    container = start_shell(rack, image, "read line; sha256sum /used", node=2)
    wait_until(lambda: rack.get_metrics(2)["rackpool_node_page_misses_total"] >= FILE_BYTES >> 17)
    assert registry.count_blob_bytes() < SHELL_BYTES
    assert container.communicate(b"\n")[0].decode()[:64] == compute_sha256(FILES["used"])


def test_trace_holds_the_container_after_an_init_container(rack, image):
    run_shell(rack, image, "")
    record_trace(rack, image)


def test_removal_right_after_a_start_keeps_its_recording(rack, image):
    run_shell(rack, image, "cat /used > /dev/null")
    rack.run_command("remove", image)
    wait_until(lambda: count_replayed_bytes(rack, image) >= FILE_BYTES)


def test_scan_of_the_whole_image_is_not_replayed(rack, registry):
    image = push_shell_image(registry, {**FILES, "large": bytes(100 << 20)})
    run_shell(rack, image, "cat /used /unused /large > /dev/null", node=2)
    wait_until(lambda: rack.get_metrics(2)["rackpool_mount_stored_traces_total"] > 0)
    record_trace(rack, image)
    assert count_replayed_bytes(rack, image) < FILE_BYTES + SHELL_BYTES


def test_late_miss_of_an_old_start_keeps_the_newer_trace(rack, registry):
    image = push_shell_image(registry, {**FILES, "late": generate_bytes(8192)})
    container = start_shell(rack, image, "read line; read line < /late; read line", node=2)
    wait_until(lambda: rack.get_metrics(2)["rackpool_mount_stored_traces_total"] > 0)
    record_trace(rack, image)
    container.communicate(b"\n")
    rack.run_command("remove", image, node=2)
    # The recording holds the image's tables until it has ended.
    wait_until(lambda: list(rack.directory.glob("nodes/2/images/tables/erofs*")) == [])
    container = start_shell(rack, image, "read line", node=2)
    wait_until(lambda: count_served_bytes(rack, 2) >= FILE_BYTES)
    container.communicate(b"\n")


def test_long_paths_give_a_bounded_list_of_lookups(rack, registry):
    directory = "/".join(["d" * 200] * 19)
    files = {f"{directory}/{index}": b"\n" * 4096 for index in range(600)}
    run_shell(rack, push_shell_image(registry, files), f"cd {directory}; cat * > /dev/null")
    [path_list] = wait_until(lambda: list(rack.directory.glob("nodes/0/mount/trees/*/paths")))
    wait_until(lambda: path_list.stat().st_size > 1_000_000)
    assert path_list.stat().st_size <= 1 << 20


def test_unfinished_starts_keep_the_trace(make_rack, registry):
    # A sample then has at least four pieces of /used, and at most one of the shell.
    used_bytes = 128 << 20
    image = push_shell_image(registry, {
        "used": bytes(used_bytes), "unused": bytes(2 * used_bytes),
        **{f"own{node}": generate_bytes(8192, node) for node in (2, 3, 4)}})
    rack = make_rack(5, cache_mode="fast")
    run_shell(rack, image, "cat /used > /dev/null")
    end_recording(rack, image, node=0)
    if count_prefetched_bytes(rack, image) < used_bytes / 2:
        pytest.fail("the first start recorded no trace")
    containers = []
    for node in (2, 3, 4):
        script = f"read line < /own{node}; read line; cat /used > /dev/null"
        containers.append(start_shell(rack, image, script, node=node))
        wait_until(lambda: rack.get_metrics(node)["rackpool_mount_stored_traces_total"] > 0)
    prefetched_bytes = count_prefetched_bytes(rack, image)
    for container in containers:
        container.communicate(b"\n")
    assert prefetched_bytes > used_bytes / 2


def test_ended_recording_removes_its_unused_sample_from_a_newer_trace(make_rack, registry):
    used_bytes = 128 << 20
    image = push_shell_image(registry, {"used": bytes(used_bytes), "unused": bytes(2 * used_bytes)})
    rack = make_rack(4, cache_mode="fast")
    run_shell(rack, image, "cat /used > /dev/null")
    end_recording(rack, image, node=0)
    run_shell(rack, image, "", node=2)
    wait_until(lambda: rack.get_metrics(2)["rackpool_mount_replayed_bytes_total"] > used_bytes / 2)
    run_shell(rack, image, "cat /used > /dev/null", node=3)
    end_recording(rack, image, node=3)
    initial_bytes = count_prefetched_bytes(rack, image)
    end_recording(rack, image, node=2)
    # A sample is about 1/61 of the trace.
    assert used_bytes / 2 < count_prefetched_bytes(rack, image) < initial_bytes - used_bytes / 256
