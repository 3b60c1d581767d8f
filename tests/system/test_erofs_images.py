"""Random layers near the block boundaries of EROFS pass fsck.erofs, and the kernel reads them back.

RACKPOOL_EXAMPLE_COUNT sets the number of layers.
"""

import os
import random
import stat
import subprocess
import tarfile

from container_fixtures import create_registry, list_layer_mounts, requires_containers  # noqa: F401
from image_builder import Entry, build_image, build_layer, make_directory

pytestmark = requires_containers

EXAMPLE_COUNT = int(os.environ.get("RACKPOOL_EXAMPLE_COUNT", 40))
# Some sort before "." or between "." and "..", and the last is the byte 0xff.
NAME_CHARACTERS = " !-.0aZ~\x01\udcff"
FILE_TYPES = {tarfile.REGTYPE: stat.S_IFREG, tarfile.DIRTYPE: stat.S_IFDIR,
              tarfile.SYMTYPE: stat.S_IFLNK, tarfile.FIFOTYPE: stat.S_IFIFO,
              tarfile.BLKTYPE: stat.S_IFBLK}


def choose_size(generator, *boundaries):
    return max(0, generator.choice(boundaries) + generator.randint(-2, 2))


def generate_entry(generator, path):
    entry = Entry(path, kind=generator.choices(list(FILE_TYPES), [8, 1, 3, 1, 1])[0],
                  mode=generator.randrange(0o10000), uid=generator.choice([0, 65536, 2**31 - 1]),
                  mtime=generator.choice([0, 2**31, 2**32 + 0.5]), device=(4095, 2**20 - 1))
    if entry.kind == tarfile.REGTYPE:
        entry.data = generator.randbytes(choose_size(generator, 0, 100, 100, 4096, 8192, 65536))
    if entry.kind == tarfile.SYMTYPE:
        entry.mode, entry.link_target = 0o777, "t" * choose_size(generator, 3, 2000, 4032, 4093)
    if entry.kind in (tarfile.REGTYPE, tarfile.DIRTYPE):
        entry.xattrs = {
            "user." + str(index) * generator.choice([1, 250]):
                generator.randbytes(choose_size(generator, 3, 1900, 4008, 4096, 20_000))
            for index in range(generator.choice([0, 0, 0, 0, 1, 5]))}
    return entry


def generate_layer(generator):
    entries, pending = {"top": make_directory("top", mode=0o755)}, ["top"]
    while pending and len(entries) < 400:
        parent, max_length = pending.pop(), generator.choice([3, 20, 255])
        # An entry takes 12 bytes and its name, so "." and ".." take 27.
        remaining_bytes = choose_size(generator, 27, 300, 4032, 4096, 8192) - 27
        while remaining_bytes > 14:
            length = min(generator.randint(1, max_length), remaining_bytes - 12)
            name = "".join(generator.choices(NAME_CHARACTERS, k=length))
            if name in (".", "..") or (path := f"{parent}/{name}") in entries:
                continue
            entries[path] = generate_entry(generator, path)
            remaining_bytes -= 12 + length
            if entries[path].kind == tarfile.DIRTYPE and len(path) < 3000:
                pending.append(path)
    return list(entries.values())


def assert_entry_matches(entry, path):
    status = path.lstat()
    assert (status.st_mode, status.st_uid, status.st_mtime) == (
        FILE_TYPES[entry.kind] | entry.mode, entry.uid, entry.mtime)
    assert {name: os.getxattr(path, name)
            for name in os.listxattr(path, follow_symlinks=False)} == entry.xattrs
    if entry.kind == tarfile.REGTYPE:
        assert path.read_bytes() == entry.data
    elif entry.kind == tarfile.SYMTYPE:
        assert os.readlink(path) == entry.link_target
    elif entry.kind == tarfile.BLKTYPE:
        assert status.st_rdev == os.makedev(*entry.device)


def test_generated_layers_are_valid_and_read_back(rack, registry):
    for seed in range(EXAMPLE_COUNT):
        print(f"seed {seed}")
        entries = generate_layer(random.Random(seed))
        reference = registry.push_image(f"app:{seed}", build_image([build_layer(entries, "none")]))
        root = rack.mount_image(reference)
        [layer] = (path.name for path in list_layer_mounts(rack))
        subprocess.run(["fsck.erofs", "--extract", root.parents[1] / "images" / layer], check=True)
        paths = [f"{parent}/{name}" for parent, directories, files in os.walk(root)
                 for name in directories + files]
        assert sorted(paths) == sorted(f"{root}/{entry.name}" for entry in entries)
        for entry in entries:
            assert_entry_matches(entry, root / entry.name)
        rack.run_command("remove", reference)
