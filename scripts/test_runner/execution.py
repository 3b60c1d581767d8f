"""Runs one job, and measures what it uses."""

import os
import re
import subprocess
import tempfile
import time
from dataclasses import dataclass

from capacity import read_processor_times
from jobs import Job

TIMEOUT_EXIT_CODE = 124


@dataclass(frozen=True)
class Result:
    job: Job
    # "passed", "skipped", "failed" or "timeout".
    outcome: str
    output: str
    start_time: float
    duration_s: float
    processor_time_s: float
    # The resident size of the job's largest process.
    memory_gib: float
    # The share of the machine's processor time that its hypervisor withheld during the job.
    steal_fraction: float

    @property
    def has_failed(self) -> bool:
        return self.outcome in ("failed", "timeout")


def read_steal_time_s() -> float:
    """Returns the mean over all processors since the boot."""
    return read_processor_times().steal_s / os.sysconf("SC_NPROCESSORS_ONLN")


def get_outcome(job: Job, exit_code: int, output: str) -> str:
    if exit_code != 0:
        return "timeout" if exit_code == TIMEOUT_EXIT_CODE else "failed"
    return "skipped" if job.skip_pattern and re.search(job.skip_pattern, output) else "passed"


def run_job(job: Job) -> Result:
    # tini adopts the daemons that the job starts, so that wait4 counts their processor time too.
    # After SIGINT, pytest tears down its fixtures. tini sends it when this thread ends.
    command = ["tini", "-s", "-p", "SIGINT", "--", "timeout", "--signal=INT", "--kill-after=60",
               str(job.timeout_s), *job.command]
    if job.uses_virtual_time:
        command = ["chrt", "--idle", "0", *command]
    pytest_directory = tempfile.mkdtemp(prefix="pytest-")
    environment = {**os.environ, "PYTEST_DEBUG_TEMPROOT": pytest_directory,
                   "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    start_time, start_steal_time_s = time.monotonic(), read_steal_time_s()
    # A daemon that outlives the job would keep a pipe open.
    with tempfile.TemporaryFile() as log:
        process = subprocess.Popen(command, cwd=job.directory, env=environment,
                                   stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        duration_s = time.monotonic() - start_time
        steal_fraction = (read_steal_time_s() - start_steal_time_s) / duration_s
        log.seek(0)
        output = log.read().decode(errors="replace")
    if process.returncode == 0 or not os.listdir(pytest_directory):
        subprocess.run(["rm", "-rf", "--one-file-system", pytest_directory])
    return Result(job, get_outcome(job, process.returncode, output), output, start_time, duration_s,
                  usage.ru_utime + usage.ru_stime, usage.ru_maxrss / (1 << 20), steal_fraction)
