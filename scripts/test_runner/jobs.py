"""Lists the tests of each stage as jobs: one command for each test."""

import collections
import contextlib
import io
import json
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build"

# The CTest labels of the tests whose results do not depend on real time.
VIRTUAL_TIME_LABELS = {"models", "simulator", "simulator_tests"}
SUPPORTED_PROPERTIES = {"LABELS", "PROCESSORS", "RUN_SERIAL", "SKIP_REGULAR_EXPRESSION", "TIMEOUT",
                        "WORKING_DIRECTORY"}
# The thread sanitizer cannot map 4 TB, and its own locks delay the lease threads of a process with
# hundreds of busy threads.
CTEST_FILTERS: dict[str, list[str]] = {
    "unit": [],
    "address": ["--label-exclude", "models"],
    "thread": ["--label-exclude", "models", "-E", "FourTerabytes|ThirtyTwoNodes|OverloadTest"],
    "fuzz": ["--label-regex", "fuzz"],
}


@dataclass(frozen=True)
class Job:
    stage: str
    test_name: str
    command: tuple[str, ...]
    directory: Path = SOURCE_DIRECTORY
    # pytest applies the timeout of pytest.ini to each test before this one expires.
    timeout_s: float = 1800
    # Output that matches it shows that the test was skipped.
    skip_pattern: str | None = None
    uses_virtual_time: bool = False
    has_deadline: bool = False
    is_exclusive: bool = False
    declared_core_count: int = 0

    @property
    def name(self) -> str:
        return f"{self.stage} {self.test_name}"


def list_ctest_jobs(stage: str) -> list[Job]:
    directory = BUILD_DIRECTORY if stage == "unit" else BUILD_DIRECTORY / stage
    listing = subprocess.check_output(
        ["ctest", "--test-dir", str(directory), "--show-only=json-v1", *CTEST_FILTERS[stage]])
    jobs = []
    for test in json.loads(listing)["tests"]:
        properties = {entry["name"]: entry["value"] for entry in test["properties"]}
        if unsupported := properties.keys() - SUPPORTED_PROPERTIES:
            raise ValueError(f"{test['name']} has the unsupported properties {unsupported}")
        if "command" not in test:
            raise ValueError(f"the program of {test['name']} was not built in {directory}")
        jobs.append(Job(
            stage, test["name"].partition("  # ")[0], tuple(test["command"]),
            directory=Path(properties["WORKING_DIRECTORY"]),
            timeout_s=properties.get("TIMEOUT", Job.timeout_s),
            skip_pattern="|".join(properties.get("SKIP_REGULAR_EXPRESSION", [])) or None,
            uses_virtual_time=not VIRTUAL_TIME_LABELS.isdisjoint(properties.get("LABELS", [])),
            is_exclusive=properties.get("RUN_SERIAL", False),
            declared_core_count=properties.get("PROCESSORS", 0)))
    return jobs


def create_pytest_job(name: str, node_ids: list[str], items: list[Any]) -> Job:
    def list_marks(name: str) -> list[Any]:
        return [mark for item in items for mark in item.iter_markers(name)]

    return Job("system", name.removeprefix("tests/system/"),
               (sys.executable, "-m", "pytest", "-p", "pytest_timeout", "--quiet", *node_ids),
               skip_pattern=r"(?m)^\d+ skipped in ",
               has_deadline=bool(list_marks("deadline")),
               is_exclusive=bool(list_marks("exclusive")),
               declared_core_count=max((mark.args[0] for mark in list_marks("cores")), default=0))


class PytestCollector:
    """A pytest plugin that creates the jobs."""

    def __init__(self) -> None:
        self.jobs: list[Job] = []

    def pytest_collectreport(self, report: Any) -> None:
        # The job of a file that cannot be imported reports that error.
        if report.failed:
            self.jobs.append(create_pytest_job(report.nodeid, [report.nodeid], []))

    def pytest_collection_finish(self, session: Any) -> None:
        items_by_job_name = collections.defaultdict(list)
        for index, item in enumerate(session.items):
            name = item.nodeid
            if mark := item.get_closest_marker("job_count"):
                name = f"{name.partition('::')[0]}#{index % mark.args[0]}"
            items_by_job_name[name].append(item)
        self.jobs += (create_pytest_job(name, [item.nodeid for item in items], items)
                      for name, items in items_by_job_name.items())


def list_pytest_jobs() -> list[Job]:
    collector = PytestCollector()
    with contextlib.redirect_stdout(output := io.StringIO()):
        exit_code = pytest.main(["--collect-only", "--quiet", "--continue-on-collection-errors",
                                 str(SOURCE_DIRECTORY / "tests/system")], plugins=[collector])
    if exit_code not in (pytest.ExitCode.OK, pytest.ExitCode.TESTS_FAILED):
        raise ValueError(f"pytest could not collect the tests:\n{output.getvalue()}")
    return collector.jobs


def list_jobs(stage: str, name_pattern: str) -> list[Job]:
    """Returns the jobs of `stage` whose names match the regular expression `name_pattern`."""
    jobs = list_pytest_jobs() if stage == "system" else list_ctest_jobs(stage)
    if not jobs:
        raise ValueError(f"the stage {stage} has no tests")
    if stage == "address":
        jobs.append(Job(stage, "simulator.same_steps_with_both_compilers",
                        ("tests/simulator/compare_builds.sh", "build", "build/address"),
                        uses_virtual_time=True))
    return [job for job in jobs if re.search(name_pattern, job.name)]
