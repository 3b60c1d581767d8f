"""The contents of stored pools, and machines with their own boot id and /dev/shm."""

import collections
import os
import random
import signal
import struct
import subprocess
import uuid
from contextlib import suppress
from pathlib import Path

from rack_driver import RACKPOOL, is_running, list_processes, wait_until

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[1] / "migration/fixtures"
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
SUPERBLOCK_OFFSET = 2048
# The first fields, and two values of PoolFileState.
Superblock = collections.namedtuple("Superblock", "pool_id instance_id generation state")
CREATED_STATE, CLEAN_STATE = 1, 4
PAGE_BYTES = 4096
KEY_COUNT = 24


def make_values(generation):
    """Returns each value by its tenant and key. None stands for a key that is erased."""
    sizes = [0, 1, 100, 5000, 70_000, 300]
    return {("ab"[index % 2], f"key-{index // 2}"):
            None if generation > 0 and index % 7 == 6
            else b"%d:%d," % (generation, index) * sizes[(index + generation) % len(sizes)]
            for index in range(KEY_COUNT)}


def write_values(rack, generation):
    for index, ((tenant, key), value) in enumerate(make_values(generation).items()):
        if value is None:
            rack.run_command("erase", key, tenant=tenant)
        else:
            rack.put_value(key, value, tenant=tenant, node=index % 3 % 2)


def take_token(rack):
    return int(rack.run_command("lock", "name", "--", "printenv", "RACKPOOL_FENCING_TOKEN").stdout)


def start_rack(rack, pool_file, transport):
    return rack.start_nodes(2, pool_size="16MiB", pool_file=pool_file, transport=transport,
                            cache_mode=None if transport == "native" else "adversarial")


def copy_file(source, destination):
    subprocess.run(["cp", "--sparse=always", source, destination], check=True)


def tear_file(path, older_path, seed):
    """Replaces a random half of the pages that differ from `older_path`, apart from the header."""
    older, newer = older_path.read_bytes(), path.read_bytes()
    offsets = [offset for offset in range(PAGE_BYTES, len(newer), PAGE_BYTES)
               if older[offset:offset + PAGE_BYTES] != newer[offset:offset + PAGE_BYTES]]
    with path.open("r+b") as file:
        for offset in random.Random(seed).sample(offsets, len(offsets) // 2):
            file.seek(offset)
            file.write(older[offset:offset + PAGE_BYTES])


def zero_page(path, offset):
    """Leaves the file as a power loss does that precedes the writeback of that page."""
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes(min(PAGE_BYTES, path.stat().st_size - offset)))


def round_up(value, multiple):
    return -(-value // multiple) * multiple


class PoolPositions:
    """Byte positions in a pool file, as in docs/formats.md."""

    def __init__(self, path):
        with path.open("rb") as file:
            (self.port_count, self.segment_count, segment_shift, control_bytes,
             spare_segment_count) = struct.unpack("<24x4Q208xQ", file.read(272))
        control_offset = (self.port_count * (64 + 256)
                          + round_up((self.segment_count + spare_segment_count) * 8, 64))
        self.segments = path.stat().st_size - PAGE_BYTES - (self.segment_count << segment_shift)
        self.port_words = self.segments - round_up(control_offset + control_bytes,
                                                   1 << segment_shift)
        self.control_words = self.port_words + control_offset
        level_directory_bytes = 64 + round_up((self.segment_count + spare_segment_count) * 8, 64)
        self.index_end = self.control_words + control_bytes - level_directory_bytes


class Machine:
    """A mount namespace with an empty /dev/shm. `program` runs the `rackpool` command in it."""

    def __init__(self, directory, has_new_boot_id=True, program=RACKPOOL):
        directory.mkdir()
        boot_id = directory / "boot_id"
        boot_id.write_text(f"{uuid.uuid4()}\n" if has_new_boot_id else BOOT_ID_PATH.read_text())
        self.process = subprocess.Popen(
            ["unshare", "--mount", "sh", "-ec",
             f'mount --bind "$0" {BOOT_ID_PATH}; mount -t tmpfs none /dev/shm; echo; exec cat',
             boot_id], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.process.stdout.readline() == b"\n"
        self.program = directory / "rackpool"
        self.program.write_text(
            f'#!/bin/sh\nexec nsenter --mount --target {self.process.pid} "{program}" "$@"\n')
        self.program.chmod(0o755)

    def close(self):
        self.process.communicate()


def kill_pool_holder(pool_file):
    """Kills the process that has `pool_file` open in case its writer is killed."""
    def has_file_open(pid):
        with suppress(OSError):
            return any(os.path.samefile(path, pool_file)
                       for path in Path(f"/proc/{pid}/fd").iterdir())

    [pid] = filter(has_file_open, list_processes("pool-holder"))
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_running(pid))


def read_superblock(pool_file):
    with open(pool_file, "rb") as file:
        file.seek(SUPERBLOCK_OFFSET)
        return Superblock(*struct.unpack("<4Q", file.read(32)))


def get_session_record(pool_file):
    return Path(f"/dev/shm/.rackpool-sessions-{os.geteuid()}",
                str(read_superblock(pool_file).instance_id))
