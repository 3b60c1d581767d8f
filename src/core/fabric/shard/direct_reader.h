// Loads from the memory of a shard's tail, without a message. Memory cannot refuse a load of an old
// term, so these rules of models/direct_failover.pml replace invariant 3 of shard_map.h:
// 1. After its loads, a reader loads the term words of both members.
// 2. Before its first load in a term, it has seen that term in the tail's word.
// 3. A replica changes its term word before it serves another term.
// 4. Nothing but a member of a term, or its restored memory, heads the next. So no head is sealed.
// 5. A replica's term word is cleared before its memory is released, and names the replica.
// 6. After each term word, a reader compares the reset count of that member's device. A file can
//    also be overwritten with an older copy while its device runs, which the change counts reveal.
// The head takes the role of a missing tail, and under invariant 11 that of an incomplete one.
#pragma once

#include <deque>

#include "core/fabric/shard/map_cache.h"
#include "core/fabric/shard/term_word.h"

namespace rackpool::shard {

struct MemberMapping {
  // The pool's address space.
  const std::byte* memory = nullptr;
  const ReplicaWords* words = nullptr;
  const DeviceWords* device = nullptr;
};

// One thread calls it at a time.
class MemberMapper {
 public:
  virtual ~MemberMapper() = default;

  // `member` is the head or the tail of `chain`. It never waits, and returns nullopt while that
  // memory is unavailable or not yet mapped. The addresses stay readable as long as the mapper
  // exists, but may show other memory after a call whose `chain` lacks the member.
  [[nodiscard]] virtual std::optional<MemberMapping> map_member(ShardId shard,
                                                                const ReplicaChain& chain,
                                                                const ChainMember& member) = 0;
};

// Thread-safe, and never waits. It completes only the loads that a tail would answer at once with
// `success`. The caller sends the others to the devices, and so also learns of a newer map.
class DirectReader {
 public:
  DirectReader(std::shared_ptr<MapCache> maps, std::unique_ptr<MemberMapper> mapper);

  // Each returns how many of the first elements it has completed. It may overwrite the outputs of
  // the others. `load_words` keeps their order, and stops at an operation that is no load.
  [[nodiscard]] std::size_t load_words(Incarnation issuer, std::span<WordOperation> operations);
  [[nodiscard]] std::size_t read_lines(Incarnation issuer, std::span<const LineRead> reads);

 private:
  // A member, with the words that it had when its term was confirmed.
  struct MemberView {
    MemberMapping mapping;
    std::uint64_t term_word = 0;
    std::uint64_t reset_count = 0;

    [[nodiscard]] bool is_current(ShardId shard) const;
  };
  // Immutable. While the head serves reads, both members are the same.
  struct ShardView {
    MemberView loaded;
    MemberView head;
    // Whether `loaded` is a head that has omitted lines.
    bool has_lost_pages = false;
  };
  // A part of a read that lies in one shard.
  struct Load {
    const ShardView* view;
    ShardId shard;
    const std::byte* source;
    MutableBytes output;
    std::size_t read_index;
  };

  // Returns null if the shard's latest known term cannot be confirmed.
  [[nodiscard]] const ShardView* find_view(ShardId shard) {
    const ShardView* const view = views_[to_integer(shard)].load(std::memory_order_acquire);
    return view != nullptr ? view : create_view(shard);
  }
  [[gnu::cold]] const ShardView* create_view(ShardId shard);
  [[nodiscard]] std::optional<MemberView> confirm_member(ShardId shard, const ReplicaChain& chain,
                                                         const ChainMember& member,
                                                         bool serves_reads);
  [[nodiscard]] std::optional<ShardView> confirm_chain(ShardId shard, const ReplicaChain& chain);
  // Whether `offset` may be in a segment without memory, which a load would allocate.
  [[nodiscard, gnu::cold]] bool may_be_released(const ShardView& view, PoolOffset offset) const;
  // Returns whether the calling thread's earlier loads through `view` count.
  [[nodiscard]] bool validate_loads(Incarnation issuer, ShardId shard, const ShardView* view);

  const std::shared_ptr<MapCache> maps_;
  // For the geometry and the ranges.
  const ShardMap& map_;
  const PoolOffset end_offset_;
  // By shard. A view is dropped when it fails.
  std::vector<std::atomic<const ShardView*>> views_;

  // Guards the rest.
  std::atomic_flag is_creating_view_;
  const std::unique_ptr<MemberMapper> mapper_;
  // One for each confirmed term, because a thread may use any of them.
  std::deque<ShardView> all_views_;
};

}  // namespace rackpool::shard
