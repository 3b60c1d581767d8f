"""One tenant or one fault blocks no other reads or pulls, nor a node's start."""

import os
import socket
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from container_fixtures import (  # noqa: F401
    create_registry, evict_pages, generate_bytes, requires_containers)
from image_builder import (
    build_image, build_layer, build_tar, make_directory, make_symlink, replace_config)
from rack_driver import EXIT_FULL, EXIT_USAGE, wait_until
from registry_fixtures import Registry
from test_tree_restore import delete_tables, kill_node_and_keeper

pytestmark = requires_containers

MIB = 1 << 20
EXIT_TIMEOUT_S = 5
MAX_BACKGROUND_REQUEST_COUNT = 16_384
# Each thread requests two pages that are not adjacent, and stays alive.
READ_AHEAD_PROGRAM = """
import os, signal, sys, threading
descriptor = os.open(sys.argv[1], os.O_RDONLY)
def request_pages(index):
    for page in (4 * index, 4 * index + 2):
        os.posix_fadvise(descriptor, page * 4096, 4096, os.POSIX_FADV_WILLNEED)
    signal.pause()
threading.stack_size(64 << 10)
for index in range(int(sys.argv[2])):
    threading.Thread(target=request_pages, args=(index,)).start()
"""


@pytest.fixture(name="start_process")
def provide_processes(create_rack):
    """Returns a function that starts a command, which is killed before the racks stop."""
    processes = []

    def start_process(command):
        processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL,
                                          stdout=subprocess.DEVNULL))
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


def wait_for_exit(process, timeout_s=EXIT_TIMEOUT_S):
    """Returns the exit code, or None if `process` still runs after `timeout_s`."""
    try:
        return process.wait(timeout_s)
    except subprocess.TimeoutExpired:
        return None


def count_deferred_reads(rack):
    return sum(value for name, value in rack.get_metrics().items() if "deferred" in name)


def count_free_process_ids():
    thread_count = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[2])
    return int(Path("/proc/sys/kernel/pid_max").read_text()) - thread_count


def get_processor_time_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@pytest.mark.deadline
def test_failed_registry_blocks_no_other_tenant_of_a_shared_layer(
        make_rack, registry, tmp_path, start_process):
    rack = make_rack(2, "32MiB")
    shared_layer = build_layer({"library": generate_bytes(MIB)})
    second_image = registry.push_image("app", build_image([shared_layer, {"second": b""}]))
    rack.run_command("pull", second_image, tenant="second")
    with Registry(tmp_path / "failing") as failing_registry:
        first_image = failing_registry.push_image("app",
                                                  build_image([shared_layer, {"first": b""}]))
        first_root = rack.mount_image(first_image, tenant="first")
        evict_pages(rack, keeps_values=False)
    start_process(["cat", first_root / "library"])
    wait_until(lambda: count_deferred_reads(rack) > 0)
    second_root = rack.mount_image(second_image, tenant="second")
    assert wait_for_exit(start_process(["cat", second_root / "library"])) == 0


@pytest.mark.deadline
def test_second_node_reads_a_large_zstd_layer_with_a_full_index(make_rack, registry, start_process):
    rack = make_rack(2, "128MiB", None, index_capacity=128, retry_timeout="2s")
    layer = build_layer({"data": generate_bytes(40 * MIB)}, "zstd")
    image = registry.push_image("app", build_image([layer]))
    first_root, second_root = (rack.mount_image(image, node=node) for node in range(2))
    index = 0
    while rack.run_command("put", "key", tenant=f"t{index}", check=False).returncode != EXIT_FULL:
        index += 1
        assert index < 1000
    assert wait_for_exit(start_process(["cat", first_root / "data"]), timeout_s=60) == 0
    assert wait_for_exit(start_process(["cat", second_root / "data"])) == 0


