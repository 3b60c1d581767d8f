"""Chooses what the containers read: a common part, and a tenth that differs in each variant."""

import math
import random
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

VARIANT_COUNT = 256
VARIABLE_SHARE = 0.1
# Smaller files are read whole by `read`; of larger ones, ranges are read by `mmap`.
MIN_MAPPED_FILE_BYTES = 256 << 10
MIN_RANGE_PAGES, MAX_RANGE_PAGES = 32, 512
SMALL_FILES_PER_BYTE = 2500 / 384e6


class Range(NamedTuple):
    method: str
    offset: int
    size: int
    path: str


def split_file(path: str, size: int, generator: random.Random) -> Iterable[Range]:
    """Yields ranges with log-uniform sizes that cover the file."""
    offset = 0
    while offset < size:
        page_count = int(math.exp(generator.uniform(math.log(MIN_RANGE_PAGES),
                                                    math.log(MAX_RANGE_PAGES))))
        yield Range("mmap", offset, min(page_count * 4096, size - offset), path)
        offset += page_count * 4096


def sample_ranges(small: list[Range], mapped: list[Range], byte_count: float,
                  generator: random.Random) -> list[Range]:
    """Returns files in random order, and the ranges of each file in random order."""
    ranges = generator.sample(small, round(byte_count * SMALL_FILES_PER_BYTE))
    remaining_bytes = int(byte_count) - sum(entry.size for entry in ranges)
    for entry in generator.sample(mapped, len(mapped)):
        if remaining_bytes <= 0:
            break
        ranges.append(entry._replace(size=min(entry.size, remaining_bytes)))
        remaining_bytes -= entry.size
    order = {entry.path: generator.random() for entry in ranges}
    return sorted(ranges, key=lambda entry: order[entry.path])


def write_list(path: Path, ranges: list[Range]) -> None:
    path.write_text("".join(f"{method} {offset} {size} {name[1:]}\n"
                            for method, offset, size, name in ranges), errors="surrogateescape")


def write_lists(directory: Path, sizes_by_path: dict[str, int], byte_count: float,
                seed: int) -> None:
    """Writes the list files `common` and `0` to VARIANT_COUNT - 1 for read_working_set."""
    generator = random.Random(seed)
    small = [Range("read", 0, size, path) for path, size in sizes_by_path.items()
             if 0 < size < MIN_MAPPED_FILE_BYTES]
    mapped = [entry for path, size in sizes_by_path.items() if size >= MIN_MAPPED_FILE_BYTES
              for entry in split_file(path, size, generator)]
    common = sample_ranges(small, mapped, byte_count * (1 - VARIABLE_SHARE), generator)
    write_list(directory / "common", common)
    used = set(common)
    small, mapped = ([entry for entry in group if entry not in used] for group in (small, mapped))
    for variant in range(VARIANT_COUNT):
        write_list(directory / str(variant),
                   sample_ranges(small, mapped, byte_count * VARIABLE_SHARE, generator))
