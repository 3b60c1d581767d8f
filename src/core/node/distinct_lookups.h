// Removes the repeated lookups of a batch, whose bytes would cross a network once for each. With
// Zipf 0.99 over 4M keys, those are 30% of 1,024 lookups and 43% of 8,192.
#pragma once

#include <vector>

#include "rackpool/session.h"

namespace rackpool {

// One thread uses it at a time. It allocates, so no read section may be open.
class DistinctLookups {
 public:
  // Returns a copy of the first of `lookups` with each key, offset and output size, or `lookups`
  // itself if too few are repeated to pay for the copies.
  [[nodiscard]] std::span<Lookup> select_lookups(std::span<Lookup> lookups);
  // Completes the same `lookups` from those that were selected, whose call has returned `status`.
  void copy_results(std::span<Lookup> lookups, const Status& status) const;

 private:
  // A hash table of indexes in `first_lookups_`, plus one.
  std::vector<std::uint32_t> table_;
  std::vector<const Lookup*> first_lookups_;
  // For each lookup, the index of its equal in `first_lookups_`.
  std::vector<std::uint32_t> indexes_;
  // The copies of `first_lookups_`, or empty.
  std::vector<Lookup> copies_;
};

}  // namespace rackpool
