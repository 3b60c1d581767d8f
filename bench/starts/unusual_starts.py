"""First starts after an init container, after a scan, and beside another tenant's large replay."""

import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from statistics import median

from crowded_node import COMMAND, ImageFactory
from harness import Harness
from idle_rack import RECORDING_S, SETTLE_S, run_each_image_once, time_starts
from runners import Rack, check_outputs

MAX_RATIO = 1.3
START_COUNT = 7
SCAN = "find usr -type f -print0 | xargs -0 cat"
# Of the image. That is 1.6 GB of 6 GB.
LARGE_REPLAY_SHARE = 0.27


def time_first_starts(harness: Harness, rack: Rack,
                      before_start: Callable[[int], object] = lambda _: None
                      ) -> tuple[list[float], float]:
    """Returns the seconds of each start on a new node, and the median of their served bytes."""
    times_s, sizes = [], []
    for node in range(1, min(1 + START_COUNT, rack.node_count)):
        before_start(node)
        times_s.append(time_starts(harness, rack, harness.images[0], node)[0])
        sizes.append(rack.count_served_bytes(node))
    return times_s, median(sizes)


def start_after_init_container(harness: Harness, rack: Rack) -> tuple[list[float], float]:
    def run_init_container(node: int) -> None:
        rack.start_container(harness.images[0], ["sh", "-c", "ls /usr/bin"], node)

    run_init_container(0)
    run_each_image_once(harness, rack, harness.images[:1])
    return time_first_starts(harness, rack, run_init_container)


def start_after_scan(harness: Harness, rack: Rack) -> tuple[list[float], float]:
    image = harness.images[0]
    run_each_image_once(harness, rack, [image])
    rack.start_container(image, ["sh", "-c", f"{SCAN} >/dev/null"], 0)
    time.sleep(2 * RECORDING_S)
    return time_first_starts(harness, rack)


def start_beside_replay(harness: Harness, rack: Rack) -> list[float]:
    image, times_s = harness.images[0], []
    other_image = ImageFactory(harness, "large").push_image(
        os.urandom(int(LARGE_REPLAY_SHARE * harness.image_bytes)))

    def run_other_tenant(node: int) -> None:
        rack.run_command("run", "--tenant=other", "--node", node, other_image, "--", *COMMAND)

    run_other_tenant(0)
    time.sleep(RECORDING_S)
    run_each_image_once(harness, rack, [image])
    for node in range(1, min(1 + START_COUNT, rack.node_count)):
        command = harness.get_next_command(image)
        expected = harness.local.start_container(image, command)
        with ThreadPoolExecutor() as executor:
            other = executor.submit(run_other_tenant, node)
            time.sleep(SETTLE_S / 2)
            start = rack.start_container(image, command, node)
            other.result()
        check_outputs(start, expected)
        times_s.append(start.seconds)
    return times_s


def measure_unusual_starts(harness: Harness) -> None:
    images, peer = harness.images[:1], "an ordinary first start"
    with harness.start_rack(images) as rack:
        run_each_image_once(harness, rack, images)
        ordinary_s, ordinary_bytes = time_first_starts(harness, rack)
    for name, run_starts in (("an init container", start_after_init_container),
                             ("one scan of the image", start_after_scan)):
        with harness.start_rack(images) as rack:
            times_s, size = run_starts(harness, rack)
        harness.report.add_ratio(f"First start after {name}", times_s, ordinary_s, MAX_RATIO, peer)
        harness.report.add_target(
            f"Bytes of a first start after {name}", f"At most {MAX_RATIO}x {peer}",
            f"{size / ordinary_bytes:.2f}x: {size / 1e6:.0f} MB against "
            f"{ordinary_bytes / 1e6:.0f} MB", size <= MAX_RATIO * ordinary_bytes)
    with harness.start_rack(images) as rack:
        harness.report.add_ratio("First start beside another tenant's large replay",
                                 start_beside_replay(harness, rack), ordinary_s, MAX_RATIO, peer)
