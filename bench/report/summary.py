"""Assembles docs/performance.md: the figures that users care about, and then the method."""

import re
from collections.abc import Iterator
from pathlib import Path

from report.results import Json, format_table, get_commit, is_outdated, load_result

# For each topic, a row's label and a pattern of target names. A row without a match is omitted. If
# several targets match, each must start with a ratio of times, and the row shows the highest.
SELECTIONS = {
    "starts": {
        "First start on a node": "First start on a node",
        "Second start on a node": "Second start on a node",
        "Pull and first start through containerd": "containerd: pull and first start on a node",
        "p99 of first starts under load and faults": "p99 of first starts .*, default cache",
        "That p99 on the native back end": "p99 of first starts .*, native back end",
        "That p99 over TCP": "p99 of first starts .*, over TCP",
        "That p99 over TCP without index load":
            "p99 of first starts .*, over TCP without index load",
        "First start without a trace": "The rack's first start of a resident image",
        "First start after an init container or a scan, or beside another tenant's start":
            "First start (after|beside) .*",
        "Start on a node with many images and containers":
            "(`rackpool run`|containerd on rackpool): .* mounted images .*",
        "All nodes start images that the pool lacks": r"\d+ nodes start the same cold images.*",
        "Delay from another node's slow load": "Time that a slow loader adds .*",
        "First start when the pool becomes unreachable": "The first start in an outage",
        "Node memory of a first start": "Node memory of a first start",
        "Processor time of a first start": "Processor time of a first start"},
    "deployments": {
        "Cold start of 2 GB from a distant registry": "Cold start of files",
        "That start after `rackpool optimize`": "Cold start of files after optimize",
        "The same for 6 GB": "Cold start of files-6gb after optimize",
        "Cold PyTorch after `optimize`, through containerd": "containerd: cold start of pytorch .*",
        "32 nodes that start 2 GB at once": "32 nodes that start files at once",
        "The same after `optimize`": "32 nodes that start files after optimize at once",
        "Download of a layer with 2% of its files changed": "Download of a layer .*",
        "PyTorch after `rackpool prefetch`": "Start of pytorch after prefetch"},
    "zero_copy": {
        "First zero-copy start (emulated)": "run: first start",
        "Its page cache (emulated)": "run: page cache",
        "That start through containerd (emulated)": "containerd: pull and first start"},
    "index": {
        "Single lookups, uniform keys": "Single lookups, uniform",
        "Batched lookups, uniform keys": "Batched lookups, uniform",
        "Batched lookups, Zipf 0.99": "Batched lookups, Zipf 0.99",
        "Batched puts, uniform keys": "Batched publishes, uniform"},
    "replay": {
        "Index load beside replayed starts and faults, with `put_batch`":
            "Tundra's index load on file, with `put_batch`",
        "That load on the native back end": "Tundra's index load on native, with `put_batch`",
        "That load with single puts": "Tundra's index load on file, with `put`",
        "With single puts on the native back end": "Tundra's index load on native, with `put`",
        "That load on 1,000 nodes, with `put_batch`": "1,000 nodes: Tundra's load",
        "Recovery of 250 of 1,000 nodes": "1,000 nodes: 250 simultaneous failures"},
    "native": {
        "A publish on the native back end": "One publish",
        "Its batched publishes": "Publishes in batches of 32"},
    "tcp": {
        "Lookups over TCP, in batches of 64": "Lookups over TCP, batches of 64",
        "Page reads over TCP, on one thread": "Page reads over TCP, 1 thread"},
}

INTRODUCTION = """\
# Performance

A start runs a real container that reads 384 MB of a 6 GB image. A first start is on a node that has
never seen the image, while the pool holds it. Each measurement gives RackPool's figure against that
of the peer, which the target names."""

METHOD = """\
## Method

`bench/run.py` measures these figures and writes this page.
[All results](../bench/results/README.md) has every target, range, run and sweep, and
[the benchmarks' README](../bench/README.md) has the commands.

- **No figure comes from CXL hardware.** Nodes are processes that share one machine's cores. Except
  on the native back end, each reaches the pool through a cache that is simulated in software.
- Times and rates are medians of all runs. Checksums are on, every answer is checked, and each peer
  is measured in the same run.
- "Cached local files" is the same container under runc on overlayfs, with all its files already in
  the page cache. A start lasts from the command until the container's last read.
- "Under load and faults" is 32 nodes that are offered 11.1 starts, 20M lookups and 2M updates a
  second, while one node after another is paused, killed or cut off. The detailed results call these
  rates Tundra's load. Beside real containers, the updates use `put_async`.
- The registry is on loopback, which favours a peer that pulls the image on each node. A distant
  one has a round trip of 50 ms, 80 MB/s for each connection and 1.25 GB/s in all.
- The index's peer is the fastest of Boost, libcuckoo and liburcu, all on coherent memory.
- Over TCP, RackPool uses TLS, and its peers are unencrypted."""


def remove_time_ranges(text: str) -> str:
    return re.sub(r"(?<=s) \([^()]*n = \d+\)", "", text)


def list_target_rows(result: Json, selections: dict[str, str]) -> Iterator[list[str]]:
    for label, pattern in selections.items():
        targets = [target for target in result.get("targets", [])
                   if re.fullmatch(pattern, target["name"])]
        if len(targets) > 1:
            label += f" (worst of {len(targets)} cases)"
            targets = [max(targets, key=lambda target: float(target["measured"].split("x")[0]))]
        for target in targets:
            yield [label, remove_time_ranges(target["measured"]),
                   f"{target['target']}: {'met' if target['is_met'] else '**missed**'}",
                   f"`{target.get('commit', get_commit(result))}`"]


def format_pull_comparison(starts_result: Json) -> str:
    for table in starts_result.get("tables", []):
        if table["title"] == "Starts through containerd":
            pool_time, overlayfs_time = (remove_time_ranges(row[1]) for row in table["rows"])
            return (f"containerd's pull of that image on a new node takes **{pool_time}** with "
                    f"RackPool, and **{overlayfs_time}** with its overlayfs snapshotter (commit "
                    f"`{get_commit(starts_result)}`).")
    return ""


def write_summary(results_directory: Path, output_path: Path) -> None:
    results = {topic: result for topic in SELECTIONS
               if (result := load_result(results_directory, topic)) and not is_outdated(result)}
    target_rows = [row for topic, result in results.items()
                   for row in list_target_rows(result, SELECTIONS[topic])]
    run_rows = [[f"`bench/run.py {topic}`", result.get("run", {}).get("machine"),
                 "; ".join(result.get("failures", [])) or "none"]
                for topic, result in results.items()]
    blocks = [INTRODUCTION, format_pull_comparison(results.get("starts", {})),
              format_table(["What", "Measured", "Target", "Commit"], target_rows), METHOD,
              format_table(["Command", "Machine", "Failures"], run_rows)]
    output_path.parent.mkdir(parents=True, exist_ok=True)
    output_path.write_text("\n\n".join(filter(None, blocks)) + "\n")
