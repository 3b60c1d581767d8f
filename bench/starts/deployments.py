#!/usr/bin/python3
"""Times starts of real images that are new to the rack, until the application is ready.

Run set_up.sh first, and this as root. Unknown options go to `rackpool up`.
"""

import argparse
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from statistics import median

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path += [str(SOURCE_DIRECTORY / "scripts"), str(SOURCE_DIRECTORY / "tests/system")]

from application_images import APPLICATIONS, BUILDERS  # noqa: E402
from deployment_harness import ColdStart, Deployment  # noqa: E402
from distant_registry import start_distant_registry  # noqa: E402
from harness import Report, format_range  # noqa: E402
from idle_rack import RECORDING_S  # noqa: E402
from images import Image  # noqa: E402
from runners import LocalRunner, Start, check_outputs  # noqa: E402
from soci_peer import push_soci_index, start_soci_kubelet  # noqa: E402

# Of a cold start, in seconds, by image.
UNMODIFIED_TARGETS = {"files": 4.5}
OPTIMIZED_TARGETS = {"files": 2.5, "files-6gb": 3}
COLD_COLUMNS = ["Cold", "Core-seconds", "MB downloaded"]


def list_seconds(starts: Sequence[Start]) -> list[float]:
    return [start.seconds for start in starts]


def format_starts(starts: Sequence[Start]) -> str:
    return format_range(list_seconds(starts))


def format_cold_starts(runs: Sequence[ColdStart]) -> list[str]:
    return [format_starts([run.start for run in runs]),
            f"{median(run.processor_s for run in runs):.1f}",
            f"{median(run.statistics.sent_bytes for run in runs) / 1e6:.0f}"]


def add_time_target(report: Report, name: str, runs: Sequence[ColdStart],
                    max_s: float | None) -> None:
    if max_s is not None:
        times_s = [run.start.seconds for run in runs]
        report.add_target(name, f"At most {max_s:g} s", format_range(times_s),
                          median(times_s) <= max_s, value=median(times_s) * 1000, unit="ms")


def time_cold_starts(deployment: Deployment, image: Image, uses_index: bool,
                     node_count: int = 1) -> list[ColdStart]:
    runs = []
    for _ in range(deployment.run_count):
        with deployment.start_rack(image, node_count, uses_index) as rack:
            runs.append(deployment.time_cold_start(rack, image, node_count))
    check_outputs(*(run.start for run in runs))
    return runs


def time_pooled_starts(deployment: Deployment, image: Image) -> list[Sequence[Start]]:
    """Returns first starts, second ones, those after `prefetch`, and those on local files."""
    rows = []
    with deployment.lift_limits(), deployment.start_rack(image, 2) as rack:
        rack.start_container(image, image.get_command(0), 0)
        time.sleep(RECORDING_S)
        with tempfile.TemporaryDirectory(dir=deployment.state_directory) as directory:
            local = LocalRunner(Path(directory), rack.get_runtime_spec(image))
            local.fill_page_cache(image)
            for variant in range(1, 2 * deployment.run_count + 2):
                command = image.get_command(variant)
                row = [rack.start_container(image, command, 1) for _ in range(2)]
                rack.remove_image(image, 1)
                rack.run_command("prefetch", "--node", 1, image)
                # The trace now has the misses of `command`, which `prefetch` has replayed too.
                new_command = image.get_command(-variant)
                row += [rack.start_container(image, new_command, 1),
                        local.start_container(image, new_command)]
                rack.remove_image(image, 1)
                check_outputs(*row[:2], local.start_container(image, command))
                check_outputs(*row[2:])
                rows.append(row)
    return list(zip(*rows))


def measure_runs(deployment: Deployment) -> None:
    report, rows = deployment.report, []
    for name in deployment.image_names or ["files", *APPLICATIONS]:
        image = deployment.publish_image(name)
        cold = time_cold_starts(deployment, image, uses_index=False)
        add_time_target(report, f"Cold start of {name}", cold, UNMODIFIED_TARGETS.get(name))
        first, second, prefetched, local = time_pooled_starts(deployment, image)
        report.add_ratio(f"Start of {name} after prefetch", list_seconds(prefetched),
                         list_seconds(local), 1)
        rows.append([name, *format_cold_starts(cold),
                     *map(format_starts, (first, second, prefetched, local))])
    report.add_table(
        "Starts through rackpool run", "Only the cold start has a distant registry.",
        ["Image", *COLD_COLUMNS, "First on a node", "Second", "After prefetch",
         "Cached local files"], rows)


def measure_containerd_starts(deployment: Deployment) -> None:
    rows = []
    for name in deployment.image_names or APPLICATIONS:
        image, runs = deployment.publish_image(name), []
        arguments = deployment.get_reference(image), image.get_command(1)
        with deployment.start_kubelet() as peer:
            peer_cold = peer.start_container(*arguments)
            for _ in range(deployment.run_count):
                with (deployment.start_rack(image, 2) as rack,
                      deployment.start_kubelet(rack, 0) as loader,
                      deployment.start_kubelet(rack, 1) as other):
                    cold = loader.start_container(*arguments)
                    time.sleep(RECORDING_S)
                    runs.append([cold, *(kubelet.start_container(*arguments)
                                         for kubelet in (other, other, peer))])
                    check_outputs(peer_cold, *runs[-1])
        *own, peer_second = map(format_starts, zip(*runs))
        rows.append([name, *own, format_starts([peer_cold]), peer_second])
    deployment.report.add_table(
        "Starts through containerd",
        "Each time includes the pull. With overlayfs, every first start on a node is cold.",
        ["Image", "Cold", "First on a node", "Second", "overlayfs: cold", "overlayfs: second"],
        rows)


