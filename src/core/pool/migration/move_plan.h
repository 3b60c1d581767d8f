// Where each object of a released pool goes, and in which order. The plan is a function of its
// arguments, so a migration that resumes computes the same one.
//
// Both pools lie in the same bytes. A step moves the objects of one released segment, and the steps
// take those segments in descending order. New segments are filled in descending order too, and a
// step opens at most one. So step `k` writes only to the last `k` + 1 new segments. It overwrites
// no source of this or a later step, provided that the first source ends before the last new
// segment. The released segments that do not are copied to the journal, and move last.
#pragma once

#include <optional>

#include "core/heap/block.h"
#include "core/layout/layout.h"
#include "core/pool/migration/released_contents.h"

namespace rackpool::migration {

struct MoveStep {
  std::uint64_t source_segment;
  // The journal has the sources of these steps, in their order.
  bool is_in_journal;
  // The range of the entries that it moves.
  std::size_t begin;
  std::size_t end;
};

// Values are packed, which frees all of their garbage. A segment of pages moves as a whole, so that
// they keep their alignment. It is dropped if the values and the reserve need its space.
struct MovePlan {
  // `free_segment_count` segments of `layout` must stay free.
  MovePlan(const ReleasedLayout& released, std::span<const IndexEntry> entries,
           const Layout& layout, std::uint64_t free_segment_count);

  // By how many segments `layout` is too small for the values. The rest is valid only if it is 0.
  std::uint64_t missing_segment_count = 0;
  std::vector<MoveStep> steps;
  // By entry. Zero if the entry has no object or its page is dropped.
  std::vector<PoolOffset> destinations;
  // By new segment id. Nullopt for a free segment.
  std::vector<std::optional<ObjectKind>> segment_kinds;
};

}  // namespace rackpool::migration
