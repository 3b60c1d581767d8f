// Building the tree table of each layer of a chain.
#pragma once

#include "services/image/erofs/erofs_writer.h"

namespace rackpool::image {

// The layer tables and `limits` must outlive it. Only the const method is thread-safe.
class TreeBuilder {
 public:
  explicit TreeBuilder(const ImageLimits& limits) : limits_(limits), stack_(limits) {}

  // Applies `layer` on top.
  [[nodiscard]] Status add_layer(const LayerTable& layer);
  // Writes the tree table of an added layer to the empty file `descriptor`. The bytes depend only
  // on the uncompressed streams of that layer and of those below it.
  [[nodiscard]] Status write_table(std::size_t layer_index, int descriptor) const;

 private:
  const ImageLimits& limits_;
  LayerStack stack_;
  std::vector<LayerTable> layers_;
  // The chain-wide index of each layer's first page, and then the page count.
  std::vector<std::uint64_t> page_offsets_{0};
};

}  // namespace rackpool::image
