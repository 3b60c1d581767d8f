// XXH3 with its prefetches redirected. The build compiles each file that includes this for another
// instruction set, so all of it has internal linkage and it includes no shared inline function.
#pragma once

#include <cstddef>
#include <cstdint>

static constinit thread_local std::uintptr_t prefetch_distance = 0;

// xxHash's accumulation loop prefetches one line at this distance from each line that it hashes.
#define XXH_PREFETCH_DIST static_cast<std::ptrdiff_t>(prefetch_distance)
#define XXH_INLINE_ALL
#include <xxhash.h>

static inline std::uint64_t hash_and_prefetch(const void* data, std::size_t size,
                                              std::uintptr_t prefetch_address) {
  prefetch_distance = prefetch_address - reinterpret_cast<std::uintptr_t>(data);
  return XXH3_64bits(data, size);
}
