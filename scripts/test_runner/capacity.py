"""Limits the schedule to the cores that a virtual machine's host supplies.

The guest's kernel cannot see a stopped core, and the host cannot see a job's idle priority. So on a
contended host, every job that fills a core delays the jobs with deadlines.
"""

import os
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

# Of the processor time that the machine asks for.
MAX_STEAL_FRACTION = 0.08
# Of the cores. A whole run then takes about three times as long (journal/decisions/ci-time.md).
MIN_CORE_FRACTION = 3 / 8
DECREASE_FACTOR = 0.8
MIN_SAMPLE_DEMAND_S = 20


@dataclass(frozen=True)
class ProcessorTimes:
    """Sums over all processors since the boot."""

    busy_s: float
    steal_s: float


def read_processor_times() -> ProcessorTimes:
    user, nice, system, _, _, irq, softirq, steal = (
        int(field) / os.sysconf("SC_CLK_TCK")
        for field in Path("/proc/stat").read_text().split()[1:9])
    return ProcessorTimes(user + nice + system + irq + softirq, steal)


class Capacity:
    """Decreases multiplicatively under steal time, and increases by one core for each sample."""

    def __init__(self, core_count: int,
                 read_times: Callable[[], ProcessorTimes] = read_processor_times) -> None:
        self._max_core_count = core_count
        self._core_count = float(core_count)
        self._read_times = read_times
        self._times = read_times()

    def update_core_count(self) -> float:
        """Returns the cores that the jobs may use now."""
        times = self._read_times()
        steal_s = times.steal_s - self._times.steal_s
        demand_s = times.busy_s - self._times.busy_s + steal_s
        if demand_s >= MIN_SAMPLE_DEMAND_S:
            self._times = times
            if steal_s > MAX_STEAL_FRACTION * demand_s:
                self._core_count = max(self._core_count * DECREASE_FACTOR,
                                       self._max_core_count * MIN_CORE_FRACTION)
            else:
                self._core_count = min(self._core_count + 1, self._max_core_count)
        return self._core_count
