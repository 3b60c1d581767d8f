#!/usr/bin/python3
"""Generates workload files for `rackpool replay`. The same arguments give the same file."""

import argparse
import itertools
import json
import random
import sys
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, TextIO

MB = 10**6
GB = 10**9
TUNDRA_STARTS_PER_S = 11.1
TUNDRA_LOOKUPS_PER_S = 20e6
TUNDRA_UPDATES_PER_S = 2e6
TUNDRA_KEY_COUNT = 4_000_000
WORKING_SET_SHARE = 0.064

Read = tuple[str, int, int]


@dataclass(frozen=True)
class Settings:
    node_count: int = 32
    duration_ms: int = 20_000
    # Multiplies sizes, key counts and index rates, for small machines.
    scale: float = 1.0
    # Multiply the rates of starts and of lookups.
    start_factor: float = 1.0
    lookup_factor: float = 1.0
    seed: int = 1


@dataclass(frozen=True)
class Image:
    id: str
    reads: list[Read]


class Workload:
    """Collects records. Sizes and index rates are given at scale 1."""

    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.duration_ms = settings.duration_ms
        self.node_count = settings.node_count
        self.random = random.Random(settings.seed)
        self.pool_bytes = 8 * GB
        self.layers: list[dict[str, Any]] = []
        self.images: list[dict[str, Any]] = []
        self.events: list[dict[str, Any]] = []

    def scale_count(self, count: float) -> int:
        return max(1, round(count * self.settings.scale))

    def add_layer(self, size: int, mean_file_bytes: int = 2 * MB,
                  read_share: float = WORKING_SET_SHARE) -> list[Read]:
        """Returns the layer's working set: files of log-normal size, in order of their offsets."""
        layer_id = f"L{len(self.layers)}"
        size = self.scale_count(size)
        self.layers.append({"type": "layer", "id": layer_id, "bytes": size,
                            "seed": self.random.getrandbits(32)})
        lengths = []
        remaining_bytes = round(size * read_share)
        while remaining_bytes > 0:
            length = 1 + int(self.random.lognormvariate(-1.125, 1.5) * mean_file_bytes)
            lengths.append(min(length, remaining_bytes))
            remaining_bytes -= lengths[-1]
        skipped_bytes = sorted(self.random.randint(0, size - sum(lengths)) for _ in lengths)
        return [(layer_id, skipped + preceding, length) for skipped, preceding, length
                in zip(skipped_bytes, itertools.accumulate(lengths, initial=0), lengths)]

    def add_image(self, reads: list[Read]) -> Image:
        image = Image(f"I{len(self.images)}", reads)
        self.images.append({"type": "image", "id": image.id, "tenant": f"t{len(self.images)}",
                            "layers": list(dict.fromkeys(read[0] for read in reads))})
        return image

    def add_images(self, image_count: int) -> list[Image]:
        """Adds 6 GB images that share a 4 GB base layer and read 384 MB each."""
        base_reads = self.add_layer(4 * GB)
        return [self.add_image(base_reads + self.add_layer(2 * GB))
                for _ in range(image_count)]

    def add_start(self, at_ms: float, image: Image, node: int | None = None) -> None:
        self.events.append({
            "type": "start", "at_ms": round(at_ms, 3), "image": image.id, "reads": image.reads,
            "node": self.random.randrange(self.node_count) if node is None else node})

    def add_poisson_starts(self, images: list[Image], first_ms: float = 0) -> None:
        """Popularity is Zipf over `images`."""
        starts_per_ms = TUNDRA_STARTS_PER_S * self.settings.start_factor / 1000
        weights = [1 / rank for rank in range(1, len(images) + 1)]
        at_ms = first_ms
        while (at_ms := at_ms + self.random.expovariate(starts_per_ms)) < self.duration_ms:
            self.add_start(at_ms, self.random.choices(images, weights)[0])

    def add_index_load(self, key_count: int = TUNDRA_KEY_COUNT,
                       lookups_per_s: float = TUNDRA_LOOKUPS_PER_S,
                       updates_per_s: float = TUNDRA_UPDATES_PER_S, **fields: Any) -> None:
        self.events.append({
            "type": "index_load", "at_ms": 0, "duration_ms": self.duration_ms,
            "nodes": [0, self.node_count - 1], "tenant": "t0",
            "key_count": self.scale_count(key_count), "zipf": 0.99, "value_bytes": [32, 400],
            "lookups_per_s": self.scale_count(lookups_per_s * self.settings.lookup_factor),
            "updates_per_s": self.scale_count(updates_per_s),
            "erases_per_s": self.scale_count(1000), "seed": self.random.getrandbits(32), **fields})

    def add_faults(self, nodes: Iterable[int], kind: str, begin_share: float,
                   duration_ms: float) -> None:
        """Injects `kind` at `begin_share` of the run, and ends it `duration_ms` later."""
        end_kind = {"kill": "restart", "pause": "resume", "cut": "heal", "delay": "delay"}[kind]
        begin_ms = round(self.duration_ms * begin_share)
        for node in nodes:
            fault = {"type": "fault", "node": node % self.node_count}
            self.events.append({**fault, "at_ms": begin_ms, "kind": kind,
                                "delay_us": 200 if kind == "delay" else 0})
            if begin_ms + duration_ms <= self.duration_ms:
                self.events.append({**fault, "at_ms": begin_ms + duration_ms, "kind": end_kind,
                                    "delay_us": 0})

    def write_records(self, output: TextIO) -> None:
        # Every node needs capacity for a few segments, whatever the scale.
        pool_bytes = max(self.scale_count(self.pool_bytes), (32 + 8 * self.node_count) << 20)
        rack = {"type": "rack", "nodes": self.node_count, "pool_bytes": pool_bytes,
                "duration_ms": self.duration_ms}
        events = sorted(self.events, key=lambda event: float(event["at_ms"]))
        for record in [rack, *self.layers, *self.images, *events]:
            output.write(json.dumps(record, separators=(",", ":")) + "\n")


