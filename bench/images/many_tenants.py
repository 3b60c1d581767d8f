#!/usr/bin/python3
"""Mounts five images for each of many tenants, then pulls a cold one on every node. Needs root."""

import argparse
import json
import os
import random
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/system"))

from image_builder import build_image  # noqa: E402
from rack_driver import Rack  # noqa: E402
from registry_fixtures import Registry  # noqa: E402

NODE_COUNT = 8
IMAGES_PER_TENANT = 5
IDLE_S = 10


def print_duration(name: str, function: Callable[[], object]) -> None:
    start_time = time.monotonic()
    function()
    print(f"{name}: {time.monotonic() - start_time:.3f} s", flush=True)


def sum_processor_seconds(rack: Rack) -> float:
    fields = [Path(f"/proc/{node['pid']}/stat").read_text().split()
              for node in rack.get_status()["nodes"]]
    return sum(int(field[13]) + int(field[14]) for field in fields) / os.sysconf("SC_CLK_TCK")


def measure_rack(rack: Rack, registry: Registry, tenant_count: int) -> None:
    references = [registry.push_image(f"app{index}", build_image([{"base": b"0"},
                                                                  {"top": b"%d" % index}]))
                  for index in range(IMAGES_PER_TENANT)]
    cold_image = build_image([{"file": random.randbytes(64 << 20)}])
    cold_reference = registry.push_image("cold", cold_image)

    def mount_images(tenant: int) -> None:
        for reference in references:
            rack.mount_image(reference, tenant=f"tenant{tenant}", node=tenant % NODE_COUNT)

    def pull_image(node: int) -> None:
        rack.run_command("pull", cold_reference, node=node)

    with ThreadPoolExecutor(NODE_COUNT) as executor:
        print_duration("All mounts", lambda: list(executor.map(mount_images, range(tenant_count))))
        print_duration("Five more mounts", lambda: mount_images(tenant_count))
        time.sleep(IDLE_S)
        processor_s = sum_processor_seconds(rack)
        time.sleep(IDLE_S)
        print(f"Idle nodes: {(sum_processor_seconds(rack) - processor_s) / IDLE_S:.2f} cores")
        registry.reset_counters()
        print_duration("Cold pulls", lambda: list(executor.map(pull_image, range(NODE_COUNT))))
    print(f"Downloads: {registry.count_blob_bytes() / cold_image.layer_bytes:.2f}")
    images = json.loads(rack.run_command("images", "--all-tenants", "--json").stdout)
    assert sum(image["is_mounted"] for image in images) == (tenant_count + 1) * IMAGES_PER_TENANT
    for command in ("images --all-tenants", "tenants", f"remove --tenant=tenant0 {references[0]}"):
        print_duration(command, partial(rack.run_command, *command.split()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenant-count", type=int, default=10_000)
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
          Registry(Path(directory, "registry")) as registry):
        rack = Rack(Path(directory, "rack")).start_nodes(NODE_COUNT, "1GiB", cache_mode="fast")
        try:
            measure_rack(rack, registry, options.tenant_count)
        finally:
            print_duration("down", lambda: rack.run_command("down", timeout_s=600))


if __name__ == "__main__":
    main()
