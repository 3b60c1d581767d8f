// base/hash.h is not included: its inline xxHash and the dispatching one define the same names.
#include <xxh_x86dispatch.h>

#include <cstdint>

#include "rackpool/types.h"

namespace rackpool {

std::uint64_t hash_long_bytes(Bytes bytes) {
  return XXH3_64bits_dispatch(bytes.data(), bytes.size());
}

}  // namespace rackpool
