#pragma once

#include <span>

#include "rackpool/session.h"

namespace rackpool::page_cache {

inline constexpr std::size_t kMaxPageBatchSize = 16;

enum class PageAccess {
  // Counts as a hit or a miss, and as a use for the eviction policy.
  read,
  probe,
};

// Performs up to kMaxPageBatchSize `lookups` in the round trips of one. A damaged page is erased
// and its result is `not_found`. Fails as a whole with `fenced` or `invalid_argument`.
[[nodiscard]] Status look_up_pages(Session& session, std::span<Lookup> lookups, PageAccess access);

}  // namespace rackpool::page_cache
