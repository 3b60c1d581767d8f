// The record of a tree, from which the next server restores it. It is a lease of Owner::tree.
#pragma once

#include <string>
#include <vector>

#include "services/image/catalog/lease_table.h"

namespace rackpool::mount {

struct TreeKey {
  std::string tenant;
  // Computed from the manifest that the registry has given to the tenant.
  registry::Digest chain_id;

  [[nodiscard]] image::LeaseKey make_lease_key(image::Owner holder) const {
    return {.tenant = tenant, .chain_id = chain_id, .holder = holder};
  }

  friend auto operator<=>(const TreeKey&, const TreeKey&) = default;
};

// A chain has one tree, unless a migration has found several paths of it.
struct TreeId {
  TreeKey key;
  // Names the tree's paths.
  std::uint64_t number = 0;

  friend auto operator<=>(const TreeId&, const TreeId&) = default;
};

// One mounted layer of a tree.
struct LayerEntry {
  std::uint64_t number = 0;
  // LayerTree::get_identity in hexadecimal.
  std::string identity;
};

struct TreeRecord {
  [[nodiscard]] static TreeRecord decode_lease(const image::ImageLease& lease);
  [[nodiscard]] image::ImageLease encode_lease() const;

  TreeId id;
  // The top layer is first. Empty if the layers have no numbers yet.
  std::vector<LayerEntry> layers;
};

}  // namespace rackpool::mount
