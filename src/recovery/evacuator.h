// Frees sparse value segments under pressure, by republishing their objects elsewhere with the same
// version.
#pragma once

#include "index/slot.h"
#include "recovery/reclaimer.h"

namespace rackpool {

// Runs on the reclaimer's thread.
class Evacuator {
 public:
  Evacuator(Port& port, const Layout& layout, SegmentTable& table, Heap& heap, Reclaimer& reclaimer)
      : port_(port), layout_(layout), table_(table), heap_(heap), reclaimer_(reclaimer) {}

  enum class Outcome {
    // The node's segments are as dense as it can make them.
    nothing_to_do,
    evacuated,
    // The sparsest segment has drafts.
    busy,
    // The objects fit neither in the node's other segments nor in a free one.
    needs_segment,
  };

  // Takes one step towards freeing a segment, if the unused bytes of the node's own segments, or of
  // its adopted ones, add up to a whole segment.
  [[nodiscard]] Outcome evacuate_segment();
  // Gives up an idle segment that is less than half full, so that its adopter can merge it with
  // those of other nodes. Returns whether there was one.
  [[nodiscard]] bool abandon_sparse_segment();

  [[nodiscard]] std::uint64_t get_evacuated_bytes() const { return evacuated_bytes_; }

 private:
  // A copy of an object that is not published yet.
  struct Copy {
    PoolOffset slot;
    Slot source;
    Block destination;
    std::size_t size;
    std::uint64_t hash;
  };

  Outcome evacuate_own_segment(std::span<const SegmentSummary> segments);
  Outcome merge_adopted_segments(std::span<const SegmentSummary> segments);
  [[nodiscard]] bool should_defer_merges();
  bool is_worth_moving(const SegmentSummary& segment) const;
  // Copies `source` into the block that `allocate` returns, and appends it to `copies_` if it is
  // still linked. Returns false if there was no block.
  template <typename Allocate>
  bool copy_block(const PublishedBlock& source, Allocate allocate);
  bool is_intact(const Copy& copy);
  // Publishes the destination, or frees it if the source has been replaced.
  void commit_copy(const Copy& copy);
  std::optional<Block> allocate_destination(SizeClass size_class);

  Port& port_;
  const Layout& layout_;
  SegmentTable& table_;
  Heap& heap_;
  Reclaimer& reclaimer_;
  std::uint64_t evacuated_bytes_ = 0;
  // Scratch.
  std::vector<std::byte> buffer_;
  std::vector<Block> destinations_;
  std::vector<Copy> copies_;
};

}  // namespace rackpool
