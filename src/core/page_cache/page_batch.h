// Page lookups in larger batches than the public interface allows.
#pragma once

#include "core/base/placement_hint.h"
#include "rackpool/page_cache.h"

namespace rackpool::page_cache {

inline constexpr std::size_t kMaxLargeBatchSize = 128;

// As look_up_pages, for up to kMaxLargeBatchSize `lookups`. They share one read section, so the
// caller bounds the bytes of their outputs.
[[nodiscard]] Status look_up_large_batch(Session& session, std::span<Lookup> lookups,
                                         PageAccess access);

// As the public `insert_page`, for a page that can be fetched again.
[[nodiscard]] Result<bool> insert_page(Session& session, Key key, Bytes page, PlacementHint hint);

}  // namespace rackpool::page_cache
