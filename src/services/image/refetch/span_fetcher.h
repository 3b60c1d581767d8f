// Fetching the spans of one blob again, once in the rack.
//
// A fetch takes the span's load lock for its repository, and then the shared locks: those for its
// registry and for its blob. The holder of a shared lock depends on another repository, so a waiter
// downloads the span itself once that holder has been too slow for a second.
//
// A span normally goes into the pool. If the pool cannot keep it, every read would fetch it again,
// so the node also writes pages to a spill file: those that the pool refuses, those of a span that
// it fetches twice in a short time, and those of a span that is too large for the pool, such as a
// whole zstd frame. Without disk space, the first two kinds go to the node's PageBuffer.
//
// The node that has spilled a large span keeps its load locks, and serves it to the rack. A waiter
// stores the index of the page that it needs in a request page, and the holder copies that page
// from the spill file into the pool. Serving reports no progress, so a waiter can tell it from a
// download. If the pool is too full for requests or answers, the waiter downloads the span itself.
#pragma once

#include <chrono>
#include <mutex>

#include "services/image/pull/layer_provider.h"
#include "services/image/refetch/page_buffer.h"
#include "services/image/unpack/span_reader.h"

namespace rackpool::image {

// How long a fetch counts as recent, and how long an unused spill file is kept.
inline constexpr Duration kSpillTimeout = std::chrono::seconds(60);

// Whether the file `descriptor` may grow by `added_bytes`, beside Context::spilled_bytes. A tenth
// of the file system stays free, or `max_reserved_bytes` if that is less.
[[nodiscard]] bool has_space_for_spill(int descriptor, std::uint64_t spilled_bytes,
                                       std::uint64_t added_bytes = 0,
                                       std::uint64_t max_reserved_bytes = UINT64_MAX);

// Thread-safe.
class SpanFetcher {
 public:
  SpanFetcher(Context& context, PageBuffer& page_buffer, OpenLayer layer);
  ~SpanFetcher();

  [[nodiscard]] std::span<const PageRecord> get_pages() const { return layer_.table.shared.pages; }
  [[nodiscard]] std::uint64_t get_table_bytes() const { return layer_.bytes.size; }
  [[nodiscard]] std::uint64_t get_table_checksum() const { return layer_.file->get_checksum(); }
  [[nodiscard]] const SpanReader& get_reader() const { return reader_; }

  struct Request {
    // Names the blob in its repository.
    std::string source_name;
    // Names the blob in all repositories.
    std::string blob_name;
    // If empty, the fetch takes no shared lock.
    std::string registry;
    // Whether it also takes the lock that all registries share.
    bool uses_blob_lock = false;
    // Is charged for the memory of a download.
    std::string tenant;
    RangeSource fetch_range;
    std::uint32_t page_index = 0;
    // Receives that page, and each other page that this call downloads.
    std::function<void(const Digest&, Bytes page)> on_page;
    // Called while another node's fetch of the span is awaited, with the time since its progress.
    std::function<void(Duration stall_duration)> on_wait;
    // As in page_cache::SingleFlight.
    std::function<void()> on_holder_progress;
    // Called while another repository's fetch is awaited, with the time since the previous call.
    std::function<void(Duration wait_duration)> on_shared_lock_wait;
    // Called when the download has ended and the call goes on to serve the span. No other function
    // of the request is called afterwards.
    std::function<void()> on_serve;
    std::stop_token stop_token;
  };
  // After it has spilled a large span, it returns only once no node has asked for a page of it for
  // kSpillTimeout.
  [[nodiscard]] Status fetch_page(const Request& request);

  // Fills `output` from `offset` of the page, and returns true, if it is spilled, is buffered or
  // lies in a hole of a sparse file.
  [[nodiscard]] bool read_local_page(std::uint32_t page_index, std::uint32_t offset,
                                     MutableBytes output);

 private:
  // The state of one call of `fetch_page`.
  struct Fetch;
  // Names a lock whose holder reports progress once for each `report_bytes` of the span.
  struct SharedLock {
    std::string name;
    std::uint64_t report_bytes = 0;
  };

  // Returns whether the page is at hand, and then passes it to Request::on_page.
  [[nodiscard]] Result<bool> deliver_page(const Request& request);
  // Takes `locks` in order and calls `download_and_serve`, unless a holder supplies the page.
  [[nodiscard]] Status run_under_shared_locks(Fetch& fetch, std::span<const SharedLock> locks);
  [[nodiscard]] Status download_and_serve(Fetch& fetch);
  // Returns whether the spill file holds the whole span. Without `should_insert`, only the pages
  // that are not spilled go into the pool. `on_progress` receives the bytes so far, of the blob or
  // of the pages, whichever are more.
  [[nodiscard]] Result<bool> download_span(const Request& request, std::size_t span_index,
                                           bool should_insert,
                                           const std::function<Status(std::uint64_t)>& on_progress);
  [[nodiscard]] Status insert_request(const std::string& span_name, std::uint32_t page_index);
  // Both return whether they have answered a request.
  [[nodiscard]] Result<bool> answer_requests(const std::string& span_name);
  [[nodiscard]] Result<bool> answer_all_requests(const Fetch& fetch);
  [[nodiscard]] Status serve_span(const Fetch& fetch);
  // Returns whether the spill file holds the page.
  [[nodiscard]] bool spill_page(std::uint32_t page_index, Bytes page);
  // Returns no bytes unless the spill file holds the page.
  [[nodiscard]] std::vector<std::byte> load_spilled_page(std::uint64_t page_index);

  Context& context_;
  PageBuffer& page_buffer_;
  const OpenLayer layer_;
  const SpanReader reader_;

  std::mutex mutex_;
  std::vector<std::optional<TimePoint>> fetch_times_;
  // A sparse file with page i at offset i * kPageBytes. Set at most once.
  FileDescriptor spill_file_;
  std::vector<bool> is_spilled_;
  // Its part of Context::spilled_bytes.
  std::uint64_t spilled_bytes_ = 0;
  // Spilled pages that bypassed the pool. Their first read with the pool inserts them.
  std::vector<std::atomic<bool>> is_insert_pending_;
  // Of spilled pages that could not be read back.
  std::atomic<std::uint64_t> lost_page_count_{0};
};

}  // namespace rackpool::image
