#include "services/image/unpack/page_cutter.h"

#include <xxhash.h>

#include <cstring>

#include "core/base/errors.h"

namespace rackpool::image {
namespace {

// A batch of this size is submitted early if the previous one is stored. A loader whose link is
// slow is thus always transferring, by which the waiters recognise it.
constexpr std::size_t kMinBatchBytes = 1 << 20;
// Page records are checked against the limits, and written, in chunks of this many.
constexpr std::size_t kRecordChunkCount = 4096;

// A pack ends after one file in kPackBoundaryPeriod, chosen by its contents, so that two layers
// with a common run of small files soon produce the same packs.
constexpr std::uint32_t kMinPackBytes = 8 << 10;
constexpr std::uint64_t kPackBoundaryPeriod = 16;
// Bounds the part of the stream that the refetch of one pack needs.
constexpr std::uint64_t kMaxPackStreamBytes = 1 << 20;

const Digest& get_zero_page_digest() {
  static const Digest digest = registry::compute_digest(std::vector<std::byte>(kPageBytes));
  return digest;
}

}  // namespace

PageCutter::PageCutter(WorkerPool& workers, PageSink sink, PageBatchLimits limits,
                       std::function<Status()> check_memory,
                       std::function<SpanIndex(std::uint64_t)> find_span)
    : workers_(workers),
      sink_(std::move(sink)),
      limits_(std::move(limits)),
      check_memory_(std::move(check_memory)),
      find_span_(std::move(find_span)),
      buffers_(limits_.batch_bytes),
      pack_bytes_(kPageBytes),
      batch_(buffers_.allocate_block()) {}

PageCutter::~PageCutter() {
  for (const auto& batch : pending_batches_) batch.wait();
}

std::uint32_t PageCutter::add_page_record() {
  pages_.emplace_back();
  return pages_.size() - 1;
}

Status PageCutter::begin_file(InodeRecord& inode, std::uint64_t stream_offset) {
  file_size_ = inode.size;
  file_offset_ = 0;
  if (file_size_ > kMaxPackedFileBytes) {
    inode.first = pages_.size();
    return {};
  }
  if (pack_.size + file_size_ > kPageBytes ||
      stream_offset - pack_stream_offset_ > kMaxPackStreamBytes) {
    RACKPOOL_TRY(close_pack());
  }
  if (pack_.size == 0) pack_stream_offset_ = stream_offset;
  inode.first = pack_.size == 0 ? pages_.size() : pack_.index;
  inode.second = pack_.size;
  return {};
}

Status PageCutter::add_data(std::uint64_t file_offset, Bytes data, std::uint64_t stream_offset) {
  if (file_offset < file_offset_ || !is_range_inside(file_offset, data.size(), file_size_)) {
    return make_error(ErrorCode::corrupt,
                      concatenate("a sparse file has an invalid region at offset ", file_offset));
  }
  RACKPOOL_TRY(append_bytes(nullptr, file_offset - file_offset_, 0));
  return append_bytes(data.data(), data.size(), stream_offset);
}

Status PageCutter::end_file() {
  RACKPOOL_TRY(append_bytes(nullptr, file_size_ - file_offset_, 0));
  if (file_size_ > kMaxPackedFileBytes) return close_page(page_);
  const bool is_boundary =
      pack_.size >= kMinPackBytes &&
      XXH3_64bits(&pack_bytes_[pack_.size - file_size_], file_size_) % kPackBoundaryPeriod == 0;
  return is_boundary ? close_pack() : Status{};
}

Status PageCutter::append_bytes(const std::byte* data, std::uint64_t size,
                                std::uint64_t stream_offset) {
  const bool is_packed = file_size_ <= kMaxPackedFileBytes;
  OpenPage& page = is_packed ? pack_ : page_;
  for (std::uint64_t offset = 0; offset < size;) {
    if (page.size == 0)
      page = {add_page_record(), 0,
              data != nullptr ? find_span_(stream_offset + offset) : std::nullopt};
    const std::uint64_t length = std::min<std::uint64_t>(size - offset, kPageBytes - page.size);
    // A hole costs one record for each page, since the page of zeros is stored only once.
    if (data == nullptr && length == kPageBytes && std::exchange(has_zero_page_, true)) {
      pages_.back() = {get_zero_page_digest(), kPageBytes};
      if (pages_.size() % kRecordChunkCount == 0) RACKPOOL_TRY(check_memory_());
      offset += length;
      continue;
    }
    std::byte* const target = (is_packed ? pack_bytes_.data() : batch_.data.get() + batch_.size);
    if (data == nullptr) {
      std::memset(target + page.size, 0, length);
    } else {
      std::memcpy(target + page.size, data + offset, length);
      add_extent({stream_offset + offset, page.index, page.size, length});
    }
    page.size += length;
    offset += length;
    if (!is_packed && page.size == kPageBytes) RACKPOOL_TRY(close_page(page));
  }
  file_offset_ += size;
  return {};
}

void PageCutter::add_extent(const ExtentRecord& extent) {
  if (!extents_.empty()) {
    ExtentRecord& last = extents_.back();
    if (last.page_index == extent.page_index &&
        last.stream_offset + last.length == extent.stream_offset &&
        last.page_offset + last.length == extent.page_offset) {
      last.length += extent.length;
      return;
    }
  }
  extents_.push_back(extent);
}

Status PageCutter::close_pack() {
  std::memcpy(batch_.data.get() + batch_.size, pack_bytes_.data(), pack_.size);
  return close_page(pack_);
}

Status PageCutter::close_page(OpenPage& page) {
  if (page.size == 0) return {};
  pages_[page.index].size = page.size;
  batch_pages_.emplace_back(&pages_[page.index], page.span);
  batch_.size += std::exchange(page.size, 0);
  const auto has_space_below = [&](std::size_t bytes) { return batch_.size + kPageBytes <= bytes; };
  if (has_space_below(kMinBatchBytes)) return {};
  const bool is_storing =
      !pending_batches_.empty() &&
      pending_batches_.back().wait_for(std::chrono::seconds(0)) != std::future_status::ready;
  return is_storing && has_space_below(limits_.batch_bytes) ? Status{} : submit_batch();
}

Status PageCutter::submit_batch() {
  auto store_pages = [this, batch = std::exchange(batch_, buffers_.allocate_block()),
                      records = std::exchange(batch_pages_, {})]() mutable -> Status {
    // The buffer must return to `buffers_` before the future is ready.
    const Block owned_batch = std::move(batch);
    Bytes remaining = owned_batch.get_bytes();
    registry::Hasher hasher;
    std::vector<CutPage> pages;
    for (const auto& [record, span] : records) {
      const Bytes page = remaining.first(record->size);
      remaining = remaining.subspan(record->size);
      hasher.update(page);
      record->digest = hasher.finish();
      pages.push_back({record->digest, page, span});
    }
    return sink_(pages);
  };
  pending_batches_.push_back(workers_.submit_task(std::move(store_pages)));
  return wait_for_batches(limits_.get_max_pending_count());
}

Status PageCutter::wait_for_batches(std::size_t max_pending_count) {
  while (pending_batches_.size() > max_pending_count) {
    Status status = pending_batches_.front().get();
    pending_batches_.pop_front();
    RACKPOOL_TRY(status);
  }
  return {};
}

Status PageCutter::finish() {
  RACKPOOL_TRY(close_pack());
  if (!batch_pages_.empty()) RACKPOOL_TRY(submit_batch());
  return wait_for_batches(0);
}

Status PageCutter::write_sections(TableWriter& writer) const {
  for (auto start = pages_.begin(); start != pages_.end();) {
    const auto end = std::ranges::next(start, kRecordChunkCount, pages_.end());
    RACKPOOL_TRY(writer.append_records(LayerSection::pages, std::vector(start, end)));
    start = end;
  }
  return writer.append_records(LayerSection::extents, extents_);
}

}  // namespace rackpool::image
