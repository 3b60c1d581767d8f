// Checks the lookups of one tenant against its writes, across all node processes.
//
// Every value is checked byte by byte. A lookup that finds nothing is checked for every key that
// was inserted at first and never erased. Freshness is checked on the sampled keys:
//
// 1. A write takes the key's next ticket before it begins. The ticket is its sequence number.
// 2. When it has returned, it records its horizon: the first ticket that was not yet taken. Every
//    write with a ticket from the horizon on is ordered after it.
// 3. A lookup first loads its floor, the highest ticket of any write that has returned.
// 4. The result of write W is stale if W's horizon is at most the floor.
//
// Tickets are odd. The writes of one key in a batch share a ticket. All but the last of them have
// the even number below it as their sequence number, and are also stale if the floor is that
// ticket. If the last one is refused, the floor is that even number.
//
// A write that is in flight, or whose process was killed, has no horizon and is never stale. No
// step waits, so a paused node neither blocks nor weakens the check of any other write.
#pragma once

#include <optional>
#include <string_view>

#include "qualification/load/content.h"
#include "qualification/replay/shared_array.h"
#include "qualification/replay/workload.h"

namespace rackpool::replay {

enum class Verdict { correct, wrong_bytes, stale_value, missing_value };

// Thread-safe. Each writer number is used by one thread at a time.
class KeyChecker {
 public:
  KeyChecker(const Tenant& tenant, std::uint32_t writer_count);

  [[nodiscard]] std::uint64_t get_key_hash(std::uint64_t rank) const {
    return (tenant_hash_ + rank) * 0xd1342543de82ef95;
  }

  // Returns the write's ticket, or 0 if the key is not sampled.
  [[nodiscard]] std::uint32_t begin_update(std::uint64_t rank);
  // The same for a batch, in which writes of one key take effect in order. Stores each write's
  // sequence number.
  void begin_updates(std::span<const std::uint64_t> ranks, std::span<std::uint32_t> sequences);
  // Only for an update that succeeded, and after its whole batch has returned, in batch order.
  void end_update(std::uint64_t rank, WriteId write_id);
  [[nodiscard]] std::uint32_t begin_erase(std::uint64_t rank);
  // `is_confirmed`: the erase returned success or not_found.
  void end_erase(std::uint64_t rank, std::uint32_t ticket, bool is_confirmed);
  // Records that the initial insert of `rank` was refused.
  void skip_initial_key(std::uint64_t rank) { mark_changed(rank); }

  // Returns the floor to pass to the check of this lookup.
  [[nodiscard]] std::uint32_t begin_lookup(std::uint64_t rank) const {
    return is_sampled(rank) ? get_sample(rank).floor.load() : 0;
  }
  [[nodiscard]] Verdict check_value(std::uint64_t rank, std::uint32_t floor, Bytes value) const {
    if (!matches_value(get_key_hash(rank), value)) return Verdict::wrong_bytes;
    return floor != 0 && is_stale(rank, floor, value) ? Verdict::stale_value : Verdict::correct;
  }
  [[nodiscard]] Verdict check_absence(std::uint64_t rank, std::uint32_t floor) const;

  // False only if no write of `rank` was ever attempted.
  [[nodiscard]] bool may_exist(std::uint64_t rank) const {
    return rank < initial_key_count_ || is_changed(rank);
  }

 private:
  // The sample is the hottest keys and as many again at equal distances.
  static constexpr std::uint64_t kHotKeyCount = 32;
  static constexpr std::uint64_t kSampleCount = 2 * kHotKeyCount;

  struct Sample {
    // The first is 3, because the sequence number 0 means that a key is not sampled.
    [[nodiscard]] std::uint32_t take_ticket() { return 2 * ++ticket_count + 1; }
    [[nodiscard]] std::uint32_t get_horizon() const { return 2 * ticket_count + 3; }

    alignas(64) std::atomic<std::uint32_t> floor;
    alignas(64) std::atomic<std::uint32_t> ticket_count;
    std::atomic<std::uint32_t> active_erase_count;
    std::atomic<std::uint32_t> erase_horizon;
  };
  // A writer's latest successful update of one key.
  struct alignas(8) Completion {
    std::uint32_t sequence;
    std::uint32_t horizon;
  };

  [[nodiscard]] bool is_sampled(std::uint64_t rank) const {
    return rank < kHotKeyCount || rank >> stride_shift_ << stride_shift_ == rank;
  }
  [[nodiscard]] std::size_t get_sample_index(std::uint64_t rank) const {
    return rank < kHotKeyCount ? rank : kHotKeyCount + (rank >> stride_shift_);
  }
  [[nodiscard]] Sample& get_sample(std::uint64_t rank) const {
    return samples_[get_sample_index(rank)];
  }
  [[nodiscard]] bool is_changed(std::uint64_t rank) const {
    return (changed_bits_[rank / 64].load() >> rank % 64 & 1) != 0;
  }
  void mark_changed(std::uint64_t rank);
  [[nodiscard]] std::uint32_t take_ticket(std::uint64_t rank);
  [[nodiscard]] bool is_stale(std::uint64_t rank, std::uint32_t floor, Bytes value) const;

  std::uint64_t tenant_hash_;
  std::uint64_t initial_key_count_;
  int stride_shift_;
  // Set before an initial key may become absent, and before any other key may become present.
  SharedArray<std::atomic<std::uint64_t>> changed_bits_;
  SharedArray<Sample> samples_;
  // Indexed by writer, then by sample.
  SharedArray<std::atomic<Completion>> completions_;
};

}  // namespace rackpool::replay
