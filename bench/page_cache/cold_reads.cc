// Cold reads from the modelled registry under each read-ahead setting.

#include <future>

#include "benchmark.h"

namespace rackpool::bench {
namespace {

struct Variant {
  const char* name;
  Tuning tuning;
};

// Sequential runs with gaps between them, read in parts of 128 KiB.
struct Pattern {
  std::uint64_t run_bytes;
  bool is_announced;
};

constexpr std::array kVariants{
    Variant{"No read-ahead", {.read_ahead_extent_count = 0}},
    Variant{"4 loads, 1/16 of the run", {.read_ahead_extent_count = 3}},
    Variant{"12 loads, 1/8 of the run", {.read_ahead_divisor = 8}},
    Variant{"12 loads, 1/16 of the run (default)", {}},
    Variant{"12 loads, the whole run", {.read_ahead_divisor = 1}},
    Variant{"24 loads, 1/16 of the run", {.read_ahead_extent_count = 23}},
    Variant{"12 loads of 256 KiB, 1/16 of the run", {.extent_page_count = 2}},
    Variant{"12 loads of 2 MiB, 1/16 of the run", {.extent_page_count = 16}},
};

Json measure_variant(const Variant& variant, std::uint64_t total_bytes) {
  SingleNodeRack rack({.pool_bytes = 6 * total_bytes}, variant.tuning);
  Json row = Json::array({variant.name});
  std::uint64_t seed = 0;
  for (const Pattern& pattern : {Pattern{total_bytes, true}, Pattern{total_bytes, false},
                                 Pattern{std::min(total_bytes, 17 * kMebibyte), false}}) {
    const std::uint64_t initial_bytes = rack.get_loaded_bytes();
    std::optional<PageReader> reader = rack.open_layer(++seed, /*is_modelled=*/true);
    const std::uint64_t run_count = total_bytes / pattern.run_bytes;
    const TimePoint begin_time = Clock::now();
    for (std::uint64_t run = 0; run < run_count; ++run) {
      if (pattern.is_announced) reader->announce_range(run << 30, pattern.run_bytes);
      rack.read_range(*reader, seed, run << 30, pattern.run_bytes);
    }
    const double read_bytes = run_count * pattern.run_bytes;
    row.push_back(read_bytes / 1e6 / replay::to_seconds(Clock::now() - begin_time));
    reader.reset();
    row.push_back((rack.get_loaded_bytes() - initial_bytes) / read_bytes);
  }
  return row;
}

}  // namespace

void measure_cold_reads(Json& result, std::uint64_t scale) {
  // The variants mostly sleep, and each has a registry of its own.
  std::vector<std::future<Json>> futures;
  futures.reserve(kVariants.size());
  for (const Variant& variant : kVariants) {
    futures.push_back(
        std::async(std::launch::async, measure_variant, variant, 192 * kMebibyte / scale));
  }
  Json rows;
  for (std::future<Json>& future : futures) rows.push_back(future.get());
  add_table(result, "Cold reads by read-ahead setting",
            "192 MiB from a registry of 1,250 MB/s and 5 ms: as one announced range, as one run of "
            "128 KiB reads, and as such runs of 17 MiB. A load is 1 MiB unless stated.",
            {"Setting", "Announced (MB/s)", "Fetch ratio", "One run (MB/s)", "Fetch ratio",
             "17 MiB runs (MB/s)", "Fetch ratio"},
            rows);
}

}  // namespace rackpool::bench
