// The control words through which a running pool grows. See journal/decisions/pool-growth.md.
//
// Invariants:
// 1. Each word has a check, so a stray store or lost memory makes it invalid and never wrong.
// 2. Only the executor's process stores `segment_count`, after the pool's storage has durably grown
//    to that size. It stores the word again whenever that is damaged.
// 3. A node uses a segment only if it has seen `segment_count` include it. So whoever finds a
//    reference beyond its known size, and then loads that word, learns of the segment.
#pragma once

#include <optional>

#include "core/base/hash.h"
#include "core/fabric/geometry.h"

namespace rackpool {

// In the line at Geometry::size_words.
enum class SizeWord : std::uint64_t {
  segment_count,
  // See core/membership/node_count.h.
  node_count,
  // A GrowthRequest, which any node may replace.
  request,
  // The executor's answers, whose checks depend on the word of the request: for how many segments
  // it has allocated storage, and a GrowthRefusal.
  progress,
  refusal,
};

struct GrowthRequest {
  std::uint32_t segment_count : 25;
  // Distinguishes a repetition from the request that was refused.
  std::uint32_t serial : 7;
};

struct GrowthRefusal {
  static constexpr int kUnitShift = 20;
  static constexpr std::uint32_t kMaxUnitCount = (1 << 24) - 1;

  // ENOMEM for the machine's memory, ENOSPC for the file system or device, or another errno.
  std::uint32_t error_number : 8;
  // How much of that resource is available.
  std::uint32_t available_unit_count : 24;
};

[[nodiscard]] inline PoolOffset get_size_word_offset(const Geometry& geometry, SizeWord kind) {
  return geometry.size_words + to_integer(kind) * kWordBytes;
}

// The result is neither zero nor all-ones.
[[nodiscard]] constexpr std::uint64_t encode_size_word(SizeWord kind, std::uint32_t value,
                                                       std::uint64_t request_word = 0) {
  const std::uint64_t check = mix_bits(mix_bits(~to_integer(kind) ^ request_word) + value);
  return (check >> 34 | 1U << 30) << 32 | value;
}

[[nodiscard]] constexpr std::optional<std::uint32_t> decode_size_word(
    SizeWord kind, std::uint64_t word, std::uint64_t request_word = 0) {
  const auto value = static_cast<std::uint32_t>(word);
  if (word != encode_size_word(kind, value, request_word)) return std::nullopt;
  return value;
}

// Returns nullopt unless `word` is valid and within the capacity of `geometry`.
[[nodiscard]] inline std::optional<std::uint32_t> decode_segment_count(const Geometry& geometry,
                                                                       std::uint64_t word) {
  const std::optional<std::uint32_t> count = decode_size_word(SizeWord::segment_count, word);
  return count != 0U && count <= geometry.get_segment_capacity() ? count : std::nullopt;
}

}  // namespace rackpool
