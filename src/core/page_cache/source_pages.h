// How a PageSource is cut up. A page is what the index holds. An extent is an aligned run of pages,
// and is what one call of the loader fetches under one load lock.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "rackpool/page_cache.h"

namespace rackpool::page_cache {

// As insert_page, but it waits for space only if `may_wait`.
[[nodiscard]] Result<bool> store_page(Session& session, Key key, Bytes page, bool may_wait);

// Bytes of a source, in private memory.
struct LoadedRange {
  std::uint64_t offset = 0;
  Bytes bytes;
};

// One thread uses it at a time. `source` must outlive it.
class SourcePages {
 public:
  SourcePages(Session& session, const PageSource& source);

  [[nodiscard]] std::uint64_t get_page_bytes() const { return page_bytes_; }
  [[nodiscard]] std::uint64_t get_extent_bytes() const { return extent_bytes_; }

  // Fills `output` from `offset`, inside one extent. Returns false if a page is missing.
  [[nodiscard]] Result<bool> read_range(Session& session, std::uint64_t offset, MutableBytes output,
                                        PageAccess access);
  [[nodiscard]] Result<bool> contains_extent(Session& session, std::uint64_t extent_index);
  // Returns nullopt once the extent is present.
  [[nodiscard]] Result<std::optional<LoadLock>> lock_extent(Session& session,
                                                            std::uint64_t extent_index,
                                                            Duration timeout);
  // Loads the extent from its first to its last missing page into `buffer`, which has
  // get_extent_bytes, and inserts as many pages as the pool accepts. If any page is missing, the
  // load also covers the required range, so that its reader need not rely on the pool. Unless
  // `loads_whole_extent`, it covers only the pages of that range.
  [[nodiscard]] Result<LoadedRange> load_extent(Session& session, std::uint64_t extent_index,
                                                MutableBytes buffer, std::uint64_t required_offset,
                                                std::uint64_t required_size,
                                                bool loads_whole_extent = true);

 private:
  // A name is the source's, then an offset and a size.
  [[nodiscard]] Key make_key(std::size_t name_index, std::uint64_t offset, std::uint64_t size);
  [[nodiscard]] std::uint64_t get_page_size(std::uint64_t page_offset) const {
    return std::min(page_bytes_, source_.size - page_offset);
  }
  // Returns the offsets of the first missing page and of the end of the last, equal if none is.
  [[nodiscard]] Result<std::pair<std::uint64_t, std::uint64_t>> find_missing_pages(
      Session& session, std::uint64_t extent_index);

  const PageSource& source_;
  std::uint64_t page_bytes_;
  std::uint64_t extent_bytes_;
  // One name for each lookup, and one for the lock.
  std::string names_;
  std::array<Lookup, kMaxPageBatchSize> lookups_;
  // Whether the last load lock came after a long wait. Its earlier holders then failed to store the
  // extent, and if each of the other waiters also waited for space, the last would wait for all.
  bool is_in_convoy_ = false;
};

}  // namespace rackpool::page_cache
