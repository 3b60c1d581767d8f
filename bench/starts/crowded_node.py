"""Starts of a small image beside 2,000 mounted images and 200 running containers of the same node.

The peer is the same node before it had them. The two cannot alternate, because the cost under test
is that of the machine's mount table.
"""

import hashlib
import json
import random
import subprocess
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from containerd_driver import Containerd
from harness import Harness
from idle_rack import SETTLE_S
from image_builder import Layer, build_image, build_layer, list_program_entries
from runners import Rack, Start, check_outputs, parse_start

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

    def add_other_images(self, mount_image: Callable[[str], object]) -> list[str]:
        references = [self.push_image() for _ in range(IMAGE_COUNT)]
        with ThreadPoolExecutor(SETUP_THREAD_COUNT) as executor:
            list(executor.map(mount_image, references))
        return references


def time_starts(references: Sequence[str],
                run_container: Callable[[str, bool], str]) -> list[list[float]]:
    """Returns the seconds of each image's first start, and those of its second."""
    times_s: list[list[float]] = [[], []]
    for reference in references:
        for index in range(2):
            time.sleep(SETTLE_S)
            start_time = time.monotonic()
            start = parse_start(run_container(reference, index == 0), start_time)
            check_outputs(start, EXPECTED)
            times_s[index].append(start.seconds)
    return times_s


def report_ratios(harness: Harness, path: str, crowded_s: list[list[float]],
                  empty_s: list[list[float]]) -> None:
    for name, times_s, peer_times_s in zip(("first", "second"), crowded_s, empty_s):
        harness.report.add_ratio(
            f"{path}: {name} start beside {IMAGE_COUNT:,} mounted images and {CONTAINER_COUNT} "
            "running containers", times_s, peer_times_s, 1.2, "that on an empty node")


def measure_run_command(harness: Harness) -> None:
    factory, start_count = ImageFactory(harness, "run"), STARTS_PER_RUN * harness.run_count
    with harness.start_rack([]) as rack, ExitStack() as containers:
        def run_container(reference: str, _: bool) -> str:
            return rack.run_command("run", "--node", 1, reference, "--", *COMMAND)

        references = [factory.push_image(DATA) for _ in range(2 * start_count)]
        for reference in references:
            rack.run_command("pull", "--node", 0, reference)
        empty_s = time_starts(references[:start_count], run_container)
        others = factory.add_other_images(
            lambda reference: rack.run_command("mount", "--node", 1, reference))
        for reference in others[:CONTAINER_COUNT]:
            process = containers.enter_context(subprocess.Popen(
                rack.build_command("run", "--node", 1, reference, "--", "sh", "-c", "echo; read x"),
                stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            assert process.stdout and process.stdout.readline() == b"\n"
        crowded_s = time_starts(references[start_count:], run_container)
    report_ratios(harness, "`rackpool run`", crowded_s, empty_s)


def measure_containerd(harness: Harness, name: str, directory: Path, rack: Rack | None) -> None:
    """Without `rack`, containerd uses overlayfs, which shows its own share of the slowdown."""
    factory, start_count = ImageFactory(harness, name), STARTS_PER_RUN * harness.run_count
    socket_path = f"{rack.directory}/nodes/1/snapshotter.sock" if rack else None
    with closing(Containerd(directory, factory.push_image(), socket_path)) as containerd:
        pod = containerd.run_pod()

        def pull_image(reference: str) -> None:
            containerd.pull_image(reference, uses_proxy=True, namespace="default")

        def run_container(reference: str, is_first: bool) -> str:
            if is_first:
                pull_image(reference)
            return containerd.run_container(pod, reference, COMMAND)

        def mount_image(reference: str) -> None:
            """The container's snapshot keeps the image mounted."""
            pull_image(reference)
            containerd.create_container(pod, reference, COMMAND)

        references = [factory.push_image(DATA) for _ in range(2 * start_count)]
        for reference in references:
            if rack:
                rack.run_command("pull", "--node", 0, reference)
        empty_s = time_starts(references[:start_count], run_container)
        for reference in factory.add_other_images(mount_image)[:CONTAINER_COUNT]:
            containerd.start_container(pod, reference, ["sleep", "infinity"])
        time.sleep(QUIET_S)
        crowded_s = time_starts(references[start_count:], run_container)
        report_ratios(harness, f"containerd on {name}", crowded_s, empty_s)


def measure_crowded_starts(harness: Harness) -> None:
    measure_run_command(harness)
    directory, config = (harness.state_directory / name for name in ("crowded", "crowded.toml"))
    config.write_text(f'snapshotter.containerd_socket = "{directory}/containerd.sock"\n')
    with harness.start_rack([], f"--config={config}") as rack:
        measure_containerd(harness, "rackpool", directory, rack)
    measure_containerd(harness, "overlayfs", directory.with_name("crowded-overlayfs"), None)
