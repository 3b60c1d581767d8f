"""Containers at a steady rate, under the index load, while one node fails again and again."""

import itertools
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial

from built_programs import PROGRAM_DIRECTORY
from runners import LocalBundle, PushedImage, Rack

STARTS_PER_S = 11.1
LOOKUPS_PER_S_AND_CORE = 20e6 / 32
FAULT_CYCLE = (("pause", "resume"), ("kill", "restart"), ("cut", "heal"))
FAULT_DURATION_S = 2.5


@dataclass
class SustainedResult:
    """Latencies count from each start's scheduled time."""

    healthy_s: list[float] = field(default_factory=list)
    local_s: list[float] = field(default_factory=list)
    failing_node_s: list[float] = field(default_factory=list)
    healthy_errors: list[str] = field(default_factory=list)
    failing_node_errors: list[str] = field(default_factory=list)
    fault_count: int = 0
    lookups_per_s: float = 0
    updates_per_s: float = 0


def inject_faults(rack: Rack, node: int, stop: threading.Event) -> int:
    """Returns the number of faults."""
    for fault_count in itertools.count():
        if stop.wait(FAULT_DURATION_S):
            break
        for kind in FAULT_CYCLE[fault_count % len(FAULT_CYCLE)]:
            rack.run_command("fault", kind, "--node", node)
            stop.wait(FAULT_DURATION_S if kind in dict(FAULT_CYCLE) else 0)
    return fault_count


def record_start(start: Callable[[], float], due_time: float, latencies_s: list[float],
                 errors: list[str] | None) -> None:
    try:
        start()
        latencies_s.append(time.monotonic() - due_time)
    except RuntimeError as error:
        if errors is None:
            raise
        errors.append(str(error))


def offer_starts(rack: Rack, bundles: dict[PushedImage, LocalBundle], duration_s: float,
                 executor: ThreadPoolExecutor, result: SustainedResult) -> list[Future[None]]:
    """Offers two independent Poisson streams at once: one to the rack, one to local directories."""
    generator, starts = random.Random(1), []
    weights = [1 / rank for rank in range(1, len(bundles) + 1)]
    due_time = time.monotonic()
    end_time = due_time + duration_s
    while (due_time := due_time + generator.expovariate(2 * STARTS_PER_S)) < end_time:
        time.sleep(max(0, due_time - time.monotonic()))
        [image], node = generator.choices(list(bundles), weights), generator.randrange(
            rack.node_count)
        if generator.random() < 0.5:
            starts.append(executor.submit(record_start, bundles[image].time_start, due_time,
                                          result.local_s, None))
            continue
        outputs = ((result.failing_node_s, result.failing_node_errors)
                   if node == rack.node_count - 1 else (result.healthy_s, result.healthy_errors))
        starts.append(executor.submit(record_start, partial(rack.time_start, image, node),
                                      due_time, *outputs))
    return starts


def run_sustained_load(rack: Rack, bundles: dict[PushedImage, LocalBundle],
                       duration_s: float) -> SustainedResult:
    core_count = len(os.sched_getaffinity(0))
    command = [str(PROGRAM_DIRECTORY / "containers_index_load"), str(max(1, core_count // 2)),
               str(LOOKUPS_PER_S_AND_CORE * core_count)]
    result, stop = SustainedResult(), threading.Event()
    with (subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                           env={**os.environ, "RACKPOOL_RACK": str(rack.directory)}) as index_load,
          ThreadPoolExecutor(512) as executor):
        assert index_load.stdout
        if index_load.stdout.readline() != b"ready\n":
            raise RuntimeError("the index load did not start")
        faults = executor.submit(inject_faults, rack, rack.node_count - 1, stop)
        try:
            starts = offer_starts(rack, bundles, duration_s, executor, result)
        finally:
            stop.set()
        result.fault_count = faults.result()
        for start in starts:
            start.result()
        rates = index_load.communicate()[0].split()
        if index_load.returncode != 0:
            raise RuntimeError("the index load failed")
    result.lookups_per_s, result.updates_per_s = map(float, rates)
    return result
