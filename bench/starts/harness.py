"""What the scenarios share: the registry, the images, new racks, the peer and the report."""

import itertools
import json
import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from statistics import median
from typing import Any

from images import IMAGE_COUNT, Image, load_reader_images
from loopback_registry import Registry
from runners import LocalRunner, Rack


def format_seconds(seconds: float) -> str:
    return f"{seconds * 1000:.0f} ms" if seconds < 1 else f"{seconds:.2f} s"


def format_range(times_s: Sequence[float]) -> str:
    spread = f"{format_seconds(min(times_s))} to {format_seconds(max(times_s))}, "
    return f"{format_seconds(median(times_s))} ({spread * (len(times_s) > 1)}n = {len(times_s)})"


def get_p99(times_s: Sequence[float]) -> float:
    return sorted(times_s)[math.ceil(0.99 * len(times_s)) - 1]


@dataclass
class Report:
    path: Path
    document: dict[str, list[dict[str, Any]]] = field(
        default_factory=lambda: {"targets": [], "tables": []})

    def write_file(self) -> None:
        self.path.write_text(json.dumps(self.document, indent=2) + "\n")

    def add_target(self, name: str, target: str, measured: str, is_met: bool,
                   **fields: object) -> None:
        self.document["targets"].append(
            {"name": name, "target": target, "measured": measured, "is_met": is_met, **fields})
        print(f"{name}: {measured} [{'met' if is_met else 'MISSED'}]", flush=True)
        self.write_file()

    def add_ratio(self, name: str, times_s: Sequence[float], peer_times_s: Sequence[float],
                  max_ratio: float, peer: str = "cached local files") -> None:
        ratio = median(times_s) / median(peer_times_s)
        self.add_target(
            name, f"At most {max_ratio:g}x {peer}",
            f"{ratio:.2f}x: {format_range(times_s)} against {format_range(peer_times_s)}",
            ratio <= max_ratio, value=median(times_s) * 1000, unit="ms")

    def add_table(self, title: str, note: str, columns: list[str], rows: list[list[Any]]) -> None:
        self.document["tables"].append(
            {"title": title, "note": note, "columns": columns, "rows": rows})
        print(*(" | ".join(map(str, row)) for row in [columns, *rows]), sep="\n", flush=True)
        self.write_file()


@dataclass
class Harness:
    # On tmpfs, as /run is, where RackPool and runc keep their state.
    state_directory: Path
    registry: Registry
    report: Report
    image_bytes: float
    node_count: int
    run_count: int
    duration_s: float
    load_factor: float
    variants: Iterator[int] = field(default_factory=itertools.count)
    cached_layouts: set[Path] = field(default_factory=set)

    @cached_property
    def images(self) -> list[Image]:
        return load_reader_images(self.image_bytes)[:IMAGE_COUNT]

    @cached_property
    def new_version(self) -> Image:
        """Of `images[-1]`."""
        return load_reader_images(self.image_bytes)[IMAGE_COUNT]

    @cached_property
    def local(self) -> LocalRunner:
        """Usable once a rack has been started."""
        return LocalRunner(self.state_directory / "local", {})

    def get_next_command(self, image: Image) -> list[str]:
        return image.get_command(next(self.variants))

    @contextmanager
    def start_rack(self, images: Sequence[Image], *flags: str,
                   is_resident: bool = True) -> Iterator[Rack]:
        """If `is_resident`, node 0 loads the images, and the local files are cached."""
        rack = Rack(self.state_directory / "rack", self.node_count, self.registry)
        image_bytes = max((image.contents.uncompressed_bytes for image in images), default=0)
        pool_bytes = image_bytes * 3 // 2 + (4 << 30)
        try:
            rack.run_command("up", "--nodes", self.node_count, f"--pool-size={pool_bytes}B", *flags)
            for image in images:
                self.registry.link_image(image.contents.layout, image.repository, image.tag)
                if not is_resident:
                    continue
                rack.run_command("pull", image)
                self.local.runtime_spec = self.local.runtime_spec or rack.get_runtime_spec(image)
                if image.contents.layout not in self.cached_layouts:
                    self.cached_layouts.add(image.contents.layout)
                    self.local.fill_page_cache(image)
            yield rack
        finally:
            rack.run_command("down", *["--purge"] * any(rack.directory.glob("nodes/*/snapshots")))
