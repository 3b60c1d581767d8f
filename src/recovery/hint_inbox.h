// Hints tell a block's owner that the block may be unlinked. They may be lost, repeated or garbage:
// the owner checks each one against the index, and a sweep finds the blocks whose hints were lost.
#pragma once

#include <vector>

#include "base/runtime.h"
#include "fabric/port.h"
#include "membership/layout.h"

namespace rackpool {

// Sends hints to the owners of the blocks. One thread uses it at a time.
class HintSender {
 public:
  HintSender(Port& port, const Layout& layout) : port_(port), layout_(layout) {}

  // Takes three round trips.
  void send(std::span<const PoolOffset> blocks);

 private:
  Port& port_;
  const Layout& layout_;
  // Scratch.
  std::vector<WordOperation> operations_;
  std::vector<WordOperation> reservations_;
  // By node id: one more than its index in `reservations_`, or 0.
  std::vector<std::uint16_t> reservation_numbers_;
};

// This node's ring of hints. A sender reserves cells by advancing the tail and then fills each with
// a compare-exchange from zero. The receiver resets the cells that it has read.
class HintInbox {
 public:
  HintInbox(Port& port, const Layout& layout, Runtime& runtime);

  // Appends the hints that have arrived to `blocks`. Returns whether any hint may have been lost.
  [[nodiscard]] bool receive(std::vector<PoolOffset>& blocks);
  // Whether `receive` should be called again although the tail has not moved.
  [[nodiscard]] bool has_unfilled_cells() const { return !unfilled_cells_.empty(); }
  // Whether every cell before `tail` has been received.
  [[nodiscard]] bool is_drained(std::uint64_t tail) const {
    return tail == head_ && !has_unfilled_cells();
  }

 private:
  // A cell that is reserved, but whose sender has not filled it yet.
  struct UnfilledCell {
    PoolOffset offset;
    TimePoint deadline;
  };

  void read_cells(std::uint64_t first, std::uint64_t count, bool tracks_unfilled_cells);
  bool read_unfilled_cells();

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  PoolOffset inbox_;
  bool is_first_call_ = true;
  std::uint64_t head_ = 0;
  std::uint64_t lost_count_ = 0;
  std::vector<UnfilledCell> unfilled_cells_;
  // Scratch.
  std::vector<std::uint64_t> words_;
  std::vector<WordOperation> resets_;
};

}  // namespace rackpool
