#!/usr/bin/python3
"""Builds the images of application_images.py ahead of their first use, and prints their layouts."""

import argparse
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from application_images import BUILDERS, load_image  # noqa: E402


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(BUILDERS), help=", ".join(BUILDERS))
    for name in parser.parse_args().names:
        image = load_image(name).contents
        print(f"{name}={image.layout}  # {image.uncompressed_bytes / 1e6:.0f} MB, "
              f"{image.compressed_bytes / 1e6:.0f} MB compressed, "
              f"{len(image.layer_digests)} layers", flush=True)


if __name__ == "__main__":
    main()
