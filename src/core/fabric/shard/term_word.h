// What a replica publishes for the nodes that load from its memory; see direct_reader.h.
#pragma once

#include <atomic>

#include "core/fabric/shard/shard_map.h"

namespace rackpool::shard {

// The value of a term word, which is 0 while the replica serves no term. A replica id belongs to
// one shard and one reset count, so the word also tells this memory from earlier and later uses.
[[nodiscard]] constexpr std::uint64_t make_term_word(ReplicaId replica, std::uint64_t term,
                                                     bool serves_reads, std::uint64_t reset_count) {
  const std::uint64_t role = 2 * term + (serves_reads ? 1 : 0);
  return mix_bits(mix_bits(mix_bits(to_integer(replica)) + role) + reset_count) | 1;
}

// A default-constructed one is for memory that no node maps.
class TermPublisher {
 public:
  TermPublisher() = default;
  // Call it before the replica's first store. `reset_count` is the device's, and changes before a
  // failed device serves a load again.
  TermPublisher(std::atomic<std::uint64_t>& term_word,
                const std::atomic<std::uint64_t>& reset_count)
      : term_word_(&term_word), reset_count_(&reset_count), initial_count_(reset_count.load()) {
    // Restored memory has the word of an earlier replica.
    term_word.store(0);
  }

  // The store is complete on return. A `term` of 0 clears the word.
  void publish_term(ReplicaId replica, std::uint64_t term, bool serves_reads) const {
    if (term_word_ == nullptr) return;
    term_word_->store(term == 0 ? 0 : make_term_word(replica, term, serves_reads, initial_count_));
  }
  // Validates the executor's own loads.
  [[nodiscard]] bool has_initial_reset_count() const {
    return reset_count_ == nullptr || reset_count_->load() == initial_count_ ||
           RACKPOOL_MUTANT(execute_after_device_reset);
  }

 private:
  std::atomic<std::uint64_t>* term_word_ = nullptr;
  const std::atomic<std::uint64_t>* reset_count_ = nullptr;
  std::uint64_t initial_count_ = 0;
};

}  // namespace rackpool::shard
