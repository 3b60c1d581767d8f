"""Starts one image on every node of a rack, and fails two nodes while they read it."""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from built_programs import PROGRAM_DIRECTORY
from expected_image import ExpectedImage, copy_image, drop_hidden_files, load_expected_image
from loopback_registry import Registry, start_registry
from real_image import build_real_image, push_image

IMAGE_BYTES = 200_000_000
FAULTS_BY_NODE = {1: "pause", 2: "kill"}
FENCE_TIMEOUT_S = 60
POLL_INTERVAL_S = 0.01


def run_rackpool(*arguments: object) -> str:
    return subprocess.run([PROGRAM_DIRECTORY / "rackpool", *map(str, arguments)], check=True,
                          stdout=subprocess.PIPE, stdin=subprocess.DEVNULL, text=True).stdout


def get_node_status(node_id: int) -> dict[str, Any]:
    nodes = json.loads(run_rackpool("status", "--json"))["nodes"]
    return next((node for node in nodes if node["id"] == node_id), {})


def find_missing_container_requirement() -> str | None:
    """Returns why this process cannot run containers, if it cannot."""
    if os.geteuid() != 0:
        return "Not running as root"
    try:
        os.close(os.open("/dev/fuse", os.O_RDWR))
    except OSError as error:
        return f"FUSE is not available (/dev/fuse: {error.strerror})"
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        return "This root user may not mount file systems"
    return None


