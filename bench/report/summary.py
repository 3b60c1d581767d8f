"""Assembles docs/performance.md: the figures that users care about, and then the method."""

import re
from collections.abc import Iterator
from pathlib import Path

from report.results import Json, format_table, get_commit, load_result

# For each topic, a row's label and the name of its target. A row without a result is omitted.
Selections = dict[str, dict[str, str]]
P99_PREFIX = "p99 of first starts under load and faults"
MAIN_SELECTIONS: Selections = {
    "starts": {
        P99_PREFIX: f"{P99_PREFIX}, default cache",
        "That p99 over TCP, without index load": f"{P99_PREFIX}, over TCP without index load"},
    "commit": {
        "Cores for 20M lookups/s and 2M single puts/s":
            "Cores of Tundra's index load on file, with `put`",
        "The same with `put_async`": "Cores of Tundra's index load on file, with `put_async`",
        "With `put_async` on the native back end":
            "Cores of Tundra's index load on native, with `put_async`",
        "Most lookups of one machine, beside a tenth as many `put_async`": "Lookups at saturation",
        "`put_async` on four devices, with two copies": "Puts on four devices"},
    "deployments": {
        "Cold start of 2 GB from a distant registry": "Cold start of files",
        "That start after `rackpool optimize`": "Cold start of files after optimize",
        "The same for 6 GB": "Cold start of files-6gb after optimize",
        "Download of a layer with 2% of its files changed":
            "Download of a layer with 2% of its files changed"},
    "devices": {
        "One of four devices is erased or paused, beside one client":
            "Failure of one of four devices",
        "`rackpool resize` of the pool, the index and the node count":
            "Growth of the pool, its index and the node count"},
}
OTHER_SELECTIONS: Selections = {
    "starts": {
        "First start on a node": "First start on a node",
        "Second start on a node": "Second start on a node",
        "p99 under load and faults on four devices, of which one is erased":
            f"{P99_PREFIX}, one of four devices erased",
        "Processor time of a first start": "Processor time of a first start"},
    "deployments": {
        "Cold PyTorch after `optimize`, through containerd":
            "containerd: cold start of pytorch after optimize",
        "32 nodes that start 2 GB at once": "32 nodes that start files at once",
        "The same after `optimize`": "32 nodes that start files after optimize at once",
        "PyTorch after `rackpool prefetch`": "Start of pytorch after prefetch"},
    "index": {
        "Batched lookups, uniform keys, without puts": "Batched lookups, uniform, without updates",
        "The same at Zipf 0.99": "Batched lookups, Zipf 0.99, without updates",
        "Batched lookups, uniform keys, beside 2M single puts/s": "Batched lookups, uniform",
        "That load at Zipf 0.99": "Batched lookups, Zipf 0.99",
        "Single lookups, uniform keys, beside 2M single puts/s": "Single lookups, uniform",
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
        "A put on the native back end": "One publish",
        "Its batched puts": "Publishes in batches of 32"},
    "gateway": {
        f"Gateway {command}, pipeline depth {depth}":
            f"Gateway: {command}, depth {depth}, 48 TCP connections"
        for command in ("GET", "SET") for depth in (1, 16, 128)},
}

INTRODUCTION = """\
# Performance

A start runs a real container that reads 384 MB of a 6 GB image. A first start is on a node that has
never seen the image, while the pool holds it. A ratio compares RackPool with the peer that the
target names. [The journal](../journal/decisions/release-0.3.0-figures.md) has the runs of earlier
versions, and the known cause of each missed target."""

METHOD = """\
## Method

`bench/run.py` measures these figures and writes this page.
[All results](../bench/results/README.md) has every target, run and machine, and
[the benchmarks' README](../bench/README.md) has the commands.

- **No figure comes from CXL hardware.** Nodes are processes that share one machine's cores. Except
  on the native back end, each reaches the pool through a cache that is simulated in software.
  Unless a row says otherwise, the pool is one device on the `file` back end.
- Times and rates are medians of all runs, followed by their range. Checksums are on, every answer
  is checked, and each peer is measured in the same run.
- "Cached local files" is the same container under runc on overlayfs, with all its files already in
  the page cache. A start lasts from the command until the container's last read.
- "Under load and faults" is 32 nodes that are offered 11.1 starts, 20M lookups and 2M `put_async`
  a second for 30 s, while one node after another is paused, killed or cut off. The detailed results
  call these rates Tundra's load.
- Cores and highest rates are those of 16 clients with 4M keys and values of 64 bytes. The keys
  follow Zipf 0.99, but are uniform for the puts on four devices.
- A cold start's image is new to the rack. Its registry has a round trip of 50 ms, 80 MB/s for each
  connection and 1.25 GB/s in all. Other starts have an unlimited registry on loopback.
- On a virtual machine, the p99 rises with the steal time, which the detailed results give.
- During a device's failure and a resize, one gateway client overwrites and checks 16,384 keys.
- The index's peer runs 32 threads on coherent memory, and RackPool 32 nodes.
- The gateway's peer is Redis. RackPool's cores include the pool's."""


def remove_time_ranges(text: str) -> str:
    """Keeps the range of a figure that is no ratio."""
    is_ratio = re.match(r"[\d.]+x", text)
    return re.sub(r"(?<=s) \([^()]*n = \d+\)", "", text) if is_ratio else text


def list_target_rows(results: dict[str, Json], selections: Selections) -> Iterator[list[str]]:
    for topic, names in selections.items():
        targets = {target["name"]: target for target in results[topic].get("targets", [])}
        for label, name in names.items():
            if target := targets.get(name):
                yield [label, remove_time_ranges(target["measured"]),
                       f"{target['target']}: {'met' if target['is_met'] else '**missed**'}",
                       f"`{target.get('commit', get_commit(results[topic]))}`"]


def write_summary(results_directory: Path, output_path: Path) -> None:
    results = {topic: load_result(results_directory, topic)
               for topic in MAIN_SELECTIONS | OTHER_SELECTIONS}
    main_table, other_table = (
        format_table(["What", "Measured", "Target", "Commit"],
                     list_target_rows(results, selections))
        for selections in (MAIN_SELECTIONS, OTHER_SELECTIONS))
    machines = sorted({result["run"]["machine"] for result in results.values() if result})
    failures = [f"- `bench/run.py {topic}` failed: {failure}."
                for topic, result in results.items() for failure in result.get("failures", [])]
    blocks = [INTRODUCTION, "## Main targets", main_table, "## Other figures", other_table,
              "\n".join([METHOD, f"- Measured on {'; '.join(machines)}.", *failures])]
    output_path.parent.mkdir(parents=True, exist_ok=True)
    output_path.write_text("\n\n".join(filter(None, blocks)) + "\n")
