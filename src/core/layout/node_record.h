// A node's record. Only its node writes it, and it lies in that node's fault box, so every reader
// treats it as untrusted.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/base/hash.h"
#include "core/fabric/geometry.h"

namespace rackpool {

enum class Epoch : std::uint64_t {};

[[nodiscard]] constexpr Epoch operator+(Epoch epoch, std::uint64_t count) {
  return Epoch{to_integer(epoch) + count};
}
// Returns by how many epochs `earlier` precedes `later`, or 0 if it does not.
[[nodiscard]] constexpr std::uint64_t count_lag(Epoch earlier, Epoch later) {
  return earlier < later ? to_integer(later) - to_integer(earlier) : 0;
}

// The lease word is a 44-bit epoch (2,000 years of 4 ms ticks) under a 20-bit check.
inline constexpr int kEpochBits = 44;
inline constexpr std::uint64_t kEpochMask = (std::uint64_t{1} << kEpochBits) - 1;

[[nodiscard]] constexpr std::uint64_t encode_checked_epoch(std::uint64_t salt, Epoch epoch) {
  const std::uint64_t bits = to_integer(epoch) & kEpochMask;
  return bits | (mix_bits(bits | salt << kEpochBits) & ~kEpochMask);
}

[[nodiscard]] constexpr std::uint64_t encode_lease(NodeId node_id, Epoch quiescent_epoch) {
  return encode_checked_epoch(to_integer(node_id) + 1, quiescent_epoch);
}

// Returns nullopt if `word` is malformed.
[[nodiscard]] constexpr std::optional<Epoch> decode_lease(NodeId node_id, std::uint64_t word) {
  const Epoch epoch{word & kEpochMask};
  return word == encode_lease(node_id, epoch) ? std::optional(epoch) : std::nullopt;
}

struct NodeRecord {
  std::uint64_t lease;
  // Stored after `lease`, and zero until just before the first section. The lower of the two
  // counts, so that one stray store cannot acknowledge an epoch.
  std::uint64_t lease_replica;
  // The incarnation, once it has left the rack of its own accord.
  std::uint64_t departed_incarnation;
  // The epoch at which the node last took over the ticking. For display only.
  std::uint64_t takeover_epoch;
  // The node's latest epoch, encoded as a lease. It only makes a silent node expire sooner.
  std::uint64_t heartbeat;
  std::array<std::uint64_t, 3> unused;
  // For display only.
  std::uint64_t page_hit_count;
  std::uint64_t page_miss_count;
  // See core/heap/commit_window.h.
  std::array<std::uint64_t, 22> commit_windows;
};
static_assert(sizeof(NodeRecord) == kRecordBytes);

}  // namespace rackpool
