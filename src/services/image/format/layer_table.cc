#include "services/image/format/layer_table.h"

#include <algorithm>

#include "core/base/errors.h"
#include "services/image/format/limits.h"

namespace rackpool::image {
namespace {

bool are_extents_valid(const LayerTable& table) {
  std::uint64_t previous_end = 0;
  for (const ExtentRecord& extent : table.extents) {
    if (extent.page_index >= table.shared.pages.size() || extent.length == 0 ||
        !is_range_inside(extent.page_offset, extent.length,
                         table.shared.pages[extent.page_index].size) ||
        extent.stream_offset < previous_end ||
        !is_range_inside(extent.stream_offset, extent.length, table.summary.stream_bytes)) {
      return false;
    }
    previous_end = extent.stream_offset + extent.length;
  }
  return true;
}

bool are_checkpoints_valid(const LayerTable& table) {
  CheckpointRecord previous;
  for (const CheckpointRecord& checkpoint : table.checkpoints) {
    if (checkpoint.blob_bit_offset <= previous.blob_bit_offset ||
        checkpoint.stream_offset <= previous.stream_offset ||
        checkpoint.blob_bit_offset / 8 >= table.summary.blob_bytes) {
      return false;
    }
    previous = checkpoint;
  }
  return table.windows.empty() || (table.summary.compression == Compression::gzip &&
                                   table.windows.size() == table.checkpoints.size());
}

}  // namespace

Result<LayerTable> LayerTable::parse(Bytes table) {
  RACKPOOL_ASSIGN(sections, TableSections::parse(table));
  LayerTable result;
  std::span<const LayerSummary> summaries;
  sections.get_records(table, LayerSection::windows, result.windows);
  sections.get_records(table, LayerSection::checkpoints, result.checkpoints);
  sections.get_records(table, LayerSection::summary, summaries);
  sections.get_records(table, LayerSection::entries, result.entries);
  sections.get_records(table, LayerSection::xattrs, result.shared.xattrs);
  sections.get_records(table, LayerSection::strings, result.shared.strings);
  sections.get_records(table, LayerSection::pages, result.shared.pages);
  sections.get_records(table, LayerSection::extents, result.extents);
  if (summaries.size() == 1) result.summary = summaries[0];

  const auto is_entry_valid = [&](const EntryRecord& entry) {
    return entry.path.length <= kMaxPathBytes && result.shared.is_string_valid(entry.path) &&
           result.shared.is_inode_valid(entry.inode);
  };
  if (summaries.size() != 1 || result.summary.compression > Compression::zstd ||
      !result.shared.are_records_valid() || !std::ranges::all_of(result.entries, is_entry_valid) ||
      !are_extents_valid(result) || !are_checkpoints_valid(result)) {
    return make_error(ErrorCode::corrupt, "a layer table has an invalid record");
  }
  return result;
}

}  // namespace rackpool::image
