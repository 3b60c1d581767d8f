// Building the tree table of each layer of a chain.
#pragma once

#include "services/image/erofs/erofs_writer.h"

namespace rackpool::image {

// The layer tables and `limits` must outlive it. Only `write_table` is thread-safe.
class TreeBuilder {
 public:
  // Receives an estimate of the memory that the builder needs, with the writing of its tables.
  using MemoryCheck = std::function<Status(std::uint64_t memory_bytes)>;

  // `check_memory` is called at short intervals during `add_layer`, which its error ends. Optional.
  explicit TreeBuilder(const ImageLimits& limits, MemoryCheck check_memory = {})
      : limits_(limits),
        check_memory_(std::move(check_memory)),
        stack_(limits, [this] { return report_memory(); }) {}
  TreeBuilder(const TreeBuilder&) = delete;

  // Whether the layer's table also holds all layers below it. The estimate of the memory assumes
  // that no other table is written at the same time as such a table.
  [[nodiscard]] static bool is_merged_layer(std::size_t layer_index);

  // Applies `layer` on top.
  [[nodiscard]] Status add_layer(const LayerTable& layer);
  // Writes the tree table of an added layer to the empty file `descriptor`. The bytes depend only
  // on the uncompressed streams of that layer and of those below it.
  [[nodiscard]] Status write_table(std::size_t layer_index, int descriptor) const;

 private:
  [[nodiscard]] Status report_memory() const;

  const ImageLimits& limits_;
  const MemoryCheck check_memory_;
  LayerStack stack_;
  std::vector<LayerTable> layers_;
  // The chain-wide index of each layer's first page, and then the page count.
  std::vector<std::uint64_t> page_offsets_{0};
  // Of the layers, and of their copies in merged layers.
  std::uint64_t table_bytes_ = 0;
};

}  // namespace rackpool::image
