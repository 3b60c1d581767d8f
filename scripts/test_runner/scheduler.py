"""Runs jobs side by side, longest first, within the machine's cores and memory.

A job in real time reserves its mean load, and more if it has a deadline. Jobs in virtual time run
at idle priority on the cores that the others leave unused on average, so they delay no deadline.
The longest of them would end last that way, so they reserve their cores too.
"""

import collections
import os
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, replace

from costs import Cost
from execution import Result, run_job
from jobs import Job

MIN_CORE_COUNT = 0.5
POLL_INTERVAL_S = 1
# A job with a deadline reserves this multiple, because its load comes in bursts.
DEADLINE_FACTOR = 2
# Jobs in real time leave this many cores unreserved, unless one needs them itself.
SPARE_CORE_COUNT = 1
# At idle priority a job gets about half a core, and the whole schedule lasts about 500 s.
MAX_IDLE_PROCESSOR_TIME_S = 150
# The other half is for the pools in /dev/shm and for the many small processes.
MEMORY_GIB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / (1 << 30) / 2


@dataclass(frozen=True)
class Demand:
    job: Job
    reserved_core_count: float
    mean_core_count: float
    memory_gib: float


def compute_demand(job: Job, cost: Cost) -> Demand:
    if job.uses_virtual_time and cost.duration_s * cost.mean_core_count > MAX_IDLE_PROCESSOR_TIME_S:
        job = replace(job, uses_virtual_time=False, declared_core_count=1)
    if job.uses_virtual_time:
        reserved_count, mean_count = 0.0, max(cost.mean_core_count, job.declared_core_count, 1)
    else:
        mean_count = cost.mean_core_count
        factor = DEADLINE_FACTOR if job.has_deadline else 1
        reserved_count = max(factor * max(mean_count, MIN_CORE_COUNT), job.declared_core_count)
    return Demand(job, reserved_count, mean_count, cost.memory_gib)


def run_jobs(jobs: list[Job], costs: dict[str, Cost], get_core_count: Callable[[], float],
             memory_gib: float = MEMORY_GIB,
             run: Callable[[Job], Result] = run_job) -> Iterator[Result]:
    """Yields the result of each job when it ends."""
    real_time, virtual_time, exclusive = (collections.deque[Demand]() for _ in range(3))
    for job in sorted(jobs, key=lambda job: -costs.get(job.name, Cost()).duration_s):
        demand = compute_demand(job, costs.get(job.name, Cost()))
        queue = (exclusive if job.is_exclusive
                 else virtual_time if demand.job.uses_virtual_time else real_time)
        queue.append(demand)
    running: dict[Future[Result], Demand] = {}

    def can_start(demand: Demand, core_count: float) -> bool:
        if not running:
            return True
        demands = [demand, *running.values()]
        reserved_core_count = sum(entry.reserved_core_count for entry in demands)
        return ((demand.job.uses_virtual_time
                 or reserved_core_count + SPARE_CORE_COUNT <= core_count)
                and sum(entry.mean_core_count for entry in demands) <= core_count
                and sum(entry.memory_gib for entry in demands) <= memory_gib
                and not any(entry.job.is_exclusive for entry in demands))

    executor = ThreadPoolExecutor(max_workers=len(jobs) + 1)
    while real_time or virtual_time or exclusive or running:
        core_count = get_core_count()
        # No job passes the first of its queue, which would starve if it needs many cores.
        for queue in (real_time, virtual_time, exclusive):
            while queue and can_start(queue[0], core_count):
                demand = queue.popleft()
                running[executor.submit(run, demand.job)] = demand
        for future in wait(running, POLL_INTERVAL_S, FIRST_COMPLETED).done:
            del running[future]
            yield future.result()
