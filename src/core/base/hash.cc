#include "core/base/hash.h"

namespace rackpool {

// The static libxxhash, which the executor links, has no XXH3_64bits_dispatch.
std::uint64_t hash_long_bytes(Bytes bytes) {
  // The default of xxHash.
  constexpr std::uintptr_t kPrefetchDistanceBytes = 384;
  if (!__builtin_cpu_supports("avx2")) return XXH3_64bits(bytes.data(), bytes.size());
  return hash_with_prefetch(
      bytes, reinterpret_cast<std::uintptr_t>(bytes.data()) + kPrefetchDistanceBytes);
}

}  // namespace rackpool