def add_steady_load(workload: Workload) -> None:
    """Tundra's load with no fault. Each image is started once at time 0."""
    images = workload.add_images(4)
    workload.add_index_load()
    for image in images:
        workload.add_start(0, image)
    workload.add_poisson_starts(images, first_ms=min(2500, workload.duration_ms / 4))


def add_tundra(workload: Workload) -> None:
    """Tundra's load, while one node is paused and later another is killed."""
    add_steady_load(workload)
    workload.add_faults([3], "pause", 0.3, 3000)
    workload.add_faults([7], "kill", 0.65, 3000)


def add_small_reads(workload: Workload) -> None:
    """As tundra, with each file read in parts of 1 to 64 kB."""
    add_tundra(workload)
    split_reads: dict[str, list[Read]] = {}
    for event in workload.events:
        if event["type"] == "start":
            if event["image"] not in split_reads:
                split_reads[event["image"]] = [
                    part for read in event["reads"] for part in split_read(read, workload.random)]
            event["reads"] = split_reads[event["image"]]


def split_read(read: Read, generator: random.Random) -> Iterable[Read]:
    layer_id, offset, length = read
    while length > 0:
        part_length = min(length, generator.randint(1000, 64_000))
        yield layer_id, offset, part_length
        offset += part_length
        length -= part_length


def add_skewed_popularity(workload: Workload) -> None:
    """40 images on one base layer, whose working sets together exceed the pool."""
    workload.pool_bytes = 5 * GB
    workload.add_index_load()
    workload.add_poisson_starts(workload.add_images(40))


def add_bursts(workload: Workload) -> None:
    """Every 2 s, 32 containers start one image at the same instant."""
    (image,) = workload.add_images(1)
    workload.add_index_load()
    for at_ms in range(0, workload.duration_ms, 2000):
        for node in range(32):
            workload.add_start(at_ms, image, node % workload.node_count)


def add_cold_stream(workload: Workload) -> None:
    """Each second, one start reads 384 MB in sequence that no node has read."""
    for at_ms in range(0, workload.duration_ms, 1000):
        reads = workload.add_layer(6 * GB, mean_file_bytes=10**6 * GB)
        workload.add_start(at_ms, workload.add_image(reads))


def add_scan(workload: Workload) -> None:
    """Starts of hot images, beside one sequential read of a layer four times the pool's size."""
    workload.pool_bytes = 3 * GB
    images = workload.add_images(2)
    for image in images:
        workload.add_start(0, image)
    workload.add_poisson_starts(images, first_ms=workload.duration_ms / 8)
    scan_reads = workload.add_layer(12 * GB, mean_file_bytes=64 * MB, read_share=1)
    workload.add_start(workload.duration_ms / 4, workload.add_image(scan_reads))


