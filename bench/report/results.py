"""Where results are stored, and how their values appear in Markdown."""

import json
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# Stored results of these commits predate the segment heap.
OUTDATED_COMMITS = {"547a371", "bfc18e2"}


def get_result_path(directory: Path, topic: str, variant: str = "") -> Path:
    return directory / f"{topic}{'-' if variant else ''}{variant}.json"


def load_result(directory: Path, topic: str, variant: str = "") -> Json:
    """Returns an empty result if none is stored."""
    path = get_result_path(directory, topic, variant)
    result: Json = json.loads(path.read_text()) if path.exists() else {}
    return result


def get_commit(result: Json) -> str:
    return str(result.get("run", {}).get("commit", "unknown"))


def is_outdated(result: Json) -> bool:
    return get_commit(result) in OUTDATED_COMMITS


def format_cell(value: object) -> str:
    if isinstance(value, bool):
        return "yes" if value else "no"
    if isinstance(value, int):
        return f"{value:,}"
    if isinstance(value, float):
        return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"
    return "" if value is None else str(value).replace("|", "\\|").replace("\n", " ")


def format_table(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    return "\n".join(f"| {' | '.join(map(format_cell, row))} |"
                     for row in [columns, ["---"] * len(columns), *rows])
