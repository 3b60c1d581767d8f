// Chooses the sparse value segments to free under pressure, and where their objects go.
#pragma once

#include "recovery/object_mover.h"
#include "recovery/reclaimer.h"

namespace rackpool {

// Runs on the reclaimer's thread.
class Evacuator {
 public:
  Evacuator(Port& port, const Layout& layout, SegmentTable& table, Heap& heap, Reclaimer& reclaimer)
      : layout_(layout), table_(table), heap_(heap), reclaimer_(reclaimer), mover_(port, heap) {}

  enum class Outcome {
    // The node's segments are as dense as it can make them.
    nothing_to_do,
    evacuated,
    // The sparsest segment is still in use.
    busy,
    // The objects fit neither in the node's other segments nor in a free one.
    needs_segment,
  };

  // Takes one step towards freeing a segment, if the unused bytes of the node's own segments, or of
  // its adopted ones, add up to a whole segment.
  [[nodiscard]] Outcome evacuate_segment();
  // Abandons an idle segment that is less than half full, so that its adopter can merge it with
  // those of other nodes. Returns `busy` while such a segment has not been idle for long enough.
  [[nodiscard]] Outcome abandon_sparse_segment(Epoch epoch);

  [[nodiscard]] std::uint64_t get_evacuated_bytes() const { return mover_.get_moved_bytes(); }

 private:
  Outcome evacuate_own_segment(std::span<const SegmentSummary> segments);
  Outcome merge_adopted_segments(std::span<const SegmentSummary> segments);
  [[nodiscard]] bool is_worth_moving(const SegmentSummary& segment) const;
  std::optional<Block> allocate_destination(SizeClass size_class);

  const Layout& layout_;
  SegmentTable& table_;
  Heap& heap_;
  Reclaimer& reclaimer_;
  ObjectMover mover_;
  // Scratch.
  std::vector<Block> destinations_;
};

}  // namespace rackpool
