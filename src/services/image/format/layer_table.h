// The table of contents of one layer.
#pragma once

#include <span>

#include "services/image/format/table_file.h"

namespace rackpool::image {

// A view of a layer table, whose bytes must outlive it.
struct LayerTable {
  // Checks every reference inside `table`.
  [[nodiscard]] static Result<LayerTable> parse(Bytes table);

  // Returns the bytes that count towards ImageLimits::max_table_bytes.
  [[nodiscard]] std::uint64_t get_content_bytes() const {
    return entries.size_bytes() + shared.xattrs.size_bytes() + shared.strings.size() +
           shared.pages.size_bytes() + extents.size_bytes();
  }

  LayerSummary summary;
  std::span<const EntryRecord> entries;
  SharedSections shared;
  std::span<const ExtentRecord> extents;
  // In increasing order of both offsets.
  std::span<const CheckpointRecord> checkpoints;
  // As many as `checkpoints` for a gzip layer, and otherwise none. The table of a start index has
  // none either, because they are in a blob of their own.
  std::span<const Window> windows;
};

}  // namespace rackpool::image
