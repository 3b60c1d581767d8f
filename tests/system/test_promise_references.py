"""The tables of evidence name only tests, models and mutants that exist."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PAGE = (ROOT / "docs/testing.md").read_text() + (ROOT / "tests/README.md").read_text()


def find_in_sources(directory, pattern):
    return {name for suffix in ("*.cc", "*.h") for path in (ROOT / directory).rglob(suffix)
            for name in re.findall(pattern, path.read_text())}


def test_each_suite_exists():
    suites = set(re.findall(r"`(\w+(?:Test|Contract))`", PAGE))
    assert suites and suites - find_in_sources("tests", r"(?:TEST\w*\(|class )(\w+)") == set()


def test_each_file_exists():
    names = set(re.findall(r"(\w+\.(?:py|pml))`", PAGE))
    files = {path.name for top in ("bench", "models", "tests") for path in (ROOT / top).rglob("*")}
    assert names and names - files == set()


def test_each_mutant_exists():
    last_cells = " ".join(re.findall(r"^\| P\d \|.*\|(.*)\|$", PAGE, re.MULTILINE))
    mutants = set(re.findall(r"`(\w+)`", last_cells))
    assert mutants and mutants - find_in_sources("src", r"RACKPOOL_MUTANT\((\w+)") == set()
