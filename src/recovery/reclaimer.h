// Returns this node's unlinked blocks to its heap. The index is the only truth: a block is retired
// when the slot that it was published in no longer references it, whatever any hint says.
#pragma once

#include <deque>
#include <vector>

#include "heap/heap.h"
#include "membership/membership.h"

namespace rackpool {

// One thread uses it: the one that heap.h calls the reclaimer's.
class Reclaimer {
 public:
  Reclaimer(Port& port, Heap& heap, Membership& membership)
      : port_(port), heap_(heap), membership_(membership) {}

  // Retires the unlinked blocks among the untrusted `offsets`.
  void process_hints(std::span<const PoolOffset> offsets);
  // Retires the unlinked blocks among `blocks`.
  void retire_unlinked(std::span<const PublishedBlock> blocks);
  // Keeps adopted segments from being released until a grace period from now has ended.
  void begin_adoption_grace_period(std::vector<SegmentId> segments);

  // Schedules a check of every published block, which `continue_sweep` performs in steps.
  void request_sweep() { is_sweep_requested_ = true; }
  // Returns whether any part of a sweep is left.
  bool continue_sweep();

  // Frees what has passed its grace period, and returns the number of blocks.
  std::uint64_t release_expired();
  [[nodiscard]] bool has_retired_blocks() const { return !retired_.empty(); }

 private:
  struct RetiredBatch {
    // Read from the pool after the blocks were seen unlinked.
    Epoch epoch;
    std::vector<Block> blocks;
    std::vector<SegmentId> adopted_segments;
  };

  Port& port_;
  Heap& heap_;
  Membership& membership_;
  std::deque<RetiredBatch> retired_;
  bool is_sweep_requested_ = false;
  std::vector<SegmentId> unswept_segments_;
  // Scratch.
  std::vector<PublishedBlock> hinted_blocks_;
  std::vector<WordOperation> loads_;
};

}  // namespace rackpool
