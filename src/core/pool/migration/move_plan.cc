#include "core/pool/migration/move_plan.h"

#include <algorithm>

#include "core/fabric/pool_file/pool_file_layout.h"

namespace rackpool::migration {
namespace {

std::uint64_t get_block_bytes(const IndexEntry& entry) {
  return get_block_bytes(get_size_class(entry.object_bytes));
}

// Returns a step for each released segment with objects, in the order of their execution.
std::vector<MoveStep> list_steps(const ReleasedLayout& released,
                                 std::span<const IndexEntry> entries, const Layout& layout) {
  std::vector<MoveStep> steps;
  for (std::size_t end = entries.size(); end != 0 && entries[end - 1].has_object(); --end) {
    const std::uint64_t segment = released.get_segment_index(entries[end - 1].get_offset());
    if (steps.empty() || steps.back().source_segment != segment)
      steps.push_back({.source_segment = segment, .end = end});
    steps.back().begin = end - 1;
  }
  const std::uint64_t last_segment_position =
      PoolFileLayout(layout.geometry).get_position(layout.get_data_end()) - released.segment_bytes;
  const auto first_direct_step = std::ranges::find_if(steps, [&](const MoveStep& step) {
    return released.get_segment_position(step.source_segment + 1) <= last_segment_position;
  });
  for (auto step = steps.begin(); step != first_direct_step; ++step) step->is_in_journal = true;
  std::ranges::rotate(steps, first_direct_step);
  return steps;
}

std::uint64_t count_value_segments(std::span<const MoveStep> steps,
                                   std::span<const IndexEntry> entries,
                                   std::uint64_t segment_bytes) {
  std::uint64_t segment_count = 0;
  std::uint64_t free_bytes = 0;
  for (const MoveStep& step : steps) {
    for (const IndexEntry& entry : entries.subspan(step.begin, step.end - step.begin)) {
      if (entry.type != IndexEntry::value) break;
      if (get_block_bytes(entry) > free_bytes) {
        ++segment_count;
        free_bytes = segment_bytes;
      }
      free_bytes -= get_block_bytes(entry);
    }
  }
  return segment_count;
}

}  // namespace

MovePlan::MovePlan(const ReleasedLayout& released, std::span<const IndexEntry> entries,
                   const Layout& layout, std::uint64_t free_segment_count)
    : steps(list_steps(released, entries, layout)),
      destinations(entries.size()),
      segment_kinds(layout.geometry.segment_count) {
  const std::uint64_t segment_bytes = released.segment_bytes;
  const std::uint64_t required_count =
      count_value_segments(steps, entries, segment_bytes) + free_segment_count;
  if (required_count > segment_kinds.size()) {
    missing_segment_count = required_count - segment_kinds.size();
    return;
  }
  const auto is_page_step = [&](const MoveStep& step) {
    return entries[step.begin].type == IndexEntry::page;
  };
  std::uint64_t page_segment_count = 0;
  std::erase_if(steps, [&](const MoveStep& step) {
    return is_page_step(step) && required_count + ++page_segment_count > segment_kinds.size();
  });

  auto next_segment = static_cast<std::uint32_t>(segment_kinds.size());
  const auto open_segment = [&](ObjectKind kind) {
    segment_kinds[--next_segment] = kind;
    return layout.get_segment_offset(SegmentId{next_segment});
  };
  PoolOffset next_value{};
  PoolOffset values_end{};
  for (const MoveStep& step : steps) {
    const PoolOffset pages = is_page_step(step) ? open_segment(ObjectKind::page) : PoolOffset{};
    for (std::size_t index = step.begin; index < step.end; ++index) {
      const IndexEntry& entry = entries[index];
      if (entry.type == IndexEntry::page) {
        destinations[index] = pages + entry.get_offset() % segment_bytes;
        continue;
      }
      if (next_value + get_block_bytes(entry) > values_end) {
        next_value = open_segment(ObjectKind::value);
        values_end = next_value + segment_bytes;
      }
      destinations[index] = std::exchange(next_value, next_value + get_block_bytes(entry));
    }
  }
}

}  // namespace rackpool::migration
