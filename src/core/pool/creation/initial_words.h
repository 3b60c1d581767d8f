// The control words with which a creation, a restore or a migration starts a pool.
#pragma once

#include <vector>

#include "core/heap/segment_state.h"

namespace rackpool {

// Returns all words of a new pool that are not zero. Its fencing tokens exceed `min_token` and the
// clock, and so those of every earlier pool.
[[nodiscard]] std::vector<WordFill> make_initial_fills(const Layout& layout,
                                                       std::uint64_t min_token = 0);

// Returns the permission of a full segment that waits for the recovery of the revoked `owner`.
[[nodiscard]] inline Permission make_unscanned_permission(const Layout& layout, Incarnation owner,
                                                          ObjectKind kind) {
  return {.owner = owner,
          .label = get_label(kind, kUnscannedLabel),
          .sealed_bytes = layout.geometry.get_segment_bytes()};
}

}  // namespace rackpool
