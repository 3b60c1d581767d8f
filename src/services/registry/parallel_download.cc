#include "services/registry/parallel_download.h"

#include <algorithm>
#include <list>
#include <semaphore>

#include "core/base/parallel.h"
#include "services/support/buffer_pool.h"

namespace rackpool::registry {
namespace {

using namespace std::chrono_literals;

// The size of a request, in parts, while other downloads hold all buffers.
constexpr std::uint64_t kUnbufferedRequestPartCount = 8;
// A part is replaced after this many times the duration of the slowest of the later, complete
// parts, but not before kMinReplacementAge.
constexpr int kSlowPartFactor = 4;
constexpr Duration kMinReplacementAge = 1s;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kMaxRetryAfter = 10s;

// A range for the calling thread. If the server does not support ranges, it extends to the end of
// the blob, so that no byte is sent twice.
class ExtensibleDownload final : public BlobDownload {
 public:
  using BlobDownload::BlobDownload;

  // Called at the start of each response with status 206, unless the range was extended.
  std::function<void(const Endpoint&)> on_partial_response;

  void begin_attempt(const Endpoint& endpoint) override { endpoint_ = endpoint; }

  bool begin_body(const HttpResponse& response) override {
    if (response.status != 206) extend_range();
    if (!BlobDownload::begin_body(response)) return false;
    if (!is_extended_) on_partial_response(endpoint_);
    return true;
  }

  bool simplify_request(long status) override {
    const bool may_concern_range = status == 400 || status == 416 || status == 501;
    return may_concern_range && extend_range();
  }

 private:
  bool extend_range() {
    is_extended_ = true;
    return extend_to_blob_end();
  }

  Endpoint endpoint_;
  bool is_extended_ = false;
};

class PartDownload final : public BlobDownload {
 public:
  using BlobDownload::BlobDownload;

  bool begin_body(const HttpResponse& response) override {
    return response.status == 206 ? BlobDownload::begin_body(response)
                                  : reject_response("the server has ignored the range");
  }
};

}  // namespace

struct ParallelDownloader::PartBuffers {
  explicit PartBuffers(const ClientOptions& options)
      : pool(options.part_bytes), free_count(options.max_part_count) {}

  image::BufferPool pool;
  std::counting_semaphore<> free_count;
};

class ParallelDownloader::Transfer {
 public:
  Transfer(ParallelDownloader& downloader, std::shared_ptr<PartBuffers> buffers,
           const BlobAccess& access, const BlobSink& sink, const std::stop_token& stop_token)
      : options_(downloader.options_),
        received_bytes_(downloader.received_bytes_),
        buffers_(std::move(buffers)),
        access_(access),
        sink_(sink),
        stop_token_(stop_token),
        max_part_count_(options_.max_part_count) {}
  Transfer(const Transfer&) = delete;
  // A stalled request notices a stop request within a second, so all get it before the first join.
  ~Transfer() {
    for (Part& part : parts_) part.thread.request_stop();
  }

  Status stream_blob() {
    RACKPOOL_TRY(fetch_new_range(options_.part_bytes));
    while (offset_ < access_.blob_size) {
      start_parts();
      if (!parts_.empty()) {
        RACKPOOL_TRY(deliver_first_part());
      } else {
        RACKPOOL_TRY(fetch_new_range(max_part_count_ == 0
                                         ? access_.blob_size
                                         : kUnbufferedRequestPartCount * options_.part_bytes));
      }
    }
    return {};
  }

 private:
  // A range that a thread of its own fetches into a buffer.
  struct Part {
    ByteRange range;
    Endpoint endpoint;
    TimePoint start_time;
    // Returns the buffer's permit, after `buffer` is back in the pool.
    std::shared_ptr<void> permit;
    image::Block buffer;
    // Guarded by `mutex_`. Only the thread writes them, and the buffer beyond `filled_bytes`.
    std::uint64_t filled_bytes = 0;
    std::optional<TimePoint> end_time;
    Duration retry_after{};
    std::jthread thread;
  };

