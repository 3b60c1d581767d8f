// Finding or building the tree tables of a chain, each of which is built once in the rack.
#pragma once

#include "services/image/catalog/context.h"
#include "services/image/format/file_tree.h"

namespace rackpool::image {

[[nodiscard]] std::string make_tree_table_name(const ImageLayer& layer);
[[nodiscard]] std::string make_descriptor_table_name(const ImageLayer& top_layer);

// Returns the tree of `layers`, a prefix of `record.layers` whose diffIDs have been verified. Each
// table comes from disk, from the pool, or from the layer tables.
[[nodiscard]] Result<FileTree> open_tree(Context& context, const ImageRecord& record,
                                         std::span<const ImageLayer> layers,
                                         const std::stop_token& stop_token);
// As open_tree, but its work is independent of the number of files: the layers have no tables. Only
// if neither the disk nor the pool has their descriptors does it open the tables, and publish
// those.
[[nodiscard]] Result<FileTree> open_tree_descriptors(Context& context, const ImageRecord& record,
                                                     std::span<const ImageLayer> layers,
                                                     const std::stop_token& stop_token);

// Whether an error of `open_tree` is no outage, so that reads gain nothing by waiting for a retry.
[[nodiscard]] inline bool is_refusal(const Error& error) {
  return error.code == ErrorCode::access_denied || error.code == ErrorCode::not_found ||
         error.code == ErrorCode::corrupt;
}

}  // namespace rackpool::image
