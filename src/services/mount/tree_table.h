// A server's trees: their states, their records, and the numbers under which their layers are
// served. It mounts and unmounts nothing.
#pragma once

#include "services/mount/layers/mount_layout.h"
#include "services/mount/layers/served_layers.h"
#include "services/mount/tree_record.h"

namespace rackpool::mount {

//   restoring -> attached <-> detached_root
//
// A tree is erased in any state, once it has no lease, no container and no volume.
enum class TreeState {
  // The tree has a record, but its chain is not open. The kernel may still have mounts of the
  // recorded layers, whose reads wait.
  restoring,
  // The chain is open and its layers are served.
  attached,
  // As `attached`, but the path of `rackpool mount` could not be copied to the host yet.
  detached_root,
};

struct TreeEntry {
  // Returns the names of the layers in the layers directory, top layer first.
  [[nodiscard]] std::vector<std::string> list_layer_names() const;
  // Returns those, and then the name of the marker.
  [[nodiscard]] std::vector<std::string> list_lower_names() const;

  TreeRecord record;
  TreeLayout layout;
  TreeState state = TreeState::restoring;
  // Null exactly while the tree is restoring.
  std::shared_ptr<const Tree> tree;
  // Whether an earlier server recorded the tree, and whether MountServer::release has named it.
  bool is_inherited = false;
  bool is_released = false;
  // Whether `lock_tree` held the tree at the latest check.
  bool has_container = false;
  // For each layer, whether this tree was its first user. The first container takes it.
  std::optional<std::vector<bool>> was_layer_cold;
  // Of the latest MountServer::begin_start.
  TimePoint start_time;
  // When the tree was last attached, or seen with a container, a snapshot or a `mount` path.
  TimePoint use_time;
};

// Not thread-safe. A reference to an entry is valid until the entry is erased.
class TreeTable {
 public:
  // `directory` is MountOptions::directory.
  TreeTable(std::filesystem::path directory, image::LeaseTable& leases, ServedLayers& layers)
      : directory_(std::move(directory)), leases_(leases), layers_(layers) {}

  // Adds each recorded tree, as restoring.
  void load_trees();
  // Returns a number above the sequence number of every tree and layer that `load_trees` found.
  [[nodiscard]] std::uint64_t get_end_number() const { return end_number_; }

  [[nodiscard]] std::map<TreeId, TreeEntry>& get_entries() { return entries_; }
  [[nodiscard]] const std::map<TreeId, TreeEntry>& get_entries() const { return entries_; }
  // These two return null if there is no such tree.
  [[nodiscard]] TreeEntry* find_tree(const TreeId& id);
  [[nodiscard]] TreeEntry* find_latest_tree(const TreeKey& key);
  [[nodiscard]] std::vector<TreeId> list_trees(const TreeKey& key) const;

  // Adds a restoring tree without layers. `number_layers` writes its record.
  TreeEntry& add_tree(const TreeId& id);
  // Whether the layers of `files` can be served under the numbers that a restoring tree has.
  [[nodiscard]] bool has_recorded_layers(const TreeEntry& entry,
                                         const image::FileTree& files) const;
  // Records numbers for the layers of a restoring tree that has none. A layer that is served
  // already keeps its number.
  [[nodiscard]] Status number_layers(TreeEntry& entry, const image::FileTree& files,
                                     const std::function<std::uint64_t()>& allocate_number);
  // Attaches a restoring tree. Requires `has_recorded_layers`.
  void serve_tree(TreeEntry& entry, image::Chain chain);
  // Makes the tree restoring, without layers, and fails their pending reads. Returns the paths to
  // unmount, relative to the directory: the tree's own, and those of layers that no other tree has.
  [[nodiscard]] std::vector<std::string> release_layers(TreeEntry& entry);
  // Erases the tree and its record. Returns the result of `release_layers`.
  [[nodiscard]] Result<std::vector<std::string>> erase_tree(TreeEntry& entry);

 private:
  const std::filesystem::path directory_;
  image::LeaseTable& leases_;
  ServedLayers& layers_;
  std::map<TreeId, TreeEntry> entries_;
  std::uint64_t end_number_ = 0;
};

}  // namespace rackpool::mount
