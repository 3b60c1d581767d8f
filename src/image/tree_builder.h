// Merging a chain of layers into a tree table.
#pragma once

#include <span>

#include "image/layer_table.h"
#include "image/limits.h"

namespace rackpool::image {

// Writes the tree of `layers`, bottom layer first, to the empty file `descriptor`. The bytes depend
// only on the layers' uncompressed streams.
[[nodiscard]] Status build_tree(std::span<const LayerTable> layers, const ImageLimits& limits,
                                int descriptor);

}  // namespace rackpool::image
