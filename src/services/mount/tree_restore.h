// Reopening the trees that an earlier server attached.
#pragma once

#include "services/mount/layers/served_layers.h"

namespace rackpool::mount {

struct RestoredTrees {
  // Their layers have the numbers by which the kernel's requests name them.
  std::vector<Tree> numbered_trees;
  // Their records do not list the layers that their chains have now, so they need new numbers.
  std::vector<Tree> unnumbered_trees;
  // Above the sequence number of every recorded tree and layer.
  std::uint64_t end_number = 0;
};

// Removes each record that is damaged, has no image, or does not match its manifest. After any
// other error, the record stays for the next server.
[[nodiscard]] RestoredTrees restore_trees(image::Store& store,
                                          const std::filesystem::directory_iterator& records);

}  // namespace rackpool::mount
