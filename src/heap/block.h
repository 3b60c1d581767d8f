// A block, and what its owner privately knows about it.
#pragma once

#include <atomic>
#include <cstdint>

#include "heap/size_class.h"

namespace rackpool {

enum class ObjectKind : std::uint8_t { value, page };

// A block's state and, once it is published, the offset of the index slot that references it.
//
//   free -> draft -> published -> retired -> free, or draft -> free
//
// The allocating thread leaves `draft`. Only the reclaimer leaves `published` and `retired`, and a
// node has one reclaimer, so a record that it saw published cannot change under it.
class BlockRecord {
 public:
  enum class State : std::uint64_t { free, draft, hinted_draft, published, retired };

  struct Snapshot {
    State state;
    PoolOffset slot;
  };

  [[nodiscard]] Snapshot load() const { return decode(word_.load(std::memory_order_acquire)); }
  void set_state(State state) { word_.store(to_integer(state), std::memory_order_relaxed); }

  // Returns whether a hint for this block arrived before the call, and must be processed again.
  [[nodiscard]] bool mark_published(PoolOffset slot) {
    const std::uint64_t word = to_integer(slot) | to_integer(State::published);
    return decode(word_.exchange(word)).state == State::hinted_draft;
  }

  // Notes a hint if the block is a draft: its commit may have happened already.
  [[nodiscard]] Snapshot load_for_hint() {
    std::uint64_t word = word_.load(std::memory_order_acquire);
    if (word == to_integer(State::draft)) {
      word_.compare_exchange_strong(word, to_integer(State::hinted_draft));
    }
    return decode(word);
  }

 private:
  // A slot is word-aligned, which leaves the low three bits for the state.
  static Snapshot decode(std::uint64_t word) {
    return {State{word % kWordBytes}, PoolOffset{word - word % kWordBytes}};
  }

  std::atomic<std::uint64_t> word_{0};
};

struct OwnedSegment;
struct Slab;

// A handle that is valid while the block is not free.
struct Block {
  PoolOffset offset;
  BlockRecord* record;
  OwnedSegment* segment;
  // Null in a sequential segment.
  Slab* slab;
  SizeClass size_class;
};

// A published block with the slot that referenced it at its commit.
struct PublishedBlock {
  Block block;
  PoolOffset slot;
};

}  // namespace rackpool
