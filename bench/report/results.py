"""Where results are stored, and how their values appear in Markdown."""

import json
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def get_result_path(directory: Path, topic: str, variant: str = "") -> Path:
    return directory / f"{topic}{'-' if variant else ''}{variant}.json"


def load_result(directory: Path, topic: str, variant: str = "") -> Json:
    """Returns an empty result if none is stored."""
    path = get_result_path(directory, topic, variant)
    result: Json = json.loads(path.read_text()) if path.exists() else {}
    return result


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
