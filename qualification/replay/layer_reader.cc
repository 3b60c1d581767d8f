#include "qualification/replay/layer_reader.h"

#include <thread>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/hash.h"
#include "qualification/load/content.h"

namespace rackpool::replay {
namespace {

using page_cache::PageAccess;

constexpr std::uint64_t kPageBytes = std::uint64_t{64} << 10;
// The unit of a download, and of its lock.
constexpr std::uint64_t kExtentBytes = page_cache::kMaxPageBatchSize * kPageBytes;
// After this many sequential bytes, a download runs one extent past the current read.
constexpr std::uint64_t kMinSpeculativeRunBytes = 16 * kExtentBytes;

// Stands for the digest of a page's bytes, which a mount has in its table.
class PageName {
 public:
  PageName() = default;
  PageName(const Layer& layer, std::uint64_t offset)
      : words_{hash_text(layer.id, 0), layer.seed, layer.bytes, offset} {}

  [[nodiscard]] Key get_key() const {
    return {kSharedNamespace, {reinterpret_cast<const char*>(words_.data()), sizeof words_}};
  }

 private:
  std::array<std::uint64_t, 4> words_;
};

}  // namespace

void LayerReader::begin_read(const Layer& layer, std::uint64_t offset, std::uint64_t length) {
  if (&layer != layer_) buffered_offset_.reset();
  if (&layer != layer_ || offset != run_end_) {
    download_.reset();
    run_begin_ = offset;
  }
  layer_ = &layer;
  download_end_ =
      offset + length + (offset - run_begin_ >= kMinSpeculativeRunBytes ? kExtentBytes : 0);
  run_end_ = offset + length;
}

Result<bool> LayerReader::read_part(Session& session, std::uint64_t offset, MutableBytes output) {
  bool has_waited = false;
  while (!output.empty()) {
    const std::size_t size = std::min(output.size(), kExtentBytes - offset % kExtentBytes);
    RACKPOOL_ASSIGN(was_missing, read_from_extent(session, offset, output.first(size)));
    has_waited |= was_missing;
    output = output.subspan(size);
    offset += size;
  }
  return has_waited;
}

Result<bool> LayerReader::read_from_extent(Session& session, std::uint64_t offset,
                                           MutableBytes output) {
  const std::uint64_t extent_offset = offset - offset % kExtentBytes;
  bool was_missing = false;
  for (; buffered_offset_ != extent_offset; was_missing = true) {
    if (!download_ || download_->offset != extent_offset) {
      RACKPOOL_ASSIGN(is_present,
                      look_up_range(session, offset, output.size(), output,
                                    was_missing ? PageAccess::probe : PageAccess::read));
      if (is_present) return was_missing;
      RACKPOOL_TRY(begin_download(session, extent_offset, Duration::max(), std::nullopt));
    }
    if (download_) RACKPOOL_TRY(finish_download(session));
  }
  std::copy_n(&buffer_[offset - extent_offset], output.size(), output.begin());
  return session.check_attached().map([&] { return was_missing; });
}

Result<bool> LayerReader::look_up_range(Session& session, std::uint64_t offset, std::uint64_t size,
                                        MutableBytes output, PageAccess access) const {
  std::array<PageName, page_cache::kMaxPageBatchSize> names;
  std::array<Lookup, page_cache::kMaxPageBatchSize> all_lookups;
  std::size_t count = 0;
  for (std::uint64_t position = 0; position < size; ++count) {
    const std::uint64_t page_position = (offset + position) % kPageBytes;
    const std::uint64_t part_size = std::min(size - position, kPageBytes - page_position);
    names[count] = PageName(*layer_, offset + position - page_position);
    all_lookups[count] = {names[count].get_key(),
                          output.empty() ? output : output.subspan(position, part_size),
                          page_position};
    position += part_size;
  }
  const std::span lookups = std::span(all_lookups).first(count);
  RACKPOOL_TRY(page_cache::look_up_pages(session, lookups, access));
  return std::ranges::all_of(lookups,
                             [](const Lookup& lookup) { return lookup.result.has_value(); });
}

bool LayerReader::contains_extent(Session& session, std::uint64_t extent_offset) const {
  return look_up_range(session, extent_offset, get_extent_size(extent_offset), {},
                       PageAccess::probe)
      .value_or(false);
}

Status LayerReader::begin_download(Session& session, std::uint64_t extent_offset, Duration timeout,
                                   std::optional<TimePoint> previous_end_time) {
  download_.reset();
  const auto is_loaded = [&] { return contains_extent(session, extent_offset); };
  auto lock = page_cache::acquire_load_lock(session, PageName(*layer_, extent_offset).get_key(),
                                            {.timeout = timeout, .is_loaded = is_loaded});
  if (has_error(lock, ErrorCode::timeout)) return {};
  RACKPOOL_TRY(lock);
  if (!*lock || is_loaded()) return {};
  download_ = {extent_offset, std::move(get_checked(*lock)),
               state_.request_registry_bytes(get_extent_size(extent_offset), previous_end_time)};
  return {};
}

// A request continues into the next extent while that is missing and no other reader has locked it.
Status LayerReader::finish_download(Session& session) {
  const Download download = get_checked(std::exchange(download_, std::nullopt));
  if (const std::uint64_t next_offset = download.offset + kExtentBytes;
      next_offset < std::min(download_end_, layer_->bytes)) {
    RACKPOOL_TRY(begin_download(session, next_offset, Duration::zero(), download.end_time));
  }
  buffer_.resize(get_extent_size(download.offset));
  generate_pattern(layer_->seed, download.offset, buffer_);
  buffered_offset_ = download.offset;
  std::this_thread::sleep_until(download.end_time);
  for (std::uint64_t position = 0; position < buffer_.size(); position += kPageBytes) {
    const Bytes page(&buffer_[position], std::min(kPageBytes, buffer_.size() - position));
    Result<bool> is_stored = page_cache::insert_page(
        session, PageName(*layer_, download.offset + position).get_key(), page);
    if (has_error(is_stored, ErrorCode::full)) break;
    RACKPOOL_TRY(is_stored);
  }
  return {};
}

std::uint64_t LayerReader::get_extent_size(std::uint64_t extent_offset) const {
  return std::min(kExtentBytes, layer_->bytes - extent_offset);
}

}  // namespace rackpool::replay
