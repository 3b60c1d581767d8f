// The words of the tenant table, which counts each tenant's values, and of its recount.
//
// The table has buckets of kTenantsPerBucket entries. An entry is one line: an id word, and then
// counts. No valid word is zero, and an arbitrary word is valid with a probability below 2^-12.
#pragma once

#include <optional>

#include "core/base/hash.h"
#include "core/fabric/geometry.h"

namespace rackpool {

// 52 bits of the hash of a tenant's name. An unused entry has `none`.
enum class TenantId : std::uint64_t { none };

inline constexpr std::uint64_t kTenantsPerBucket = 8;
inline constexpr std::uint64_t kTenantBucketBytes = kTenantsPerBucket * kLineBytes;

namespace tenant_format {

inline constexpr int kCheckBits = 12;
inline constexpr std::int64_t kMaxCount = std::int64_t{1} << 46;
// A count is scaled by this odd number, so that a changed bit decodes as a count beyond kMaxCount.
inline constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
inline constexpr std::uint64_t kInverse = 0xf1de83e19937733d;
static_assert(kMultiplier * kInverse == 1);

[[nodiscard]] constexpr TenantId make_tenant_id(std::uint64_t tenant_hash) {
  return TenantId{tenant_hash >> kCheckBits | 1};
}
[[nodiscard]] constexpr std::uint64_t encode_id(PoolOffset offset, TenantId id) {
  return to_integer(id) << kCheckBits |
         mix_bits(to_integer(id) + mix_bits(to_integer(offset))) >> (64 - kCheckBits) | 1;
}
[[nodiscard]] constexpr std::optional<TenantId> decode_id(PoolOffset offset, std::uint64_t word) {
  const TenantId id{word >> kCheckBits};
  return word == encode_id(offset, id) ? std::optional(id) : std::nullopt;
}

// Returns the operand of the addition that raises a count by `change`.
[[nodiscard]] constexpr std::uint64_t encode_change(std::int64_t change) {
  return static_cast<std::uint64_t>(change) * kMultiplier;
}
[[nodiscard]] constexpr std::uint64_t encode_count(PoolOffset offset, std::int64_t count) {
  return encode_change(count) + encode_change(std::int64_t{1} << 62) +
         encode_change(static_cast<std::int64_t>(mix_bits(to_integer(offset)) >> 3));
}
[[nodiscard]] constexpr std::optional<std::int64_t> decode_count(PoolOffset offset,
                                                                 std::uint64_t word) {
  const auto count = static_cast<std::int64_t>((word - encode_count(offset, 0)) * kInverse);
  return count > -kMaxCount && count < kMaxCount ? std::optional(count) : std::nullopt;
}

// Returns the word at `offset` of an unused entry.
[[nodiscard]] constexpr std::uint64_t get_unused_word(PoolOffset offset) {
  return to_integer(offset) % kLineBytes == 0 ? encode_id(offset, TenantId::none)
                                              : encode_count(offset, 0);
}

}  // namespace tenant_format

// When the table must be counted again. A lower value overrides a higher one.
enum class RecountNeed : std::uint64_t {
  // Changes were lost, or the table is damaged.
  immediate,
  // The counts may have a small error, such as that of a recount beside writers.
  deferred,
  none,
};

// The word of Signal::tenant_recount. Zero requests a recount.
struct RecountWord {
  static constexpr int kSerialShift = kIncarnationBits + 2;

  // The node that is counting, or none.
  Incarnation counter = Incarnation::none;
  RecountNeed need = RecountNeed::none;
  // Rises at the start and at the end of each recount. The word has its low 26 bits.
  std::uint64_t serial = 0;

  [[nodiscard]] static constexpr RecountWord decode(std::uint64_t word) {
    return {Incarnation{word & kIncarnationMask}, RecountNeed{word >> kIncarnationBits & 3},
            word >> kSerialShift};
  }
  [[nodiscard]] constexpr std::uint64_t encode() const {
    return to_integer(counter) | to_integer(need) << kIncarnationBits | serial << kSerialShift;
  }
  // Returns the word without the need. It differs from any earlier one if a recount has begun
  // since.
  [[nodiscard]] std::uint64_t get_phase() const {
    return RecountWord{counter, RecountNeed::none, serial}.encode();
  }
};

}  // namespace rackpool