  Status deliver_bytes(Bytes bytes) {
    RACKPOOL_TRY(sink_(bytes));
    offset_ += bytes.size();
    return {};
  }

  Status fetch_new_range(std::uint64_t max_length) {
    scheduled_offset_ = offset_ + std::min(max_length, access_.blob_size - offset_);
    return fetch_until(scheduled_offset_, /*starts_parts=*/true);
  }

  Status fetch_until(std::uint64_t end_offset, bool starts_parts) {
    const BlobSink sink = std::bind_front(&Transfer::deliver_bytes, this);
    ExtensibleDownload download(access_.blob_size, {offset_, end_offset - offset_}, sink,
                                received_bytes_);
    download.on_partial_response = [&](const Endpoint& endpoint) {
      endpoint_ = endpoint;
      if (starts_parts) start_parts();
    };
    return access_.fetch_with_retries(download);
  }

  // A lack of threads or memory only leaves more to the calling thread.
  void start_parts() {
    std::unique_lock lock(mutex_);
    replaced_parts_.remove_if([](const Part& part) { return part.end_time.has_value(); });
    lock.unlock();
    const std::size_t fair_count =
        std::max<std::size_t>(options_.max_part_count / buffers_.use_count(), 1);
    while (scheduled_offset_ < access_.blob_size &&
           parts_.size() < std::min(max_part_count_, fair_count) &&
           buffers_->free_count.try_acquire()) {
      if (!catch_exceptions([&] { return start_part(); })) max_part_count_ = parts_.size();
    }
  }

  // Takes over a permit of `buffers_`.
  Status start_part() {
    std::shared_ptr<void> permit(nullptr, [this](void*) { buffers_->free_count.release(); });
    std::list<Part> new_parts(1);
    Part& part = new_parts.front();
    part.range = {scheduled_offset_,
                  std::min(options_.part_bytes, access_.blob_size - scheduled_offset_)};
    part.endpoint = endpoint_;
    part.start_time = options_.clock->get_time();
    part.permit = std::move(permit);
    part.buffer = buffers_->pool.allocate_block();
    RACKPOOL_TRY(start_thread(part.thread, [this, &part](const std::stop_token& stop_token) {
      std::ignore = catch_exceptions([&] { fetch_part(part, stop_token); });
      const TimePoint now = options_.clock->get_time();
      const std::lock_guard lock(mutex_);
      part.end_time = now;
      changed_.notify_one();
    }));
    scheduled_offset_ += part.range.length;
    parts_.splice(parts_.end(), new_parts);
    return {};
  }

  void fetch_part(Part& part, const std::stop_token& stop_token) {
    const BlobSink sink = [&](Bytes bytes) {
      std::ranges::copy(bytes, part.buffer.data.get() + part.filled_bytes);
      const std::lock_guard lock(mutex_);
      part.filled_bytes += bytes.size();
      has_progress_ = true;
      if (&part == awaited_part_) changed_.notify_one();
      return Status{};
    };
    PartDownload download(access_.blob_size, part.range, sink, received_bytes_);
    if (const auto result = access_.fetch_once(part.endpoint, download, stop_token); !result) {
      const std::lock_guard lock(mutex_);
      part.retry_after = result.error().retry_after;
    }
  }

  // Returns when `is_ready` is true, or after kPollInterval. The bytes of later parts count as
  // progress for the sink.
  Status wait_for_part(std::unique_lock<std::mutex>& lock, const Part& part,
                       const std::function<bool()>& is_ready) {
    awaited_part_ = &part;
    const bool has_changed = changed_.wait_for(lock, stop_token_, kPollInterval, is_ready);
    if (stop_token_.stop_requested())
      return make_error(ErrorCode::io_error, "the request was cancelled");
    if (!std::exchange(has_progress_, false) || has_changed) return {};
    lock.unlock();
    Status status = sink_({});
    lock.lock();
    return status;
  }

