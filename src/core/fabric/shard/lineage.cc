#include "core/fabric/shard/lineage.h"

#include <algorithm>

namespace rackpool {

MapPosition::MapPosition(std::uint64_t pool_id, std::uint64_t version, const Lineage& lineage)
    : version_(version), branches_(lineage.branches) {
  if (branches_.empty()) branches_.push_back({pool_id, 0});
}

bool MapPosition::descends_from(const MapPosition& ancestor) const {
  const auto branch = std::ranges::find(branches_, ancestor.branches_.back());
  if (branch == branches_.end()) return false;
  const auto next_branch = std::next(branch);
  return next_branch == branches_.end() ? ancestor.version_ <= version_
                                        : ancestor.version_ < next_branch->first_version;
}

bool MapPosition::has_common_branch(const MapPosition& other) const {
  return std::ranges::find_first_of(branches_, other.branches_) != branches_.end();
}

}  // namespace rackpool
