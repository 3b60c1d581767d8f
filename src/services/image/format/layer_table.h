// The table of contents of one layer.
#pragma once

#include <span>

#include "services/image/format/table_file.h"

namespace rackpool::image {

// A view of a layer table, whose bytes must outlive it.
struct LayerTable {
  // Checks every reference inside `table`.
  [[nodiscard]] static Result<LayerTable> parse(Bytes table);

  LayerSummary summary;
  std::span<const EntryRecord> entries;
  SharedSections shared;
  std::span<const ExtentRecord> extents;
  // In increasing order of both offsets.
  std::span<const CheckpointRecord> checkpoints;
  // As many as `checkpoints` for a gzip layer, and otherwise none.
  std::span<const Window> windows;
};

}  // namespace rackpool::image
