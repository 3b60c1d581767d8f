#include "core/fabric/line_copy.h"

#include <immintrin.h>

#include "core/fabric/sanitizers.h"

namespace rackpool {
namespace {

template <std::size_t kVectorBytes>
[[gnu::always_inline]] inline void copy_range(const std::byte* source, std::byte* destination,
                                              std::size_t size) {
  for (std::size_t index = 0; index < size; index += kLineBytes) {
    copy_line<kVectorBytes>(source + index, destination + index);
  }
}

RACKPOOL_TARGET_AVX512 void copy_with_avx512(const std::byte* source, std::byte* destination,
                                             std::size_t size) {
  copy_range<64>(source, destination, size);
}

RACKPOOL_TARGET_AVX2 void copy_with_avx2(const std::byte* source, std::byte* destination,
                                         std::size_t size) {
  copy_range<32>(source, destination, size);
}

// One store for each line, so that a fence behind them leaves room in the store queue.
RACKPOOL_TARGET_AVX512 void stream_with_avx512(const std::byte* source, std::byte* destination,
                                               std::size_t size) {
  [[maybe_unused]] const IgnoredRaceScope ignored_races;
  for (std::size_t index = 0; index < size; index += kLineBytes)
    _mm512_stream_si512(reinterpret_cast<__m512i*>(destination + index),
                        _mm512_loadu_si512(source + index));
}

}  // namespace

std::size_t get_vector_bytes() {
#ifdef __x86_64__
  if (!__builtin_cpu_supports("bmi2")) return 16;
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl")) return 64;
  if (__builtin_cpu_supports("avx2")) return 32;
#endif
  return 16;
}

void map_pages(Bytes range) {
  constexpr std::uint64_t kPageBytes = 4096;
  [[maybe_unused]] const IgnoredRaceScope ignored_races;
  const volatile std::byte* const bytes = range.data();
  for (std::size_t position = -reinterpret_cast<std::uintptr_t>(range.data()) % kPageBytes;
       position < range.size(); position += kPageBytes) {
    [[maybe_unused]] const std::byte first_byte = bytes[position];
  }
}

void copy_lines(const std::byte* source, std::byte* destination, std::size_t size) {
  [[maybe_unused]] const IgnoredRaceScope ignored_races;
  switch (get_vector_bytes()) {
    case 64:
      return copy_with_avx512(source, destination, size);
    case 32:
      return copy_with_avx2(source, destination, size);
    default:
      return copy_range<16>(source, destination, size);
  }
}

void copy_lines_past_cache(const std::byte* source, std::byte* destination, std::size_t size) {
  if (get_vector_bytes() == kLineBytes) return stream_with_avx512(source, destination, size);
  [[maybe_unused]] const IgnoredRaceScope ignored_races;
  for (std::size_t index = 0; index < size; index += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(destination + index),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(source + index)));
  }
}

}  // namespace rackpool