class Reader:
    """One node's reader: a container, or without containers an application node."""

    def __init__(self, node_id: int, reference: str, store_directory: Path | None) -> None:
        self.node_id, self.is_container = node_id, store_directory is None
        self.command: list[str | Path] = [
            PROGRAM_DIRECTORY / "demo-hash-image", reference, store_directory / str(node_id)
        ] if store_directory else [
            PROGRAM_DIRECTORY / "rackpool", "run", "--node", str(node_id), reference, "--user=0",
            f"--volume={PROGRAM_DIRECTORY}/demo-hash-files:/dev/hash-files:ro",
            "--entrypoint=/dev/hash-files", "--workdir=/", "--"]
        self.start_s = 0.0
        self.fence_s: float | None = None
        self.digests_by_path: dict[str, str] = {}
        self.process: subprocess.Popen[bytes] | None = None

    def read_records(self, *arguments: str) -> Iterator[str]:
        """Runs the reader, and yields each record after "started"."""
        start_time, rest = time.monotonic(), b""
        with subprocess.Popen([*self.command, *arguments], stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE, bufsize=0) as self.process:
            assert self.process.stdout
            while chunk := self.process.stdout.read(1 << 16):
                *records, rest = (rest + chunk).split(b"\0")
                for record in map(os.fsdecode, records):
                    if record.startswith("started"):
                        self.start_s = time.monotonic() - start_time
                        self.node_id = int(record.removeprefix("started") or self.node_id)
                    else:
                        yield record
        is_killed = not self.is_container and self.process.returncode == -signal.SIGKILL
        if self.process.returncode != 0 and not is_killed:
            raise subprocess.CalledProcessError(self.process.returncode, self.command)

    def measure_start(self) -> None:
        list(self.read_records("--start-only"))

    def hash_files(self, fault: str | None, fault_file_count: int) -> None:
        """Injects `fault`, if any, into this reader's node after `fault_file_count` files."""
        with ThreadPoolExecutor(1) as executor:
            injection = None
            for record in self.read_records():
                digest, _, path = record.partition(" ")
                self.digests_by_path[path] = digest
                if fault and not injection and len(self.digests_by_path) >= fault_file_count:
                    injected = threading.Event()
                    injection = executor.submit(self.fail_node, fault, injected)
                    injected.wait(FENCE_TIMEOUT_S)  # The full pipe keeps the reader from ending.
            if injection:
                injection.result()
        if fault == "kill" and not self.is_container:
            cold_start_s = self.start_s
            self.hash_files(None, 0)  # The reader was the node, so it starts again.
            self.start_s = cold_start_s

    def fail_node(self, fault: str, injected: threading.Event) -> None:
        """Injects `fault`, measures the time until the fence, and ends the fault."""
        assert self.process
        before = get_node_status(self.node_id)
        pid = before["pid"] if self.is_container else self.process.pid
        if self.process.poll() is not None:
            injected.set()
            return
        os.kill(pid, signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        fault_time = time.monotonic()
        injected.set()
        try:
            while ((node := get_node_status(self.node_id)) and not node["is_revoked"]
                   and node["incarnation"] == before["incarnation"]):
                if time.monotonic() - fault_time > FENCE_TIMEOUT_S:
                    raise RuntimeError(f"node {self.node_id} not fenced in {FENCE_TIMEOUT_S} s")
                time.sleep(POLL_INTERVAL_S)
            self.fence_s = time.monotonic() - fault_time
        finally:
            if fault == "pause":
                os.kill(pid, signal.SIGCONT)
            elif self.is_container:
                run_rackpool("fault", "restart", "--node", self.node_id)

    def kill_process(self) -> None:
        if self.process:
            self.process.kill()


def run_readers(readers: list[Reader], action: Callable[[int, Reader], None],
                thread_count: int) -> None:
    with ThreadPoolExecutor(thread_count) as executor:
        try:
            list(executor.map(action, range(len(readers)), readers))
        except BaseException:
            executor.shutdown(wait=False, cancel_futures=True)
            for reader in readers:
                reader.kill_process()
            raise


def format_start_times(readers: list[Reader]) -> str:
    times_ms = sorted(reader.start_s * 1000 for reader in readers)
    return (f"median {statistics.median(times_ms):.0f} ms, "
            f"fastest {times_ms[0]:.0f} ms, slowest {times_ms[-1]:.0f} ms")


def print_row(name: str, text: str) -> None:
    print(f"  {name:<30}{text}")


def check_digests(readers: list[Reader], expected: dict[str, str]) -> None:
    for reader in readers:
        if differences := drop_hidden_files(reader.digests_by_path).items() ^ expected.items():
            paths = sorted({path for path, _ in differences})
            raise RuntimeError(f"node {reader.node_id} read {len(paths)} files that differ from "
                               f"the image's layers, such as {paths[:3]}")


def run_job(readers: list[Reader], expected: ExpectedImage, registry: Registry) -> None:
    node_count, file_count = len(readers), len(expected.digests_by_path)
    run_readers(readers, lambda index, reader: reader.hash_files(
        FAULTS_BY_NODE.get(index), file_count // 10), node_count)
    cold_start_times = format_start_times(readers)
    fetched_bytes = registry.count_blob_bytes() - expected.blob_bytes
    run_readers(readers, lambda _, reader: reader.measure_start(), 1)

    print("\nResults")
    print_row(f"Cold start, {node_count} at once", cold_start_times)
    print_row("Warm start, one at a time", format_start_times(readers))
    print_row("Registry bytes",
              f"{fetched_bytes / 1e6:,.1f} MB, {fetched_bytes / expected.blob_bytes:.3f}x the "
              f"image; {node_count} separate pulls: "
              f"{node_count * expected.blob_bytes / 1e6:,.1f} MB")
    for index, name in zip(FAULTS_BY_NODE, ("paused", "killed")):
        fence_s = readers[index].fence_s
        print_row(f"Time to fence the {name} node", f"{fence_s * 1000:.0f} ms" if fence_s
                  else "not measured: the reader ended before the fault")
    check_digests(readers, expected.digests_by_path)
    run_rackpool("check")
    print_row("Pool", "consistent")
    print(f"\nEvery byte was right: {file_count:,} files on each of {node_count} nodes have the "
          "SHA-256 of the image's layers.")


def run_demo(image_name: str | None, node_count: int, stack: ExitStack) -> None:
    reason = find_missing_container_requirement()
    if reason:
        print(f"{reason}: reading the same files through the library, without containers.")
    # Not /tmp, which is often small or cannot hold a writable layer of overlayfs.
    directory = Path(stack.enter_context(
        tempfile.TemporaryDirectory(prefix="rackpool-demo-", dir="/var/tmp")))
    registry = stack.enter_context(start_registry(directory / "registry"))
    reference = f"{registry.host}/demo:latest"
    print(f"Pushing {image_name or 'an image of the installed packages'} to {reference}")
    if image_name:
        copy_image(image_name, reference)
    else:
        push_image(build_real_image(IMAGE_BYTES, directory / "image"), reference)
    expected = load_expected_image(reference, registry, directory / "layers")
    print(f"  {len(expected.digests_by_path):,} files in {expected.layer_count} layers: "
          f"{expected.layer_bytes / 1e6:,.0f} MB, {expected.blob_bytes / 1e6:,.0f} MB compressed")

    pool_mib = 1024 + expected.layer_bytes * 3 // 2 // 2**20
    print(f"Starting {node_count} nodes on a {pool_mib:,} MiB pool, with adversarial caches")
    os.environ["RACKPOOL_RACK"] = str(directory / "rack")
    stack.callback(run_rackpool, "down")
    run_rackpool("up", "--nodes", node_count, "--pool-size", f"{pool_mib}MiB",
                 "--cache-mode", "adversarial")
    print(f"Starting {'a reader' if reason else 'a container'} for every node. Each hashes all "
          "files, while one node is paused and one is killed")
    readers = [Reader(node_id, reference, directory if reason else None)
               for node_id in range(node_count)]
    run_job(readers, expected, registry)


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/demo.sh", description=__doc__)
    parser.add_argument("image", nargs="?", metavar="IMAGE",
                        help="such as python:3.12 or oci:DIRECTORY (default: built from this "
                             "machine's packages)")
    parser.add_argument("--nodes", type=int, default=32, choices=range(3, 49), metavar="3..48")
    options = parser.parse_args()
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    try:
        with ExitStack() as stack:
            run_demo(options.image, options.nodes, stack)
    except (RuntimeError, subprocess.CalledProcessError) as error:
        sys.exit(f"demo failed: {error}")
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)


if __name__ == "__main__":
    main()
