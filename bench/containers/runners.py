"""The three ways to start a container that the benchmark compares."""

import json
import shutil
import subprocess
import time
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from built_programs import PROGRAM_DIRECTORY
from real_image import RealImage

# Loads 13 MB of programs and about 70 modules.
PYTHON_COMMAND = ["python3", "-c", "import argparse, hashlib, json, logging, socket; "
                                   "print(json.dumps(hashlib.sha256(b'').hexdigest()))"]
PYTHON_OUTPUT = b'"e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"\n'

Command = Sequence[str | Path]


def run_command(command: Command) -> bytes:
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=600)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr!r}")
    return result.stdout


def time_start(command: Command) -> float:
    """Returns the seconds until a container that runs PYTHON_COMMAND has ended and is removed."""
    start_time = time.monotonic()
    output = run_command(command)
    if output != PYTHON_OUTPUT:
        raise AssertionError(f"{command} printed {output!r}")
    return time.monotonic() - start_time


@dataclass(frozen=True, eq=False)
class PushedImage:
    name: str
    reference: str
    contents: RealImage


class Rack:
    def __init__(self, directory: Path, node_count: int) -> None:
        self.directory, self.node_count = directory, node_count

    def build_command(self, *arguments: object) -> Command:
        return [PROGRAM_DIRECTORY / "rackpool", "--rack", self.directory, *map(str, arguments)]

    def run_command(self, *arguments: object) -> str:
        return run_command(self.build_command(*arguments)).decode().strip()

    def time_start(self, image: PushedImage, node: int) -> float:
        return time_start(self.build_command("run", "--node", node, image.reference, "--",
                                             *PYTHON_COMMAND))

    def get_runtime_spec(self, image: PushedImage) -> str:
        """Returns the config.json with which node 0 runs PYTHON_COMMAND."""
        command = self.build_command("run", image.reference, "--", "sh", "-c", "echo; read line")
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdout
            process.stdout.readline()
            [path] = self.directory.glob("nodes/0/containers/*/config.json")
            spec = json.loads(path.read_text())
            process.communicate(b"\n")
        spec["process"]["args"] = PYTHON_COMMAND
        return json.dumps(spec)


@contextmanager
def start_rack(directory: Path, node_count: int, pool_bytes: int, *flags: str) -> Iterator[Rack]:
    rack = Rack(directory / "rack", node_count)
    try:
        rack.run_command("up", "--nodes", node_count, f"--pool-size={pool_bytes}B",
                         "--cache-mode=fast", *flags)
        yield rack
    finally:
        rack.run_command("down")


class LocalBundle:
    """An image unpacked in a local directory, which runc uses directly, without overlayfs."""

    def __init__(self, directory: Path, state_directory: Path, image: PushedImage,
                 runtime_spec: str) -> None:
        self.directory, self.root = directory, directory / "rootfs"
        self.state_directory = state_directory
        self.root.mkdir(parents=True)
        (directory / "config.json").write_text(runtime_spec)
        # The layers of these images have no file in common.
        blobs = image.contents.layout / "blobs"
        with ThreadPoolExecutor() as executor:
            list(executor.map(run_command, (
                ["tar", "-xzf", blobs / digest.replace(":", "/"), "-C", self.root]
                for digest in image.contents.layer_digests)))

    def time_start(self) -> float:
        return time_start(["runc", "--root", self.state_directory, "run", "--bundle",
                           self.directory, f"local-{uuid.uuid4().hex}"])


def time_containerd_start(directory: Path, image: PushedImage) -> float:
    """Returns the seconds that a new containerd with overlayfs takes to pull and run `image`."""
    directory.mkdir()
    socket = directory / "containerd.sock"
    (directory / "config.toml").write_text(f"""
        version = 2
        root = "{directory}/root"
        state = "{directory}/state"
        disabled_plugins = ["io.containerd.grpc.v1.cri", "io.containerd.internal.v1.opt"]
        grpc.address = "{socket}"
    """)
    ctr: Command = ["ctr", "--address", socket]
    with subprocess.Popen(["containerd", "--config", directory / "config.toml"],
                          stderr=subprocess.DEVNULL) as daemon:
        try:
            run_command([*ctr, "version"])  # Waits for the socket.
            start_time = time.monotonic()
            run_command([*ctr, "images", "pull", "--plain-http", image.reference])
            time_start([*ctr, "run", "--rm", image.reference, uuid.uuid4().hex, *PYTHON_COMMAND])
            return time.monotonic() - start_time
        finally:
            daemon.terminate()
            daemon.wait()
            shutil.rmtree(directory)
