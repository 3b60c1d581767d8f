// XXH3 of 129 to kMaxMediumHashBytes bytes with AVX-512. The library's code branches on the size
// for each 16 bytes up to 240, which mispredicts on values of mixed sizes, and has a long prologue
// above that. See journal/decisions/lookup-and-publish-speed.md.
#include <immintrin.h>

#include "core/base/hash.h"

#define RACKPOOL_MEDIUM_HASH_TARGET gnu::target("avx512f")

namespace rackpool {
namespace {

// Eight 64-bit lanes with wrapping arithmetic.
using Lanes = std::uint64_t __attribute__((vector_size(64)));

[[RACKPOOL_MEDIUM_HASH_TARGET]] inline Lanes load_lanes(const void* address) {
  return Lanes(_mm512_loadu_si512(address));
}

// Returns the sum of `multiply_and_fold` over the lanes in `lane_mask`.
[[RACKPOOL_MEDIUM_HASH_TARGET]] inline std::uint64_t sum_products(Lanes first, Lanes second,
                                                                  std::uint8_t lane_mask) {
  const auto low_low = Lanes(_mm512_mul_epu32(__m512i(first), __m512i(second)));
  const auto high_low = Lanes(_mm512_mul_epu32(__m512i(first >> 32), __m512i(second)));
  const auto low_high = Lanes(_mm512_mul_epu32(__m512i(first), __m512i(second >> 32)));
  const auto high_high = Lanes(_mm512_mul_epu32(__m512i(first >> 32), __m512i(second >> 32)));
  const Lanes middle = (low_low >> 32) + (high_low & UINT32_MAX) + low_high;
  const Lanes folded =
      (high_high + (high_low >> 32) + (middle >> 32)) ^ (middle << 32 | (low_low & UINT32_MAX));
  auto sums = Lanes(_mm512_maskz_mov_epi64(lane_mask, __m512i(folded)));
  sums += __builtin_shufflevector(sums, sums, 4, 5, 6, 7, 0, 1, 2, 3);
  sums += __builtin_shufflevector(sums, sums, 2, 3, 0, 1, 6, 7, 4, 5);
  return sums[0] + sums[1];
}

// Returns the sum of XXH3_mix16B over the 16-byte blocks in `block_mask`. The eight blocks of
// `first` and `second` are already combined with their secrets.
[[RACKPOOL_MEDIUM_HASH_TARGET]] inline std::uint64_t mix_blocks(Lanes first, Lanes second,
                                                                std::uint8_t block_mask) {
  return sum_products(__builtin_shufflevector(first, second, 0, 2, 4, 6, 8, 10, 12, 14),
                      __builtin_shufflevector(first, second, 1, 3, 5, 7, 9, 11, 13, 15),
                      block_mask);
}

[[RACKPOOL_MEDIUM_HASH_TARGET]] inline std::uint64_t hash_129_to_240_bytes(const xxh_u8* data,
                                                                           std::size_t size) {
  const std::uint64_t first_hash =
      XXH3_avalanche(size * XXH_PRIME64_1 +
                     mix_blocks(load_lanes(data) ^ load_lanes(XXH3_kSecret),
                                load_lanes(data + 64) ^ load_lanes(XXH3_kSecret + 64), 0xff));
  const std::size_t block_count = size / 16 - 8;
  const std::uint32_t lane_mask = (1U << 2 * block_count) - 1;
  const xxh_u8* const secret = XXH3_kSecret + XXH3_MIDSIZE_STARTOFFSET;
  const Lanes third = Lanes(_mm512_maskz_loadu_epi64(lane_mask, data + 128)) ^ load_lanes(secret);
  const Lanes fourth =
      Lanes(_mm512_maskz_loadu_epi64(lane_mask >> 8, data + 192)) ^ load_lanes(secret + 64);
  return XXH3_avalanche(first_hash + mix_blocks(third, fourth, (1U << block_count) - 1) +
                        XXH3_mix16B(data + size - 16,
                                    XXH3_kSecret + XXH3_SECRET_SIZE_MIN - XXH3_MIDSIZE_LASTOFFSET,
                                    0));
}

// Returns what one stripe adds to the accumulators.
[[RACKPOOL_MEDIUM_HASH_TARGET]] inline Lanes mix_stripe(const xxh_u8* data, const xxh_u8* secret) {
  const Lanes stripe = load_lanes(data);
  const Lanes keyed = stripe ^ load_lanes(secret);
  return __builtin_shufflevector(stripe, stripe, 1, 0, 3, 2, 5, 4, 7, 6) +
         Lanes(_mm512_mul_epu32(__m512i(keyed), __m512i(keyed >> 32)));
}

[[RACKPOOL_MEDIUM_HASH_TARGET]] inline std::uint64_t hash_stripes(const xxh_u8* data,
                                                                  std::size_t size) {
  constexpr std::size_t kLastSecretPosition =
      sizeof XXH3_kSecret - XXH_STRIPE_LEN - XXH_SECRET_LASTACC_START;
  Lanes sums = XXH3_INIT_ACC;
  sums += mix_stripe(data + size - XXH_STRIPE_LEN, XXH3_kSecret + kLastSecretPosition);
  for (std::size_t index = 0; index < (size - 1) / XXH_STRIPE_LEN; ++index)
    sums +=
        mix_stripe(data + index * XXH_STRIPE_LEN, XXH3_kSecret + index * XXH_SECRET_CONSUME_RATE);
  sums ^= load_lanes(XXH3_kSecret + XXH_SECRET_MERGEACCS_START);
  return XXH3_avalanche(size * XXH_PRIME64_1 + mix_blocks(sums, sums, 0x0f));
}

}  // namespace

[[RACKPOOL_MEDIUM_HASH_TARGET, gnu::flatten]] std::uint64_t hash_medium_bytes(Bytes bytes) {
  const auto* data = reinterpret_cast<const xxh_u8*>(bytes.data());
  return bytes.size() > XXH3_MIDSIZE_MAX ? hash_stripes(data, bytes.size())
                                         : hash_129_to_240_bytes(data, bytes.size());
}

}  // namespace rackpool
