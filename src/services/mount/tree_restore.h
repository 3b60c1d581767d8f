// Reopening the trees that an earlier server attached.
#pragma once

#include "services/mount/layers/served_layers.h"
#include "services/mount/tree_record.h"

namespace rackpool::mount {

struct RestoredTrees {
  // Their layers have the numbers by which the kernel's requests name them.
  std::vector<Tree> numbered_trees;
  // Their records do not list the layers that their chains have now, so they need new numbers.
  std::vector<Tree> unnumbered_trees;
  // The numbers of the trees whose chains could not be opened yet.
  std::map<TreeKey, std::uint64_t> pending_numbers;
  // The layers of those pending trees whose mounts the kernel still has, by tree number.
  std::map<std::uint64_t, std::vector<LayerEntry>> kept_layers;
  // Above the sequence number of every recorded tree and layer.
  std::uint64_t end_number = 0;
};

// Removes each record that is damaged or has no image. After any other error, the record stays.
// It waits only briefly for tables that must be rebuilt, except for a tree of an earlier release.
[[nodiscard]] RestoredTrees restore_trees(image::Store& store,
                                          const std::filesystem::directory_iterator& records);

}  // namespace rackpool::mount
