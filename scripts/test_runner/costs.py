"""The table of what each test used in an earlier run, from which the scheduler plans.

Usage: python3 scripts/test_runner/costs.py build/test-times.tsv
Replaces the table's rows for each stage of that log.
"""

import csv
import sys
from dataclasses import dataclass
from pathlib import Path

COST_TABLE = Path(__file__).resolve().parents[2] / "tests/costs.tsv"
HEADER = "duration_s\tmean_core_count\tmemory_gib\tname"
# The table omits tests with less real time and less processor time than this.
MIN_DURATION_S = 5


@dataclass(frozen=True)
class Cost:
    """The defaults apply to a test that the table does not list."""

    duration_s: float = 1
    mean_core_count: float = 1
    memory_gib: float = 0


def read_rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines(), delimiter="\t",
                               quoting=csv.QUOTE_NONE))


def read_costs() -> dict[str, Cost]:
    return {row.pop("name"): Cost(**{column: float(text) for column, text in row.items()})
            for row in read_rows(COST_TABLE)}


def update_costs(time_log: Path) -> None:
    results = read_rows(time_log)
    stages = {result["name"].split()[0] for result in results}
    costs = {name: cost for name, cost in read_costs().items() if name.split()[0] not in stages}
    for result in results:
        duration_s = float(result["duration_s"])
        processor_time_s = float(result["processor_time_s"])
        if max(duration_s, processor_time_s) >= MIN_DURATION_S:
            costs[result["name"]] = Cost(duration_s, processor_time_s / duration_s,
                                         float(result["memory_gib"]))
    rows = (f"{cost.duration_s:.0f}\t{cost.mean_core_count:.1f}\t{cost.memory_gib:.0f}\t{name}"
            for name, cost in sorted(costs.items()))
    COST_TABLE.write_text("\n".join([HEADER, *rows, ""]))


if __name__ == "__main__":
    update_costs(Path(sys.argv[1]))
