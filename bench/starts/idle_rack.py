"""Scenarios on a rack without other load. Starts alternate with those on cached local files."""

import os
import re
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

from application_images import APPLICATIONS, load_image
from harness import Harness, format_range, format_seconds
from images import WORKING_SET_SHARE, Image
from runners import Rack, Start, check_outputs

# Lets the work that follows a start or a removal end.
SETTLE_S = 0.1
# The pause after the rack's first start of an image.
RECORDING_S = 1.5
LIST_FILES = "find usr -type f -print0 | sort -z"
WALKS = {
    "First `stat` of every file":
        (1.7, r"find usr ! -type d -printf '%p %s %m %T@ %l\n' | sort | cksum"),
    "First read of every file, 8 processes":
        (2, f"{LIST_FILES} | xargs -0 -P8 -n500 stdbuf -oL cksum | sort | cksum"),
}


def time_starts(harness: Harness, rack: Rack, image: Image, node: int,
                command: list[str] | None = None) -> tuple[float, float]:
    """Returns the seconds of one start on `node`, and of the same start on local files."""
    command = command or harness.get_next_command(image)
    time.sleep(SETTLE_S)
    local = harness.local.start_container(image, command)
    time.sleep(SETTLE_S)
    start = rack.start_container(image, command, node)
    check_outputs(start, local)
    return start.seconds, local.seconds


def time_first_and_second_starts(harness: Harness, rack: Rack, images: Sequence[Image],
                                 nodes: range) -> list[Sequence[float]]:
    """Returns the seconds of first starts, of their peers, of second starts and of theirs."""
    rows = []
    for node in nodes:
        image = images[node % len(images)]
        rows.append(time_starts(harness, rack, image, node) +
                    time_starts(harness, rack, image, node))
        rack.remove_image(image, node)
    return list(zip(*rows))


def run_each_image_once(harness: Harness, rack: Rack, images: Sequence[Image]) -> None:
    for image in images:
        rack.start_container(image, harness.get_next_command(image), 0)
        time.sleep(RECORDING_S)
        rack.remove_image(image, 0)


def measure_first_starts(harness: Harness) -> None:
    with harness.start_rack(harness.images) as rack:
        run_each_image_once(harness, rack, harness.images)
        first_s, local_s, second_s, second_local_s = time_first_and_second_starts(
            harness, rack, harness.images, range(1, rack.node_count))
    harness.report.add_ratio("First start on a node", first_s, local_s, 1.3)
    harness.report.add_ratio("Second start on a node", second_s, second_local_s, 1.1)


def measure_unrecorded_starts(harness: Harness) -> None:
    old, new, rows = harness.images[-1], harness.new_version, []
    for _ in range(harness.run_count):
        with harness.start_rack([old, new]) as rack:
            old_times_s = time_starts(harness, rack, old, 1)
            time.sleep(RECORDING_S)
            rows.append(old_times_s + time_starts(harness, rack, new, 2))
    old_s, old_local_s, new_s, new_local_s = zip(*rows)
    harness.report.add_ratio("The rack's first start of a resident image", old_s, old_local_s, 3)
    harness.report.add_ratio("The rack's first start of a version with 3% new bytes", new_s,
                             new_local_s, 1.5)


def measure_programs(harness: Harness) -> None:
    images, rows = list(map(load_image, APPLICATIONS)), []
    for image in images:
        with harness.start_rack([image]) as rack:
            unrecorded_s, _ = time_starts(harness, rack, image, 1)
            time.sleep(RECORDING_S)
            first_s, local_s, second_s, _ = time_first_and_second_starts(
                harness, rack, [image], range(2, min(9, rack.node_count)))
        rows.append([image.repository, format_seconds(unrecorded_s),
                     *map(format_range, (first_s, second_s, local_s)),
                     f"{median(first_s) / median(local_s):.2f}x"])
    harness.report.add_table(
        "Real programs",
        "PyTorch runs a convolution, Java and Node.js answer an HTTP request, and PostgreSQL "
        "creates a database and answers a query. Each time ends with that answer.",
        ["Program", "First in the rack", "First on a node", "Second", "Cached local files",
         "First/local"], rows)


def measure_walks(harness: Harness) -> None:
    image = harness.images[0]
    for name, (max_ratio, script) in WALKS.items():
        command, rows = ["env", "LC_ALL=C", "bash", "-o", "pipefail", "-c", script], []
        for _ in range(harness.run_count):
            with harness.start_rack([image]) as rack:
                rows.append(time_starts(harness, rack, image, 1, command))
        times_s, local_s = zip(*rows)
        harness.report.add_ratio(name, times_s, local_s, max_ratio)


def get_used_memory_bytes() -> int:
    """Returns the machine's page cache, anonymous memory and kernel objects."""
    time.sleep(5 * SETTLE_S)
    return 1024 * sum(map(int, re.findall(r"^(?:Cached|Buffers|AnonPages|Slab):\s+(\d+)",
                                          Path("/proc/meminfo").read_text(), re.MULTILINE)))


def write_shared_list(image: Image, other: Image, path: Path) -> int:
    """Writes the common ranges of `image` that are in layers of `other`, and returns their size."""
    layers = image.list_layer_directories()
    shared = set(layers) & set(other.list_layer_directories())
    lines = [line for line in (layers[0] / "bench/common").read_bytes().splitlines()
             if any((layer / os.fsdecode(line.split(b" ", 3)[3])).exists() for layer in shared)]
    path.write_bytes(b"\n".join(lines))
    return sum(int(line.split()[2]) for line in lines)


