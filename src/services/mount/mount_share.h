// Each tenant's share of fs.mount-max: half of what the other tenants leave.
//
// A tree, a distinct layer and an id-mapped layer each count as one mount. That is how many they
// need in the layer namespace, and at most in the host's.
#pragma once

#include "services/mount/tree_table.h"

namespace rackpool::mount {

// Not thread-safe. `trees` must outlive it.
class MountShares {
 public:
  explicit MountShares(const TreeTable& trees) : trees_(trees) {}

  // These two fail with `full` if the tenant would exceed its share.
  [[nodiscard]] Status check_new_tree(const std::string& tenant,
                                      const image::FileTree& files) const;
  // Replaces the count of the id-mapped mounts of `owner_id`.
  [[nodiscard]] Status add_mapped_layers(std::uint64_t owner_id, const std::string& tenant,
                                         std::size_t mount_count);
  void remove_mapped_layers(std::uint64_t owner_id) { mapped_layers_.erase(owner_id); }

 private:
  struct MappedLayers {
    std::string tenant;
    std::size_t mount_count = 0;
  };

  [[nodiscard]] Status check_share(const std::string& tenant, std::size_t added_mount_count,
                                   std::set<std::string> added_identities) const;

  const TreeTable& trees_;
  // By owner id. An expired mount counts too, because its owner can request it again.
  std::map<std::uint64_t, MappedLayers> mapped_layers_;
};

}  // namespace rackpool::mount
