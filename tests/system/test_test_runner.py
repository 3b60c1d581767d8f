"""The scheduler of scripts/test.sh runs every job within its limits, and reports every failure."""

import re
import sys
import threading
import time
from pathlib import Path

import pytest

from rack_driver import SOURCE_DIRECTORY

sys.path.append(str(SOURCE_DIRECTORY / "scripts/test_runner"))
from capacity import Capacity, ProcessorTimes  # noqa: E402
from costs import Cost, read_costs  # noqa: E402
from execution import run_job  # noqa: E402
from jobs import Job  # noqa: E402
from main import reject_unlisted_skip  # noqa: E402
from scheduler import compute_demand, run_jobs  # noqa: E402


def record_schedule(jobs, costs, core_count):
    """Returns the names of the running jobs at the start of each job."""
    running_names, snapshots, lock = set(), [], threading.Lock()

    def run(job):
        with lock:
            running_names.add(job.test_name)
            snapshots.append(set(running_names))
        time.sleep(0.02)
        with lock:
            running_names.remove(job.test_name)
        return job

    costs = {f"unit {name}": cost for name, cost in costs.items()}
    assert sorted(run_jobs(jobs, costs, lambda: core_count, 10, run), key=jobs.index) == jobs
    return snapshots


def test_jobs_that_exceed_the_machine_run_alone_and_longest_first():
    jobs = [Job("unit", name, ()) for name in ("short", "long", "medium")]
    costs = {"short": Cost(1, 8, 99), "long": Cost(30, 8, 99), "medium": Cost(10, 8, 99)}
    assert record_schedule(jobs, costs, 2) == [{"long"}, {"medium"}, {"short"}]


def test_schedule_respects_cores_memory_and_exclusive_jobs():
    jobs = [Job("unit", "exclusive", (), is_exclusive=True),
            *(Job("unit", f"wide{index}", (), declared_core_count=5) for index in range(3)),
            *(Job("unit", f"large{index}", (), uses_virtual_time=True) for index in range(3))]
    costs = {f"large{index}": Cost(memory_gib=6) for index in range(3)}
    for names in record_schedule(jobs, costs, 8):
        assert names == {"exclusive"} or "exclusive" not in names
        assert len({name[:-1] for name in names}) == len(names)


def test_capacity_follows_the_steal_time():
    times = ProcessorTimes(0, 0)
    capacity = Capacity(32, lambda: times)

    def add_samples(count, busy_s, steal_s):
        nonlocal times
        for _ in range(count):
            times = ProcessorTimes(times.busy_s + busy_s, times.steal_s + steal_s)
            core_count = capacity.update_core_count()
        return core_count

    assert add_samples(5, 31, 1) == 32
    assert add_samples(1, 0, 1) == 32
    assert add_samples(1, 24, 8) == pytest.approx(25.6)
    assert add_samples(20, 24, 8) == 12
    assert add_samples(3, 31, 1) == 15
    assert add_samples(40, 31, 1) == 32


@pytest.mark.parametrize("script, timeout_s, outcome", [
    ("echo ok", 60, "passed"),
    ("echo SKIPPED", 60, "skipped"),
    ("echo SKIPPED; exit 1", 60, "failed"),
    ("kill -KILL $$", 60, "failed"),
    ("exec sleep 60", 0.1, "timeout")])
def test_outcome_of_a_job(script, timeout_s, outcome):
    result = run_job(Job("unit", "job", ("sh", "-c", script), timeout_s=timeout_s,
                         skip_pattern="SKIPPED"))
    assert (result.outcome, result.has_failed) == (outcome, outcome in ("failed", "timeout"))


def test_only_the_longest_jobs_in_virtual_time_reserve_a_core():
    job = Job("unit", "job", (), uses_virtual_time=True)
    short, long = (compute_demand(job, Cost(duration_s, 0.5)) for duration_s in (100, 400))
    assert (short.reserved_core_count, short.job.uses_virtual_time) == (0, True)
    assert (long.reserved_core_count, long.job.uses_virtual_time) == (1, False)


@pytest.mark.parametrize("text, outcome", [("\ufeff^unit job$\r\n", "skipped"),
                                           ("# job\n\nother\n", "failed")])
def test_skip_fails_unless_it_is_listed(tmp_path, text, outcome):
    (tmp_path / "skips").write_text(text)
    result = run_job(Job("unit", "job", ("echo", "SKIPPED"), skip_pattern="SKIPPED"))
    assert reject_unlisted_skip(result, tmp_path / "skips").outcome == outcome
    assert reject_unlisted_skip(result, None).outcome == "skipped"


def test_cost_table_is_valid():
    assert max(cost.duration_s for cost in read_costs().values()) > Cost().duration_s


def test_every_expected_failure_is_strict():
    """An expected failure that may also pass checks nothing."""
    pattern = re.compile(r"\bstrict\s*=\s*(?!True\b)|pytest\.xfail\(|GTEST_SKIP.*expected failure")
    assert [path for path in (SOURCE_DIRECTORY / "tests").rglob("*")
            if path.suffix in (".py", ".cc") and path.name != Path(__file__).name
            and pattern.search(path.read_text())] == []
