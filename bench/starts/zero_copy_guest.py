"""The part of zero_copy.py that runs in a measured guest. Its NODE selects the scenario.

Usage: zero_copy_guest.py NODE REGISTRY_NAME MIRROR REPEAT_COUNT IDLE_S
"""

import json
import pickle
import re
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

from containerd_driver import Containerd, Pod
from images import CACHE_DIRECTORY, Image
from loopback_registry import Registry
from runners import LocalRunner, Rack, Start, check_outputs, parse_start, run_command

NODE = int(sys.argv[1])
SETTLE_S = 1
LINE_BYTES = 64


def read_counters(rack: Rack) -> dict[str, float]:
    metrics = rack.run_command("metrics", "--node", NODE)
    return {name: float(value) for name, value in re.findall(
        r"^rackpool_mount_dax_(\w+)_total (\S+)", metrics, re.MULTILINE)}


def read_processor_s() -> float:
    [fields] = re.findall(r"^cpu0 (.*)", Path("/proc/schedstat").read_text(), re.MULTILINE)
    return int(fields.split()[6]) / 1e9


def read_cached_mb() -> float:
    sizes = re.findall(r"^(?:Buffers|Cached): +(\d+)", Path("/proc/meminfo").read_text(),
                       re.MULTILINE)
    return sum(map(int, sizes)) * 1024 / 1e6


def count_page_faults() -> int:
    [fault_count] = re.findall(r"^pgfault (\d+)", Path("/proc/vmstat").read_text(), re.MULTILINE)
    return int(fault_count)


def count_devices() -> int:
    """Omits the device of the plain EROFS image."""
    return len(list(Path("/sys/block").glob("dm-*"))) - 1


def wait_for_device_count(device_count: int) -> None:
    while count_devices() > device_count:
        time.sleep(SETTLE_S)


def record_start(rack: Rack, name: str, run_start: Callable[[], Start]) -> Start:
    before = read_counters(rack)
    time.sleep(SETTLE_S)
    cached_mb, fault_count, processor_s = read_cached_mb(), count_page_faults(), read_processor_s()
    start = run_start()
    processor_s = read_processor_s() - processor_s
    fault_count = count_page_faults() - fault_count
    work = {key: value - before[key] for key, value in read_counters(rack).items()}
    work["cache_growth_mb"] = round(read_cached_mb() - cached_mb, 1)
    work["page_faults"] = fault_count
    work["flushed_lines"] = work.pop("foreground_flushed_bytes") / LINE_BYTES
    with open(f"/shared/starts-{NODE}.jsonl", "a") as output:
        print(json.dumps({"name": name, "seconds": round(start.seconds, 3),
                          "processor_s": round(processor_s, 3), **work}), file=output)
    return start


@contextmanager
def mount_erofs_image(directory: Path) -> Iterator[None]:
    run_command(["mount", "-t", "erofs", "-o", "ro,dax=always", "/dev/mapper/erofs", directory])
    yield
    run_command(["umount", directory])


def measure_run(rack: Rack, images: list[Image], repeat_count: int) -> None:
    small, large, other = images
    run_command(["mount", "--mkdir", "-t", "tmpfs", "layers", CACHE_DIRECTORY])
    with mount_erofs_image(Path("/mnt")):
        run_command(["cp", "-aT", "/mnt", CACHE_DIRECTORY])
    local = LocalRunner(Path("/run/local"), rack.get_runtime_spec(other))
    local.start_container(small, small.get_command(0))

    def start_local() -> Start:
        return local.start_container(small, command)

    def start_other() -> Start:
        return rack.start_container(other, ["echo", "started"], 0)

    def start_other_beside_large() -> Start:
        with ThreadPoolExecutor() as executor:
            large_start = executor.submit(rack.start_container, large, command, 0)
            start = start_other()
            large_start.result()
        return start

    for variant in range(repeat_count):
        command = small.get_command(variant)
        starts = [record_start(rack, "run, local", start_local)]
        with mount_erofs_image(CACHE_DIRECTORY):
            for case in ("first", "second"):
                starts.append(record_start(rack, f"run, plain EROFS image, {case}", start_local))
        for image in (small, large):
            wait_for_device_count(0)
            for case in ("first", "second", "after the idle timeout"):
                if case == "after the idle timeout":
                    wait_for_device_count(0)
                starts.append(record_start(rack, f"run, {image.repository}, {case}",
                                           lambda: rack.start_container(image, command, 0)))
            rack.remove_image(image, 0)
        check_outputs(*starts)
        # The two starts share the core, so the reference is a start beside a second start.
        wait_for_device_count(0)
        record_start(rack, "run, other image alone", start_other)
        rack.remove_image(other, 0)
        for case in ("first", "second"):
            record_start(rack, f"run, other image beside a {case} start", start_other_beside_large)
            rack.remove_image(other, 0)
        rack.remove_image(large, 0)


