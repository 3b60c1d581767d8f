#pragma once

#include <cstddef>

namespace rackpool {

// Switches for tests and for the comparisons in bench/. Users get the defaults.
struct Tuning {
  // Off: every read invalidates its object. See journal/bounded-incoherence.md.
  bool uses_stamps = true;
  // Off: an unconditional publish that loses a race retries. See journal/hot-keys.md.
  bool absorbs_writes = true;
  // The page size of page_cache::read.
  std::size_t page_bytes = std::size_t{256} << 10;
};

}  // namespace rackpool
