// Page lookups and inserts in larger batches than the public interface allows.
#pragma once

#include "core/node/page_write.h"
#include "rackpool/page_cache.h"

namespace rackpool::page_cache {

inline constexpr std::size_t kMaxLargeBatchSize = 512;

// As look_up_pages, for up to kMaxLargeBatchSize `lookups`. They share one read section, so the
// caller bounds the bytes of their outputs. Unless `segments` is empty, it receives the segment of
// each page that is found, at the index of its lookup.
[[nodiscard]] Status look_up_large_batch(Session& session, std::span<Lookup> lookups,
                                         PageAccess access, std::span<SegmentId> segments = {});

// The same for any number of `lookups` on a network link. It takes one read section for each
// SectionByteBudget of outputs, and returns the adapted budget.
[[nodiscard]] Result<std::size_t> read_pages_in_bulk(Session& session, std::span<Lookup> lookups,
                                                     PageAccess access = PageAccess::read);

// As the public `insert_page`, for any number of `writes`, which share their round trips. After an
// error, some of them may have been stored. `on_progress` is as in PageWriteOptions. A write for
// two copies replaces a page that has one.
[[nodiscard]] Status insert_pages(Session& session, std::span<PageWrite> writes,
                                  const std::function<void()>& on_progress = {});

}  // namespace rackpool::page_cache
