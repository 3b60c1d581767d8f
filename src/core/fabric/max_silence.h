#pragma once

#include "rackpool/types.h"

namespace rackpool {

// An attach revokes a holder of its id that has sent no request for this long, because no other
// node may be left to fence it. `lease_duration` is at least 1.5 times `renew_deadline`, so that
// holder has missed its lease, and a quarter of `lease_duration` remains for the join.
[[nodiscard]] constexpr Duration compute_max_silence(Duration lease_duration) {
  return lease_duration / 4 * 3;
}

}  // namespace rackpool
