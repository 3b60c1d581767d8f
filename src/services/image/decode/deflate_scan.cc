#include "services/image/decode/deflate_scan.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace rackpool::image {
namespace {

// Compressors end a block within this many bytes, so a longer scan rarely finds one.
constexpr std::size_t kMaxScanBytes = 160 << 10;
// Exceeds the longest dynamic header (74 bits and 316 lengths of 14 bits) plus one load.
constexpr std::size_t kScanMarginBytes = 640;

constexpr std::size_t kPrecodeSymbolCount = 19;
constexpr unsigned kMaxPrecodeLength = 7;
constexpr unsigned kMaxCodeLength = 15;
constexpr unsigned kEndOfBlockSymbol = 256;

// A prefix code is complete if the sum of 2^(max_length - length) over its symbols is
// 2^max_length. This table holds that sum for every group of four 3-bit precode lengths.
constexpr auto kPrecodeWeights = [] {
  std::array<std::uint16_t, 4096> weights{};
  for (unsigned group = 0; group < weights.size(); ++group) {
    for (unsigned shift = 0; shift < 12; shift += 3) {
      if (const unsigned length = (group >> shift) & 7; length != 0) {
        weights[group] += 1 << (kMaxPrecodeLength - length);
      }
    }
  }
  return weights;
}();

bool is_precode_complete(std::uint64_t lengths) {
  unsigned weight = 0;
  for (unsigned shift = 0; shift < 60; shift += 12) {
    weight += kPrecodeWeights[(lengths >> shift) & 4095];
  }
  return weight == 1 << kMaxPrecodeLength;
}

struct PrecodeEntry {
  std::uint8_t symbol;
  std::uint8_t length;
};
using PrecodeTable = std::array<PrecodeEntry, 1 << kMaxPrecodeLength>;

// Returns the decoding table of a complete precode, indexed by the next 7 input bits.
PrecodeTable build_precode_table(std::uint64_t packed_lengths) {
  static constexpr std::array<std::uint8_t, kPrecodeSymbolCount> kOrder = {
      16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15};
  std::array<std::uint8_t, kPrecodeSymbolCount> lengths{};
  for (std::size_t index = 0; index < kOrder.size(); ++index) {
    lengths[kOrder[index]] = (packed_lengths >> (3 * index)) & 7;
  }
  PrecodeTable table{};
  unsigned code = 0;
  for (std::uint8_t length = 1; length <= kMaxPrecodeLength; ++length, code <<= 1) {
    for (std::size_t symbol = 0; symbol < lengths.size(); ++symbol) {
      if (lengths[symbol] != length) continue;
      unsigned reversed = 0;
      for (unsigned bit = 0; bit < length; ++bit) reversed = reversed << 1 | ((code >> bit) & 1);
      for (; reversed < table.size(); reversed += 1U << length) {
        table[reversed] = {static_cast<std::uint8_t>(symbol), length};
      }
      ++code;
    }
  }
  return table;
}

// Decodes the code lengths at `bit_offset`, and checks that they form usable codes.
bool are_code_lengths_valid(Bytes input, std::size_t bit_offset, const PrecodeTable& precode,
                            unsigned literal_count, unsigned distance_count) {
  constexpr unsigned kCompleteWeight = 1 << kMaxCodeLength;
  const unsigned total_count = literal_count + distance_count;
  unsigned literal_weight = 0;
  unsigned distance_weight = 0;
  unsigned length = 0;
  for (unsigned index = 0; index < total_count;) {
    const std::uint64_t bits = load_bits(input, bit_offset);
    const PrecodeEntry entry = precode[bits % precode.size()];
    unsigned extra_bit_count = 0;
    unsigned repeat_count = 1;
    if (entry.symbol < 16) {
      length = entry.symbol;
    } else {
      if (entry.symbol != 16) length = 0;
      extra_bit_count = entry.symbol == 16 ? 2 : entry.symbol == 17 ? 3 : 7;
      repeat_count =
          (entry.symbol == 18 ? 11 : 3) + (bits >> entry.length) % (1 << extra_bit_count);
    }
    bit_offset += entry.length + extra_bit_count;
    if (index + repeat_count > total_count) return false;
    for (; repeat_count > 0; --repeat_count, ++index) {
      if (length == 0 && index == kEndOfBlockSymbol) return false;
      if (length == 0) continue;
      (index < literal_count ? literal_weight : distance_weight) += kCompleteWeight >> length;
    }
    if (literal_weight > kCompleteWeight) return false;
  }
  // A block with a single distance code, or none, has an incomplete distance code.
  return literal_weight == kCompleteWeight &&
         (distance_weight == kCompleteWeight || distance_weight == kCompleteWeight / 2 ||
          distance_weight == 0);
}

bool is_dynamic_header(Bytes input, std::size_t bit_offset) {
  const std::uint64_t header = load_bits(input, bit_offset);
  const unsigned literal_count = 257 + ((header >> 3) & 31);
  const unsigned distance_count = 1 + ((header >> 8) & 31);
  const unsigned precode_bit_count = 3 * (4 + ((header >> 13) & 15));
  const std::uint64_t lengths =
      load_bits(input, bit_offset + 17) & ((std::uint64_t{1} << precode_bit_count) - 1);
  return is_precode_complete(lengths) && literal_count <= 286 && distance_count <= 30 &&
         are_code_lengths_valid(input, bit_offset + 17 + precode_bit_count,
                                build_precode_table(lengths), literal_count, distance_count);
}

// Whether the bytes from `offset` + 1 are a length and its complement, after 3 zero header bits.
bool is_stored_header(Bytes input, std::size_t offset) {
  const std::uint64_t bits = load_bits(input, offset * 8);
  return (((bits >> 8) ^ (bits >> 24)) & 0xffff) == 0xffff && (bits & 0xe0) == 0;
}

}  // namespace

std::uint64_t load_bits(Bytes input, std::size_t bit_offset) {
  std::uint64_t bits = 0;
  std::memcpy(&bits, input.data() + bit_offset / 8, sizeof bits);
  return bits >> (bit_offset % 8);
}

std::optional<std::size_t> find_block_candidate(Bytes input) {
  if (input.size() < kScanMarginBytes) return std::nullopt;
  constexpr std::size_t kStepBytes = 7;
  const std::size_t end = std::min(input.size() - kScanMarginBytes, kMaxScanBytes);
  for (std::size_t offset = 1; offset < end; offset += kStepBytes) {
    // A non-final dynamic header starts with the bits 0, 0, 1.
    const std::uint64_t bits = load_bits(input, offset * 8);
    std::uint64_t matches = ~bits & ~(bits >> 1) & (bits >> 2) & (~std::uint64_t{0} >> 8);
    for (; matches != 0; matches &= matches - 1) {
      const std::size_t bit_offset = offset * 8 + std::countr_zero(matches);
      if (is_dynamic_header(input, bit_offset)) return bit_offset;
    }
    for (std::size_t index = offset; index < offset + kStepBytes; ++index) {
      if (is_stored_header(input, index)) return index * 8 + 5;
    }
  }
  return std::nullopt;
}

}  // namespace rackpool::image
