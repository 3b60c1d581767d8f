#include "simulator/checkers/value_pattern.h"

#include <cstring>
#include <utility>

#include "simulator/engine/random.h"

namespace rackpool::simulation {
namespace {

constexpr std::uint64_t kMarker = 0xa5;
constexpr std::size_t kWordSize = 8;

// From the lowest bits: the marker (8), the id (16), the index (8, wrapping) and the check (32).
std::uint64_t encode_word(std::uint64_t value, std::uint64_t index) {
  const std::uint64_t fields = kMarker | value << 8 | (index & 0xff) << 24;
  return fields | mix_bits(fields) << 32;
}

}  // namespace

void fill_pattern(ValueId value, std::size_t offset, MutableBytes output) {
  while (!output.empty()) {
    const std::size_t index = offset / kWordSize;
    // Every 256th word also carries the high bits of its index, so the pattern has no period.
    const std::uint64_t word = encode_word(value, index) ^ (index % 256 == 255 ? index >> 8 : 0);
    const std::size_t count = std::min(kWordSize - offset % kWordSize, output.size());
    if (count == kWordSize) {
      std::memcpy(output.data(), &word, kWordSize);
    } else {
      std::memcpy(output.data(), reinterpret_cast<const char*>(&word) + offset % kWordSize, count);
    }
    output = output.subspan(count);
    offset += count;
  }
}

void visit_pattern_words(Bytes bytes, const std::function<void(ValueId)>& visit) {
  ValueId previous = kNoValue;
  for (std::size_t offset = 0; offset + kWordSize <= bytes.size(); ++offset) {
    if (bytes[offset] != std::byte{kMarker}) continue;
    std::uint64_t word = 0;
    std::memcpy(&word, &bytes[offset], kWordSize);
    const ValueId value = word >> 8 & 0xffff;
    if (word != encode_word(value, word >> 24)) continue;
    if (std::exchange(previous, value) != value) visit(value);
    offset += kWordSize - 1;
  }
}

}  // namespace rackpool::simulation
