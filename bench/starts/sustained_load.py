"""First starts at a steady rate, under the index load, while one node after another fails."""

import itertools
import os
import queue
import random
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median

from built_programs import PROGRAM_DIRECTORY
from harness import Harness, format_seconds, get_p99
from idle_rack import run_each_image_once
from images import WORKING_SET_SHARE, Image
from runners import Rack, Start, check_outputs

LOOKUPS_PER_S_AND_CORE = 20e6 / 32
CORE_COUNT = len(os.sched_getaffinity(0))
STARTS_PER_S = 11.1 * CORE_COUNT / 32
FAULT_CYCLE = (("pause", "resume"), ("kill", "restart"), ("cut", "heal"))
FAULT_DURATION_S = 2.5
# The fault follows a start on its node by this time, so that it hits the start's reads.
FAULT_DELAY_S = 0.08
BURST_RADIUS_S = 0.25
# A rate counts as sustained from this share of the offered rate.
SUSTAINED_SHARE = 0.99


def read_steal_seconds() -> float:
    """Returns the processor time that a virtual machine's host has withheld."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


@dataclass
class SustainedRun:
    harness: Harness
    rack: Rack
    # Healthy nodes without a container or an image, the longest idle one first.
    idle_nodes: queue.Queue[int] = field(default_factory=queue.Queue)
    starts: dict[tuple[Image, str], Start] = field(default_factory=dict)
    served_bytes: dict[int, float] = field(default_factory=dict)
    first_s: list[float] = field(default_factory=list)
    # The scheduled arrival of each start in `first_s`.
    due_times: list[float] = field(default_factory=list)
    results_lock: threading.Lock = field(default_factory=threading.Lock)
    local_s: list[float] = field(default_factory=list)
    fault_count: int = 0
    survived_fault_count: int = 0
    lookups_per_s: float = 0
    updates_per_s: float = 0
    steal_s: float = 0

    def check_start(self, image: Image, command: list[str], start: Start) -> float:
        check_outputs(start, self.starts.setdefault((image, command[-1]), start))
        return start.seconds

    def start_locally(self, image: Image, command: list[str], due_time: float) -> None:
        delay_s = time.monotonic() - due_time
        start = self.harness.local.start_container(image, command)
        self.local_s.append(delay_s + self.check_start(image, command, start))

    def release_node(self, node: int) -> float:
        """Returns the bytes that `node` has served since it was last released."""
        previous_bytes = self.served_bytes.get(node, 0)
        total_bytes = self.served_bytes[node] = self.rack.count_served_bytes(node)
        self.idle_nodes.put(node)
        return total_bytes - previous_bytes

    def start_on_idle_node(self, image: Image, command: list[str], due_time: float) -> None:
        node = self.idle_nodes.get(timeout=600)
        delay_s = time.monotonic() - due_time
        start = self.rack.start_container(image, command, node)
        seconds = delay_s + self.check_start(image, command, start)
        self.rack.remove_image(image, node)
        # Hard links make the distinct bytes slightly fewer than the bytes read.
        if self.release_node(node) > 0.9 * self.harness.image_bytes * WORKING_SET_SHARE:
            with self.results_lock:
                self.first_s.append(seconds)
                self.due_times.append(due_time)

    def count_nearby_arrivals(self, min_seconds: float) -> float:
        """Returns the median, over the starts that took at least `min_seconds`."""
        return median(sum(abs(other - due_time) < BURST_RADIUS_S for other in self.due_times)
                      for due_time, seconds in zip(self.due_times, self.first_s)
                      if seconds >= min_seconds)

    def inject_faults(self, executor: ThreadPoolExecutor, stop: threading.Event) -> None:
        image = self.harness.images[0]
        command = image.get_command(0)
        expected = self.harness.local.start_container(image, command)
        for fault, recovery in itertools.cycle(FAULT_CYCLE):
            if stop.wait(FAULT_DURATION_S):
                return
            node = self.idle_nodes.get(timeout=120)
            start = executor.submit(self.rack.start_container, image, command, node)
            time.sleep(FAULT_DELAY_S)
            self.rack.run_command("fault", fault, "--node", node)
            time.sleep(FAULT_DURATION_S)
            self.rack.run_command("fault", recovery, "--node", node)
            self.fault_count += 1
            if start.exception() is None:
                self.survived_fault_count += 1
                check_outputs(start.result(), expected)
            else:
                check_outputs(self.rack.start_container(image, command, node), expected)
            self.rack.remove_image(image, node)
            self.release_node(node)

    def offer_starts(self, executor: ThreadPoolExecutor, seed: int,
                     start: Callable[[Image, list[str], float], None]) -> None:
        """Calls `start` at the times of a Poisson stream that depends only on `seed`."""
        generator, images, futures = random.Random(seed), self.harness.images, []
        variants = {image: itertools.count(1) for image in images}
        due_time = time.monotonic()
        end_time = due_time + self.harness.duration_s
        while (due_time := due_time + generator.expovariate(STARTS_PER_S)) < end_time:
            [image] = generator.choices(images, [1 / (rank + 1) for rank in range(len(images))])
            time.sleep(max(0, due_time - time.monotonic()))
            futures.append(executor.submit(start, image, image.get_command(next(variants[image])),
                                           due_time))
        for future in futures:
            future.result()

    @contextmanager
    def run_index_load(self) -> Iterator[None]:
        factor = self.harness.load_factor
        command = [str(PROGRAM_DIRECTORY / "containers_index_load"),
                   str(CORE_COUNT if factor > 1 else max(1, CORE_COUNT // 2)),
                   str(LOOKUPS_PER_S_AND_CORE * CORE_COUNT * factor)]
        environment = {**os.environ, "RACKPOOL_RACK": str(self.rack.directory)}
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              env=environment) as process:
            assert process.stdout
            if process.stdout.readline() != b"ready\n":
                raise RuntimeError("the index load did not start")
            yield
            rates = process.communicate()[0].split()
        if process.returncode != 0:
            raise RuntimeError(f"the index load exited with {process.returncode}")
        self.lookups_per_s, self.updates_per_s = map(float, rates)

    def erase_device(self) -> None:
        """Kills the head of shard 0 in the middle of the load, and discards its memory."""
        time.sleep(self.harness.duration_s / 2)
        self.rack.run_command("fault", "erase", "--device", 0)

    def run_load(self, seed: int, erases_device: bool) -> None:
        for node in range(self.rack.node_count):
            self.release_node(node)
        stop = threading.Event()
        with self.run_index_load(), ThreadPoolExecutor(512) as executor:
            self.offer_starts(executor, seed, self.start_locally)
            initial_steal_s = read_steal_seconds()
            faults = [executor.submit(self.inject_faults, executor, stop)]
            if erases_device:
                faults.append(executor.submit(self.erase_device))
            try:
                self.offer_starts(executor, seed, self.start_on_idle_node)
            finally:
                stop.set()
            self.steal_s = read_steal_seconds() - initial_steal_s
            for fault in faults:
                fault.result()


def measure_sustained_load(harness: Harness, name: str, *flags: str, max_ratio: float = 1.4,
                           erases_device: bool = False) -> None:
    runs = []
    for seed in range(harness.run_count):
        with harness.start_rack(harness.images, "--index-capacity=6000000", *flags) as rack:
            run_each_image_once(harness, rack, harness.images)
            runs.append(SustainedRun(harness, rack))
            runs[-1].run_load(seed, erases_device)
    ratios = [get_p99(run.first_s) / get_p99(run.local_s) for run in runs]
    harness.report.add_table(
        f"First starts under load and faults, {name}",
        f"Each run offers {STARTS_PER_S:.1f} starts/s for {harness.duration_s:g} s to cached "
        "local files and then to the rack, both beside the index load. A time counts from "
        "the start's scheduled arrival. After each start its node removes the image, and a start "
        "counts only if its node read the working set from the pool. One node after another "
        f"is paused, killed or cut off for {FAULT_DURATION_S:g} s during a start of its own. That "
        "start is not timed; it fails if its node dies before the container exists.",
        ["Starts", "Median", "p99", "Local median", "Local p99", "Ratio of p99", "M lookups/s",
         "M updates/s", "Starts that survived their node's fault", "Steal time",
         f"Arrivals within {BURST_RADIUS_S:g} s: all starts; slowest 1%"],
        [[f"{len(run.first_s)} of {len(run.local_s)}",
          *(format_seconds(seconds) for times_s in (run.first_s, run.local_s)
            for seconds in (median(times_s), get_p99(times_s))),
          f"{ratio:.2f}x", round(run.lookups_per_s / 1e6, 1), round(run.updates_per_s / 1e6, 2),
          f"{run.survived_fault_count} of {run.fault_count}", format_seconds(run.steal_s),
          f"{run.count_nearby_arrivals(0):g}; {run.count_nearby_arrivals(get_p99(run.first_s)):g}"]
         for run, ratio in zip(runs, ratios)])
    p99_s = median(get_p99(run.first_s) for run in runs)
    lookups_per_s = median(run.lookups_per_s for run in runs)
    offered_lookups_per_s = LOOKUPS_PER_S_AND_CORE * CORE_COUNT * harness.load_factor
    harness.report.add_target(
        f"p99 of first starts under load and faults, {name}",
        f"At most {max_ratio:g}x cached local files",
        f"{median(ratios):.2f}x ({min(ratios):.2f}x to {max(ratios):.2f}x, n = {len(runs)}): "
        f"{format_seconds(p99_s)} against "
        f"{format_seconds(median(get_p99(run.local_s) for run in runs))}, beside "
        f"{lookups_per_s / 1e6:.1f}M lookups/s",
        median(ratios) <= max_ratio and lookups_per_s >= SUSTAINED_SHARE * offered_lookups_per_s,
        value=p99_s * 1000, unit="ms")
