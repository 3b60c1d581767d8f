// The record of an attached tree on the node's disk, from which the next server restores it.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/file_descriptor.h"
#include "services/mount/layers/mount_layout.h"
#include "services/registry/digest.h"

namespace rackpool::mount {

struct TreeKey {
  std::string tenant;
  // Computed from the manifest that the registry has given to the tenant.
  registry::Digest chain_id;
  // Only MountServer sets it: the number of a retired tree of the chain. It is not stored.
  std::uint64_t retired_tree_number = 0;

  friend auto operator<=>(const TreeKey&, const TreeKey&) = default;
};

// One mounted layer of a tree.
struct LayerEntry {
  std::uint64_t number = 0;
  // LayerTree::get_identity in hexadecimal.
  std::string identity;
};

// A directory with the files "key" and "layers", with an empty file "snapshotter" while a
// snapshot uses the tree, and with an empty file "current" unless the tree is retired. Releases up
// to 0.2.0 did not write that.
class TreeRecord {
 public:
  explicit TreeRecord(std::filesystem::path path);

  [[nodiscard]] Status write_key(const TreeKey& key) const;
  // Makes the key, and so the tree's paths, survive a power loss. A restore can do without the
  // list of layers. Thread-safe.
  [[nodiscard]] Status sync_key(const TreeKey& key) const;
  // Fails if the record is incomplete.
  [[nodiscard]] Result<TreeKey> read_key() const;

  // The top layer is first.
  [[nodiscard]] Status write_layers(std::span<const LayerEntry> layers) const;
  [[nodiscard]] Result<std::vector<LayerEntry>> read_layers() const;

  [[nodiscard]] Status set_has_snapshot(bool has_snapshot);
  [[nodiscard]] bool has_snapshot() const { return has_snapshot_; }
  [[nodiscard]] Status set_is_current(bool is_current) const;
  [[nodiscard]] bool is_current() const;
  // Returns nullopt while `lock_tree` holds the tree, and otherwise a lock that makes it wait.
  [[nodiscard]] std::optional<FileDescriptor> try_exclude_containers() const;

  void remove() const;

 private:
  std::filesystem::path path_;
  bool has_snapshot_;
};

}  // namespace rackpool::mount
