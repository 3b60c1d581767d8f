// Finding or building the tree of a chain, which is merged once in the rack.
#pragma once

#include "image/context.h"
#include "image/file_tree.h"

namespace rackpool::image {

// A tree and the mapping that it points into.
struct OpenTree {
  MappedTable file;
  FileTree tree;
};

// Names the table of the chain whose top layer is `layer`.
[[nodiscard]] std::string make_tree_table_name(const ImageLayer& layer);

// Returns the tree of `layers`, a prefix of `record.layers` whose diffIDs have been verified, from
// disk, from the pool or by merging the layers.
[[nodiscard]] Result<OpenTree> open_tree(Context& context, const ImageRecord& record,
                                         std::span<const ImageLayer> layers,
                                         const std::stop_token& stop_token);

}  // namespace rackpool::image
