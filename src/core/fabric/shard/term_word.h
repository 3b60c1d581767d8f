// What a replica publishes for the nodes that load from its memory; see direct_reader.h.
#pragma once

#include <atomic>
#include <utility>

#include "core/fabric/shard/shard_map.h"

namespace rackpool::shard {

// The value of a term word, which is 0 while the replica serves no term. A replica id belongs to
// one shard and one reset count, so the word also tells this memory from earlier and later uses.
[[nodiscard]] constexpr std::uint64_t make_term_word(ReplicaId replica, std::uint64_t term,
                                                     bool serves_reads, std::uint64_t reset_count) {
  const std::uint64_t role = 2 * term + (serves_reads ? 1 : 0);
  return mix_bits(mix_bits(mix_bits(to_integer(replica)) + role) + reset_count) | 1;
}

// In a replica's memory.
struct ReplicaWords {
  std::atomic<std::uint64_t> term_word;
  // It rises with each term, and with each change while the replica serves reads.
  std::atomic<std::uint64_t> change_count;
};

// Outside the memory of a device's replicas.
struct DeviceWords {
  struct alignas(kLineBytes) Shard {
    // Stored after that of the replica, whose memory is an older copy if it has a lower one.
    std::atomic<std::uint64_t> change_count;
  };

  // It changes before a failed device serves a load again.
  std::atomic<std::uint64_t> reset_count;
  std::array<Shard, kMaxShardCount> shards;
};

// One thread at a time changes it. A default-constructed one is for memory that no node maps.
class TermPublisher {
 public:
  TermPublisher() = default;
  // Call it before the replica's first store.
  TermPublisher(ReplicaWords& words, DeviceWords& device, ShardId shard)
      : words_(&words),
        device_(&device),
        recorded_count_(&device.shards[to_integer(shard)].change_count),
        reset_count_(device.reset_count.load()),
        change_count_(words.change_count.load()) {
    // Restored memory has the word of an earlier replica.
    words.term_word.store(0);
  }

  // The store is complete on return. A `term` of 0 clears the word.
  void publish_term(ReplicaId replica, std::uint64_t term, bool serves_reads) {
    if (words_ == nullptr) return;
    if (term != 0) publish_change();
    words_->term_word.store(term == 0 ? 0
                                      : make_term_word(replica, term, serves_reads, reset_count_));
  }
  // Precedes the change's acknowledgement. Overwritten memory keeps its lower count.
  void publish_change() {
    if (words_ == nullptr) return;
    const std::uint64_t count = std::max(change_count_, recorded_count_->load()) + 1;
    if (words_->change_count.load() == std::exchange(change_count_, count))
      words_->change_count.store(count, std::memory_order_release);
    recorded_count_->store(count, std::memory_order_release);
  }
  // Validates the executor's own loads.
  [[nodiscard]] bool has_initial_reset_count() const {
    return device_ == nullptr || device_->reset_count.load() == reset_count_ ||
           RACKPOOL_MUTANT(execute_after_device_reset);
  }

 private:
  ReplicaWords* words_ = nullptr;
  const DeviceWords* device_ = nullptr;
  std::atomic<std::uint64_t>* recorded_count_ = nullptr;
  std::uint64_t reset_count_ = 0;
  std::uint64_t change_count_ = 0;
};

}  // namespace rackpool::shard
