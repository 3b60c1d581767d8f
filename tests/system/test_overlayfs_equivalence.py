"""For generated images, a container's root matches that of containerd's overlayfs snapshotter."""

import os
import re
import stat
import struct
import subprocess
import tarfile
import tempfile
import uuid
from contextlib import contextmanager
from pathlib import Path

import pytest
from hypothesis import HealthCheck, example, given, settings, strategies as st

from container_fixtures import (  # noqa: F401
    LIBC, compute_sha256, create_registry, generate_bytes, requires_containers,
    run_in_layer_namespace)
from image_builder import (Entry, build_image, build_layer, build_tar, make_directory,
                           make_hard_link, make_opaque_marker, make_symlink, make_whiteout)
from rack_driver import EXIT_CORRUPT, EXIT_USAGE, wait_until

pytestmark = requires_containers

AT_FDCWD, OPEN_TREE_CLONE, MOVE_MOUNT_F_EMPTY_PATH = -100, 1, 4
EXAMPLE_COUNT = int(os.environ.get("RACKPOOL_EXAMPLE_COUNT", 60))
# Generated times are below this. A later time is that of the unpacking, which no image defines.
MAX_GENERATED_TIME_S = 1_700_000_000
FILE_CAPABILITY = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)

# Few names, so that entries collide.
names = st.sampled_from(["a", "a", "a", "b", "b", "c", "\u00e9 \n", "long" * 60])
paths = st.lists(names, min_size=1, max_size=3).map("/".join)
spelled_paths = st.builds(str.format, st.sampled_from(["{}", "{}", "./{}", "/{}", "c/../{}"]),
                          paths)
# No ".." follows a name: containerd drops that name without resolving it, unlike the kernel.
link_targets = st.builds(str.format, st.sampled_from(["{}", "/{}", "../{}"]), paths)
attributes = dict(
    mode=st.sampled_from([0o755, 0o644, 0o700, 0, 0o1777, 0o4755, 0o2750]),
    uid=st.sampled_from([0, 1000, 3_000_000]), gid=st.sampled_from([0, 50]),
    mtime=st.sampled_from([0, 1, 1_600_000_000, 1_600_000_000.25]),
    xattrs=st.fixed_dictionaries({}, optional={
        "user.a": st.sampled_from([b"1", b"\xff\x00"]), "trusted.overlay.opaque": st.just(b"y"),
        "security.capability": st.just(FILE_CAPABILITY)}))
contents = st.builds(generate_bytes, st.sampled_from([0, 1, 4096, 4097, 65536, 200_001]),
                     st.integers(0, 3))
files = st.builds(Entry, spelled_paths, contents, **attributes)
directories = st.builds(make_directory, spelled_paths, **attributes)
entries = st.one_of(
    files, directories,
    st.builds(make_symlink, paths, link_targets, uid=attributes["uid"]),
    st.builds(Entry, paths, kind=st.sampled_from([tarfile.FIFOTYPE, tarfile.CHRTYPE,
                                                  tarfile.BLKTYPE]),
              device=st.sampled_from([(1, 3), (259, 70000)]), mode=attributes["mode"]),
    st.builds(make_whiteout, paths), st.builds(make_opaque_marker, paths))


def get_entry_path(entry):
    """Returns the path that `entry` creates or, as a whiteout, hides."""
    return Path(os.path.normpath("/" + entry.name.lstrip("/").replace(".wh.", "")))


def is_comparable(entry, layer, is_bottom):
    """Whether containerd would apply `entry` after `layer`, and as the specification says."""
    path, base_name = get_entry_path(entry), os.path.basename(entry.name)
    kinds = {get_entry_path(earlier): earlier.kind for earlier in layer}
    replaced_kinds = [kind for other, kind in kinds.items() if other.is_relative_to(path)]
    if any(kinds.get(parent) not in (None, tarfile.DIRTYPE, tarfile.SYMTYPE)
           for parent in path.parents):
        return False
    if base_name == ".wh..wh..opq":
        # In the bottom layer, containerd deletes the implied directories that precede the marker.
        return not (is_bottom and layer)
    if base_name.startswith(".wh."):
        return is_bottom or not replaced_kinds
    # containerd gives a directory's time to the file that replaces it in the same layer.
    return entry.kind == tarfile.DIRTYPE or tarfile.DIRTYPE not in replaced_kinds


