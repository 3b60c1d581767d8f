"""What the tests of mounts and containers share."""

import ctypes
import functools
import hashlib
import itertools
import os
import random
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from image_builder import Entry, build_image, build_layer, list_program_entries, make_directory
from rack_driver import EXIT_FULL
from registry_fixtures import Registry

requires_containers = pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/fuse", os.R_OK | os.W_OK),
    reason="mounts and containers need root and /dev/fuse")

CLONE_FS, CLONE_NEWNS = 0x200, 0x20000
LIBC = ctypes.CDLL(None, use_errno=True)
PASSWD = b"root:x:0:0::/root:/bin/sh\napp:x:1000:2000::/home/app:/bin/sh\n"
GROUP = b"root:x:0:\napps:x:2000:\nstaff:x:50:other,app\nguests:x:60:apple\n"


@functools.cache
def build_shell_layer():
    programs = list_program_entries("sh", "cat", "dd", "id", "ls", "sha256sum", "sleep", "stat")
    return build_layer([*programs, make_directory("tmp", mode=0o1777), Entry("etc/passwd", PASSWD),
                        Entry("etc/group", GROUP)])


def push_shell_image(registry, *layers, name="app", **config):
    """Pushes an image with a shell under `layers`, and returns its reference."""
    return registry.push_image(name, build_image([build_shell_layer(), *layers], config))


def generate_bytes(size, seed=0):
    return random.Random(seed).randbytes(size)


def compute_sha256(data):
    return hashlib.sha256(data).hexdigest()


def run_shell(rack, image, script, **options):
    """Returns the standard output of `script` in a container, as text."""
    return rack.run_command("run", image, "--", "sh", "-c", script, **options).stdout.decode()


def start_shell(rack, image, script, **options):
    """Starts a container that runs `script`, and returns once it is running."""
    process = rack.spawn_command("run", image, "--", "sh", "-c", f"echo ready; {script}", **options)
    assert process.stdout.raw.read(6) == b"ready\n", process.communicate()
    return process


def evict_pages(rack, keeps_values=True):
    """Values displace pages, those of mounted images too."""
    for count in itertools.count():
        result = rack.run_command("put", "key", input=bytes(1 << 20), check=False, node=1,
                                  tenant=f"tenant{count}")
        if result.returncode != 0:
            assert result.returncode == EXIT_FULL, result.stderr
            break
    for index in range(0 if keeps_values else count):
        rack.run_command("erase", "key", node=1, tenant=f"tenant{index}")


def count_served_bytes(rack, node=0):
    return rack.get_metrics(node)["rackpool_mount_read_bytes_total"]


@contextmanager
def receive_keeper_descriptors(rack, node=0):
    """Yields the FUSE device, the journal, the layer namespace and the empty namespace."""
    directory = os.open(rack.directory / f"nodes/{node}/mount", os.O_PATH)
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(f"/proc/self/fd/{directory}/keeper.sock")
        descriptors = socket.recv_fds(connection, 4, 4)[1]
    try:
        yield descriptors
    finally:
        for descriptor in [directory, *descriptors]:
            os.close(descriptor)


def run_in_layer_namespace(rack, function, node=0):
    """Returns the result of `function`, for which the node's layers are in /layers."""
    def enter_and_run(namespace):
        assert LIBC.unshare(CLONE_FS) == 0 and LIBC.setns(namespace, CLONE_NEWNS) == 0
        return function()

    with receive_keeper_descriptors(rack, node) as descriptors, ThreadPoolExecutor(1) as executor:
        return executor.submit(enter_and_run, descriptors[2]).result()


def list_layer_mounts(rack, node=0):
    return run_in_layer_namespace(
        rack, lambda: list(filter(os.path.ismount, Path("/layers").iterdir())), node)


def list_host_mounts(rack):
    return [line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()
            if f" {rack.directory}/nodes/" in line]


def get_memory_bytes(pid, field):
    return int(re.search(rf"{field}:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text())[1]) << 10


@pytest.fixture(name="registry")
def create_registry(tmp_path):
    with Registry(tmp_path / "registry") as registry:
        yield registry
