#include "services/image/decode/speculation.h"

#include <emmintrin.h>

#include <algorithm>
#include <cstring>
#include <numeric>

#include "services/image/decode/deflate_scan.h"
#include "services/image/format/table_format.h"

namespace rackpool::image {
namespace {

// How much input is inflated between the checks for a full buffer and for equal windows.
constexpr std::size_t kSliceBytes = 32 << 10;

// For window index i, the first byte is the low 8 bits of kWindowBytes + i, and the exclusive or of
// both bytes is its high 8 bits, which are never zero.
const auto kSyntheticWindows = [] {
  std::array<Window, 2> windows{};
  for (unsigned index = 0; index < kWindowBytes; ++index) {
    windows[0][index] = static_cast<std::byte>(index);
    windows[1][index] = static_cast<std::byte>(index ^ ((kWindowBytes + index) >> 8));
  }
  return windows;
}();

// Appends the output of `slice` to `output`. Fails on invalid data and on a full buffer.
bool inflate_slice(Inflater& inflater, Bytes& slice, Block& output, std::size_t capacity) {
  const auto size =
      inflater.inflate(slice, {output.data.get() + output.size, capacity - output.size});
  output.size += size.value_or(0);
  return size && output.size < capacity;
}

}  // namespace

std::optional<Speculation> inflate_speculatively(Bytes input, BufferPool& buffers) {
  const auto bit_offset = find_block_candidate(input);
  if (!bit_offset) return std::nullopt;
  Speculation result{.bit_offset = *bit_offset,
                     .consumed_bytes = *bit_offset / 8 + 1,
                     .output = buffers.allocate_block(),
                     .second_output = buffers.allocate_block()};
  Inflater second_inflater;
  result.inflater.resume(input[*bit_offset / 8], *bit_offset % 8, kSyntheticWindows[0]);
  second_inflater.resume(input[*bit_offset / 8], *bit_offset % 8, kSyntheticWindows[1]);

  const std::size_t capacity = buffers.get_buffer_bytes();
  bool windows_differ = true;
  while (result.consumed_bytes < input.size() && !result.inflater.is_finished() &&
         result.output.size < capacity / 4 * 3) {
    Bytes slice = input.subspan(result.consumed_bytes);
    slice = slice.first(std::min(slice.size(), kSliceBytes));
    Bytes second_slice = slice;
    if (!inflate_slice(result.inflater, slice, result.output, capacity)) return std::nullopt;
    result.consumed_bytes += second_slice.size() - slice.size();
    if (!windows_differ) continue;
    if (!inflate_slice(second_inflater, second_slice, result.second_output, capacity)) {
      return std::nullopt;
    }
    const Bytes window = result.inflater.get_window();
    const Bytes second_window = second_inflater.get_window();
    windows_differ = window.empty() || second_window.empty() ||
                     std::memcmp(window.data(), second_window.data(), kWindowBytes) != 0;
  }
  if (result.output.size < kWindowBytes) return std::nullopt;
  return result;
}

void Speculation::resolve_output(Bytes window) {
  // Entries from 256 to kWindowBytes are never read.
  std::array<std::uint8_t, 2 * kWindowBytes> table;
  std::iota(table.begin(), table.begin() + 256, 0);
  std::memcpy(&table[kWindowBytes], window.data(), kWindowBytes);

  auto* const first = reinterpret_cast<std::uint8_t*>(output.data.get());
  const auto* const second = reinterpret_cast<const std::uint8_t*>(second_output.data.get());
  const std::size_t size = second_output.size;
  constexpr std::size_t kVectorBytes = sizeof(__m128i);
  std::size_t offset = 0;
  for (; offset + kVectorBytes <= size; offset += kVectorBytes) {
    const __m128i low = _mm_loadu_si128(reinterpret_cast<const __m128i*>(first + offset));
    const __m128i high =
        _mm_xor_si128(low, _mm_loadu_si128(reinterpret_cast<const __m128i*>(second + offset)));
    if (_mm_movemask_epi8(high) == 0) continue;
    alignas(__m128i) std::array<std::uint16_t, kVectorBytes> indexes;
    _mm_store_si128(reinterpret_cast<__m128i*>(indexes.data()), _mm_unpacklo_epi8(low, high));
    _mm_store_si128(reinterpret_cast<__m128i*>(&indexes[8]), _mm_unpackhi_epi8(low, high));
    for (std::size_t lane = 0; lane < kVectorBytes; ++lane) {
      first[offset + lane] = table[indexes[lane]];
    }
  }
  for (; offset < size; ++offset) {
    first[offset] = table[(first[offset] ^ second[offset]) << 8 | first[offset]];
  }

  const MutableBytes next_window = inflater.get_window();
  std::ranges::copy(output.get_bytes().last(next_window.size()), next_window.begin());
}

}  // namespace rackpool::image
