"""The benchmark's images, built from this machine's files, and their layers as directories."""

import fcntl
import hashlib
import os
import pickle
import random
import shutil
import subprocess
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from real_image import DEFAULT_CACHE_DIRECTORY, LayerPlan, RealImage, build_image, plan_layers
from working_set import VARIANT_COUNT, write_lists

# Of this checkout, also when the programs of another commit are measured.
READER = Path(__file__).resolve().parents[2] / "build/bin/read_working_set"
CACHE_DIRECTORY = DEFAULT_CACHE_DIRECTORY / "starts"
IMAGE_COUNT = 3
WORKING_SET_SHARE = 384e6 / 6e9
BASE_SHARE = 0.7
CHANGED_SHARE = 0.03
CHANGED_LAYER_COUNT = 3


@dataclass(frozen=True, eq=False)
class Image:
    repository: str
    tag: str
    contents: RealImage
    # The shell script of a real program. The other images run read_working_set.
    script: str = ""

    def get_command(self, variant: int) -> list[str]:
        if self.script:
            return ["sh", "-c", self.script]
        return ["bench/read_working_set", "bench/common", f"bench/{variant % VARIANT_COUNT}"]

    def list_layer_directories(self) -> list[Path]:
        """Returns the top layer first, and unpacks each layer at its first use."""
        with ThreadPoolExecutor() as executor:
            return list(executor.map(unpack_layer, [
                self.contents.layout / "blobs/sha256" / digest[7:]
                for digest in reversed(self.contents.layer_digests)]))


def list_regular_files(plans: Sequence[LayerPlan]) -> dict[str, int]:
    return {path: size for plan in plans for path, size in plan.sizes_by_path.items()
            if not os.path.islink(path)}


def take_layers(plans: Sequence[LayerPlan], byte_count: float) -> list[LayerPlan]:
    """Returns the prefix of `plans` whose size is nearest to `byte_count`, at least one layer."""
    return min((list(plans[:count]) for count in range(1, len(plans) + 1)),
               key=lambda prefix: abs(sum(plan.count_bytes() for plan in prefix) - byte_count))


def change_files(plan: LayerPlan, byte_count: float, directory: Path) -> LayerPlan:
    """Returns `plan` with every byte changed in random files of `byte_count` bytes together."""
    files, unchanged = list(list_regular_files([plan]).items()), dict(plan.sizes_by_path)
    directory.mkdir()
    for path, size in random.Random(0).sample(files, len(files)):
        if size <= byte_count:
            byte_count -= unchanged.pop(path)
            output = directory / path[1:]
            output.parent.mkdir(parents=True, exist_ok=True)
            output.write_bytes(Path(path).read_bytes().translate(bytes(range(255, -1, -1))))
    return replace(plan, sizes_by_path=unchanged, extra_directory=directory)


def plan_reader_images(image_bytes: float,
                       directory: Path) -> tuple[list[LayerPlan], list[list[LayerPlan]]]:
    """Returns the base layers, and each image's own. The top one has the reader and its lists."""
    plans = plan_layers(int(image_bytes * 1.2))
    base = take_layers(plans[:-1], image_bytes * BASE_SHARE)
    upper, images = plans[len(base):], []
    upper_bytes = image_bytes - sum(plan.count_bytes() for plan in base)
    for index in range(IMAGE_COUNT):
        first = index * len(upper) // IMAGE_COUNT
        own = take_layers(upper[first:] + upper[:first], upper_bytes)
        lists_directory = directory / f"top-{index}/bench"
        lists_directory.mkdir(parents=True)
        shutil.copy(READER, lists_directory)
        write_lists(lists_directory, list_regular_files(base + own),
                    image_bytes * WORKING_SET_SHARE, seed=index)
        images.append([*own, LayerPlan({}, extra_directory=lists_directory.parent)])
    return base, images


def build_reader_images(image_bytes: float, directory: Path) -> list[Image]:
    base, plans_by_image = plan_reader_images(image_bytes, directory)
    images = [Image(f"service{index}", "1", build_image([*base, *plans]))
              for index, plans in enumerate(plans_by_image)]
    *own, top = plans_by_image[-1]
    changed = own[-CHANGED_LAYER_COUNT:]
    own[-CHANGED_LAYER_COUNT:] = [
        change_files(plan, image_bytes * CHANGED_SHARE / len(changed), directory / f"new-{index}")
        for index, plan in enumerate(changed)]
    return [*images, replace(images[-1], tag="2", contents=build_image([*base, *own, top]))]


def unpack_layer(blob: Path) -> Path:
    directory = CACHE_DIRECTORY / blob.name[:16]
    with blob.open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        if not directory.exists():
            (partial := directory.with_suffix(".partial")).mkdir(exist_ok=True)
            subprocess.run(["tar", "-xzf", blob, "-C", partial], check=True)
            partial.rename(directory)
            sync_cache_directory()
    return directory


def sync_cache_directory() -> None:
    """Write-back must not run beside a measurement."""
    subprocess.run(["sync", "--file-system", CACHE_DIRECTORY], check=True)


def load_images(name: str, build: Callable[[Path], list[Image]]) -> list[Image]:
    """Returns the cached result of `build`, which gets an empty scratch directory."""
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open(CACHE_DIRECTORY / f"{name}.pickle", "ab+") as record:
        fcntl.flock(record, fcntl.LOCK_EX)
        if record.seek(0, os.SEEK_END) == 0:
            shutil.rmtree(scratch := CACHE_DIRECTORY / name, ignore_errors=True)
            scratch.mkdir()
            images = build(scratch)
            shutil.rmtree(scratch)
            sync_cache_directory()
            pickle.dump(images, record)
        record.seek(0)
        return list(pickle.load(record))


def get_reader_version() -> str:
    sources = b"".join(Path(__file__).with_name(name).read_bytes()
                       for name in ("read_working_set.cc", "working_set.py"))
    return hashlib.sha256(sources).hexdigest()[:8]


def load_reader_images(image_bytes: float) -> list[Image]:
    """Returns IMAGE_COUNT images on the same base layers, then a new version of the last one."""
    return load_images(f"readers-{image_bytes:.0f}-{get_reader_version()}",
                       lambda directory: build_reader_images(image_bytes, directory))


def load_sandbox_image() -> Image:
    return load_images("sandbox", lambda _: [
        Image("pause", "1", build_image(plan_layers(0), command=["sleep", "infinity"]))])[0]
