"""A node's mounts: what they show, to whom, and how they survive the node's failures."""

import errno
import mmap
import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from container_fixtures import (  # noqa: F401
    compute_sha256, create_registry, evict_pages, generate_bytes, push_shell_image,
    requires_containers, run_in_layer_namespace, run_shell, start_shell)
from image_builder import Entry, build_image, build_layer
from rack_driver import EXIT_ACCESS_DENIED, list_processes, wait_until
from registry_fixtures import Registry

pytestmark = requires_containers

DATA = generate_bytes(24 << 20)


def push_data_image(registry, name="data", **files):
    return registry.push_image(name, build_image([build_layer(files or {"data": DATA}, "none")]))


def read_uncached(path, offset, size):
    """Drops the range from the kernel's cache, so that the node must answer, and reads only it."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        start = offset // 4096 * 4096
        os.posix_fadvise(descriptor, start, (offset - start + size + 4095) // 4096 * 4096,
                         os.POSIX_FADV_DONTNEED)
        return os.pread(descriptor, size, offset)
    finally:
        os.close(descriptor)


def disconnect_pool_and_registry(rack, registry):
    """Makes every read of node 0 wait."""
    registry.stop_server()
    rack.inject_fault("cut", 0)
    wait_until(lambda: rack.get_node_status(0)["is_revoked"])


def find_keeper(rack, node=0):
    return next(iter(list_processes(f"keeper\0{rack.directory}/nodes/{node}/mount\0")), None)


def test_idle_node_has_no_mount_and_no_keeper(rack, registry):
    rack.mount_image(push_data_image(registry, file=b"x"), node=1)
    assert find_keeper(rack, 1) and not find_keeper(rack, 0)
    assert f"{rack.directory}/nodes/0/" not in Path("/proc/self/mountinfo").read_text()


def test_reads_at_any_offset_and_through_mmap(rack, registry):
    path = rack.mount_image(push_data_image(registry)) / "data"
    generator = random.Random(1)
    for _ in range(200):
        offset, size = generator.randrange(len(DATA) + 9000), generator.randrange(3 << 20)
        assert read_uncached(path, offset, size) == DATA[offset:offset + size]
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:] == DATA


def test_files_are_read_ahead_only_for_a_sequential_reader(rack, registry):
    files = {f"file-{index:03}": generate_bytes(8192, index) for index in range(400)}
    root = rack.mount_image(push_data_image(registry, **files))
    names = sorted(os.listdir(root))

    def read_files(some_names):
        assert all((root / name).read_bytes() == files[name] for name in some_names)
        return rack.get_metrics()["rackpool_mount_read_bytes_total"] / 8192

    assert read_files(names[300::2]) == 50
    read_files(names[:4])
    wait_until(lambda: read_files([]) == 50 + 4 + 64)
    assert read_files(names) == len(names)
    rack.run_command("down")
    assert list_processes(rack.directory) == []


def test_system_calls_fail_as_on_a_read_only_directory(rack, registry):
    root = rack.mount_image(registry.push_image("app", build_image([
        [Entry("file", b"x", xattrs={"user.a": b"1" * 3000})]])))
    for action, expected in [(lambda: open(root / "file", "w"), errno.EROFS),
                             (lambda: os.mkdir(root / "new"), errno.EROFS),
                             (lambda: os.stat(root / "missing"), errno.ENOENT),
                             (lambda: os.stat(root / ("n" * 256)), errno.ENAMETOOLONG),
                             (lambda: os.stat(root / "file/x"), errno.ENOTDIR),
                             (lambda: os.getxattr(root / "file", "user.b"), errno.ENODATA)]:
        with pytest.raises(OSError) as error:
            action()
        assert error.value.errno == expected
    assert os.getxattr(root / "file", "user.a") == b"1" * 3000
    assert os.listxattr(root / "file") == ["user.a"]


def test_tenants_have_separate_trees_that_only_the_owner_reaches(rack, tmp_path):
    with Registry(tmp_path / "private", users={"a": "1", "b": "2"}) as registry:
        image = push_shell_image(registry, {"file": b"x"})
        first, second = (
            rack.mount_image(image, tenant=name, auth_file=registry.write_auth_file(name))
            for name in "ab")
        assert first != second
        rack.expect_error(EXIT_ACCESS_DENIED, "", "mount", image, tenant="c")
        rack.expect_error(EXIT_ACCESS_DENIED, "", "run", image, "--", "ls", tenant="c")
        listing = run_shell(rack, image, "ls /; echo; ls /../..", tenant="a",
                            auth_file=registry.write_auth_file("a")).split("\n\n")
        assert listing[0] + "\n" == listing[1]
    other_user = subprocess.run(["cat", f"{first.name}/file"], cwd=first.parent, user=65534,
                                capture_output=True)
    assert b"Permission denied" in other_user.stderr


def test_path_of_a_removed_image_is_never_reused(rack, registry):
    roots = set()
    for round_index in range(4):
        image = push_data_image(registry, file=b"version %d" % round_index)
        root = rack.mount_image(image)
        assert (root / "file").read_bytes() == b"version %d" % round_index
        roots.add(root)
        rack.run_command("remove", image)
        assert not root.exists()
        if round_index % 2:
            rack.inject_fault("restart", 0)
    assert len(roots) == 4
    wait_until(lambda: run_in_layer_namespace(rack, lambda: os.listdir("/layers")) == [])


def test_removed_image_stays_readable_in_its_container(make_rack, registry, tmp_path):
    (tmp_path / "settings.toml").write_text('[images]\nidle_timeout = "1ms"\n')
    rack = make_rack(config=tmp_path / "settings.toml")
    image = push_shell_image(registry, {"data": DATA})
    sibling = push_shell_image(registry, {"data": DATA}, {"more": b"x"}, name="sibling")
    container = start_shell(rack, image, "read line; sha256sum < /data")
    assert run_shell(rack, sibling, "cat /more") == "x"
    for removed in (image, sibling):
        rack.run_command("remove", removed)
    records = rack.directory / "nodes/0/mount/trees"
    wait_until(lambda: len(os.listdir(records)) == 1)
    assert container.communicate(b"\n")[0].decode().split()[0] == compute_sha256(DATA)
    wait_until(lambda: os.listdir(records) == [])


@pytest.mark.parametrize("fault, repair", [("pause", "resume"), ("cut", "heal"), ("stall", "heal"),
                                           ("kill", "restart")])
def test_container_keeps_running_through_a_fence(rack, registry, fault, repair):
    image = push_shell_image(registry, {"data": DATA})
    container = start_shell(rack, image, "exec 3< /data; read line; sha256sum <&3; exit 5")
    incarnation = rack.get_node_status(0)["incarnation"]
    rack.inject_fault(fault, 0)
    wait_until(lambda: rack.get_node_status(0)["is_revoked"])
    container.stdin.write(b"\n")
    container.stdin.flush()
    with pytest.raises(subprocess.TimeoutExpired):
        container.wait(0.5)
    rack.inject_fault(repair, 0)
    output, errors = container.communicate(timeout=120)
    assert (output.decode().split()[0], errors, container.returncode) == (
        compute_sha256(DATA), b"", 5)
    assert rack.get_node_status(0)["incarnation"] != incarnation


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM])
def test_requests_in_flight_survive_restarts(rack, registry, number):
    path = rack.mount_image(push_data_image(registry)) / "data"
    stop, read_counts = threading.Event(), [0] * 8

    def read_until_stopped(index):
        generator = random.Random(index)
        while not stop.is_set():
            offset, size = generator.randrange(len(DATA)), generator.choice([1, 4096, 1 << 20])
            assert read_uncached(path, offset, size) == DATA[offset:offset + size]
            assert not path.with_name(f"missing-{index}-{offset}").exists()
            read_counts[index] += 1

    with ThreadPoolExecutor(len(read_counts)) as executor:
        readers = [executor.submit(read_until_stopped, index) for index in range(len(read_counts))]
        try:
            for _ in range(15):
                os.kill(rack.get_node_status(0)["pid"], number)
                wait_until(lambda: rack.get_node_status(0)["pid"] is None)
                rack.inject_fault("restart", 0)
                before = list(read_counts)
                wait_until(lambda: any(reader.done() for reader in readers) or all(
                    new > old + 1 for new, old in zip(read_counts, before)), timeout_s=120)
        except BaseException:
            rack.run_command("down")  # Ends the reads that wait.
            raise
        finally:
            stop.set()
        for reader in readers:
            reader.result()


def test_deferred_reads_block_no_other_request_and_survive_a_restart(rack, registry):
    root = rack.mount_image(push_data_image(registry, data=DATA, other=b"x"))
    disconnect_pool_and_registry(rack, registry)
    offsets = range(0, len(DATA), len(DATA) // 64)
    with ThreadPoolExecutor(len(offsets)) as executor:
        try:
            reads = [executor.submit(read_uncached, root / "data", at, 4096) for at in offsets]
            wait_until(lambda: rack.get_metrics()["rackpool_mount_deferred_reads_total"] >= 64)
            assert sorted(os.listdir(root)) == ["data", "other"]
            rack.inject_fault("kill", 0)
            assert not any(read.done() for read in reads)
            rack.inject_fault("heal", 0)
            rack.inject_fault("restart", 0)
            assert [read.result(120) for read in reads] == [DATA[at:at + 4096] for at in offsets]
        finally:
            rack.run_command("down")


def test_waiting_read_ahead_of_one_tenant_blocks_no_other_tenant(make_rack, registry, tmp_path):
    rack, page_count = make_rack(nodes=2, pool_size="128MiB", cache_mode="fast"), 25_000
    with Registry(tmp_path / "stopped") as stopped_registry:
        image = push_data_image(stopped_registry, data=generate_bytes(page_count * 4096))
        root = rack.mount_image(image, tenant="first")
        evict_pages(rack)
    other_root = rack.mount_image(push_data_image(registry, data=DATA[:100_000]), tenant="second")

    def request_read_ahead():
        with open(root / "data", "rb") as file:
            for index in range(page_count):
                os.posix_fadvise(file.fileno(), index * 4096, 4096, os.POSIX_FADV_WILLNEED)

    with ThreadPoolExecutor(2) as executor:
        try:
            executor.submit(request_read_ahead)
            # The mount's `max_background`.
            wait_until(lambda: rack.get_metrics()["rackpool_mount_deferred_reads_total"] >= 16384)
            assert executor.submit((other_root / "data").read_bytes).result(60) == DATA[:100_000]
        finally:
            rack.run_command("down")


def test_no_read_fails_early_behind_any_amount_of_read_ahead(rack, registry):
    page_count, reader_count = len(DATA) // 4096, 1200
    path = rack.mount_image(push_data_image(registry)) / "data"
    disconnect_pool_and_registry(rack, registry)

    def wait_for_deferred_reads(count):
        wait_until(lambda: rack.get_metrics()["rackpool_mount_deferred_reads_total"] >= count)

    def request_read_ahead(page_indexes):
        for index in page_indexes:
            os.posix_fadvise(file.fileno(), index * 4096, 4096, os.POSIX_FADV_WILLNEED)

    def read_page(index):
        return os.pread(file.fileno(), 4096, index * 4096)

    with open(path, "rb") as file, ThreadPoolExecutor(reader_count) as executor:
        try:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
            request_read_ahead(range(5000))
            wait_for_deferred_reads(5000)
            # Their pages' read-ahead is in progress, dropped or still queued.
            indexes = range(0, 3 * reader_count, 3)
            reads = [executor.submit(read_page, index) for index in indexes]
            wait_for_deferred_reads(5000 + reader_count * 9 // 10)
            request_read_ahead(range(5000, page_count))
            assert not any(read.done() for read in reads)
            rack.inject_fault("heal", 0)
            assert [read.result(120) for read in reads] == [
                DATA[index * 4096:(index + 1) * 4096] for index in indexes]
            assert rack.get_metrics()["rackpool_mount_read_failures_total"] == 0
        finally:
            rack.run_command("down")


def test_queued_reads_fail_one_timeout_after_their_arrival(make_rack, registry):
    rack = make_rack(nodes=2, pool_size="128MiB", retry_timeout="2s")
    path = rack.mount_image(push_data_image(registry)) / "data"
    disconnect_pool_and_registry(rack, registry)
    start_time = time.monotonic()
    # With a timeout from the dequeue, 16 threads would take 68 s. The kernel makes the readers of
    # page 0 send their requests one after another.
    with ThreadPoolExecutor(640) as executor:
        try:
            reads = [executor.submit(read_uncached, path, max(index, 0) * 4096, 4096)
                     for index in range(-100, 540)]
            assert {read.exception(60).errno for read in reads} == {errno.EIO}
            assert 2 <= time.monotonic() - start_time < 60
        finally:
            rack.run_command("down")


def test_directory_listing_continues_across_a_restart_without_the_registry(rack, registry):
    names = [f"file-{index:05}" for index in range(5000)]
    root = rack.mount_image(push_data_image(registry, **{name: name.encode() for name in names}))
    with os.scandir(root) as entries:
        listed = [next(entries).name for _ in range(100)]
        registry.stop_server()
        rack.inject_fault("restart", 0)
        listed += [entry.name for entry in entries]
    assert listed == names
    assert (root / names[-1]).read_text() == names[-1]


def test_killed_keeper_is_replaced(rack, registry):
    root = rack.mount_image(push_data_image(registry))
    keeper = find_keeper(rack)
    os.kill(keeper, signal.SIGKILL)
    wait_until(lambda: find_keeper(rack) not in (None, keeper))
    rack.inject_fault("restart", 0)
    assert (root / "data").read_bytes() == DATA


def test_lost_mount_is_made_again_at_the_same_path(rack, registry):
    image = push_data_image(registry)
    root = rack.mount_image(image)
    rack.inject_fault("kill", 0)
    os.kill(find_keeper(rack), signal.SIGKILL)
    wait_until(lambda: not find_keeper(rack))
    rack.inject_fault("restart", 0)
    assert (root / "data").read_bytes() == DATA
    subprocess.run(["umount", "--force", "--lazy", root.parents[1] / "images"], check=True)
    assert rack.mount_image(image) == root
    assert (root / "data").read_bytes() == DATA


def test_eviction_under_a_running_container(make_rack, registry):
    rack = make_rack(pool_size="64MiB")
    container = start_shell(rack, push_shell_image(registry, {"data": DATA}),
                            "read line; sha256sum < /data")
    evict_pages(rack)
    registry.reset_counters()
    assert container.communicate(b"\n")[0].decode().split()[0] == compute_sha256(DATA)
    assert registry.count_blob_bytes() > 0


def test_read_fails_with_eio_only_after_the_timeout(make_rack, registry, tmp_path):
    (tmp_path / "settings.toml").write_text('[images]\nretry_timeout = "2s"\n')
    rack = make_rack(config=tmp_path / "settings.toml")
    path = rack.mount_image(push_data_image(registry)) / "data"
    disconnect_pool_and_registry(rack, registry)
    start_time = time.monotonic()
    with pytest.raises(OSError) as error:
        read_uncached(path, 0, 4096)
    assert error.value.errno == errno.EIO and time.monotonic() - start_time >= 2
    rack.inject_fault("heal", 0)
    rack.wait_for_state(0, "live")
    assert path.read_bytes() == DATA
