"""The manual's links, anchors and source paths resolve, and it stays within its word limit."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
SOURCE_DIRECTORIES = ["bench", "cmake", "demo", "examples", "include", "models", "packaging",
                      "qualification", "scripts", "src", "tests"]
MANUAL_PAGES = sorted((ROOT / "docs").glob("*.md"))
ALL_PAGES = [*sorted(ROOT.glob("*.md")), *MANUAL_PAGES,
             *sorted(path for name in SOURCE_DIRECTORIES for path in (ROOT / name).rglob("*.md"))]
MAX_WORD_COUNT = 24_500


def read_prose(page):
    return re.sub(r"(?s)```.*?```", "", page.read_text())


def list_links(page):
    return re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))


def list_anchors(page):
    """Derives anchors from headings as GitHub does."""
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"(?m)^#+ (.*)$", read_prose(page))]


def find_broken_links(page):
    broken_links = []
    for link in list_links(page):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def test_broken_links_are_detected(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `b`, c\n```sh\n# comment\n```\n"
                    "[1](#a-b-c) [2](page.md#a-b-c) [3](#comment) [4](absent.md)\n")
    assert find_broken_links(page) == ["#comment", "absent.md"]


@pytest.mark.parametrize("page", ALL_PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_links_and_anchors_resolve(page):
    assert find_broken_links(page) == []


def test_table_of_contents_lists_every_page():
    linked_names = {"README.md", *list_links(ROOT / "docs/README.md")}
    assert {page.name for page in MANUAL_PAGES} - linked_names == set()


def test_source_paths_in_the_manual_exist():
    paths = {path for page in MANUAL_PAGES
             for path in re.findall(r"`(\w+/[\w/]+\.(?:cc|h|py|sh))\b", page.read_text())}
    assert paths and {path for path in paths if not any(
        (ROOT / prefix / path).exists() for prefix in ("", "src/core", "src/services"))} == set()


def test_pages_that_the_source_names_exist():
    pages = {page.decode() for name in SOURCE_DIRECTORIES for path in (ROOT / name).rglob("*")
             if path.suffix in (".cc", ".h", ".pml", ".py", ".sh", ".txt")
             for page in re.findall(rb"(?<![\w/])docs/[\w-]+\.md", path.read_bytes())}
    assert pages and {page for page in pages if not (ROOT / page).exists()} == set()


def test_manual_is_within_its_word_limit():
    assert sum(len(page.read_text().split()) for page in MANUAL_PAGES
               if page.name not in ("known-issues.md", "performance.md", "upgrade.md")
               ) <= MAX_WORD_COUNT


def test_rolling_upgrade_waits_for_redundancy():
    code_blocks = re.findall(r"(?s)```.*?```", (ROOT / "docs/upgrade.md").read_text())
    restart_blocks = [block for block in code_blocks if "try-restart rackpool-pool" in block]
    assert restart_blocks and all("pool.is_redundant" in block for block in restart_blocks)
