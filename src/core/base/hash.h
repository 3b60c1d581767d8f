// Non-cryptographic hashes for keys and checksums. Their values are part of the pool format.
#pragma once

#include <cstdint>
#include <string_view>

#include "rackpool/types.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace rackpool {

// A bijection in which every output bit depends on every input bit.
[[nodiscard]] constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ value >> 32) * 0xd6e8feb86659fd93;
  value = (value ^ value >> 32) * 0xd6e8feb86659fd93;
  return value ^ value >> 32;
}

struct WideProduct {
  std::uint64_t low;
  std::uint64_t high;
};

// With __uint128_t, GCC 12 moves each product through the stack in a large function.
[[nodiscard, gnu::always_inline]] inline WideProduct multiply_wide(std::uint64_t first,
                                                                   std::uint64_t second) {
  WideProduct product;
  asm("mulq %3" : "=a"(product.low), "=d"(product.high) : "%a"(first), "r"(second) : "cc");
  return product;
}

// Maps the high bits of `hash` to [0, limit).
[[nodiscard]] inline std::uint64_t reduce_to_range(std::uint64_t hash, std::uint64_t limit) {
  return multiply_wide(hash, limit).high;
}

// Both halves of the 128-bit product, combined.
[[nodiscard]] inline std::uint64_t multiply_and_fold(std::uint64_t first, std::uint64_t second) {
  const WideProduct product = multiply_wide(first, second);
  return product.low ^ product.high;
}

// The branch lets the compiler inline XXH3's short cases alone.
[[nodiscard, gnu::always_inline]] inline std::uint64_t hash_text(std::string_view text,
                                                                 std::uint64_t seed) {
  if (text.size() <= 16) [[likely]] {
    return XXH3_len_0to16_64b(reinterpret_cast<const xxh_u8*>(text.data()), text.size(),
                              XXH3_kSecret, seed);
  }
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

// XXH3 with the widest SIMD instructions that the processor has.
[[nodiscard]] std::uint64_t hash_long_bytes(Bytes bytes);

inline constexpr std::size_t kMaxMediumHashBytes = 1024;
// XXH3 of 129 to kMaxMediumHashBytes bytes. The processor must have AVX-512.
[[nodiscard]] std::uint64_t hash_medium_bytes(Bytes bytes);

std::uint64_t hash_with_prefetch_avx2(const void* data, std::size_t size,
                                      std::uintptr_t prefetch_address);
std::uint64_t hash_with_prefetch_avx512(const void* data, std::size_t size,
                                        std::uintptr_t prefetch_address);

// Equals hash_bytes. With AVX2, also prefetches as many bytes from `prefetch_address` meanwhile.
[[nodiscard]] inline std::uint64_t hash_with_prefetch(Bytes bytes,
                                                      std::uintptr_t prefetch_address) {
  if (__builtin_cpu_supports("avx512f")) {
    return hash_with_prefetch_avx512(bytes.data(), bytes.size(), prefetch_address);
  }
  return __builtin_cpu_supports("avx2")
             ? hash_with_prefetch_avx2(bytes.data(), bytes.size(), prefetch_address)
             : hash_long_bytes(bytes);
}

[[nodiscard, gnu::always_inline]] inline std::uint64_t hash_bytes(Bytes bytes) {
  if (bytes.size() > 16 && bytes.size() <= 128) {
    return XXH3_len_17to128_64b(reinterpret_cast<const xxh_u8*>(bytes.data()), bytes.size(),
                                XXH3_kSecret, sizeof XXH3_kSecret, 0);
  }
  if (bytes.size() > 128 && bytes.size() <= kMaxMediumHashBytes &&
      __builtin_cpu_supports("avx512f")) {
    return hash_medium_bytes(bytes);
  }
  // XXH3 uses no SIMD up to this size, so the inline version is the faster one.
  constexpr std::size_t kScalarLimit = 240;
  return bytes.size() <= kScalarLimit ? XXH3_64bits(bytes.data(), bytes.size())
                                      : hash_long_bytes(bytes);
}

}  // namespace rackpool