def measure_idle_start(rack: Rack, image: Image, idle_s: int) -> None:
    def start_image() -> Start:
        return rack.start_container(image, image.get_command(0), NODE)

    earlier_start = start_image()
    time.sleep(idle_s)
    name = f"run, {image.repository}, after {idle_s} idle seconds"
    check_outputs(earlier_start, record_start(rack, name, start_image))


def start_containerd(name: str, sandbox: str, mirror: str, socket: str | None) -> Containerd:
    containerd = Containerd(Path("/run", name), sandbox, socket)
    containerd.stop_process()
    with open(containerd.directory / "base.toml", "a") as config:
        config.write(f'registry.mirrors."{sandbox.split("/")[0]}".endpoint = ["http://{mirror}"]\n')
    containerd.write_config(socket)
    containerd.start_process()
    return containerd


def measure_containerd(rack: Rack, images: list[Image], repeat_count: int, mirror: str) -> None:
    small, large, sandbox = map(rack.get_reference, images)

    def time_start(containerd: Containerd, pod: Pod, reference: str, pulls: bool) -> Start:
        start_time = time.monotonic()
        if pulls:
            containerd.pull_image(reference, uses_proxy=True, namespace="default", timeout_s=900)
        # Polling the container's status would take the core from it.
        log = containerd.directory / f"{start_time}.log"
        containerd.start_container(pod, reference, command, log_path=log.name)
        while not log.stat().st_size:
            time.sleep(0.05)
        return parse_start(log.read_text().split(" ", 3)[3], start_time)

    socket = f"{rack.directory}/nodes/{NODE}/snapshotter.sock"
    with (closing(start_containerd("overlayfs", sandbox, mirror, None)) as local,
          closing(start_containerd("pooled", sandbox, mirror, socket)) as pooled):
        local_pod, pod, command = local.run_pod(), pooled.run_pod(), images[0].get_command(0)
        time_start(local, local_pod, small, pulls=True)
        sandbox_device_count = count_devices()
        for variant in range(repeat_count):
            command = images[0].get_command(variant)
            starts = [record_start(rack, "containerd, local",
                                   lambda: time_start(local, local_pod, small, pulls=False))]
            for name, reference in (("small", small), ("large", large)):
                for case in ("pull and first", "second", "first"):
                    if case == "first":
                        pooled.pull_image(reference, uses_proxy=True, namespace="default")
                    starts.append(record_start(
                        rack, f"containerd, {name}, {case}",
                        lambda: time_start(pooled, pod, reference, case == "pull and first")))
                    if case != "pull and first":
                        pooled.remove_pods()
                        pooled.remove_image(reference)
                        pod = pooled.run_pod()
                        wait_for_device_count(sandbox_device_count)
            check_outputs(*starts)


def main() -> None:
    registry_name, mirror, repeat_count, idle_s = sys.argv[2:]
    images = pickle.loads(Path("/shared/images.pickle").read_bytes())
    rack = Rack(Path("/run/rackpool"), 1, Registry(registry_name, Path()))
    # The node has just started, so its background flush has a backlog of the whole pool.
    previous_counters: dict[str, float] = {}
    while (counters := read_counters(rack)) != previous_counters or count_devices():
        previous_counters = counters
        time.sleep(5 * SETTLE_S)
    if NODE == 0:
        measure_run(rack, images, int(repeat_count))
    elif NODE == 1:
        measure_containerd(rack, images, int(repeat_count), mirror)
    else:
        measure_idle_start(rack, images[1], int(idle_s))


if __name__ == "__main__":
    main()
