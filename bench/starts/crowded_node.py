"""Starts of a small image beside 2,000 mounted images and 200 running containers of the same node.

The peer is an empty node. Each has a mount namespace of its own, so their starts can alternate.
They still share the kernel's list of threads, which each `pivot_root` visits.
"""

import hashlib
import json
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager
from functools import partial

from containerd_driver import Containerd
from harness import Harness
from idle_rack import SETTLE_S
from image_builder import Layer, build_image, build_layer, list_program_entries
from runners import LIBC, Rack, Start, check_outputs, parse_start, run_command

CLONE_NEWNS = 0x20000
IMAGE_COUNT = 2000
LAYER_COUNT = 8
CONTAINER_COUNT = 200
STARTS_PER_RUN = 10
SETUP_THREAD_COUNT = 4
# Longer than a layer that containerd has asked for stays in the host's mount table.
QUIET_S = 25
DATA = random.Random(0).randbytes(1 << 20)
COMMAND = ["sha256sum", "/data"]
EXPECTED = Start(0, f"{hashlib.sha256(DATA).hexdigest()}  /data")

# Takes the index of an image and whether this is its first start, and returns the output.
ContainerRunner = Callable[[int, bool], str]
# Takes a unique name and whether the node is crowded.
NodeFactory = Callable[[Harness, str, bool], AbstractContextManager[ContainerRunner]]


class ImageFactory:
    """Pushes images that have a shell layer in common, and no other."""

    def __init__(self, harness: Harness, name: str) -> None:
        self.registry, self.name, self.image_count = harness.registry, name, 0
        self.layout = harness.state_directory / f"{name}-layout"
        (self.layout / "blobs/sha256").mkdir(parents=True)
        self.shell_layer = build_layer(list_program_entries("sh", "sha256sum", "sleep"))

    def push_image(self, data: bytes = b"") -> str:
        self.image_count += 1
        repository = f"{self.name}{self.image_count}"
        layers: list[Layer] = [build_layer({f"{repository}-{index}": b"x"}, "none")
                               for index in range(LAYER_COUNT - 2)]
        top_layer = build_layer({"data": data, repository: b""}, "none")
        image = build_image([self.shell_layer, *layers, top_layer], {"Cmd": ["sleep", "infinity"]})
        for digest, blob in {**image.blobs, image.digest: image.manifest}.items():
            if not (path := self.layout / "blobs" / digest.replace(":", "/")).exists():
                path.write_bytes(blob)
        index = {"manifests": [{"digest": image.digest}]}
        (self.layout / "index.json").write_text(json.dumps(index))
        return self.registry.link_image(self.layout, repository, "1")

    def push_timed_images(self, run_count: int, rack: Rack | None) -> list[str]:
        references = [self.push_image(DATA) for _ in range(STARTS_PER_RUN * run_count)]
        for reference in references:
            if rack:
                rack.run_command("pull", "--node", 0, reference)
        return references

    def add_other_images(self, mount_image: Callable[[str], object]) -> list[str]:
        references = [self.push_image() for _ in range(IMAGE_COUNT)]
        with ThreadPoolExecutor(SETUP_THREAD_COUNT) as executor:
            list(executor.map(mount_image, references))
        return references


@contextmanager
def start_rack(harness: Harness, name: str, *flags: str) -> Iterator[Rack]:
    rack = Rack(harness.state_directory / f"{name}-rack", 2, harness.registry)
    try:
        rack.run_command("up", "--nodes=2", "--pool-size=4GiB", *flags)
        yield rack
    finally:
        rack.run_command("down", "--purge")


