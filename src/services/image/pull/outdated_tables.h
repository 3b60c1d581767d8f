// The tables that version 0.1.0 has left on a node's disk. They have some wrong ACLs and
// capabilities, so no pull uses them. They serve only the containers that already run on them, and
// the stored mounts and snapshots of an image that cannot be loaded again.
#pragma once

#include "services/image/catalog/context.h"

namespace rackpool::image {

[[nodiscard]] std::vector<std::string> list_outdated_table_names(
    std::span<const ImageLayer> layers);

// The result keeps the tables on disk. Fails with `not_found` if one is absent.
[[nodiscard]] Result<std::shared_ptr<const FileTree>> open_outdated_tree(
    Context& context, std::span<const ImageLayer> layers);

}  // namespace rackpool::image
