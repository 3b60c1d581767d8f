// The words of the transaction table; see transaction_table.h.
//
// A descriptor is a line with its status and one acknowledgement for each follower, and then its
// entries. The first descriptor is never used for a transaction. Its first line holds the change
// counts, its second the pause word and the followers, and the others the key stripes.
#pragma once

#include <array>
#include <bit>

#include "core/fabric/operations.h"
#include "core/layout/layout.h"

namespace rackpool {

// They share a line, so that a batch of lookups loads both at once.
struct ChangeCounts {
  // Rises after a transaction has placed its markers, and before it commits.
  std::uint64_t commit_count = 0;
  // Rises before a put or an erase replaces a version that a transaction has published.
  std::uint64_t overwrite_count = 0;

  friend bool operator==(ChangeCounts, ChangeCounts) = default;
};

// Whether a change count may have risen between its loads `earlier` and `later`. One below
// kMinChangeCount proves nothing until TransactionTable::repair_counts has raised it.
[[nodiscard]] constexpr bool may_have_risen(std::uint64_t earlier, std::uint64_t later) {
  return later != earlier || later < kMinChangeCount;
}

// See overwrite_stripes.h.
using KeyStripes = std::array<std::uint64_t, (kTransactionBytes - 2 * kLineBytes) / kWordBytes>;
[[nodiscard]] constexpr std::size_t get_stripe_index(std::uint64_t key_hash) {
  return key_hash % std::tuple_size_v<KeyStripes>;
}

namespace transaction_format {

inline constexpr std::uint64_t kControlLinePosition = kLineBytes;
inline constexpr std::uint64_t kStripesPosition = 2 * kLineBytes;

// Word 0 is the pause word or a status. Each other word belongs to one follower: in the control
// line it is its registration or zero, and in a descriptor its acknowledgement. The low
// kIncarnationBits of a registration are its incarnation.
using LineWords = std::array<std::uint64_t, kWordsPerLine>;

// Unless a transaction uses all entries, the `slot_offset` after its last one is zero.
struct EntryWords {
  PoolOffset slot_offset;
  std::uint64_t old_word;
  std::uint64_t new_word;
};
static_assert(kLineBytes + kMaxAtomicWriteCount * sizeof(EntryWords) == kTransactionBytes);

enum class State : std::uint64_t { free, pending, committed, aborted, wrapping };

inline constexpr int kSerialBits = 25;
inline constexpr std::uint64_t kMaxSerial = (std::uint64_t{1} << kSerialBits) - 1;

// What a follower stores in a descriptor without a commit, so that zero means lost memory.
inline constexpr std::uint64_t kIdleAcknowledgement = kMaxSerial + 2;

struct StatusFields {
  // A free descriptor keeps its owner only if its last transaction has committed. A wrapping one
  // has the low bits of the epoch at which its grace period began.
  std::uint64_t owner : kIncarnationBits;
  std::uint64_t serial : kSerialBits;
  State state : 3;

  [[nodiscard]] bool has_committed() const {
    return state == State::committed || (state == State::free && owner != 0);
  }
  [[nodiscard]] bool is_wrapping() const {
    return state == State::wrapping && serial == kMaxSerial;
  }
  // What a follower stores once it has read this transaction. Never zero.
  [[nodiscard]] std::uint64_t get_acknowledgement() const { return serial + 1; }
};

[[nodiscard]] inline StatusFields decode_status(std::uint64_t word) {
  return std::bit_cast<StatusFields>(word);
}

[[nodiscard]] inline std::uint64_t get_descriptor_count(const Layout& layout) {
  return layout.get_transaction_count();
}

// A follower detects a lost page by its acknowledgements. So the last descriptor is not claimed if
// its entries extend into another page, which has no status line.
[[nodiscard]] inline std::uint64_t get_claimable_descriptor_count(const Layout& layout) {
  const std::uint64_t end =
      to_integer(layout.transactions) + get_descriptor_count(layout) * kTransactionBytes;
  const bool crosses_page =
      (end - kTransactionBytes) / kDevicePageBytes != (end - 1) / kDevicePageBytes;
  return get_descriptor_count(layout) - (crosses_page ? 2 : 1);
}

[[nodiscard]] inline PoolOffset get_status_offset(const Layout& layout,
                                                  std::uint64_t descriptor_index) {
  return layout.transactions + descriptor_index * kTransactionBytes;
}

[[nodiscard]] inline PoolOffset get_control_offset(const Layout& layout, std::size_t word_index) {
  return layout.transactions + kControlLinePosition + word_index * kWordBytes;
}

}  // namespace transaction_format
}  // namespace rackpool
