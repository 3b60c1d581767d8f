#include "services/mount/mount_share.h"

#include <fstream>

#include "core/base/errors.h"

namespace rackpool::mount {

Status MountShares::check_new_tree(const std::string& tenant, const image::FileTree& files) const {
  std::set<std::string> identities;
  for (const std::uint32_t index : files.list_mounted_layers())
    identities.insert(files.layers[index].get_identity().to_hex());
  return check_share(tenant, 1, std::move(identities));
}

Status MountShares::add_mapped_layers(std::uint64_t owner_id, const std::string& tenant,
                                      std::size_t mount_count) {
  if (!mapped_layers_.contains(owner_id)) RACKPOOL_TRY(check_share(tenant, mount_count, {}));
  mapped_layers_[owner_id] = {tenant, mount_count};
  return {};
}

Status MountShares::check_share(const std::string& tenant, std::size_t added_mount_count,
                                std::set<std::string> added_identities) const {
  std::size_t max_mount_count = 0;
  if (!(std::ifstream("/proc/sys/fs/mount-max") >> max_mount_count)) return {};
  std::size_t own_count = added_mount_count;
  std::size_t total_count = added_mount_count;
  for (const auto& [owner_id, mapped] : mapped_layers_) {
    total_count += mapped.mount_count;
    if (mapped.tenant == tenant) own_count += mapped.mount_count;
  }
  // Far below the limit, it is not worth finding the layers that trees share.
  std::size_t upper_bound = total_count + added_identities.size();
  for (const auto& [id, entry] : trees_.get_entries())
    upper_bound += entry.record.layers.size() + 1;
  if (upper_bound <= max_mount_count / 2) return {};

  std::set<std::string> all_identities = added_identities;
  std::set<std::string> own_identities = std::move(added_identities);
  for (const auto& [id, entry] : trees_.get_entries()) {
    ++total_count;
    if (id.key.tenant == tenant) ++own_count;
    for (const LayerEntry& layer : entry.record.layers) {
      all_identities.insert(layer.identity);
      if (id.key.tenant == tenant) own_identities.insert(layer.identity);
    }
  }
  own_count += own_identities.size();
  const std::size_t other_count = total_count + all_identities.size() - own_count;
  const std::size_t share = (max_mount_count - std::min(other_count, max_mount_count) + 1) / 2;
  if (own_count <= share) return {};
  return make_error(ErrorCode::full, concatenate("the tenant's images need ", own_count,
                                                 " mounts, but its share of fs.mount-max is ",
                                                 share, " while other tenants use ", other_count));
}

}  // namespace rackpool::mount
