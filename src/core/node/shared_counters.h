#pragma once

#include <atomic>
#include <cstdint>
#include "core/base/duration_histogram.h"

namespace rackpool {

// NodeCounters, shared by a node's incarnations.
struct SharedCounters {
  std::atomic<std::uint64_t> fence_count{0};
  std::atomic<std::uint64_t> freed_block_count{0};
  std::atomic<std::uint64_t> refused_count{0};
  std::atomic<std::uint64_t> page_hit_count{0};
  std::atomic<std::uint64_t> page_miss_count{0};
  std::atomic<std::uint64_t> evicted_bytes{0};
  std::atomic<std::uint64_t> evacuated_bytes{0};
  std::atomic<std::uint64_t> damage_count{0};
  DurationHistogram lookup_durations;
};

}  // namespace rackpool
