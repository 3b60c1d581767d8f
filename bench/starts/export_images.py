#!/usr/bin/python3
"""Builds the reader images for bench/machines/main_job.py, and lists them in images.json."""

import argparse
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from images import plan_reader_images  # noqa: E402
from real_image import build_image  # noqa: E402

VARIANT_COUNT = 32


def read_local_files(lists_directory: Path, variant: int) -> str:
    """Returns the digest and byte count that a container must print, from this machine's files."""
    command = [lists_directory / name for name in ("read_working_set", "common", str(variant))]
    return subprocess.check_output(command, cwd="/", text=True).rsplit(maxsplit=1)[0]


def export_images(directory: Path, image_bytes: float) -> None:
    directory.mkdir(parents=True)
    base, plans_by_image = plan_reader_images(image_bytes, directory)
    descriptions = []
    for plans in plans_by_image:
        image = build_image([*base, *plans], directory)
        assert plans[-1].extra_directory
        with ThreadPoolExecutor(os.cpu_count()) as executor:
            outputs = executor.map(partial(read_local_files, plans[-1].extra_directory / "bench"),
                                   range(VARIANT_COUNT))
        descriptions.append({"layout": image.layout.name, "outputs": list(outputs),
                             "compressed_bytes": image.compressed_bytes,
                             "uncompressed_bytes": image.uncompressed_bytes})
    (directory / "images.json").write_text(json.dumps(descriptions))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory")
    parser.add_argument("--bytes", type=float, default=6e9, help="file size of each image")
    options = parser.parse_args()
    export_images(options.directory.absolute(), options.bytes)
