#include "core/base/prefetching_hash.h"

namespace rackpool {

std::uint64_t hash_with_prefetch_avx2(const void* data, std::size_t size,
                                      std::uintptr_t prefetch_address) {
  return hash_and_prefetch(data, size, prefetch_address);
}

}  // namespace rackpool
