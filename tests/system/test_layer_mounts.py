"""Layers as EROFS mounts: sharing them, merging them, and the system calls on their files."""

import os
import signal
import stat
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from container_fixtures import (  # noqa: F401
    LIBC, compute_sha256, count_read_requests, count_served_bytes, create_registry, evict_pages,
    generate_bytes, list_host_mounts, list_layer_mounts, push_shell_image, requires_containers,
    run_in_layer_namespace, run_shell, start_shell)
from image_builder import (Entry, build_image, make_directory, make_hard_link, make_opaque_marker,
                           make_symlink, make_whiteout)
from rack_driver import wait_until
from registry_fixtures import Registry
from test_snapshot_records import edit_records
from test_snapshot_service import (  # noqa: F401
    TARGET_LABEL, connect_snapshot_service, get_error_code)
from test_tree_restore import kill_node_and_keeper

pytestmark = requires_containers

DATA = generate_bytes(8 << 20)
ID_MAP_LABELS = {"containerd.io/snapshot/uidmapping": "0:100000:65536",
                 "containerd.io/snapshot/gidmapping": "10:200010:100,0:300000:10"}
# Exits with the error of the 32-bit stat of itself, or else with that of getdents on the root.
I386_SOURCE = r"""
static int call_kernel(int number, const void* first, void* second, int third) {
  __asm__ volatile("int $0x80" : "+a"(number) : "b"(first), "c"(second), "d"(third) : "memory");
  return number;
}
void _start(void) {
  static char buffer[4096];
  int result = call_kernel(106, "/program", buffer, 0);
  const void* root = (void*)call_kernel(5, "/", 0, 0);
  if (result == 0) while ((result = call_kernel(141, root, buffer, sizeof buffer)) > 0) {}
  call_kernel(1, (void*)-result, 0, 0);
}
"""
LOOP_MAJOR = 7
MS_REMOUNT = 32
# Refuses the mount option as Linux 6.11 does.
OLD_KERNEL_SOURCE = r"""
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int mount(char* source, char* target, char* type, long flags, char* options) {
  if (options && strstr(options, "directio")) options = "unknown";
  return syscall(SYS_mount, source, target, type, flags, options);
}
"""
# Redirects the files that describe a process's cgroup to $MOCK_ROOT.
MOCK_CGROUP_SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
FILE* fopen64(const char* path, const char* mode) {
  char full_path[8192];
  sprintf(full_path, "%s%s", strstr(path, "/cgroup") ? getenv("MOCK_ROOT") : "", path);
  return fopen(full_path, mode);
}
"""
# Until its input ends, polls its arguments and then prints those that were empty mount points.
MOUNT_POINT_POLL_SOURCE = """
import contextlib, os, select, sys
parent_device, empty_paths = os.stat(os.path.dirname(sys.argv[1])).st_dev, set()
print(flush=True)
while not select.select([0], [], [], 0)[0]:
    for path in sys.argv[1:]:
        with contextlib.suppress(FileNotFoundError):
            if os.stat(path).st_dev == parent_device:
                empty_paths.add(path)
