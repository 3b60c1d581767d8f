"""Starts that could wait for another machine: a slow loader, an outage, and a cold rack.

The images are random bytes, which each container reads whole and checksums.
"""

import json
import os
import re
import subprocess
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from built_programs import PROGRAM_DIRECTORY
from harness import Harness, format_range, format_seconds
from image_builder import build_image, build_layer, list_program_entries
from outage_faults import (
    OUTAGE_CASES, delay_link, enter_network_namespace, inject_outage, share_core, throttle_link,
    throttle_process)
from rack_driver import wait_until
from registry_fixtures import Registry
from runners import Rack, Start, check_outputs, run_command, time_command
from slow_proxy import SlowProxy

TRANSPORTS = ["file", "tcp", "native"]
# Of `--image-bytes`: a layer of 256 MiB by default.
LAYER_SHARE = (256 << 20) / 6e9
SLOW_LOADERS = ["healthy", "1ms", "5ms", "50ms", "starved", "a third of a core"]
LINK_BYTES_PER_SECOND = [1e10, 200e6, 80e6, 20e6]
STARVED_SHARE = 0.03
MAX_EXTRA_S = 2
MAX_OUTAGE_WAIT_S = 5
COLD_IMAGE_COUNT, COLD_LAYER_COUNT, TENANTS = 6, 4, ["a", "b"]
# The last is the cost of the containers alone, which separate machines would not add up.
COLD_CASES = ["one node", "all nodes", "all nodes, already loaded"]


@dataclass
class DataImage:
    reference: str
    # The output of `cksum PATH`, by path.
    checksums: dict[str, str]
    layer_digests: list[str]
    layer_bytes: int


def push_image(registry: Registry, name: str, file_sizes: Sequence[float]) -> DataImage:
    """The files are /0, /1 and so on, each in a layer of its own."""
    files = {f"/{index}": os.urandom(int(size)) for index, size in enumerate(file_sizes)}
    with ThreadPoolExecutor(4) as executor:
        layers = list(executor.map(build_layer, ({path[1:]: data} for path, data in files.items())))
    reference = registry.push_image(name, build_image([list_program_entries("cksum"), *layers]))
    checksums = {path: f"{subprocess.check_output('cksum', input=data).decode().strip()} {path}"
                 for path, data in files.items()}
    return DataImage(reference, checksums, [layer.digest for layer in layers],
                     sum(layer.size for layer in layers))


@contextmanager
def start_rack(harness: Harness, node_count: int, transport: str,
               pool_bytes: float, *flags: str) -> Iterator[Rack]:
    rack = Rack(harness.state_directory / "rack", node_count, harness.registry)
    try:
        # The timeout bounds the run of a build whose reads wait for the pool.
        rack.run_command("up", f"--nodes={node_count}", f"--transport={transport}",
                         f"--pool-size={pool_bytes / 2**20 + 256:.0f}MiB", "--retry-timeout=20s",
                         *flags)
        yield rack
    finally:
        rack.run_command("down")


def time_start(rack: Rack, image: DataImage, node: int, tenant: str = "a",
               path: str = "/0") -> float:
    start = time_command(rack.build_command(
        "run", f"--node={node}", f"--tenant={tenant}", image.reference, "--", "cksum", path))
    check_outputs(start, Start(0, image.checksums[path]))
    return start.seconds


def get_metric(rack: Rack, node: int, name: str) -> float:
    text = rack.run_command("metrics", f"--node={node}")
    return float(re.findall(rf"^rackpool_{name} (\S+)", text, re.MULTILINE)[0])


def count_downloads(rack: Rack, layer_bytes: int) -> float:
    return sum(get_metric(rack, node, "registry_blob_bytes_total")
               for node in range(rack.node_count)) / layer_bytes


def evict_image(rack: Rack, image: DataImage, fillers: Sequence[DataImage]) -> None:
    """Leaves both nodes with the image's tables, and the pool without its pages."""
    for node in range(rack.node_count):
        time_start(rack, image, node, path="/1")
    for filler in fillers:
        time_start(rack, filler, 1, "filler")
    [usage] = [entry for entry in json.loads(rack.run_command("images", "--json", "--tenant=a"))
               if entry["image"] == image.reference]
    assert usage["resident_bytes"] < image.layer_bytes / 10, usage


def time_start_behind_loader(rack: Rack, image: DataImage, loader: str) -> float:
    with ThreadPoolExecutor(1) as executor:
        with ExitStack() as faults:
            pid = json.loads(rack.run_command("status", "--json"))["nodes"][0]["pid"]
            if loader == "starved":
                faults.enter_context(throttle_process(pid, STARVED_SHARE))
            elif loader == "a third of a core":
                faults.enter_context(share_core(pid, 2))
            elif loader != "healthy":
                faults.enter_context(delay_link(rack, 0, loader))
            initial_bytes = get_metric(rack, 0, "registry_blob_bytes_total")
            first_start = executor.submit(time_start, rack, image, 0)
            wait_until(lambda: get_metric(rack, 0, "registry_blob_bytes_total")
                       > initial_bytes + (2 << 20), 120, 0)
            seconds = time_start(rack, image, 1)
        first_start.result()
    return seconds


