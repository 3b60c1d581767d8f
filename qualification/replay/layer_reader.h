// Reads layers as a container's mount does: pages of 64 KiB, named by 32-byte digests in the shared
// namespace, in one call of page_cache::look_up_pages for each request.
#pragma once

#include <optional>

#include "qualification/replay/shared_state.h"
#include "rackpool/page_cache.h"

namespace rackpool::replay {

// A longer read is issued in parts of this size, as the kernel issues reads to a mount.
inline constexpr std::size_t kMaxRequestBytes = std::size_t{128} << 10;

// One start uses it.
class LayerReader {
 public:
  explicit LayerReader(SharedState& state) : state_(state) {}

  // The next calls of `read_part` cover this range in order.
  void begin_read(const Layer& layer, std::uint64_t offset, std::uint64_t length);
  // `output` has at most kMaxRequestBytes. Returns whether the call waited for a load.
  [[nodiscard]] Result<bool> read_part(Session& session, std::uint64_t offset, MutableBytes output);

 private:
  // An extent that this reader has locked and that the registry is sending.
  struct Download {
    std::uint64_t offset;
    LoadLock lock;
    TimePoint end_time;
  };

  // Each range lies inside one extent. The first two return whether all its pages are present.
  Result<bool> look_up_range(Session& session, std::uint64_t offset, std::uint64_t size,
                             MutableBytes output, page_cache::PageAccess access) const;
  [[nodiscard]] bool contains_extent(Session& session, std::uint64_t extent_offset) const;
  Result<bool> read_from_extent(Session& session, std::uint64_t offset, MutableBytes output);
  // Sets `download_`, unless the extent is present or another reader holds it beyond `timeout`.
  Status begin_download(Session& session, std::uint64_t extent_offset, Duration timeout,
                        std::optional<TimePoint> previous_end_time);
  Status finish_download(Session& session);
  [[nodiscard]] std::uint64_t get_extent_size(std::uint64_t extent_offset) const;

  SharedState& state_;
  const Layer* layer_ = nullptr;
  // The reads that have followed each other without a gap, including the current one.
  std::uint64_t run_begin_ = 0;
  std::uint64_t run_end_ = 0;
  // No request continues past this offset.
  std::uint64_t download_end_ = 0;
  std::optional<Download> download_;
  // The extent that was downloaded last, which the pool may have refused.
  std::vector<std::byte> buffer_;
  std::optional<std::uint64_t> buffered_offset_;
};

}  // namespace rackpool::replay
