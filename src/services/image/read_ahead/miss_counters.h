// Totals of the reads for which programs have waited on a network.
#pragma once

#include <cstdint>

namespace rackpool::image {

struct MissCounters {
  // Those that took no round trip, took one, or were left to a lookup.
  std::uint64_t buffered_count = 0;
  std::uint64_t located_count = 0;
  std::uint64_t unanswered_count = 0;
  std::uint64_t predicted_bytes = 0;
};

}  // namespace rackpool::image
