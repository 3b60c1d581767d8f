#include "fabric/tcp/sparse_lines.h"

#include <array>

#include "fabric/tcp/protocol.h"

namespace rackpool::tcp {
namespace {

// Every table's empty word is smaller than its entries.
std::uint64_t choose_common_word(Bytes lines) {
  constexpr std::size_t kSampleCount = 64;
  std::uint64_t minimum = kAllOnes;
  for (std::size_t index = 0; index < std::min(kSampleCount, lines.size() / kWordBytes); ++index) {
    minimum = std::min(minimum, read_wire_value<std::uint64_t>(lines, index));
  }
  return minimum;
}

}  // namespace

std::size_t encode_sparse_lines(Bytes lines, MutableBytes output) {
  const std::size_t line_count = lines.size() / kLineBytes;
  const std::uint64_t common_word = choose_common_word(lines);
  std::memcpy(output.data(), &common_word, kWordBytes);
  std::size_t size = kWordBytes + line_count;
  for (std::size_t line = 0; line < line_count; ++line) {
    unsigned mask = 0;
    for (std::size_t index = 0; index < kWordsPerLine; ++index) {
      const auto word = read_wire_value<std::uint64_t>(lines, line * kWordsPerLine + index);
      const unsigned is_other = word != common_word ? 1 : 0;
      // Without a branch: the next word overwrites a common one.
      std::memcpy(&output[size], &word, kWordBytes);
      size += is_other * kWordBytes;
      mask |= is_other << index;
    }
    output[kWordBytes + line] = static_cast<std::byte>(mask);
  }
  return size;
}

bool decode_sparse_lines(Bytes encoding, MutableBytes lines) {
  const std::size_t line_count = lines.size() / kLineBytes;
  if (encoding.size() < kWordBytes + line_count) return false;
  std::array<std::uint64_t, kWordsPerLine> common_line;
  common_line.fill(read_wire_value<std::uint64_t>(encoding));
  Bytes words = encoding.subspan(kWordBytes + line_count);
  for (std::size_t line = 0; line < line_count; ++line) {
    std::byte* const destination = &lines[line * kLineBytes];
    std::memcpy(destination, common_line.data(), kLineBytes);
    for (auto mask = std::to_integer<unsigned>(encoding[kWordBytes + line]); mask != 0;
         mask &= mask - 1) {
      if (words.size() < kWordBytes) return false;
      std::memcpy(destination + std::countr_zero(mask) * kWordBytes, words.data(), kWordBytes);
      words = words.subspan(kWordBytes);
    }
  }
  return words.empty();
}

}  // namespace rackpool::tcp
