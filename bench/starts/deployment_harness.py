"""What the selections of deployments.py share: the registry, new racks and cold starts."""

import os
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path

from application_images import load_image
from built_programs import PROGRAM_DIRECTORY
from containerd_driver import Containerd, Pod
from containerd_starts import time_pull, time_start
from distant_registry import DistantRegistry, NetworkLimits, Statistics
from harness import Report
from images import Image, load_sandbox_image
from rack_driver import list_processes
from runners import Rack, Start, check_outputs, run_command

NO_LIMITS = NetworkLimits(0, 1e12, 1e12)


@contextmanager
def start_rack(registry: DistantRegistry, image: Image, node_count: int,
               *flags: str) -> Iterator[Rack]:
    with tempfile.TemporaryDirectory(prefix="deployments-", dir="/dev/shm") as directory:
        rack = Rack(Path(directory, "rack"), node_count, registry)
        pool_bytes = image.contents.uncompressed_bytes * 3 // 2 + (1 << 30)
        try:
            rack.run_command("up", "--nodes", node_count, f"--pool-size={pool_bytes}B", *flags)
            yield rack
        finally:
            rack.run_command("down", *["--purge"] * any(rack.directory.glob("nodes/*/snapshots")))


def get_processor_seconds(rack: Rack) -> float:
    """Returns the user and system time of the rack's processes and of their ended children."""
    tick_count = 0
    for pid in list_processes(str(rack.directory)):
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            tick_count += sum(map(int, fields[11:15]))
    return tick_count / os.sysconf("SC_CLK_TCK")


@dataclass
class ColdStart:
    # That of the slowest node.
    start: Start
    processor_s: float
    statistics: Statistics


@dataclass
class Kubelet:
    """A containerd with a running pod."""

    containerd: Containerd
    pod: Pod

    def start_container(self, reference: str, command: list[str]) -> Start:
        """The time includes the pull, as with the policy Always."""
        pull_s = time_pull(self.containerd, reference)
        start = time_start(self.containerd, self.pod, reference, command)
        return replace(start, seconds=pull_s + start.seconds)


@dataclass
class Deployment:
    # On tmpfs, as /run is.
    state_directory: Path
    registry: DistantRegistry
    report: Report
    # Replaces each selection's own images, unless it is empty.
    image_names: list[str]
    node_count: int
    run_count: int
    rack_flags: list[str]

    def publish_image(self, name: str) -> Image:
        image = load_image(name)
        self.registry.link_image(image.contents.layout, image.repository, image.tag)
        return image

    def get_reference(self, image: Image) -> str:
        return f"{self.registry.host}/{image.repository}:{image.tag}"

    @contextmanager
    def lift_limits(self) -> Iterator[None]:
        limits, self.registry.limits = self.registry.limits, NO_LIMITS
        try:
            yield
        finally:
            self.registry.limits = limits

    @cached_property
    def signing_key(self) -> Path:
        path = self.state_directory / "signer.pem"
        run_command(["openssl", "genpkey", "-algorithm", "ed25519", "-out", path])
        run_command(["openssl", "pkey", "-in", path, "-pubout", "-out", path.with_suffix(".pub")])
        return path

    @cached_property
    def sandbox_reference(self) -> str:
        return self.registry.link_image(load_sandbox_image().contents.layout, "pause", "1")

    @contextmanager
    def start_rack(self, image: Image, node_count: int, uses_index: bool = False) -> Iterator[Rack]:
        config = self.state_directory / "rackpool.toml"
        signer = f'"{self.registry.host}" = "{self.signing_key.with_suffix(".pub")}"'
        config.write_text(
            f'snapshotter.containerd_socket = "{self.state_directory}/c{{node}}/containerd.sock"\n'
            f'[registry.hosts."{self.registry.host}"]\n'
            + f"[images.signer_keys]\n{signer}\n" * uses_index)
        with start_rack(self.registry, image, node_count, f"--config={config}",
                        *self.rack_flags) as rack:
            yield rack

    def optimize_image(self, image: Image) -> None:
        """Records variant 0. The measured starts use others."""
        with self.lift_limits():
            run_command([PROGRAM_DIRECTORY / "rackpool", "optimize", self.get_reference(image),
                         "--signing-key", self.signing_key, "--", *image.get_command(0)])

    def time_cold_start(self, rack: Rack, image: Image, node_count: int = 1) -> ColdStart:
        self.registry.take_statistics()
        initial_processor_s = get_processor_seconds(rack)
        with ThreadPoolExecutor(node_count) as executor:
            starts = list(executor.map(
                lambda node: rack.start_container(image, image.get_command(1), node),
                range(node_count)))
        check_outputs(*starts)
        return ColdStart(max(starts, key=lambda start: start.seconds),
                         get_processor_seconds(rack) - initial_processor_s,
                         self.registry.take_statistics())

    def wait_until_registry_is_idle(self) -> None:
        previous_count = -1
        while previous_count != (previous_count := self.registry.statistics.sent_bytes):
            time.sleep(2)

    @contextmanager
    def start_kubelet(self, rack: Rack | None = None, node: int = 0) -> Iterator[Kubelet]:
        """Without `rack`, containerd uses its overlayfs snapshotter."""
        directory = self.state_directory / (f"c{node}" if rack else "overlayfs")
        socket = f"{rack.directory}/nodes/{node}/snapshotter.sock" if rack else None
        try:
            with closing(Containerd(directory, self.sandbox_reference, socket)) as containerd:
                yield self.run_pod(containerd)
        finally:
            run_command(["rm", "-rf", "--one-file-system", directory])

    def run_pod(self, containerd: Containerd) -> Kubelet:
        with self.lift_limits():
            return Kubelet(containerd, containerd.run_pod())
