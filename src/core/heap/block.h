// The two things that fill a segment: the blocks of objects, and fillers between them.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "core/base/hash.h"
#include "core/heap/size_class.h"

namespace rackpool {

enum class ObjectKind : std::uint8_t { value, page };

// The first line of a range that holds no object: a check of its address and size, then the size.
using FillerLine = std::array<std::uint64_t, kWordsPerLine>;

[[nodiscard]] inline FillerLine make_filler_line(PoolOffset offset, std::uint64_t size) {
  return {mix_bits(to_integer(offset) + mix_bits(size)), size};
}

// Returns the size of the filler whose first line is `line`, or 0 if that is no filler at `offset`.
[[nodiscard]] inline std::uint64_t parse_filler_size(PoolOffset offset, const std::byte* line) {
  std::array<std::uint64_t, 3> words{};
  std::memcpy(words.data(), line, sizeof words);
  // An object's third word names its writer, and is never zero.
  return words[2] == 0 && words[0] == make_filler_line(offset, words[1])[0] ? words[1] : 0;
}

}  // namespace rackpool