def measure_memory(harness: Harness) -> None:
    (image, other), list_path, rows = harness.images[:2], harness.state_directory / "shared", []
    shared_bytes = write_shared_list(image, other, list_path)
    shared_arguments = ("--volume", f"{list_path}:/shared", other, "--", other.get_command(0)[0],
                        "shared")
    with harness.start_rack([image, other]) as rack:
        rack.run_command("run", "--node", rack.node_count - 1, *shared_arguments)
        run_each_image_once(harness, rack, [image])
        for node in range(1, min(1 + harness.run_count, rack.node_count - 1)):
            initial_bytes = get_used_memory_bytes()
            rack.start_container(image, harness.get_next_command(image), node)
            used_bytes = get_used_memory_bytes()
            rack.run_command("run", "--node", node, *shared_arguments)
            rows.append((used_bytes - initial_bytes, get_used_memory_bytes() - used_bytes))
    read_bytes = harness.image_bytes * WORKING_SET_SHARE
    first, second = (median(column) for column in zip(*rows))
    harness.report.add_target(
        "Node memory of a first start", "At most 1.3x the bytes read",
        f"{first / read_bytes:.2f}x: {first / 1e6:.0f} MB for {read_bytes / 1e6:.0f} MB",
        first <= 1.3 * read_bytes, value=first / 1e6, unit="MB")
    harness.report.add_target(
        "Node memory of a second image that reads the same files of shared layers",
        "Under 15% more",
        f"{second / first:.0%} more: {second / 1e6:.0f} MB for {shared_bytes / 1e6:.0f} MB",
        second < 0.15 * first, value=second / 1e6, unit="MB")


def measure_busy_cores(action: Callable[[], object]) -> tuple[float, float]:
    """Returns the machine's mean number of busy cores during `action`, and its seconds."""
    def get_idle_seconds() -> float:
        fields = Path("/proc/stat").read_text().split()
        return (int(fields[4]) + int(fields[5])) / os.sysconf("SC_CLK_TCK")

    start_time, idle_s = time.monotonic(), get_idle_seconds()
    action()
    time.sleep(SETTLE_S)
    elapsed_s = time.monotonic() - start_time
    return os.sysconf("SC_NPROCESSORS_ONLN") - (get_idle_seconds() - idle_s) / elapsed_s, elapsed_s


def measure_processor_time(harness: Harness) -> None:
    image = harness.images[0]
    with harness.start_rack([image]) as rack:
        run_each_image_once(harness, rack, [image])
        idle_cores, _ = measure_busy_cores(lambda: time.sleep(3))

        def get_processor_seconds(start: Callable[[int], Start]) -> float:
            nodes = range(1, min(17, rack.node_count))
            cores, elapsed_s = measure_busy_cores(lambda: list(map(start, nodes)))
            return (cores - idle_cores) * elapsed_s / len(nodes)

        local_s = get_processor_seconds(
            lambda _: harness.local.start_container(image, harness.get_next_command(image)))
        first_s = get_processor_seconds(
            lambda node: rack.start_container(image, harness.get_next_command(image), node))
    harness.report.add_ratio("Processor time of a first start", [first_s], [local_s], 3.5)


def measure_start_rate(harness: Harness) -> None:
    """Each node starts and removes the image in a loop, and the peer has as many loops."""
    image, duration_s = harness.images[0], min(5, harness.duration_s)
    starts: dict[str, Start] = {}

    def start_and_remove(command: list[str], node: int) -> Start:
        start = rack.start_container(image, command, node)
        rack.remove_image(image, node)
        return start

    def get_rate(start_container: Callable[[list[str], int], Start]) -> float:
        def run_loop(node: int) -> float:
            start_time, count = time.monotonic(), 0
            while (elapsed_s := time.monotonic() - start_time) < duration_s:
                command = harness.get_next_command(image)
                start, count = start_container(command, node), count + 1
                check_outputs(start, starts.setdefault(command[-1], start))
            return count / elapsed_s

        with ThreadPoolExecutor(rack.node_count) as executor:
            return sum(executor.map(run_loop, range(rack.node_count)))

    with harness.start_rack([image]) as rack:
        run_each_image_once(harness, rack, [image])
        rates = [(get_rate(lambda command, _: harness.local.start_container(image, command)),
                  get_rate(start_and_remove)) for _ in range(harness.run_count)]
    local_rate, rate = (median(column) for column in zip(*rates))
    harness.report.add_target(
        "Highest rate of first starts, each with the removal of its image",
        "Half the rate on cached local files",
        f"{rate / local_rate:.2f}x: {rate:.0f}/s against {local_rate:.0f}/s",
        rate >= local_rate / 2, value=rate, unit="starts/s")


def measure_cold_starts(harness: Harness) -> None:
    image = harness.images[0]

    def time_cold_start(node_count: int) -> float:
        with (harness.start_rack([image], is_resident=False) as rack,
              ThreadPoolExecutor(node_count) as executor):
            starts = list(executor.map(
                lambda node: rack.start_container(image, image.get_command(0), node),
                range(node_count)))
        check_outputs(*starts)
        return max(start.seconds for start in starts)

    one_s, all_s = zip(*[(time_cold_start(1), time_cold_start(harness.node_count))
                         for _ in range(harness.run_count)])
    harness.report.add_ratio("An image that is not in the pool, from a loopback registry, on all "
                             "nodes at once", all_s, one_s, 1.5, peer="one node")