print(*empty_paths)
"""


def preload_library(source, tmp_path, monkeypatch):
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "preload.so"],
                   input=source.encode(), check=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "preload.so"))


def count_metadata_device_blocks(rack):
    status = run_in_layer_namespace(rack, lambda: os.statvfs("/"))
    return status.f_blocks - status.f_bfree


@pytest.mark.parametrize("has_budget", [True, False])
def test_metadata_device_saves_requests_within_its_memory_budget(rack, registry, has_budget):
    rack.mount_image(push_shell_image(registry, name="base"))
    if not has_budget:
        assert run_in_layer_namespace(
            rack, lambda: LIBC.mount(None, b"/", None, MS_REMOUNT, b"size=8m")) == 0
    # These take about 280 blocks of inodes and of directory entries.
    files = {f"tree/{index % 20}/{index:0200}": b"%d" % index for index in range(4000)}
    image = push_shell_image(registry, files)
    root = rack.mount_image(image)
    assert (count_metadata_device_blocks(rack) > 200) == has_budget
    rack.inject_fault("kill", 0)
    rack.inject_fault("restart", 0)
    assert {str(path.relative_to(root)): path.stat().st_size for path in root.glob("tree/*/*")} == {
        path: len(data) for path, data in files.items()}
    assert (count_read_requests(rack) < 20) == has_budget
    assert {path: (root / path).read_bytes() for path in files} == files
    rack.run_command("remove", image)
    wait_until(lambda: count_metadata_device_blocks(rack) == 0)


def generate_empty_files(directory):
    """Returns files whose metadata takes about 70 blocks."""
    return {f"{directory}/{index:0200}": b"" for index in range(1000)}


def test_metadata_devices_take_a_64th_of_the_cgroup_memory_limit(make_rack, registry, tmp_path,
                                                                 monkeypatch):
    monkeypatch.setenv("MOCK_ROOT", str(tmp_path))
    preload_library(MOCK_CGROUP_SOURCE, tmp_path, monkeypatch)
    rack = make_rack()
    budget_block_count = 100
    for name, text in {"proc/self/cgroup": "1:cpu:/other\n0::/system.slice/node\n",
                       "sys/fs/cgroup/system.slice/memory.max": 64 * budget_block_count * 4096,
                       "sys/fs/cgroup/system.slice/node/memory.max": "max"}.items():
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text(str(text))
    for name in "ab":
        files = generate_empty_files(name)
        root = rack.mount_image(registry.push_image(name, build_image([files])))
        assert len(os.listdir(root / name)) == len(files)
        assert 0 < count_metadata_device_blocks(rack) <= budget_block_count


def test_images_and_tenants_share_one_cached_copy_of_a_layer(rack, registry):
    for name in "abcd":
        image = push_shell_image(registry, {"data": DATA}, {name: b""}, name=name)
        assert run_shell(rack, image, "sha256sum /data", tenant=name)[:64] == compute_sha256(DATA)
        if name == "a":
            served_bytes = count_served_bytes(rack)
    assert count_served_bytes(rack) - served_bytes < len(DATA) / 10
    assert len(list_layer_mounts(rack)) == 2 + 4
    for path in list_layer_mounts(rack):
        cached_bytes = subprocess.check_output(
            ["fincore", "-nbo", "RES", rack.directory / "nodes/0/mount/images" / path.name])
        assert int(cached_bytes) < len(DATA) / 10
    wait_until(lambda: os.listdir(rack.directory / "nodes/0/containers") == [])
    for name in "abcd":
        rack.run_command("remove", f"{registry.host}/{name}", tenant=name)
    assert list_layer_mounts(rack) == []


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_failed_registry_of_one_tenant_blocks_no_other_on_a_shared_layer(
        make_rack, registry, tmp_path, signal_number):
    rack, script = make_rack(pool_size="64MiB"), "read line; sha256sum < /data"
    with Registry(tmp_path / "failing") as failing_registry:
        healthy, failing = (
            start_shell(rack, push_shell_image(source, {"data": DATA}), script, tenant=tenant)
            for tenant, source in [("healthy", registry), ("failing", failing_registry)])
        evict_pages(rack)
        failing_registry._process.send_signal(signal_number)
        # The healthy container then waits in the kernel for the other's requests.
        failing.stdin.write(b"\n")
        failing.stdin.flush()
        wait_until(lambda: rack.get_metrics()["rackpool_mount_deferred_reads_total"] > 0)
        assert healthy.communicate(b"\n", timeout=60)[0].decode()[:64] == compute_sha256(DATA)
        failing.communicate(timeout=60)


def test_healthy_registry_of_the_reader_is_the_only_one_asked(make_rack, registry, tmp_path):
    rack = make_rack(pool_size="64MiB")
    with Registry(tmp_path / "other") as other_registry:
        other_image = push_shell_image(other_registry, {"data": DATA})
        rack.mount_image(other_image, tenant="earlier")
        container = start_shell(rack, push_shell_image(registry, {"data": DATA}),
                                "read line; read line < /data")
        rack.mount_image(other_image, tenant="later")
        evict_pages(rack)
        for source in (registry, other_registry):
            source.reset_counters()
        container.communicate(b"\n")
        assert registry.count_blob_bytes() > 0 and other_registry.list_requests() == []


def test_image_with_more_layers_than_overlayfs_takes(rack, registry):
    layers = [[make_directory("d", mode=0o750), Entry("d/old"), Entry("first", b"1")],
              [make_opaque_marker("d")]]
    layers += [[Entry(f"d/{index}", b"%d" % index), make_whiteout(f"d/{index - 200}")]
               for index in range(636)]
    image = push_shell_image(registry, *layers, [make_hard_link("link", "first")])
    expected = "".join(map(str, range(436, 636))) + "1750\n"
    assert run_shell(rack, image, "cat /d/* /link; stat -c %a /d") == expected
    assert len(os.listdir(rack.mount_image(image) / "d")) == 200


def test_repeated_and_empty_layers_and_no_layers(rack, registry):
    layers = [{"file": b"1"}, {}, {"file": b"2", "other": b"3"}, {}, {"file": b"1"}]
    assert run_shell(rack, push_shell_image(registry, *layers), "cat /file /other") == "13"
    assert os.listdir(rack.mount_image(registry.push_image("none", build_image([])))) == []


def test_metadata_of_every_size_around_a_block_boundary(rack, registry):
    entries = [make_symlink(f"link{size}", "t" * size) for size in range(3990, 4096)]
    entries += [Entry(f"directory{size}/{index:02}" + "n" * (size if index == 0 else 250))
                for size in range(1, 150) for index in range(16)]
    entries += [make_directory(f"xattr{size}", xattrs={"user.a": b"v" * size})
                for size in [*range(3960, 4100, 3), 65535]]
    entries += [Entry(name) for name in ["!", "-", ".-", "..a", "\u00e9"]]
    root = rack.mount_image(registry.push_image("app", build_image([entries])))
    for entry in entries:
        path = root / entry.name
        assert path.name in os.listdir(path.parent) and os.path.lexists(path)
        assert not entry.link_target or os.readlink(path) == entry.link_target
        assert not entry.xattrs or os.getxattr(path, "user.a") == entry.xattrs["user.a"]
        assert not entry.xattrs or os.listdir(path) == []


def test_32_bit_program_can_stat_and_list_the_image(rack, registry, tmp_path):
    subprocess.run(["gcc", "-m32", "-static", "-nostdlib", "-xc", "-", "-o", tmp_path / "program"],
                   input=I386_SOURCE.encode(), check=True)
    program = Entry("program", (tmp_path / "program").read_bytes(), mode=0o755)
    rack.run_command("run", push_shell_image(registry, [program], {"top": b""}), "--", "/program")


def test_inode_number_survives_a_copy_up_and_the_loss_of_the_cached_inode(snapshots, registry,
                                                                          tmp_path):
    mount = snapshots.get_mount("Prepare", "container",
                                unpack_image(snapshots, registry, [Entry("file", b"text")]))
    with mount_snapshot(mount, tmp_path / "root") as root:
        inode_number = (root / "file").stat().st_ino
        (root / "file").chmod(0o600)
    with mount_snapshot(mount, tmp_path / "root") as root:
        assert (root / "file").stat().st_ino == inode_number


def test_mounted_image_has_a_size(rack, registry):
    status = os.statvfs(rack.mount_image(push_shell_image(registry, {"data": DATA})))
    assert status.f_blocks * status.f_frsize >= len(DATA)


def unpack_image(snapshots, registry, entries, name="app"):
    """Returns the name of the pool snapshot of a one-layer image."""
    image = build_image([entries])
    labels = {TARGET_LABEL: image.layers[0].diff_id,
              "containerd.io/snapshot/cri.image-ref": registry.push_image(name, image),
              "containerd.io/snapshot/cri.manifest-digest": image.digest}
    key = f"k8s.io/1/extract-{name} x"
    assert get_error_code(snapshots.get_mount, "Prepare", key, **labels) == "ALREADY_EXISTS"
    return key


@contextmanager
def mount_snapshot(mount, path):
    path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", mount.type, "-o", ",".join(mount.options), mount.source, path],
                   check=True)
    try:
        yield path
    finally:
        subprocess.run(["umount", path], check=True)


def read_files(directory):
    return {path.name: path.read_text() for path in directory.iterdir()}


def get_owner(path):
    return path.stat().st_uid, path.stat().st_gid


def test_user_namespace_gets_id_mapped_layers_without_a_copy(snapshots, registry, tmp_path):
    parent = unpack_image(snapshots, registry, [Entry("file", DATA, uid=7, gid=50, mode=0o4755)])
    with mount_snapshot(snapshots.get_mount("Prepare", "a", parent), tmp_path / "root") as root:
        (root / "local").touch()
    snapshots.commit_snapshot("local", "a")
    mount = snapshots.get_mount("Prepare", "container", "local", **ID_MAP_LABELS)
    snapshots.restart_node()
    assert snapshots.get_mount("Mounts", "container") == mount
    with mount_snapshot(mount, tmp_path / "root") as root:
        assert get_owner(root) == get_owner(root / "local") == (100000, 300000)
        assert get_owner(root / "file") == (100007, 200050)
        assert stat.S_IMODE((root / "file").stat().st_mode) == 0o4755
        assert (root / "file").read_bytes() == DATA
    assert list(snapshots.directory.glob("data/*/fs/file")) == []
    snapshots.remove_snapshot("container")
    wait_until(lambda: not any("/layers/m" in path for path in list_host_mounts(snapshots.rack)))


def test_id_mapped_layers_of_a_start_outlast_a_restart_of_the_node(snapshots, registry, tmp_path):
    parent = unpack_image(snapshots, registry, [Entry("file", DATA)])
    with mount_snapshot(snapshots.get_mount("Prepare", "a", parent), tmp_path / "root") as root:
        (root / "local").touch()
    snapshots.commit_snapshot("local", "a")
    mount = snapshots.get_mount("Prepare", "container", "local", **ID_MAP_LABELS)
    snapshots.restart_node()
    assert "container" in snapshots.list_snapshots()
    with mount_snapshot(mount, tmp_path / "root") as root:
        assert get_owner(root / "file") == get_owner(root / "local") == (100000, 300000)
        assert (root / "file").read_bytes() == DATA


@pytest.mark.parametrize("event", ["mount", "removal", "lost_mount"])
def test_layer_name_never_shows_an_empty_mount_point(snapshots, registry, event):
    parent = unpack_image(snapshots, registry, [Entry("file")])
    keys = [f"container-{index}" for index in range(16)]
    directory = snapshots.rack.directory / "nodes/0/mount/layers"

    def prepare_snapshots(new_keys):
        for key in new_keys:
            snapshots.get_mount("View", key, parent, **ID_MAP_LABELS)

    prepare_snapshots(keys[:1])
    [first_id] = [int(path.name[1:-2]) for path in directory.glob("m*-0")]
    paths = [directory / f"m{first_id + index}-0" for index in range(16)]
    if event != "mount":
        prepare_snapshots(keys[1:])
    with subprocess.Popen([sys.executable, "-c", MOUNT_POINT_POLL_SOURCE, *paths], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as poller:
        poller.stdout.readline()
        if event == "mount":
            prepare_snapshots(keys[1:])
        assert all(map(os.path.ismount, paths))
        if event == "removal":
            for key in keys:
                snapshots.remove_snapshot(key)
        elif event == "lost_mount":
            kill_node_and_keeper(snapshots.rack)
            snapshots.restart_node()
        if event != "mount":
            wait_until(lambda: not any(map(os.path.exists, [*paths, *directory.glob("*.old")])))
        assert poller.communicate()[0].split() == []


def test_reused_snapshot_id_gets_no_inherited_id_mapped_layer(snapshots, tmp_path):
    for name in ("first", "second"):
        Path(snapshots.get_mount("Prepare", f"{name}-key").source, name).touch()
        snapshots.commit_snapshot(name, f"{name}-key")
    snapshots.get_mount("Prepare", "removed", "first", **ID_MAP_LABELS)
    # The state after a kill between the snapshot's removal and its asynchronous unmount.
    snapshot_id = max(int(path.name) for path in snapshots.directory.glob("data/*"))
    edit_records(snapshots.rack, "DELETE FROM snapshots WHERE name = ?", b"removed")
    subprocess.run(["rm", "-r", snapshots.directory / f"data/{snapshot_id}"], check=True)
    snapshots.restart_node()
    mount = snapshots.get_mount("Prepare", "container", "second", **ID_MAP_LABELS)
    with mount_snapshot(mount, tmp_path / "root") as root:
        assert os.listdir(root) == ["second"]


def test_ids_are_not_mapped_twice_or_by_an_images_annotations(snapshots, tmp_path):
    layer = snapshots.get_mount("Prepare", "a", **ID_MAP_LABELS, **{TARGET_LABEL: "x"})
    assert get_owner(Path(layer.source)) == (0, 0)
    # Without the capability remap-ids, containerd changes the owners itself.
    Path(layer.source, "file").touch()
    subprocess.run(["chown", "-R", "100000:300000", layer.source], check=True)
    snapshots.commit_snapshot("remapped", "a")
    mount = snapshots.get_mount("Prepare", "container", "remapped", **ID_MAP_LABELS)
    with mount_snapshot(mount, tmp_path / "root") as root:
        assert get_owner(root / "file") == (100000, 300000)
    for text in ("", "1:2:3", "0:1", "0:x:1", "0:1:1\n1:0:1"):
        labels = dict.fromkeys(ID_MAP_LABELS, text)
        assert get_error_code(snapshots.get_mount, "Prepare", "b", **labels) == "INVALID_ARGUMENT"


def test_starts_succeed_while_their_image_is_being_removed(rack, registry):
    image = push_shell_image(registry)
    with ThreadPoolExecutor(1) as executor:
        outputs = executor.submit(lambda: {run_shell(rack, image, "echo") for _ in range(15)})
        while not outputs.done():
            rack.run_command("remove", image, check=False)
    assert outputs.result() == {"\n"}


def test_kernel_without_file_backed_mounts_uses_loop_devices(make_rack, registry, tmp_path,
                                                             monkeypatch):
    preload_library(OLD_KERNEL_SOURCE, tmp_path, monkeypatch)
    rack = make_rack(pool_size="64MiB")
    image = push_shell_image(registry, {"data": DATA, **generate_empty_files("tree")})
    container = start_shell(rack, image, "read line; sha256sum < /data")
    wait_until(lambda: count_metadata_device_blocks(rack) == 0)
    paths = list_layer_mounts(rack)
    assert run_in_layer_namespace(
        rack, lambda: [os.major(path.stat().st_dev) for path in paths]) == [LOOP_MAJOR] * 2
    evict_pages(rack)
    rack.inject_fault("restart", 0)
    assert container.communicate(b"\n")[0].decode()[:64] == compute_sha256(DATA)