def measure_slow_loaders(harness: Harness, transports: Sequence[str] = TRANSPORTS) -> None:
    layer_bytes, rows, extra_times_s = harness.image_bytes * LAYER_SHARE, [], []
    with Registry(harness.state_directory / "slow-loaders") as registry:
        image = push_image(registry, "app", [layer_bytes, 100])
        fillers = [push_image(registry, f"filler{index}", [layer_bytes / 2 + (128 << 20)])
                   for index in range(4)]
        for transport in transports:
            for kind in ("cold start", "refetch"):
                times_s: dict[str, list[float]] = {name: [] for name in ["none", *SLOW_LOADERS]}
                for loader in list(times_s) * harness.run_count:
                    with start_rack(harness, 2, transport, layer_bytes) as rack:
                        if kind == "refetch":
                            evict_image(rack, image, fillers)
                        times_s[loader].append(time_start(rack, image, 1) if loader == "none"
                                               else time_start_behind_loader(rack, image, loader))
                slowest_s = max(median(values) for values in times_s.values())
                extra_times_s.append(slowest_s - median(times_s["none"]))
                rows.append([transport, kind, *map(format_range, times_s.values())])
    harness.report.add_table(
        "A healthy node's start while another node loads the same layer",
        f"The layer has {layer_bytes / 2**20:.0f} MiB. A starved loader runs for "
        f"{STARVED_SHARE:.0%} of the time.",
        ["Transport", "Start", "No other loader", *SLOW_LOADERS], rows)
    harness.report.add_target(
        "Time that a slow loader adds to a healthy node's start", f"At most {MAX_EXTRA_S} s",
        format_seconds(max(extra_times_s)), max(extra_times_s) <= MAX_EXTRA_S)


def measure_throttled_links(harness: Harness) -> None:
    layer_bytes = harness.image_bytes * LAYER_SHARE
    times_s: dict[float, list[float]] = {rate: [] for rate in LINK_BYTES_PER_SECOND}
    credentials = harness.state_directory / "link-credentials"
    run_command([PROGRAM_DIRECTORY / "rackpool", "credentials", credentials])
    with enter_network_namespace(), Registry(harness.state_directory / "links") as registry:
        image = push_image(registry, "app", [layer_bytes])
        for rate in LINK_BYTES_PER_SECOND * harness.run_count:
            with start_rack(harness, 2, "tcp", layer_bytes, "--listen=0.0.0.0:0",
                            f"--credentials={credentials}") as rack:
                throttle_link(rack, 0, rate, credentials)
                times_s[rate].append(time_start_behind_loader(rack, image, "healthy"))
    harness.report.add_table(
        "A healthy node's start behind a loader with a throttled link",
        f"The layer has {layer_bytes / 2**20:.0f} MiB, and the transport is TCP.",
        [f"{rate / 1e6:,.0f} MB/s" for rate in times_s], [[*map(format_range, times_s.values())]])
    medians_s = [median(values) for values in times_s.values()]
    extra_s = max(medians_s) - medians_s[0]
    harness.report.add_target("Time that a loader's throttled link adds to a healthy node's start",
                              f"At most {MAX_EXTRA_S} s", format_seconds(extra_s),
                              extra_s <= MAX_EXTRA_S)


def measure_slow_registry(harness: Harness) -> None:
    layer_bytes, download_counts = harness.image_bytes * LAYER_SHARE / 8, []
    with (Registry(harness.state_directory / "slow-registry") as registry,
          SlowProxy(registry.port, bytes_per_second=layer_bytes / 8) as proxy):
        image = push_image(registry, "app", [layer_bytes])
        image.reference = image.reference.replace(registry.host, proxy.host)
        for transport in TRANSPORTS:
            with (start_rack(harness, harness.node_count, transport, 1 << 30) as rack,
                  ThreadPoolExecutor(rack.node_count) as executor):
                list(executor.map(lambda node: time_start(rack, image, node),
                                  range(rack.node_count)))
                download_counts.append(count_downloads(rack, image.layer_bytes))
    harness.report.add_target("Downloads of a layer that a registry sends in 8 s", "1",
                              f"{max(download_counts):.0f}", max(download_counts) < 1.5)


