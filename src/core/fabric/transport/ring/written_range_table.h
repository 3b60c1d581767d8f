// The unsealed lines that an executor has written, in memory that outlasts it. Its successor
// rebuilds its WrittenLines from them.
//
// Each word is zero or one PackedRange, so a failure tears no entry. A round's changes are stored
// after its lines and before its log. So the table lists every line of a logged round, and a listed
// line of a round that the successor repeats already has the contents of its request.
#pragma once

#include <functional>
#include <unordered_map>

#include "core/fabric/executor/written_lines.h"
#include "core/fabric/memory_model.h"

namespace rackpool::ring {

// One thread uses it.
class WrittenRangeTable {
 public:
  // `memory` consists of lines, which only executors write. Ranges that do not fit are omitted.
  WrittenRangeTable(MutableBytes memory, const Device& device);

  // Precedes the other calls. Keeps each stored range for which `should_keep` returns true.
  void load_ranges(const std::function<bool(PoolRange)>& should_keep);
  // `range` consists of lines in the segments.
  void add_range(PoolRange range);
  // Removes the ranges that the executed `permission_change` has made read-only.
  void remove_ranges(const WordOperation& permission_change);
  // Stores and fences the changes since the previous call.
  void store_changes();

 private:
  static constexpr std::size_t kHintCount = 1024;

  [[nodiscard]] std::uint32_t& get_hint(PoolOffset end) {
    return hints_[reduce_to_range(to_integer(end) * 0x9e3779b97f4a7c15, kHintCount)];
  }
  void add_segment_range(PoolRange range);
  void set_entry(std::uint32_t index, PackedRange range);

  MutableBytes memory_;
  const Device& device_;
  MemoryModel model_{device_.get_geometry()};
  // A private copy of a prefix of `memory_`. The other words are zero.
  std::vector<PackedRange> entries_;
  // The next four hold indices of `entries_`.
  std::vector<std::uint32_t> free_indices_;
  std::vector<std::uint32_t> changed_indices_;
  std::unordered_map<SegmentId, std::vector<std::uint32_t>> segment_indices_;
  // By a hash of an offset, the entry that may end there.
  std::vector<std::uint32_t> hints_ = std::vector<std::uint32_t>(kHintCount);
};

}  // namespace rackpool::ring
