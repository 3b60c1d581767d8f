// Cutting a layer's file contents into pages, which worker threads hash and store.
#pragma once

#include <deque>
#include <functional>
#include <future>

#include "services/image/format/table_file.h"
#include "services/support/buffer_pool.h"
#include "services/support/channel.h"

namespace rackpool::image {

// Nullopt if a refetch may need the whole layer.
using SpanIndex = std::optional<std::size_t>;

struct CutPage {
  Digest digest;
  Bytes bytes;
  SpanIndex span;
};
// Called on several threads at once.
using PageSink = std::function<Status(std::span<const CutPage>)>;

// The memory for pages that are not stored yet is the product of the two.
struct PageBatchLimits {
  // At least the default.
  std::size_t batch_bytes = 1 << 20;
  std::function<std::size_t()> get_max_pending_count = [] { return 12; };
};

// The pages and their order depend only on the uncompressed stream. Not thread-safe.
class PageCutter {
 public:
  // A hole adds page records but consumes no input, so it calls `check_memory`, whose error ends
  // it.
  PageCutter(WorkerPool& workers, PageSink sink, PageBatchLimits limits,
             std::function<Status()> check_memory,
             std::function<SpanIndex(std::uint64_t stream_offset)> find_span);
  ~PageCutter();

  // Starts a file of `inode.size` bytes, at least 1, whose data starts at `stream_offset`. Sets
  // `inode.first` and `inode.second`.
  [[nodiscard]] Status begin_file(InodeRecord& inode, std::uint64_t stream_offset);
  // Adds `data` at `file_offset`. Bytes of the file that no call covers are zero.
  [[nodiscard]] Status add_data(std::uint64_t file_offset, Bytes data, std::uint64_t stream_offset);
  [[nodiscard]] Status end_file();

  [[nodiscard]] std::size_t get_extent_count() const { return extents_.size(); }
  // The size of the sections that `write_sections` would append now.
  [[nodiscard]] std::uint64_t get_table_bytes() const {
    return pages_.size() * sizeof(PageRecord) + extents_.size() * sizeof(ExtentRecord);
  }

  // Waits until every page is stored.
  [[nodiscard]] Status finish();
  // Appends the sections `pages` and `extents`.
  [[nodiscard]] Status write_sections(TableWriter& writer) const;

 private:
  // A page that is being filled.
  struct OpenPage {
    std::uint32_t index = 0;
    std::uint32_t size = 0;
    SpanIndex span;
  };

  [[nodiscard]] std::uint32_t add_page_record();
  // Appends `size` bytes to the current file: those of `data`, or zeros if it is null.
  [[nodiscard]] Status append_bytes(const std::byte* data, std::uint64_t size,
                                    std::uint64_t stream_offset);
  void add_extent(const ExtentRecord& extent);
  [[nodiscard]] Status close_pack();
  // Adds the page that ends the batch's buffer to the batch.
  [[nodiscard]] Status close_page(OpenPage& page);
  [[nodiscard]] Status submit_batch();
  [[nodiscard]] Status wait_for_batches(std::size_t max_pending_count);

  WorkerPool& workers_;
  const PageSink sink_;
  const PageBatchLimits limits_;
  const std::function<Status()> check_memory_;
  const std::function<SpanIndex(std::uint64_t)> find_span_;
  BufferPool buffers_;
  // Workers write the digests through pointers, which a deque keeps valid.
  std::deque<PageRecord> pages_;
  std::vector<ExtentRecord> extents_;
  bool has_zero_page_ = false;

  std::uint64_t file_size_ = 0;
  std::uint64_t file_offset_ = 0;
  // Of a large file. Its bytes follow those of `batch_` in the same buffer.
  OpenPage page_;
  // The page that small files are added to.
  OpenPage pack_;
  std::vector<std::byte> pack_bytes_;
  std::uint64_t pack_stream_offset_ = 0;

  Block batch_;
  std::vector<std::pair<PageRecord*, SpanIndex>> batch_pages_;
  std::deque<std::future<Status>> pending_batches_;
};

}  // namespace rackpool::image