@st.composite
def generate_layers(draw):
    layers = [[] for _ in range(draw(st.integers(1, 4)))]
    for layer in layers:
        for entry in draw(st.lists(entries, min_size=1, max_size=10)):
            if not is_comparable(entry, layer, is_bottom=layer is layers[0]):
                continue
            layer.append(entry)
            if entry.kind == tarfile.REGTYPE and ".wh." not in entry.name:
                layer += [make_hard_link(f"link{index}", entry.name, mode=entry.mode)
                          for index in draw(st.lists(st.integers(0, 2), max_size=2, unique=True))]
    return layers


class Containerd:
    def __init__(self, directory):
        self.socket = directory / "containerd.sock"
        (directory / "config.toml").write_text(f"""
            version = 2
            root = "{directory}/root"
            state = "{directory}/state"
            disabled_plugins = ["io.containerd.grpc.v1.cri", "io.containerd.internal.v1.opt"]
            grpc.address = "{self.socket}"
        """)
        self.process = subprocess.Popen(["containerd", "--config", directory / "config.toml"],
                                        stderr=subprocess.DEVNULL)
        # ctr waits for a missing socket, but fails at once between containerd's bind and listen.
        wait_until(lambda: self.run_command("version", check=False).returncode == 0, timeout_s=60)

    def run_command(self, *arguments, check=True):
        command = ["ctr", "--address", self.socket, "--connect-timeout=60s", *arguments]
        return subprocess.run(command, check=check, capture_output=True, text=True, timeout=120)


@pytest.fixture(name="containerd")
def start_containerd():
    with tempfile.TemporaryDirectory(prefix="containerd-") as directory:
        instance = Containerd(Path(directory))
        yield instance
        instance.process.terminate()
        instance.process.wait()


@contextmanager
def create_mount_point(directory):
    (directory / "root").mkdir(parents=True)
    try:
        yield directory / "root"
    finally:
        subprocess.run(["umount", "--lazy", "--quiet", directory / "root"])


def mount_writable_overlay(rack, mounted_root, target):
    """Mounts the layers of `mounted_root` as a container's overlay does."""
    lower_option = re.search(f" {mounted_root} .*,(lowerdir=[^, ]*)",
                             Path("/proc/mounts").read_text())[1]
    upper, work = (f"/{name}-{uuid.uuid4()}" for name in ("upper", "work"))

    def clone_new_overlay():
        os.mkdir(upper)
        os.mkdir(work)
        options = f"{lower_option},upperdir={upper},workdir={work},index=off,xino=off,volatile"
        assert LIBC.mount(b"overlay", work.encode(), b"overlay", 0, options.encode()) == 0
        return LIBC.open_tree(AT_FDCWD, work.encode(), OPEN_TREE_CLONE)

    clone = run_in_layer_namespace(rack, clone_new_overlay)
    assert LIBC.move_mount(clone, b"", AT_FDCWD, bytes(target), MOVE_MOUNT_F_EMPTY_PATH) == 0
    os.close(clone)


def describe_file(path, status):
    description = {
        "mode": stat.filemode(status.st_mode), "owner": (status.st_uid, status.st_gid),
        "link_count": status.st_nlink, "device": status.st_rdev, "mtime": status.st_mtime_ns,
        "xattrs": {name: os.getxattr(path, name, follow_symlinks=False)
                   for name in os.listxattr(path, follow_symlinks=False)}}
    if stat.S_ISREG(status.st_mode):
        description.update(size=status.st_size, sha256=compute_sha256(path.read_bytes()))
    elif stat.S_ISLNK(status.st_mode):
        description.update(size=status.st_size, target=os.readlink(path))
    return description