@pytest.mark.deadline
def test_image_with_long_links_blocks_no_other_tenant(make_rack, registry, start_process):
    rack = make_rack(1, "128MiB", None)
    links = [make_symlink(f"link{index}", "/" * 4000 + f"link{index + 1}") for index in range(39)]
    header = build_tar([make_directory("link0/directory")])[:512]
    archive = build_tar([make_directory("link39"), *links, make_directory("link0/directory")])
    link_layer = build_layer(archive.replace(header, header * 50_000), "zstd")
    pulls = [start_process(rack.build_command("pull", "-q", registry.push_image(
        f"links:{index}", build_image([{"version": bytes([index])}, link_layer])), tenant="first"))
        for index in range(4)]
    try:
        pid = rack.get_node_status(0)["pid"]
        wait_until(lambda: get_processor_time_s(pid) > 3
                   or all(pull.poll() is not None for pull in pulls))
        for pull in pulls:
            pull.kill()
        image = registry.push_image("plain", build_image([{"file": b"text"}]))
        mount = start_process(rack.build_command("mount", image, tenant="second"))
        assert wait_for_exit(mount, timeout_s=3) == 0
    finally:
        rack.inject_fault("kill", 0)


@pytest.mark.deadline
def test_long_merges_block_no_other_tenant_and_end_with_their_clients(make_rack, registry,
                                                                      start_process):
    rack = make_rack(1, "128MiB", None)
    # Each entry takes 62,000 lookups, so a merge runs until the limit of 400,000,000.
    links = [make_symlink(f"link{index}", "x/../" * 800 + f"link{index + 1}")
             for index in range(39)]
    link_layer = build_layer(
        build_tar([make_directory("link39"), *links] + [make_directory("link0/d")] * 7000), "zstd")
    images = [registry.push_image(f"links:{index}",
                                  build_image([{"version": bytes([index])}, link_layer]))
              for index in range(12)]
    plain_image = registry.push_image("plain", build_image([{"file": b"text"}]))
    pulls = [start_process(rack.build_command("pull", "-q", image, tenant="first"))
             for image in images]
    pid = rack.get_node_status(0)["pid"]
    wait_until(lambda: get_processor_time_s(pid) > 3)
    wait_until(lambda: len({request.path for request in registry.list_requests()
                            if "/manifests/" in request.path}) >= len(pulls))
    rack.mount_image(plain_image, tenant="second")
    assert [pull.poll() for pull in pulls] == [None] * len(pulls)
    for pull in pulls:
        pull.kill()
    wait_until(lambda: rack.read_log(0).count("was cancelled") == len(pulls))


def get_peak_memory_bytes(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) << 10


def test_large_configurations_do_not_multiply_the_nodes_memory(make_rack, registry, start_process):
    rack = make_rack(1, "32MiB", None)
    padding = b'"padding": [' + b"{}," * MIB + b'{}], "rootfs"'
    image = replace_config(build_image([{"file": b"text"}]), b'"rootfs"', padding)
    references = [registry.push_image(f"app:{index}", image) for index in range(8)]
    pid = rack.get_node_status(0)["pid"]
    rack.run_command("pull", "-q", references[0])
    single_peak_bytes = get_peak_memory_bytes(pid)
    pulls = [start_process(rack.build_command("pull", "-q", reference)) for reference in references]
    assert [wait_for_exit(pull, timeout_s=120) for pull in pulls] == [0] * len(pulls)
    assert get_peak_memory_bytes(pid) < 3 * single_peak_bytes


