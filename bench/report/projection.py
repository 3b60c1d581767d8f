"""Projects a rack of 32 nodes x 128 cores and 4 TB from the counted fabric operations."""

from report.results import Json, format_table

NODES_PER_RACK = 32
CORES_PER_RACK = 4096
ROUND_TRIP_SECONDS = 750e-9
# An x8 link at 32 GT/s, in one direction and before protocol overhead.
LINK_BYTES_PER_S = 32e9
LOOKUPS_PER_S = 20e6
UPDATES_PER_S = 2e6
STARTS_PER_S = 11.1
START_BYTES = 384e6


def list_index_rows(index_result: Json) -> list[list[str]]:
    rows = []
    operations = index_result["fabric_operations"]
    for name, rate in [("lookup", LOOKUPS_PER_S), ("publish", UPDATES_PER_S)]:
        counts = operations[name]
        seconds = counts["round_trips"] * ROUND_TRIP_SECONDS
        rows.append([
            f"One {name}",
            f"{counts['round_trips']:.2f} round trips, {counts['atomics']:.2f} atomics",
            f"{seconds * 1e6:.1f} µs. {rate / 1e6:.0f}M/s occupy {rate * seconds:.0f} cores and "
            f"issue {rate * counts['atomics'] / 1e6:.1f}M atomics/s; all cores could issue "
            f"{CORES_PER_RACK / seconds / 1e6:,.0f}M/s"])
    return rows


def list_start_rows(page_cache_result: Json) -> list[list[str]]:
    round_trip_count = page_cache_result["round_trips_per_read_byte"] * START_BYTES
    seconds = round_trip_count * ROUND_TRIP_SECONDS + START_BYTES / LINK_BYTES_PER_S
    link_share = STARTS_PER_S * START_BYTES / NODES_PER_RACK / LINK_BYTES_PER_S
    return [["A warm start of 384 MB", f"{round_trip_count:,.0f} round trips",
             f"{seconds * 1e3:.0f} ms on the fabric, before checksums. 11.1 starts/s use "
             f"{link_share:.1%} of each link"]]


def format_projection(index_result: Json, page_cache_result: Json) -> str:
    rows = []
    if "fabric_operations" in index_result:
        rows += list_index_rows(index_result)
    if "round_trips_per_read_byte" in page_cache_result:
        rows += list_start_rows(page_cache_result)
    return (
        "**This is a projection, not a measurement.** It multiplies the fabric operations that the "
        "benchmarks count by assumed hardware: 32 nodes of 128 cores, 4 TB, a billion keys, 750 ns "
        "for each round trip or batch of independent loads, and a link of 32 GB/s for each node. "
        "It leaves out processor time and queueing in the switch and the memory device.\n\n"
        + format_table(["Operation", "Counted here", "Projected"], rows))
