"""Assembles bench/results/README.md, which has every target, table and plot."""

import re
import sys
import traceback
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from report.plots import draw_plot
from report.projection import format_projection
from report.results import Json, format_cell, format_table, get_commit, is_outdated, load_result

TITLES = {"replay": "Library reads, index load and faults", "page_cache": "Page cache and roofline",
          "space": "Space", "index": "Index", "starts": "Container starts",
          "images": "Image pulls", "tcp": "TCP transport", "native": "Native back end",
          "zero_copy": "Zero-copy starts (emulated)", "deployments": "Images new to the rack",
          "gateway": "Redis gateway", "commit": "Puts and the executor",
          "devices": "Device failures and growth",
          "commands": "Daemons and commands", "scale": "Fill, failures and costs at scale"}

NOTES = {
    "starts": "A real container reads 384 MB of a 6 GB image. Its peer is the same container on "
              "overlayfs over cached local files ([method](../README.md#container-starts)).",
    "deployments": "Real images, from a registry with a round trip of 50 ms, 80 MB/s for each "
                   "connection and 1.25 GB/s in all ([method](../README.md#deployments)).",
    "zero_copy": "All figures are from one emulated core whose clock counts 1 ns for each "
                 "instruction, so they omit the cost of memory. A container reads the same 384 MB "
                 "of a small image (0.6 GB) or a large one (6 GB). `run` is `rackpool run`.",
    "replay": "A start here is a read through the library, without a container or a mount. Its "
              "`memcpy` peer also verifies the bytes.",
    "index": "RackPool's and Boost's batches prefetch. Those of libcuckoo and of liburcu's "
             "`cds_lfht` are plain loops.",
    "tcp": "RackPool uses TLS, and its peers are unencrypted.",
    "images": "The registry is on loopback, unless a row gives its speed."}

INTRODUCTION = """\
# All benchmark results

`bench/run.py` writes this page from the JSON files beside it.
[Performance](../../docs/performance.md) has the main figures and the method. A figure that is
marked with another commit than its topic's is from an earlier run on another machine."""


def format_value(target: Json | None) -> str:
    if target is None or target.get("value") is None:
        return ""
    return f"{format_cell(target['value'])} {target.get('unit', '')}".strip()


def format_targets(results: list[Json], baseline: Json) -> str:
    baseline_targets = {target["name"]: target for target in baseline.get("targets", [])}
    rows = [[target["name"] + (f" (at `{target['commit']}`)" if "commit" in target else ""),
             target["target"], target["measured"], "met" if target["is_met"] else "**missed**",
             *([format_value(target), format_value(baseline_targets.get(target["name"]))]
               if baseline_targets else [])]
            for result in results for target in result.get("targets", [])]
    columns = ["What", "Target", "Measured", "Result"]
    if baseline_targets:
        columns += ["Now", f"At `{baseline['run']['commit']}`"]
    return format_table(columns, rows) if rows else ""


def format_result_table(table: Json) -> str:
    return "\n\n".join(filter(None, [f"### {table['title']}", table.get("note"),
                                     format_table(table["columns"], table["rows"])]))


def format_plot(plot: Json, topic: str, results_directory: Path) -> str:
    path = f"plots/{topic}_{re.sub(r'[^a-z0-9]+', '_', plot['name'].lower())}.png"
    draw_plot(plot, results_directory / path)
    return f"![{plot['title']}]({path})"


def format_runs(results: dict[str, Json]) -> str:
    rows = [[f"`{name}`", *(result.get("run", {}).get(field)
                            for field in ("commit", "date", "machine", "seconds")),
             "; ".join(map(str, result.get("failures", []))) or "none"]
            for name, result in results.items() if result]
    return format_table(["Benchmark", "Commit", "Date", "Machine", "Seconds", "Failures"], rows)


def list_blocks(topics: list[str], results_directory: Path) -> Iterator[str | Callable[[], str]]:
    results = {(topic, variant): load_result(results_directory, topic, variant)
               for topic in topics for variant in ("", "soak", "baseline")}
    yield INTRODUCTION
    yield "## Targets"
    verdicts = [bool(target.get("is_met")) for (_, variant), result in results.items()
                if variant != "baseline" and not is_outdated(result)
                for target in result.get("targets", [])]
    yield (f"{sum(verdicts)} of {len(verdicts)} current targets are met. Where the commit in "
           "`bench/BASELINE` can run a benchmark, the last two columns compare with it.")
    for topic in topics:
        yield f"### {TITLES[topic]}"
        if not results[topic, ""].get("targets"):
            yield "Not measured."
        else:
            commit = get_commit(results[topic, ""])
            yield f"Measured at commit `{commit}`. {NOTES.get(topic, '')}".strip()
        for variant, subject in (("", "This topic's figures"), ("soak", "The long run's figures")):
            if is_outdated(results[topic, variant]):
                yield f"**{subject} predate the segment heap, and do not describe this release.**"
        yield partial(format_targets, [results[topic, ""], results[topic, "soak"]],
                      results[topic, "baseline"])
    for topic in topics:
        result = results[topic, ""]
        if result.get("tables") or result.get("plots"):
            yield f"## {TITLES[topic]}: details"
        for plot in result.get("plots", []):
            yield partial(format_plot, plot, topic, results_directory)
        for table in result.get("tables", []):
            yield partial(format_result_table, table)
        for table in results[topic, "soak"].get("tables", []):
            if table["rows"]:
                title = f"Long run: {table['title']}"
                yield partial(format_result_table, {**table, "title": title})
    yield "## Projection to 4,096 cores and 4 TB"
    yield partial(format_projection, results["index", ""], results["page_cache", ""])
    yield "## Runs"
    yield format_runs({" ".join(key).strip(): result for key, result in results.items()})


def render_block(block: str | Callable[[], str]) -> str:
    """One malformed result must not cost the rest of the page."""
    try:
        return block if isinstance(block, str) else block()
    except (ArithmeticError, LookupError, TypeError, ValueError) as error:
        traceback.print_exc(file=sys.stderr)
        return f"**This part of the results is malformed: {error!r}.**"


def write_details(topics: list[str], results_directory: Path) -> None:
    blocks = map(render_block, list_blocks(topics, results_directory))
    text = "\n\n".join(filter(None, blocks)) + "\n"
    results_directory.mkdir(parents=True, exist_ok=True)
    (results_directory / "README.md").write_text(text)