def measure_outages(harness: Harness) -> None:
    layer_bytes, rows, first_times_s = harness.image_bytes * LAYER_SHARE, [], []

    def format_start(rack: Rack, image: DataImage) -> str:
        try:
            return format_seconds(time_start(rack, image, 0))
        except RuntimeError:
            return "fails"

    with Registry(harness.state_directory / "outages") as registry:
        images = [push_image(registry, name, [layer_bytes, 100]) for name in ("old", "new", "idle")]
        for transport, outage in OUTAGE_CASES:
            with start_rack(harness, 2, transport, 3 * layer_bytes) as rack:
                for image in images[::2]:
                    rack.run_command("mount", "--tenant=a", image.reference)
                with inject_outage(rack, outage):
                    try:
                        first_times_s.append(time_start(rack, images[0], 0, path="/1"))
                    except RuntimeError:
                        first_times_s.append(float("inf"))
                    row = [format_start(rack, image) for image in images[:2]]
                    subprocess.run(rack.build_command("fault", "restart"), capture_output=True)
                    row.append(format_start(rack, images[2]))
                repair_time = time.monotonic()
                wait_until(lambda: subprocess.run(rack.build_command("put", "key"), input=b"",
                                                  capture_output=True).returncode == 0)
                rows.append([transport, outage, format_seconds(first_times_s[-1]), *row,
                             format_seconds(time.monotonic() - repair_time)])
    harness.report.add_table(
        "Starts on a node without the pool",
        "The first start begins with the outage and reads one small file. The others read "
        f"{layer_bytes / 2**20:.0f} MiB.",
        ["Transport", "Outage", "First start", "Mounted image", "New image",
         "After a restart of the node", "Rejoin after the repair"], rows)
    harness.report.add_target(
        "The first start in an outage", f"At most {MAX_OUTAGE_WAIT_S} s, and no failure",
        format_seconds(max(first_times_s)),
        max(first_times_s) <= MAX_OUTAGE_WAIT_S and not any("fails" in row for row in rows))


def sum_processor_seconds(rack: Rack) -> float:
    """Of the nodes and the pool process."""
    status = json.loads(rack.run_command("status", "--json"))
    pids = [entry["pid"] for entry in [*status["nodes"], status["pool"]] if entry["pid"]]
    return sum(int(ticks) for pid in pids for ticks in
               Path(f"/proc/{pid}/stat").read_text().split()[13:15]) / os.sysconf("SC_CLK_TCK")


def time_cold_starts(rack: Rack, images: Sequence[DataImage], node_count: int) -> float:
    starts = [(image, node, tenant)
              for image in images for tenant in TENANTS for node in range(node_count)]
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(starts)) as executor:
        list(executor.map(lambda start: time_start(rack, *start), starts))
    return time.monotonic() - start_time


def measure_cold_rack(harness: Harness, transports: Sequence[str] = TRANSPORTS) -> None:
    image_bytes, rows = harness.image_bytes * LAYER_SHARE, []
    # A start reads only the first file, so that the time is that of the loads.
    file_sizes = [1 << 20, *[image_bytes / COLD_LAYER_COUNT] * COLD_LAYER_COUNT]
    with Registry(harness.state_directory / "cold-rack") as registry:
        images = [push_image(registry, f"app{index}", file_sizes)
                  for index in range(COLD_IMAGE_COUNT)]
        layer_bytes = sum(image.layer_bytes for image in images)
        for transport in transports:
            times_s: dict[str, list[float]] = {name: [] for name in COLD_CASES}
            processor_times_s: dict[str, list[float]] = {name: [] for name in COLD_CASES}
            command_times_s: dict[str, list[float]] = {name: [] for name in COLD_CASES}
            download_counts = []
            for case in COLD_CASES * harness.run_count:
                node_count = 1 if case == "one node" else harness.node_count
                with start_rack(harness, harness.node_count, transport,
                                2 * layer_bytes + (1 << 30)) as rack:
                    for image in images if case == "all nodes, already loaded" else []:
                        rack.run_command("pull", "--tenant=loader", image.reference)
                    initial_s, initial_command_s = sum_processor_seconds(rack), sum(os.times()[2:4])
                    times_s[case].append(time_cold_starts(rack, images, node_count))
                    processor_times_s[case].append(sum_processor_seconds(rack) - initial_s)
                    command_times_s[case].append(sum(os.times()[2:4]) - initial_command_s)
                    download_counts.append(count_downloads(rack, layer_bytes))
                    for image in images:
                        for path in image.checksums:
                            time_start(rack, image, node_count - 1, path=path)
            harness.report.add_ratio(
                f"{harness.node_count} nodes start the same cold images, on {transport}",
                times_s["all nodes"], times_s["one node"], 2, "one node's time")
            rows += [[transport, case, format_range(times_s[case]),
                      format_range(processor_times_s[case]), format_range(command_times_s[case]),
                      f"{max(download_counts):.2f}"]
                     for case in COLD_CASES]
    harness.report.add_table(
        "Every node starts the same cold images",
        f"Each node starts {COLD_IMAGE_COUNT} images of {image_bytes / 2**20:.0f} MiB for "
        f"{len(TENANTS)} tenants at once. All nodes share this machine's cores.",
        ["Transport", "Starts on", "Time", "Processor time of the nodes and the pool process",
         "Processor time of the commands and their containers", "Most downloads of a byte"], rows)
