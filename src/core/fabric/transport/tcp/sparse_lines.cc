#include "core/fabric/transport/tcp/sparse_lines.h"

#include <algorithm>
#include <array>

#include "core/fabric/transport/tcp/protocol.h"

namespace rackpool::tcp {
namespace {

constexpr std::size_t kHeaderBytes = kWordBytes + 1;

struct CommonWord {
  std::uint64_t bits = 0;
  bool has_position_bits = false;

  [[nodiscard]] std::uint64_t get_word(PoolOffset offset) const {
    return bits ^ (has_position_bits ? get_position_bits(offset) : 0);
  }
};

// Returns the choice that matches most of the first words.
CommonWord choose_common_word(PoolOffset offset, Bytes lines) {
  std::array<std::uint64_t, 32> buffer{};
  const std::span samples =
      std::span(buffer).first(std::min(buffer.size(), lines.size() / kWordBytes));
  CommonWord best;
  std::ptrdiff_t best_count = 0;
  for (const bool has_position_bits : {false, true}) {
    for (std::size_t index = 0; index < samples.size(); ++index) {
      samples[index] =
          CommonWord{read_wire_value<std::uint64_t>(lines, index), has_position_bits}.get_word(
              offset + index * kWordBytes);
    }
    for (const std::uint64_t sample : samples) {
      if (const auto count = std::ranges::count(samples, sample); count > best_count) {
        best = {sample, has_position_bits};
        best_count = count;
      }
    }
  }
  return best;
}

}  // namespace

std::size_t encode_sparse_lines(PoolOffset offset, Bytes lines, MutableBytes output) {
  const std::size_t line_count = lines.size() / kLineBytes;
  const CommonWord common = choose_common_word(offset, lines);
  std::memcpy(output.data(), &common.bits, kWordBytes);
  output[kWordBytes] = static_cast<std::byte>(common.has_position_bits);
  std::size_t size = kHeaderBytes + line_count;
  for (std::size_t line = 0; line < line_count; ++line) {
    unsigned mask = 0;
    for (std::size_t index = 0; index < kWordsPerLine; ++index) {
      const auto word = read_wire_value<std::uint64_t>(lines, line * kWordsPerLine + index);
      const unsigned is_other =
          word != common.get_word(offset + (line * kLineBytes + index * kWordBytes)) ? 1 : 0;
      // Without a branch: the next word overwrites a common one.
      std::memcpy(&output[size], &word, kWordBytes);
      size += is_other * kWordBytes;
      mask |= is_other << index;
    }
    output[kHeaderBytes + line] = static_cast<std::byte>(mask);
  }
  return size;
}

bool decode_sparse_lines(PoolOffset offset, Bytes encoding, MutableBytes lines) {
  const std::size_t line_count = lines.size() / kLineBytes;
  if (encoding.size() < kHeaderBytes + line_count) return false;
  const CommonWord common{read_wire_value<std::uint64_t>(encoding),
                          encoding[kWordBytes] != std::byte{0}};
  Bytes words = encoding.subspan(kHeaderBytes + line_count);
  for (std::size_t line = 0; line < line_count; ++line) {
    std::byte* const destination = &lines[line * kLineBytes];
    for (std::size_t position = 0; position < kLineBytes; position += kWordBytes) {
      const std::uint64_t word = common.get_word(offset + (line * kLineBytes + position));
      std::memcpy(destination + position, &word, kWordBytes);
    }
    for (auto mask = std::to_integer<unsigned>(encoding[kHeaderBytes + line]); mask != 0;
         mask &= mask - 1) {
      if (words.size() < kWordBytes) return false;
      std::memcpy(destination + std::countr_zero(mask) * kWordBytes, words.data(), kWordBytes);
      words = words.subspan(kWordBytes);
    }
  }
  return words.empty();
}

}  // namespace rackpool::tcp
