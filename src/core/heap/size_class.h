// Block sizes: every multiple of a line up to 1 KiB, and then 16 steps per doubling, so that a
// block above 1 KiB wastes at most 6.25%.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "core/fabric/geometry.h"

namespace rackpool {

enum class SizeClass : std::uint8_t {};

// Valid classes are 1 to kSizeClassCount - 1. The largest holds 1 MiB + 64 KiB.
inline constexpr std::size_t kSizeClassCount = 178;

inline constexpr std::array<std::uint32_t, 256> kBlockBytes = [] {
  std::array<std::uint32_t, 256> sizes{};
  for (std::size_t index = 1; index < kSizeClassCount; ++index) {
    const std::uint32_t previous = sizes[index - 1];
    sizes[index] = previous + std::max<std::uint32_t>(kLineBytes, std::bit_floor(previous) / 16);
  }
  return sizes;
}();

// Returns 0 for an invalid class.
[[nodiscard]] constexpr std::uint32_t get_block_bytes(SizeClass size_class) {
  return kBlockBytes[to_integer(size_class)];
}

// Returns the smallest class that holds `bytes`, which is from 1 to the largest block size.
[[nodiscard]] constexpr SizeClass get_size_class(std::uint64_t bytes) {
  const std::uint64_t last_line = (bytes - 1) / kLineBytes;
  const std::uint64_t shift = std::bit_width(last_line | 16) - 5;
  return SizeClass{static_cast<std::uint8_t>(16 * shift + (last_line >> shift) + 1)};
}

static_assert(get_block_bytes(get_size_class(1)) == 64);
static_assert(get_block_bytes(get_size_class(1025)) == 1088);
static_assert(get_block_bytes(get_size_class(4097)) == 4352);
static_assert(to_integer(get_size_class(kMaxValueBytes + 65536)) == kSizeClassCount - 1);

}  // namespace rackpool
