"""Starts through containerd's CRI, against its overlayfs snapshotter with the image cached."""

import time
from contextlib import closing

from containerd_driver import Containerd, Pod
from harness import Harness, format_range, format_seconds
from idle_rack import SETTLE_S, run_each_image_once
from images import load_sandbox_image
from runners import Start, check_outputs, parse_start


def time_start(containerd: Containerd, pod: Pod, reference: str, command: list[str]) -> Start:
    start_time = time.monotonic()
    return parse_start(containerd.run_container(pod, reference, command), start_time)


def time_pull(containerd: Containerd, reference: str) -> float:
    start_time = time.monotonic()
    containerd.pull_image(reference, uses_proxy=True, namespace="default", timeout_s=900)
    return time.monotonic() - start_time


def measure_containerd_starts(harness: Harness) -> None:
    image, directory, rows = harness.images[0], harness.state_directory, []
    sandbox = harness.registry.link_image(load_sandbox_image().contents.layout, "pause", "1")
    config = directory / "rackpool.toml"
    config.write_text(f'snapshotter.containerd_socket = "{directory}/c{{node}}/containerd.sock"\n'
                      f'[registry.hosts."{harness.registry.host}"]\n')
    with (harness.start_rack([image], f"--config={config}") as rack,
          closing(Containerd(directory / "overlayfs", sandbox)) as local):
        reference, local_pod = rack.get_reference(image), local.run_pod()
        run_each_image_once(harness, rack, [image])
        unpack_s = time_pull(local, reference)
        time_start(local, local_pod, reference, image.get_command(0))
        for node in range(1, min(10, rack.node_count)):
            with closing(Containerd(directory / f"c{node}", sandbox,
                                    f"{rack.directory}/nodes/{node}/snapshotter.sock")) as own:
                pod, row = own.run_pod(), []
                for is_first in (True, False):
                    command = harness.get_next_command(image)
                    time.sleep(SETTLE_S)
                    expected = time_start(local, local_pod, reference, command)
                    time.sleep(SETTLE_S)
                    if is_first:
                        row.append(time_pull(own, reference))
                    start = time_start(own, pod, reference, command)
                    check_outputs(start, expected)
                    row += [start.seconds, expected.seconds]
                rows.append(row)
    pull_s, first_s, local_s, second_s, second_local_s = zip(*rows)
    peer = "its overlayfs snapshotter with the image cached"
    harness.report.add_ratio("containerd: pull and first start on a node",
                             [row[0] + row[1] for row in rows], local_s, 1.35, peer)
    harness.report.add_ratio("containerd: second start on a node", second_s, second_local_s, 1.1,
                             peer)
    harness.report.add_table(
        "Starts through containerd",
        "The pod's sandbox is already running, the registry is on loopback, and both snapshotters "
        "keep their state on tmpfs. A start lasts from CreateContainer until the working set is "
        "read.", ["Snapshotter", "Pull on a new node", "Start after the pull"],
        [["RackPool, image in the pool", format_range(pull_s), format_range(first_s)],
         ["overlayfs", format_seconds(unpack_s), format_range(local_s)]])
