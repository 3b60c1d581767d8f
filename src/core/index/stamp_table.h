// Which blocks this node's cache is known to hold no stale line of.
//
// A stamp is a block and the epoch of a section that saw it linked after invalidating it. The block
// cannot be reused before `safe_epoch` exceeds the stamp by more than K, the incoherence bound, so
// any open section with an epoch of at most the stamp plus K may skip the invalidation.
#pragma once

#include <atomic>
#include <memory>

#include "core/index/slot.h"
#include "core/layout/node_record.h"

namespace rackpool {

// Lossy and thread-safe. Each stamp is one word: the slot's range under a truncated epoch.
class StampTable {
 public:
  // A stamp and its place in the table.
  struct Stamp {
    std::atomic<std::uint64_t>* entry;
    std::uint64_t word;
  };

  // `entry_count` is a power of two.
  StampTable(std::size_t entry_count, std::uint64_t incoherence_bound)
      : entries_(std::make_unique<std::atomic<std::uint64_t>[]>(entry_count)),
        index_mask_(entry_count - 1),
        biased_age_limit_(kMaxLagEpochs + incoherence_bound + 1) {}

  // Returns the stamp of a section with `epoch` that has seen `slot` linked.
  [[nodiscard]] Stamp make_stamp(Slot slot, Epoch epoch) {
    const std::uint64_t range = slot.get_word() & Slot::kRangeMask;
    return {&entries_[(range * 0x9e3779b97f4a7c15 >> 40) & index_mask_],
            range | to_integer(epoch) << Slot::kTagShift};
  }

  // Whether the section may trust cached lines of the block. An entry from a later section is
  // trusted too.
  [[nodiscard]] bool is_trusted(const Stamp& stamp) const {
    // Pairs with the store in `record`: the invalidation is complete before this thread's load.
    const std::uint64_t difference = stamp.word + (kMaxLagEpochs << Slot::kTagShift) -
                                     stamp.entry->load(std::memory_order_acquire);
    // If the ranges are equal, this is the entry's age plus kMaxLagEpochs, and otherwise far more.
    const std::uint64_t biased_age = std::rotr(difference, Slot::kTagShift);
    if (RACKPOOL_MUTANT(trust_expired_stamp)) return biased_age < kEpochModulus;
    return biased_age < biased_age_limit_;
  }

  // Call it after a trusted read, or after the invalidation of the whole block is complete. A hot
  // stamp is written once per epoch, so the node's threads share its line. Lowering a stamp is
  // safe.
  static void record(const Stamp& stamp) {
    RACKPOOL_SCHEDULE_POINT(stamp_store);
    if (stamp.entry->load(std::memory_order_relaxed) != stamp.word)
      stamp.entry->store(stamp.word, std::memory_order_release);
  }

  // Erases every stamp before its truncated epoch can look recent again. The agent calls it on
  // each tick. A stamp's age is thus below kClearInterval + 2 * kMaxLagEpochs: the interval, one
  // jump of the node's epoch, and the lag of a section that stores a stamp after the erasure.
  void expire(Epoch epoch) {
    if (RACKPOOL_MUTANT(keep_wrapped_stamps)) return;
    const std::uint64_t period = to_integer(epoch) / kClearInterval;
    if (std::exchange(period_, period) == period) return;
    for (std::size_t index = 0; index <= index_mask_; ++index) {
      entries_[index].store(0, std::memory_order_relaxed);
    }
  }

 private:
  static constexpr std::uint64_t kEpochModulus = std::uint64_t{1} << (64 - Slot::kTagShift);
  static constexpr std::uint64_t kClearInterval = kMaxLagEpochs / 2;
  static_assert(kClearInterval + 2 * kMaxLagEpochs < kEpochModulus - kMaxLagEpochs);

  std::unique_ptr<std::atomic<std::uint64_t>[]> entries_;
  std::size_t index_mask_;
  std::uint64_t biased_age_limit_;
  // Agent thread only.
  std::uint64_t period_ = 0;
};

}  // namespace rackpool
