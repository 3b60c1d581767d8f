"""Starts containers through `rackpool run`, and through runc on overlayfs over local files."""

import ctypes
import json
import os
import re
import select
import subprocess
import tempfile
import time
import uuid
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from built_programs import PROGRAM_DIRECTORY
from distant_registry import DistantRegistry
from images import Image
from loopback_registry import Registry

LIBC = ctypes.CDLL(None, use_errno=True)
MNT_DETACH = 2
COMMAND_TIMEOUT_S = 600

Command = Sequence[str | Path]


@dataclass
class Start:
    seconds: float
    # The same for every correct start of an image's variant.
    output: str


def run_command(command: Command) -> str:
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True,
                            timeout=COMMAND_TIMEOUT_S)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr!r}")
    return result.stdout.decode().strip()


def parse_start(output: str, start_time: float, end_time: float | None = None) -> Start:
    """A start ends at the time that read_working_set prints, or else at `end_time`, or now."""
    if match := re.fullmatch(r"(\d+ \d+) ([\d.]+)\s*", output):
        return Start(float(match[2]) - start_time, match[1])
    return Start((end_time or time.monotonic()) - start_time, output.strip())


def time_command(command: Command) -> Start:
    """Times `command` until its first line of output, and waits for its end."""
    with tempfile.TemporaryFile() as errors:
        start_time = time.monotonic()
        with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                              stderr=errors) as process:
            assert process.stdout
            if not select.select([process.stdout], [], [], COMMAND_TIMEOUT_S)[0]:
                process.kill()
            output, end_time = process.stdout.readline(), time.monotonic()
            output += process.stdout.read()
        if process.returncode != 0:
            errors.seek(0)
            raise RuntimeError(f"{command} exited with {process.returncode}: {errors.read()!r}")
    return parse_start(output.decode(), start_time, end_time)


def check_outputs(*starts: Start) -> None:
    if len({start.output for start in starts}) != 1 or not starts[0].output:
        raise AssertionError(f"containers that read the same files disagree: {starts}")


@dataclass
class Rack:
    directory: Path
    node_count: int
    registry: Registry | DistantRegistry

    def build_command(self, *arguments: object) -> Command:
        return [PROGRAM_DIRECTORY / "rackpool", "--rack", self.directory,
                *(self.get_reference(item) if isinstance(item, Image) else str(item)
                  for item in arguments)]

    def get_reference(self, image: Image) -> str:
        return f"{self.registry.host}/{image.repository}:{image.tag}"

    def run_command(self, *arguments: object) -> str:
        return run_command(self.build_command(*arguments))

    def start_container(self, image: Image, command: list[str], node: int) -> Start:
        return time_command(self.build_command("run", "--node", node, image, "--", *command))

    def remove_image(self, image: Image, node: int) -> None:
        """Unmounts the image, which empties the node's page cache of it."""
        containers = self.directory / f"nodes/{node}/containers"
        deadline = time.monotonic() + 10
        while containers.exists() and os.listdir(containers) and time.monotonic() < deadline:
            time.sleep(0.005)
        self.run_command("remove", "--node", node, image)

    def count_served_bytes(self, node: int) -> float:
        """Returns the bytes that the node process has copied from the pool to its kernel."""
        match = re.search(r"^rackpool_mount_read_bytes_total (\S+)",
                          self.run_command("metrics", "--node", node), re.MULTILINE)
        return float(match[1]) if match else 0

    def get_runtime_spec(self, image: Image) -> dict[str, Any]:
        """Returns the config.json of a container of another tenant, which records no reads."""
        command = self.build_command("run", "--tenant=spec", image, "--", "sh", "-c",
                                     "echo; read line")
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdout
            process.stdout.readline()
            [path] = self.directory.glob("nodes/0/containers/*/config.json")
            spec = dict(json.loads(path.read_text()))
            process.communicate(b"\n")
        self.run_command("remove", "--tenant=spec", "--node", 0, image)
        return spec


@dataclass
class LocalRunner:
    """Runs on cached local files, with the settings of `rackpool run`. The mount is not timed."""

    directory: Path
    runtime_spec: dict[str, Any]

    @contextmanager
    def mount_bundle(self, image: Image) -> Iterator[Path]:
        bundle = self.directory / uuid.uuid4().hex
        for name in ("upper", "work", "rootfs"):
            (bundle / name).mkdir(parents=True)
        options = (f"lowerdir={':'.join(map(str, image.list_layer_directories()))},"
                   f"upperdir={bundle}/upper,workdir={bundle}/work,index=off,volatile")
        root = bytes(bundle / "rootfs")
        if LIBC.mount(b"overlay", root, b"overlay", 0, options.encode()) != 0:
            raise OSError(ctypes.get_errno(), f"mount overlayfs with {options}")
        try:
            yield bundle
        finally:
            LIBC.umount2(root, MNT_DETACH)

    def start_container(self, image: Image, command: list[str]) -> Start:
        with self.mount_bundle(image) as bundle:
            (bundle / "config.json").write_text(json.dumps({
                **self.runtime_spec, "root": {"path": "rootfs"},
                "process": {**self.runtime_spec["process"], "args": command}}))
            return time_command(["runc", "--root", bundle / "runc", "run", "--bundle", bundle,
                                 f"local-{bundle.name}"])

    def fill_page_cache(self, image: Image) -> None:
        for directory in image.list_layer_directories():
            run_command(["env", "-C", directory, "sh", "-c",
                         "find -type f -print0 | xargs -0 -P8 -n200 cat >/dev/null"])