def measure_rebuilt_layer(deployment: Deployment) -> None:
    old, new = map(deployment.publish_image, ("files", "files-rebuilt"))
    deployment.optimize_image(new)
    with deployment.start_rack(new, 1, uses_index=True) as rack:
        rack.run_command("pull", old)
        cold = deployment.time_cold_start(rack, new)
        deployment.wait_until_registry_is_idle()
        sent_bytes = cold.statistics.sent_bytes + deployment.registry.take_statistics().sent_bytes
    share = sent_bytes / new.contents.compressed_bytes
    deployment.report.add_target(
        "Download of a layer with 2% of its files changed", "At most 20% of its bytes",
        f"{share:.0%}: {sent_bytes / 1e6:.0f} MB, and a start of {cold.start.seconds:.2f} s",
        share <= 0.2, value=sent_bytes / 1e6, unit="MB")


def measure_optimized_starts(deployment: Deployment) -> None:
    rows = []
    for name in deployment.image_names or ["files", "files-6gb", *APPLICATIONS]:
        deployment.optimize_image(image := deployment.publish_image(name))
        cold = time_cold_starts(deployment, image, uses_index=True)
        add_time_target(deployment.report, f"Cold start of {name} after optimize", cold,
                        OPTIMIZED_TARGETS.get(name))
        rows.append([name, *format_cold_starts(cold)])
    deployment.report.add_table(
        "Cold starts after rackpool optimize",
        "The bytes are those until the container ends, with the fill in the background.",
        ["Image", *COLD_COLUMNS], rows)
    if "files" in (deployment.image_names or ["files"]):
        measure_rebuilt_layer(deployment)


def measure_whole_rack(deployment: Deployment) -> None:
    report, node_count, rows = deployment.report, deployment.node_count, []
    for name in deployment.image_names or ["files"]:
        deployment.optimize_image(image := deployment.publish_image(name))
        for uses_index, label in ((False, name), (True, f"{name} after optimize")):
            one, many = (time_cold_starts(deployment, image, uses_index, count)
                         for count in (1, node_count))
            report.add_ratio(f"{node_count} nodes that start {label} at once",
                             [run.start.seconds for run in many],
                             [run.start.seconds for run in one], 1.5, "one node")
            rows += [[label, 1, *format_cold_starts(one)],
                     [label, node_count, *format_cold_starts(many)]]
    report.add_table("Many nodes at once",
                     f"Until the last is ready. All nodes share {os.cpu_count()} cores.",
                     ["Image", "Nodes", *COLD_COLUMNS], rows)


def measure_against_soci(deployment: Deployment) -> None:
    for name in deployment.image_names or ["files", "pytorch"]:
        image, own, peer = deployment.publish_image(name), [], []
        arguments = deployment.get_reference(image), image.get_command(1)
        push_soci_index(deployment, image)
        for _ in range(min(deployment.run_count, 2)):
            with start_soci_kubelet(deployment) as kubelet:
                peer.append(kubelet.start_container(*arguments))
        deployment.optimize_image(image)
        for _ in range(deployment.run_count):
            with (deployment.start_rack(image, 1, uses_index=True) as rack,
                  deployment.start_kubelet(rack) as kubelet):
                own.append(kubelet.start_container(*arguments))
        check_outputs(*own, *peer)
        deployment.report.add_ratio(f"containerd: cold start of {name} after optimize",
                                    list_seconds(own), list_seconds(peer), 0.5, "SOCI")


SELECTIONS: dict[str, Callable[[Deployment], None]] = {
    "run": measure_runs, "containerd": measure_containerd_starts,
    "optimized": measure_optimized_starts, "rack": measure_whole_rack, "soci": measure_against_soci}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--output", type=Path, default=Path(os.devnull), metavar="FILE")
    parser.add_argument("--selections", nargs="+", choices=SELECTIONS, default=list(SELECTIONS))
    parser.add_argument("--images", nargs="+", choices=BUILDERS, default=[],
                        help="instead of each selection's own")
    parser.add_argument("--nodes", type=int, default=32, help="of the selection rack")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--quick", action="store_true", help="Node.js, 4 nodes and one run")
    if parser.parse_known_args()[0].quick:
        parser.set_defaults(images=["node"], nodes=4, runs=1)
    options, rack_flags = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    report = Report(options.output)
    for selection in options.selections:
        with (tempfile.TemporaryDirectory(prefix="starts-", dir="/dev/shm") as directory,
              start_distant_registry() as registry):
            SELECTIONS[selection](Deployment(Path(directory), registry, report, options.images,
                                             options.nodes, options.runs, rack_flags))


if __name__ == "__main__":
    main()