def test_waiting_configurations_take_bounded_memory(make_rack, registry, start_process):
    rack = make_rack(1, "32MiB", None)
    image = replace_config(build_image([{"file": b"text"}]), b'"rootfs"',
                           b'"padding": [' + b"1000," * (3 * MIB // 2) + b'0], "rootfs"')
    references = [registry.push_image(f"app:{index}", image) for index in range(32)]
    pid = rack.get_node_status(0)["pid"]
    rack.run_command("pull", "-q", references[0])
    single_peak_bytes = get_peak_memory_bytes(pid)
    pulls = [start_process(rack.build_command("pull", "-q", reference)) for reference in references]
    assert [wait_for_exit(pull, timeout_s=120) for pull in pulls] == [0] * len(pulls)
    assert get_peak_memory_bytes(pid) < single_peak_bytes + 128 * MIB


def build_sparse_layer(name, size):
    header = tarfile.TarInfo(name)
    header.size = 1
    header.pax_headers = {"GNU.sparse.major": "0", "GNU.sparse.minor": "1", "GNU.sparse.map": "0,1",
                          "GNU.sparse.numblocks": "1", "GNU.sparse.size": str(size)}
    return build_layer(header.tobuf(tarfile.PAX_FORMAT) + b"x".ljust(3 * 512, b"\0"))


def test_sparse_file_beyond_the_metadata_limit_is_refused(make_rack, registry):
    rack = make_rack(1, cache_mode=None)
    # At 36 bytes per page of a hole, a tiny image's 32 MiB hold the records of 56 GiB.
    first, second, third = (build_sparse_layer(name, 30 << 30) for name in "abc")

    def pull_layers(layers):
        image = registry.push_image("sparse", build_image(layers))
        return rack.run_command("pull", "-q", image, check=False)

    assert pull_layers([first]).returncode == 0
    for layers in ([second, third], [first, second], [first, first]):
        result = pull_layers(layers)
        assert result.returncode == EXIT_USAGE
        assert "the size of the image's tables" in result.stderr
    result = pull_layers([build_sparse_layer("e", 60 << 30)])
    assert result.returncode == EXIT_USAGE and "the size of the layer's files" in result.stderr
    # Another layer raises the limit, also if the pool has it already.
    padding_layer = build_layer({"padding": generate_bytes(MIB)})
    assert pull_layers([padding_layer]).returncode == 0
    assert pull_layers([padding_layer, build_sparse_layer("d", 60 << 30)]).returncode == 0


def test_repeated_layer_does_not_raise_the_metadata_limit(make_rack, registry):
    rack = make_rack(1, cache_mode=None)
    tree_layer = build_layer({f"{index}/" + "d/" * 2000 + "f": b"" for index in range(350)}, "zstd")
    padding_layer = build_layer({"padding": generate_bytes(20_000)})
    for padding_count in (1, 40):
        image = build_image([padding_layer] * padding_count + [tree_layer])
        result = rack.run_command("pull", "-q", registry.push_image("app", image), check=False)
        assert result.returncode == EXIT_USAGE, padding_count


@pytest.mark.deadline
def test_node_serves_values_while_the_registry_of_a_mount_stalls(make_rack, registry,
                                                                 start_process):
    rack = make_rack(2, "32MiB")
    root = rack.mount_image(registry.push_image("app", build_image([{"file": b"contents"}])))
    # A power loss has the same effects.
    kill_node_and_keeper(rack)
    delete_tables(rack)
    registry.stop_server()
    with socket.create_server(("127.0.0.1", registry.port)):
        restart = start_process(rack.build_command("fault", "restart", node=0))
        wait_for_exit(restart)
        exit_code = wait_for_exit(start_process(rack.build_command("put", "key", node=0)))
    wait_for_exit(restart, timeout_s=60)
    assert exit_code == 0
    registry.start_server()
    wait_until((root / "file").exists)
    assert (root / "file").read_bytes() == b"contents"


@pytest.mark.deadline
def test_waiting_reads_of_many_threads_block_no_other_tenant(make_rack, registry, tmp_path,
                                                             start_process):
    thread_count = MAX_BACKGROUND_REQUEST_COUNT // 2 + 400
    if count_free_process_ids() < 3 * thread_count:
        pytest.skip(f"{thread_count} threads would take too many of the free process ids")
    rack = make_rack(2, "32MiB", None)
    with Registry(tmp_path / "failing") as failing_registry:
        image = build_image([{"data": b"x" * (thread_count * 4 * 4096)}])
        first_root = rack.mount_image(failing_registry.push_image("app", image), tenant="first")
        evict_pages(rack, keeps_values=False)
    image = registry.push_image("app", build_image([{"data": generate_bytes(MIB)}]))
    second_root = rack.mount_image(image, tenant="second")
    start_process([sys.executable, "-c", READ_AHEAD_PROGRAM, first_root / "data",
                   str(thread_count)])
    wait_until(lambda: count_deferred_reads(rack) >= MAX_BACKGROUND_REQUEST_COUNT, interval_s=0.2)
    assert wait_for_exit(start_process(["cat", second_root / "data"]), timeout_s=2) == 0