  // Requires `mutex_`.
  [[nodiscard]] bool is_first_part_slow() const {
    std::optional<Duration> max_duration;
    for (const Part& part : parts_) {
      if (part.end_time && part.filled_bytes == part.range.length)
        max_duration = std::max(max_duration, std::optional(*part.end_time - part.start_time));
    }
    return max_duration && options_.clock->get_time() - parts_.front().start_time >
                               std::max(kMinReplacementAge, kSlowPartFactor * *max_duration);
  }

  Status deliver_first_part() {
    Part& part = parts_.front();
    const std::uint64_t end_offset = part.range.offset + part.range.length;
    const auto has_new_bytes = [&] { return part.range.offset + part.filled_bytes > offset_; };
    std::unique_lock lock(mutex_);
    while (has_new_bytes() || (!part.end_time && !is_first_part_slow())) {
      RACKPOOL_TRY(wait_for_part(lock, part, [&] { return has_new_bytes() || part.end_time; }));
      if (!has_new_bytes()) continue;
      const Bytes bytes(part.buffer.data.get(), part.filled_bytes);
      lock.unlock();
      if (access_.selection) access_.selection->supplier_indexes.insert(part.endpoint.index);
      RACKPOOL_TRY(deliver_bytes(bytes.subspan(offset_ - part.range.offset)));
      lock.lock();
    }
    if (part.end_time && offset_ < end_offset) RACKPOOL_TRY(back_off(lock));
    const bool has_ended = part.end_time.has_value();
    awaited_part_ = nullptr;
    lock.unlock();
    if (has_ended) {
      parts_.pop_front();
    } else {
      part.thread.request_stop();
      replaced_parts_.splice(replaced_parts_.end(), parts_, parts_.begin());
    }
    return offset_ < end_offset ? fetch_until(end_offset, /*starts_parts=*/false) : Status{};
  }

  // The first part has failed. The server may limit connections or requests, so the other parts
  // must not compete with the retries.
  Status back_off(std::unique_lock<std::mutex>& lock) {
    max_part_count_ /= 2;
    TimePoint retry_time = TimePoint::min();
    for (const Part& part : parts_) {
      while (!part.end_time)
        RACKPOOL_TRY(wait_for_part(lock, part, [&] { return part.end_time.has_value(); }));
      retry_time =
          std::max(retry_time, *part.end_time + std::min(part.retry_after, kMaxRetryAfter));
    }
    lock.unlock();
    options_.clock->sleep_until(retry_time, stop_token_);
    lock.lock();
    return {};
  }

  const ClientOptions& options_;
  std::atomic<std::uint64_t>& received_bytes_;
  const std::shared_ptr<PartBuffers> buffers_;
  const BlobAccess& access_;
  const BlobSink& sink_;
  const std::stop_token& stop_token_;

  // Of the next byte for the sink, and of the first byte that no request covers.
  std::uint64_t offset_ = 0;
  std::uint64_t scheduled_offset_ = 0;
  std::size_t max_part_count_;
  // Of the latest response with status 206 on the calling thread.
  Endpoint endpoint_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  // Guarded by `mutex_`.
  const Part* awaited_part_ = nullptr;
  bool has_progress_ = false;
  // Only the calling thread changes these lists. `parts_` is in the blob's order.
  std::list<Part> replaced_parts_;
  std::list<Part> parts_;
};

Status ParallelDownloader::stream_blob(const BlobAccess& access, const BlobSink& sink,
                                       const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<PartBuffers> buffers = buffers_.lock();
  if (!buffers) buffers_ = buffers = std::make_shared<PartBuffers>(options_);
  lock.unlock();
  return Transfer(*this, std::move(buffers), access, sink, stop_token).stream_blob();
}

}  // namespace rackpool::registry
