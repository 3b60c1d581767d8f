#pragma once

#include <cstddef>

namespace rackpool {

// Switches for tests and for the comparisons in bench/. Users get the defaults.
struct Tuning {
  // Off: every read invalidates its object. See journal/decisions/bounded-incoherence.md.
  bool uses_stamps = true;
  // Off: an unconditional publish that loses a race retries. See journal/decisions/hot-keys.md.
  bool supersedes_writes = true;

  // How a PageSource is cut into pages, and how many of them one load fetches, at most 16. Every
  // node of a rack needs the same values. See journal/decisions/page-size-and-read-ahead.md.
  std::size_t page_bytes = std::size_t{128} << 10;
  std::size_t extent_page_count = 8;
  // How many loads a PageReader has in flight besides its caller's.
  std::size_t read_ahead_extent_count = 11;
  // A PageReader speculates on at most this fraction of the sequential run so far.
  std::size_t read_ahead_divisor = 16;
};

}  // namespace rackpool
