"""Samples a machine's cumulative counters from /proc, and subtracts the samples of two instants."""

import bisect
import json
import os
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

# `time` is Unix time. `cpu.*` and `pressure.*` are seconds, and so are `run.PROCESS/THREAD` and
# `queue.PROCESS/THREAD`, the times on a processor and waiting for one.
# `sleep.PROCESS/THREAD/FUNCTION` estimates how long a client's threads slept in a kernel function.
Sample = dict[str, float]

CLIENT_PROCESSES = ("rackpool-node", "machines_index_")
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_fields(path: str) -> list[list[str]]:
    with open(path) as file:
        return [line.replace(":", " ").split() for line in file]


def read_system_counters(interface: str) -> Sample:
    sample = {f"cpu.{name}": int(ticks) / os.sysconf("SC_CLK_TCK")
              for name, ticks in zip(CPU_FIELDS, read_fields("/proc/stat")[0][1:])}
    [link] = [row for row in read_fields("/proc/net/dev") if row[0] == interface]
    sample |= {"net.received_bytes": int(link[1]), "net.received_packets": int(link[2]),
               "net.sent_bytes": int(link[9]), "net.sent_packets": int(link[10])}
    names, values = (row for row in read_fields("/proc/net/snmp") if row[0] == "Tcp")
    sample["net.retransmissions"] = int(values[names.index("RetransSegs")])
    disks = [row for row in read_fields("/proc/diskstats")
             if os.path.exists(f"/sys/block/{row[2]}/device")]
    sample["disk.busy_s"] = sum(int(row[12]) for row in disks) / 1000
    sample["disk.bytes"] = sum(int(row[5]) + int(row[9]) for row in disks) * 512
    for resource in ("cpu", "io", "memory"):
        with suppress(OSError):
            total = read_fields(f"/proc/pressure/{resource}")[0][-1]
            sample[f"pressure.{resource}"] = int(total.removeprefix("total=")) / 1e6
    return sample


def read_threads() -> Iterator[tuple[int, str, int, int, str]]:
    """Yields each thread's id, name, nanoseconds on a processor and waiting for one, and wchan."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError, IndexError), open(f"/proc/{pid}/stat") as file:
            process, _, fields = file.read().partition("(")[2].rpartition(")")
            is_kernel_thread = pid == "2" or fields.split()[1] == "2"
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                directory = f"/proc/{pid}/task/{thread_id}"
                run_ns, queue_ns, _ = read_fields(f"{directory}/schedstat")[0]
                name = ("kernel/" if is_kernel_thread
                        else f"{process}/{read_fields(f'{directory}/comm')[0][0]}")
                function = (read_fields(f"{directory}/wchan")[0][0]
                            if process in CLIENT_PROCESSES else "0")
                yield int(thread_id), name, int(run_ns), int(queue_ns), function


def write_samples(path: Path, interface: str, interval_s: float, duration_s: float) -> None:
    """Each line has the counters that have changed. A thread's last interval is not counted."""
    thread_totals_ns: Counter[str] = Counter()
    previous_times_ns: dict[int, tuple[int, int]] = {}
    previous: Sample = {}
    end_time = time.time() + duration_s
    with path.open("w") as output:
        while (now := time.time()) < end_time:
            sample = {"time": round(now, 3), **read_system_counters(interface)}
            times_ns = {}
            for thread_id, name, run_ns, queue_ns, function in read_threads():
                if function != "0":
                    thread_totals_ns[f"sleep.{name}/{function}"] += int(interval_s * 1e9)
                times_ns[thread_id] = run_ns, queue_ns
                previous_run_ns, previous_queue_ns = previous_times_ns.get(thread_id, (0, 0))
                thread_totals_ns[f"run.{name}"] += max(0, run_ns - previous_run_ns)
                thread_totals_ns[f"queue.{name}"] += max(0, queue_ns - previous_queue_ns)
            sample |= {name: round(total / 1e9, 2) for name, total in thread_totals_ns.items()}
            print(json.dumps(dict(sorted(sample.items() - previous.items()))), file=output,
                  flush=True)
            previous, previous_times_ns = sample, times_ns
            time.sleep(interval_s - time.time() % interval_s)


def load_samples(path: Path) -> list[Sample]:
    samples: list[Sample] = [{}]
    for line in path.read_text().split("\n")[:-1]:
        samples.append(samples[-1] | json.loads(line))
    return samples[1:]


def interpolate_sample(samples: list[Sample], instant: float) -> Sample:
    index = bisect.bisect(samples, instant, 1, len(samples) - 1, key=lambda item: item["time"])
    before, after = samples[index - 1:index + 1]
    weight = min(1, max(0, (instant - before["time"]) / (after["time"] - before["time"])))
    return {name: value * weight + before.get(name, 0) * (1 - weight)
            for name, value in after.items()}


def subtract_samples(samples: list[Sample], start_time: float, end_time: float) -> Sample:
    start = interpolate_sample(samples, start_time)
    return {name: value - start.get(name, 0)
            for name, value in interpolate_sample(samples, end_time).items()}