def describe_tree(root):
    descriptions, first_paths, pending = {}, {}, [root]
    while pending:
        for entry in sorted(os.scandir(pending.pop()), key=lambda entry: entry.name):
            path, name = Path(entry.path), os.path.relpath(entry.path, root)
            if not os.path.lexists(path):
                continue  # overlayfs lists a whiteout in a directory that only one layer has.
            status = path.lstat()
            inode = status.st_dev, float(status.st_ino)
            descriptions[name] = {
                **describe_file(path, status),
                "same_inode_as": first_paths.setdefault(inode, name),
                "is_mount_point": entry.is_dir(follow_symlinks=False) and path.is_mount()}
            if entry.is_dir(follow_symlinks=False):
                pending.append(path)
    return descriptions


def modify_tree(root, names):
    """Copies up, renames and deletes files of the image. Returns each call's errno."""
    error_numbers = []
    actions = [lambda path: os.chown(path, 7, 7, follow_symlinks=False),
               lambda path: os.rename(path, root / "renamed"), os.unlink, os.rmdir]
    for index, name in enumerate(sorted(names)):
        if os.path.realpath((root / name).parent) != str((root / name).parent):
            continue  # An earlier rename must not lead a call out of the tree.
        try:
            actions[index % len(actions)](root / name)
            error_numbers.append(0)
        except OSError as error:
            error_numbers.append(error.errno)
    return error_numbers


def assert_equal_trees(actual_root, expected_root):
    actual, expected = describe_tree(actual_root), describe_tree(expected_root)
    for name in actual.keys() & expected.keys():
        if expected[name]["mtime"] > MAX_GENERATED_TIME_S * 10**9:
            del actual[name]["mtime"], expected[name]["mtime"]
    assert sorted(actual) == sorted(expected)
    differences = [(name, field, actual[name].get(field), value) for name in expected
                   for field, value in expected[name].items() if actual[name].get(field) != value]
    assert not differences, f"(path, field, actual, expected): {differences}"
    return expected.keys()


def compare_with_containerd(rack, containerd, reference, directory):
    """Returns False if containerd refuses the image, which RackPool may then accept or refuse."""
    mount = rack.run_command("mount", reference, check=False)
    pull = containerd.run_command("images", "pull", "--plain-http", reference, check=False)
    if pull.returncode != 0:
        print(f"containerd refuses {reference}: {pull.stderr}")
        assert mount.returncode in (0, EXIT_USAGE, EXIT_CORRUPT), mount.stderr
        return False
    assert mount.returncode == 0, mount.stderr
    mounted_root = Path(mount.stdout.decode().strip())
    with (create_mount_point(directory / "actual") as actual_root,
          create_mount_point(directory / "expected") as expected_root):
        containerd.run_command("images", "mount", "--rw", reference, expected_root)
        assert_equal_trees(mounted_root, expected_root)
        mount_writable_overlay(rack, mounted_root, actual_root)
        names = assert_equal_trees(actual_root, expected_root)
        assert modify_tree(actual_root, names) == modify_tree(expected_root, names)
        assert_equal_trees(actual_root, expected_root)
    return True


def test_generated_images_match_containerd(rack, registry, containerd, tmp_path):
    outcomes = []

    @settings(max_examples=EXAMPLE_COUNT, deadline=None, database=None,
              derandomize="RACKPOOL_EXAMPLE_COUNT" not in os.environ,
              suppress_health_check=list(HealthCheck))
    @given(generate_layers())
    @example([[make_directory("tmp", mode=0o1777, uid=5, xattrs={"user.a": b"1"})],
              [Entry("tmp/x")], [Entry("new/x")]])
    @example([[Entry("a/old"), Entry("b/old")],
              [make_opaque_marker("a"), Entry("a/new"), Entry("b/new"), make_opaque_marker("b")]])
    @example([[Entry("a", b"1"), make_hard_link("b", "a"), make_hard_link("c", "b")],
              [make_whiteout("a")], [make_hard_link("d", "c")]])
    def compare_image(layers):
        name = uuid.uuid4().hex
        image = build_image([build_layer(build_tar(layer)) for layer in layers])
        outcomes.append(compare_with_containerd(rack, containerd, registry.push_image(name, image),
                                                tmp_path / name))

    compare_image()
    assert outcomes.count(True) > len(outcomes) / 2