def add_hot_keys(workload: Workload) -> None:
    """Two tenants: one at Zipf 1.5, and one with a single key."""
    workload.add_index_load(zipf=1.5, updates_per_s=1e6, lookups_per_s=10e6)
    workload.add_index_load(key_count=1, tenant="t1", updates_per_s=1e6, lookups_per_s=10e6)
    workload.add_poisson_starts(workload.add_images(1))


def add_changing_sizes(workload: Workload) -> None:
    """The same keys are overwritten with other value sizes in each quarter of the run."""
    workload.pool_bytes = 3 * GB
    quarter_ms = workload.duration_ms // 4
    for index, sizes in enumerate([[32, 400], [1500, 2000], [0, 64], [600, 3000]]):
        workload.add_index_load(key_count=10**6, lookups_per_s=5e6, updates_per_s=1e6, zipf=0,
                                at_ms=index * quarter_ms, duration_ms=quarter_ms, value_bytes=sizes)


def add_paused_node(workload: Workload) -> None:
    """2M frees/s of 4 KiB blocks with 16 GB of the pool free, while one node is paused."""
    workload.pool_bytes = 16 * GB + 4096 * 10**6
    workload.add_index_load(key_count=10**6, lookups_per_s=2e6, zipf=0, value_bytes=[4000, 4000])
    workload.add_faults([3], "pause", 0.4, 3000)


def add_overlapping_pauses(workload: Workload) -> None:
    """Tundra's load, while pauses on eight nodes overlap. Every second one ends in a fence."""
    add_steady_load(workload)
    for node in range(8):
        workload.add_faults([node], "pause", 0.25 + 0.03 * node, 2500 if node % 2 else 700)


def add_correlated_failures(workload: Workload) -> None:
    """Tundra's load, while a quarter of the nodes are killed, paused or cut at one instant."""
    add_steady_load(workload)
    failed_count = max(1, workload.node_count // 4)
    for index, kind in enumerate(["kill", "pause", "cut"]):
        workload.add_faults(range(index, failed_count, 3), kind, 0.5, 4000)
    workload.add_faults([failed_count], "delay", 0.4, 4000)


def add_index_only(workload: Workload) -> None:
    """Tundra's index load with no start and no fault."""
    workload.add_index_load()


def add_nothing(workload: Workload) -> None:
    """A rack with no load."""


GENERATORS: dict[str, Callable[[Workload], None]] = {
    "tundra": add_tundra,
    "steady": add_steady_load,
    "small_reads": add_small_reads,
    "skewed_popularity": add_skewed_popularity,
    "bursts": add_bursts,
    "cold_stream": add_cold_stream,
    "scan": add_scan,
    "hot_keys": add_hot_keys,
    "changing_sizes": add_changing_sizes,
    "paused_node": add_paused_node,
    "overlapping_pauses": add_overlapping_pauses,
    "correlated_failures": add_correlated_failures,
    "index_only": add_index_only,
    "idle": add_nothing,
}


def write_workload(name: str, settings: Settings, output: TextIO) -> None:
    workload = Workload(settings)
    GENERATORS[name](workload)
    workload.write_records(output)


def parse_positive_number(text: str) -> float:
    number = float(text)
    if not 0 < number < float("inf"):
        raise argparse.ArgumentTypeError(f"expected a positive number, not {text}")
    return number


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="\n".join(f"{name}: {generator.__doc__}" for name, generator in GENERATORS.items()))
    parser.add_argument("name", choices=GENERATORS, metavar="NAME")
    parser.add_argument("--nodes", dest="node_count", type=int, default=32)
    parser.add_argument("--duration-ms", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=1)
    for option, description in [("--scale", "multiplies sizes, key counts and index rates"),
                                ("--start-factor", "multiplies the rate of starts"),
                                ("--lookup-factor", "multiplies the rate of lookups")]:
        parser.add_argument(option, type=parse_positive_number, default=1.0, help=description)
    arguments = vars(parser.parse_args())
    if min(arguments["node_count"], arguments["duration_ms"]) < 1:
        parser.error("--nodes and --duration-ms must be at least 1")
    name = arguments.pop("name")
    write_workload(name, Settings(**arguments), sys.stdout)


if __name__ == "__main__":
    main()
