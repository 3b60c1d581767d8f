#!/usr/bin/python3
"""Times starts of real images that are new to the rack, until the application is ready. Needs root.

The registry has a round trip of 50 ms, 80 MB/s for each connection, and 1.25 GB/s in all.
"""

import argparse
import os
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path += [str(SOURCE_DIRECTORY / "scripts"), str(SOURCE_DIRECTORY / "tests/system")]

from application_images import BUILDERS, load_image  # noqa: E402
from distant_registry import DistantRegistry, start_distant_registry  # noqa: E402
from images import Image  # noqa: E402
from rack_driver import list_processes  # noqa: E402
from runners import Rack, check_outputs  # noqa: E402

RECORDING_S = 1.5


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


def measure_starts(registry: DistantRegistry, image: Image, node_count: int,
                   flags: list[str]) -> str:
    with (start_rack(registry, image, node_count + 1, *flags) as rack,
          ThreadPoolExecutor(node_count) as executor):
        registry.take_statistics()
        initial_processor_s = get_processor_seconds(rack)
        starts = list(executor.map(
            lambda node: rack.start_container(image, image.get_command(1), node),
            range(node_count)))
        processor_s = get_processor_seconds(rack) - initial_processor_s
        statistics = registry.take_statistics()
        check_outputs(*starts)
        time.sleep(RECORDING_S)
        first, second = (rack.start_container(image, image.get_command(2), node_count)
                         for _ in range(2))
        check_outputs(first, second)
    return (f"cold {max(start.seconds for start in starts):.2f} s, {processor_s:.1f} core-seconds, "
            f"{statistics.sent_bytes / 1e6:.0f} MB in {statistics.request_count} requests; "
            f"first {first.seconds:.3f} s; second {second.seconds:.3f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--images", nargs="+", choices=BUILDERS, default=["files"])
    parser.add_argument("--nodes", type=int, default=1, help="that start the image at once")
    parser.add_argument("--runs", type=int, default=1)
    options, rack_flags = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with start_distant_registry() as registry:
        for name in options.images:
            image = load_image(name)
            registry.link_image(image.contents.layout, image.repository, image.tag)
            for _ in range(options.runs):
                print(f"{name}: {measure_starts(registry, image, options.nodes, rack_flags)}",
                      flush=True)


if __name__ == "__main__":
    main()
