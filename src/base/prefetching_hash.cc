// XXH3 for AVX-512, with its prefetches redirected. The build compiles this file alone with
// -mavx512f, so it includes no header with inline functions that another file could share.
#include <cstddef>
#include <cstdint>

namespace {

constinit thread_local std::uintptr_t prefetch_distance = 0;

}  // namespace

// xxHash's accumulation loop prefetches one line at this distance from each line that it hashes.
#define XXH_PREFETCH_DIST static_cast<std::ptrdiff_t>(prefetch_distance)
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace rackpool {

std::uint64_t hash_with_prefetch(const void* data, std::size_t size,
                                                  std::uintptr_t prefetch_address) {
  prefetch_distance = prefetch_address - reinterpret_cast<std::uintptr_t>(data);
  return XXH3_64bits(data, size);
}

}  // namespace rackpool
