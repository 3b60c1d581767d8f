// core/base/hash.h is not included: its inline xxHash and the dispatching one define the same
// names.
#include <immintrin.h>
#include <xxh_x86dispatch.h>

#include <cstdint>

#include "rackpool/types.h"

namespace rackpool {
namespace {

[[gnu::target("avx")]] void clear_upper_vector_halves() { _mm256_zeroupper(); }

}  // namespace

std::uint64_t hash_long_bytes(Bytes bytes) {
  const std::uint64_t hash = XXH3_64bits_dispatch(bytes.data(), bytes.size());
  // libxxhash 0.8.1 returns without `vzeroupper`, which can halve the speed of the calling thread's
  // SSE code. See journal/decisions/tcp-round-trips.md.
  if (__builtin_cpu_supports("avx")) clear_upper_vector_halves();
  return hash;
}

}  // namespace rackpool
