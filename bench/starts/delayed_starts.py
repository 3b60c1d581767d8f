#!/usr/bin/python3
"""Times a pull and two first starts on one machine, with and without a delay on each round trip.

Each run uses a new rack. Needs root. Arguments after `--` replace the flags of `rackpool up`.
"""

import argparse
import json
import shutil
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from export_images import read_local_files  # noqa: E402
from images import READER, Image, get_reader_version, list_regular_files, load_images  # noqa: E402
from loopback_registry import start_registry  # noqa: E402
from real_image import LayerPlan, build_image, plan_layers  # noqa: E402
from runners import Rack  # noqa: E402
from working_set import write_lists  # noqa: E402

# The time for which a node records the misses of a start before it has stored the whole trace.
TRACE_STORE_DELAY_S = 3


def write_reader_layer(options: argparse.Namespace, plans: list[LayerPlan], root: Path) -> Path:
    (root / "bench").mkdir()
    shutil.copy(READER, root / "bench")
    write_lists(root / "bench", list_regular_files(plans), options.read_bytes, options.seed)
    return root / "bench"


def load_image(options: argparse.Namespace) -> tuple[Image, list[str]]:
    """Returns the image, and the output of its first two variants on this machine's files."""
    name = (f"delayed-{options.image_bytes:.0f}-{options.read_bytes:.0f}-{options.seed}-"
            f"{get_reader_version()}")
    plans = plan_layers(int(options.image_bytes))
    with tempfile.TemporaryDirectory() as directory:
        lists_directory = write_reader_layer(options, plans, Path(directory))
        [image] = load_images(name, lambda _: [Image("service", "1", build_image(
            [*plans, LayerPlan({}, extra_directory=Path(directory))]))])
        return image, [read_local_files(lists_directory, variant) for variant in range(2)]


def measure_rack(rack: Rack, image: Image, expected_outputs: list[str], delay: str,
                 up_flags: list[str]) -> dict[str, float]:
    pool_bytes = image.contents.uncompressed_bytes * 3 // 2 + (1 << 30)
    try:
        rack.run_command("up", "--nodes", rack.node_count, f"--pool-size={pool_bytes}B", *up_flags)
        if delay != "0":
            rack.run_command("fault", "delay", "--all", "--by", delay)
        start_time = time.monotonic()
        rack.run_command("pull", image)
        times_s = {"pull_s": time.monotonic() - start_time}
        for variant, name in enumerate(("untraced_start_s", "traced_start_s")):
            time.sleep(TRACE_STORE_DELAY_S * variant)
            start = rack.start_container(image, image.get_command(variant), node=variant + 1)
            if start.output != expected_outputs[variant]:
                raise AssertionError(f"variant {variant} printed '{start.output}' instead of "
                                     f"'{expected_outputs[variant]}'")
            times_s[name] = start.seconds
        return {name: round(seconds, 3) for name, seconds in times_s.items()}
    finally:
        rack.run_command("down", "--purge")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--delays", default="0,2ms", help="one run for each, separated by commas")
    parser.add_argument("--image-bytes", type=float, default=1.4e9)
    parser.add_argument("--read-bytes", type=float, default=384e6, help="of each start")
    parser.add_argument("--seed", type=int, default=0, help="selects what the starts read")
    parser.add_argument("up_flags", nargs="*", default=["--transport=tcp", "--devices=4"])
    options = parser.parse_args()
    image, expected_outputs = load_image(options)
    with (tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
          start_registry(Path(directory, "registry")) as registry):
        registry.link_image(image.contents.layout, image.repository, image.tag)
        for index, delay in enumerate(options.delays.split(",")):
            rack = Rack(Path(directory, f"rack-{index}"), 3, registry)
            times_s = measure_rack(rack, image, expected_outputs, delay, options.up_flags)
            print(json.dumps({"delay": delay, **times_s}), flush=True)


if __name__ == "__main__":
    main()
