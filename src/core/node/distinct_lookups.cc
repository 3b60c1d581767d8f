#include "core/node/distinct_lookups.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "core/base/hash.h"

namespace rackpool {
namespace {

// Keys that collide by design then cost linear time, and are only looked up repeatedly.
constexpr int kMaxProbeCount = 8;
// The copies pay once one lookup in this many is repeated.
constexpr std::size_t kMaxLookupsPerRepetition = 16;

bool is_same_lookup(const Lookup& left, const Lookup& right) {
  return left.key.name == right.key.name && left.key.tenant == right.key.tenant &&
         left.offset == right.offset && left.output.size() == right.output.size();
}

}  // namespace

std::span<Lookup> DistinctLookups::select_lookups(std::span<Lookup> lookups) {
  copies_.clear();
  if (lookups.size() >= UINT32_MAX) return lookups;
  table_.assign(std::bit_ceil(2 * lookups.size()), 0);
  first_lookups_.clear();
  indexes_.clear();
  for (const Lookup& lookup : lookups) {
    const std::uint64_t hash =
        hash_text(lookup.key.name, hash_text(lookup.key.tenant, lookup.offset));
    std::size_t index = first_lookups_.size();
    for (int probe = 0; probe < kMaxProbeCount; ++probe) {
      std::uint32_t& entry = table_[(hash + probe) & (table_.size() - 1)];
      if (entry == 0) {
        entry = static_cast<std::uint32_t>(index + 1);
        break;
      }
      if (!is_same_lookup(*first_lookups_[entry - 1], lookup)) continue;
      index = entry - 1;
      break;
    }
    if (index == first_lookups_.size()) first_lookups_.push_back(&lookup);
    indexes_.push_back(static_cast<std::uint32_t>(index));
  }
  if ((lookups.size() - first_lookups_.size()) * kMaxLookupsPerRepetition < lookups.size())
    return lookups;
  for (const Lookup* const lookup : first_lookups_)
    copies_.push_back({lookup->key, lookup->output, lookup->offset});
  return copies_;
}

void DistinctLookups::copy_results(std::span<Lookup> lookups, const Status& status) const {
  if (copies_.empty()) return;
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    Lookup& lookup = lookups[index];
    const Lookup& source = copies_[indexes_[index]];
    lookup.result = source.result;
    if (!status) {
      std::ranges::fill(lookup.output, std::byte{0});
    } else if (source.result && source.offset < source.result->size &&
               source.output.data() != lookup.output.data() && !lookup.output.empty()) {
      std::memmove(lookup.output.data(), source.output.data(),
                   std::min(source.output.size(), source.result->size - source.offset));
    }
  }
}

}  // namespace rackpool