@contextmanager
def start_command_node(harness: Harness, name: str, is_crowded: bool) -> Iterator[ContainerRunner]:
    factory = ImageFactory(harness, name)
    with start_rack(harness, name) as rack, ExitStack() as containers:
        references = factory.push_timed_images(harness.run_count, rack)
        mount_image = partial(rack.run_command, "mount", "--node", 1)
        others = factory.add_other_images(mount_image) if is_crowded else []
        for reference in others[:CONTAINER_COUNT]:
            process = containers.enter_context(subprocess.Popen(
                rack.build_command("run", "--node", 1, reference, "--", "sh", "-c", "echo; read x"),
                stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            assert process.stdout and process.stdout.readline() == b"\n"
        yield lambda index, _: rack.run_command("run", "--node=1", references[index], "--",
                                                *COMMAND)


@contextmanager
def start_containerd_node(harness: Harness, name: str, is_crowded: bool,
                          uses_pool: bool = True) -> Iterator[ContainerRunner]:
    """Without `uses_pool`, containerd uses overlayfs, which shows its own share of the slowdown."""
    factory, directory = ImageFactory(harness, name), harness.state_directory / name
    with ExitStack() as stack:
        rack, socket_path = None, None
        if uses_pool:
            config = directory.with_suffix(".toml")
            config.write_text(f'snapshotter.containerd_socket = "{directory}/containerd.sock"\n'
                              f'[registry.hosts."{harness.registry.host}"]\n')
            rack = stack.enter_context(start_rack(harness, name, f"--config={config}"))
            socket_path = f"{rack.directory}/nodes/1/snapshotter.sock"
        containerd = stack.enter_context(
            closing(Containerd(directory, factory.push_image(), socket_path)))
        pod = containerd.run_pod()
        references = factory.push_timed_images(harness.run_count, rack)
        pull_image = partial(containerd.pull_image, uses_proxy=True, namespace="default")

        def run_container(index: int, is_first: bool) -> str:
            if is_first:
                pull_image(references[index])
            return containerd.run_container(pod, references[index], COMMAND)

        def mount_image(reference: str) -> None:
            """The container's snapshot keeps the image mounted."""
            pull_image(reference)
            containerd.create_container(pod, reference, COMMAND)

        if is_crowded:
            for reference in factory.add_other_images(mount_image)[:CONTAINER_COUNT]:
                containerd.start_container(pod, reference, ["sleep", "infinity"])
            time.sleep(QUIET_S)
        yield run_container


@contextmanager
def enter_in_mount_namespace(
        node: AbstractContextManager[ContainerRunner]) -> Iterator[ContainerRunner]:
    """Enters and exits `node` in a thread that has a mount namespace of its own."""
    with ThreadPoolExecutor(1) as thread:
        assert thread.submit(LIBC.unshare, CLONE_NEWNS).result() == 0
        thread.submit(run_command, ["mount", "--make-rslave", "/"]).result()
        stack = ExitStack()
        try:
            yield thread.submit(lambda: stack.enter_context(node)).result()
        finally:
            thread.submit(stack.close).result()


def time_start(run_container: ContainerRunner, index: int, is_first: bool) -> float:
    time.sleep(SETTLE_S)
    start_time = time.monotonic()
    start = parse_start(run_container(index, is_first), start_time)
    check_outputs(start, EXPECTED)
    return start.seconds


def compare_nodes(harness: Harness, name: str, title: str, start_node: NodeFactory) -> None:
    with (enter_in_mount_namespace(start_node(harness, f"{name}-empty", False)) as empty,
          enter_in_mount_namespace(start_node(harness, name, True)) as crowded):
        rows = [[time_start(node, index, is_first)
                 for is_first in (True, False) for node in (crowded, empty)]
                for index in range(STARTS_PER_RUN * harness.run_count)]
    times_s = list(zip(*rows))
    for kind, crowded_s, empty_s in zip(("first", "second"), times_s[::2], times_s[1::2]):
        harness.report.add_ratio(
            f"{title}: {kind} start beside {IMAGE_COUNT:,} mounted images and {CONTAINER_COUNT} "
            "running containers", crowded_s, empty_s, 1.2, "that on an empty node")


def measure_crowded_starts(harness: Harness) -> None:
    compare_nodes(harness, "run", "`rackpool run`", start_command_node)
    compare_nodes(harness, "cri", "containerd on rackpool", start_containerd_node)
    compare_nodes(harness, "overlayfs", "containerd on overlayfs",
                  partial(start_containerd_node, uses_pool=False))
