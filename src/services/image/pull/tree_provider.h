// Finding or building the tree tables of a chain, each of which is built once in the rack.
#pragma once

#include "services/image/catalog/context.h"
#include "services/image/format/file_tree.h"

namespace rackpool::image {

[[nodiscard]] std::string make_tree_table_name(const ImageLayer& layer);

// Returns the tree of `layers`, a prefix of `record.layers` whose diffIDs have been verified. Each
// table comes from disk, from the pool, or from the layer tables.
[[nodiscard]] Result<FileTree> open_tree(Context& context, const ImageRecord& record,
                                         std::span<const ImageLayer> layers,
                                         const std::stop_token& stop_token);

}  // namespace rackpool::image
