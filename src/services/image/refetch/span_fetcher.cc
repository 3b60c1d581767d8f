#include "services/image/refetch/span_fetcher.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/waiting.h"
#include "services/image/format/erofs_format.h"
#include "services/image/storage/page_batcher.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A span of more checkpoint intervals than this is large.
constexpr std::uint64_t kLargeSpanIntervalCount = 4;
// Pages that nobody reads get a quarter of the pool, so a larger span would evict its own start.
constexpr std::uint64_t kPoolShareDivisor = 4;
// A request is answered with the page and those that follow it.
constexpr std::uint32_t kAnswerPageCount = 8;
constexpr Duration kMinRequestPollInterval = 200us;
constexpr Duration kMaxRequestPollInterval = 10ms;
// A waiter downloads the span itself once its requests have been lost for this long.
constexpr Duration kLostRequestTimeout = 500ms;
// Limits the wait for another repository's fetch of a span of any size.
constexpr Duration kBlobLockTimeout = 1s;

// One batch of lookups covers all request pages of a span.
std::string make_request_name(const std::string& span_name, std::uint32_t page_index) {
  return span_name + "/" + std::to_string(page_index % page_cache::kMaxPageBatchSize);
}

}  // namespace

// Tables and the containers' writable layers need the rest of the file system more. A tmpfs is
// memory, so there the node's spill files take only a quarter of the space that other files leave.
bool has_space_for_spill(int descriptor, std::uint64_t spilled_bytes, std::uint64_t added_bytes,
                         std::uint64_t max_reserved_bytes) {
  struct statfs status{};
  if (::fstatfs(descriptor, &status) != 0) return false;
  const std::uint64_t free_bytes = status.f_bavail * status.f_bsize;
  const std::uint64_t reserved_bytes =
      std::min<std::uint64_t>(status.f_blocks / 10 * status.f_bsize, max_reserved_bytes);
  return free_bytes > reserved_bytes + added_bytes &&
         (status.f_type != TMPFS_MAGIC || 3 * spilled_bytes + 4 * added_bytes < free_bytes);
}

SpanFetcher::SpanFetcher(Context& context, PageBuffer& page_buffer, OpenLayer layer)
    : context_(context),
      page_buffer_(page_buffer),
      layer_(std::move(layer)),
      reader_(layer_.table),
      fetch_times_(reader_.get_span_count()),
      is_spilled_(get_pages().size()),
      is_insert_pending_(get_pages().size()) {}

SpanFetcher::~SpanFetcher() { context_.spilled_bytes -= spilled_bytes_; }

Status SpanFetcher::fetch_page(const Request& request) {
  if (!reader_.find_span(request.page_index)) {
    return make_error(ErrorCode::corrupt, "the layer table has a page without a location");
  }
  const PageRecord& record = get_pages()[request.page_index];
  const std::size_t span_index = get_checked(reader_.find_span(request.page_index));
  const std::string name = make_name("span", {request.source_name, std::to_string(span_index)});
  const std::uint64_t span_bytes = reader_.get_span_bytes(span_index);
  const bool is_large =
      span_bytes > kLargeSpanIntervalCount * context_.options.checkpoint_interval_bytes;
  const std::uint64_t capacity_bytes = context_.pool.get_properties().capacity_bytes;
  const bool should_insert = !is_large || span_bytes <= capacity_bytes / kPoolShareDivisor;

  std::vector<std::byte> page(record.size);
  const auto read_page = [&]() -> Result<bool> {
    RACKPOOL_ASSIGN(is_present, context_.pool.probe_page(make_content_key(record.digest), 0, page));
    if (!is_present && !read_local_page(request.page_index, 0, page)) return false;
    request.on_page(record.digest, page);
    return true;
  };
  // A request is lost if it is gone although the page is absent. While the holder reports progress,
  // its download has not reached the page. Otherwise the pool drops the request or the answer.
  const std::string request_name = make_request_name(name, request.page_index);
  bool has_requested = false;
  bool has_timed_out = false;
  TimePoint first_loss_time;
  const auto request_page = [&](Duration stall_duration) -> Status {
    if (!is_large) {
      request.on_wait(stall_duration);
      return {};
    }
    RACKPOOL_ASSIGN(is_pending, context_.pool.probe_page(make_shared_key(request_name), 0, {}));
    const bool is_lost = std::exchange(has_requested, true) && !is_pending;
    request.on_wait(is_lost ? Duration::zero() : stall_duration);
    if (is_lost) {
      const TimePoint now = Clock::now();
      if (first_loss_time < now - stall_duration) first_loss_time = now;
      has_timed_out = now - first_loss_time >= kLostRequestTimeout;
      if (has_timed_out) return make_error(ErrorCode::timeout);
    }
    RACKPOOL_TRY(context_.pool.insert_page(make_shared_key(request_name),
                                           std::as_bytes(std::span(&request.page_index, 1))));
    return {};
  };
  bool is_spilled = false;
  const auto download = [&](const std::function<void()>& report_progress) -> Status {
    TimePoint poll_time;
    const auto report_and_answer = [&]() -> Status {
      report_progress();
      if (!is_large || Clock::now() - poll_time < kMaxRequestPollInterval) return {};
      RACKPOOL_TRY(answer_requests(name));
      poll_time = Clock::now();
      return {};
    };
    return download_span(request, span_index, should_insert, report_and_answer)
        .map([&](bool has_spilled) { is_spilled = has_spilled; });
  };
  const auto load_span = [&](const std::function<void()>& report_progress) -> Status {
    RACKPOOL_TRY(
        should_insert && !request.blob_name.empty()
            ? run_under_blob_lock(request, span_index, read_page, download, report_progress)
            : download(report_progress));
    if (!is_large || !is_spilled) return {};
    request.on_serve();
    return serve_span(name, request.stop_token);
  };
  Status status =
      context_.pool.run_single_flight({.name = name,
                                       .is_loaded = read_page,
                                       .load = load_span,
                                       .stall_timeout = context_.options.stall_timeout,
                                       .stop_token = request.stop_token,
                                       .on_wait = request_page,
                                       .has_partial_results = true,
                                       .on_holder_progress = request.on_holder_progress});
  if (!has_timed_out) return status;
  RACKPOOL_ASSIGN(is_loaded, read_page());
  if (is_loaded) return {};
  return download_span(request, span_index, should_insert, [] { return Status{}; }).map([](bool) {
  });
}

// The wait covers the whole span, even after `read_page` has delivered the page. With a timeout for
// each page, a slow repository would limit every other to one page a second.
Status SpanFetcher::run_under_blob_lock(const Request& request, std::size_t span_index,
                                        const std::function<Result<bool>()>& read_page,
                                        const Download& download,
                                        const std::function<void()>& report_progress) {
  const TimePoint start_time = Clock::now();
  TimePoint poll_time = start_time;
  bool has_page = false;
  bool has_timed_out = false;
  const auto poll_page = [&]() -> Status {
    return has_page ? Status{} : read_page().map([&](bool is_present) { has_page = is_present; });
  };
  const auto check_timeout = [&](Duration /*stall_duration*/) -> Status {
    const TimePoint now = Clock::now();
    request.on_blob_lock_wait(now - std::exchange(poll_time, now));
    report_progress();
    has_timed_out = now - start_time >= kBlobLockTimeout;
    return has_timed_out ? make_error(ErrorCode::timeout) : poll_page();
  };
  const auto download_if_absent = [&](const std::function<void()>& report_blob_progress) -> Status {
    RACKPOOL_TRY(poll_page());
    if (has_page) return {};
    return download([&] {
      report_progress();
      report_blob_progress();
    });
  };
  const Status status = context_.pool.run_single_flight(
      {.name = make_name("blob-span", {request.blob_name, std::to_string(span_index)}),
       .is_loaded = [] { return false; },
       .load = download_if_absent,
       .stall_timeout = context_.options.stall_timeout,
       .stop_token = request.stop_token,
       .on_wait = check_timeout,
       .has_partial_results = true});
  return has_timed_out ? download(report_progress) : status;
}

Result<bool> SpanFetcher::download_span(const Request& request, std::size_t span_index,
                                        bool should_insert,
                                        const std::function<Status()>& on_progress) {
  std::unique_lock lock(mutex_);
  const auto fetch_time = fetch_times_[span_index];
  lock.unlock();
  const bool is_repeated = fetch_time && Clock::now() - *fetch_time < kSpillTimeout;
  bool is_spilling = !should_insert || is_repeated;
  const auto fetch_range = [&](registry::ByteRange range, const registry::BlobSink& sink) {
    return request.fetch_range(
        range, [&](Bytes bytes) { return on_progress().and_then([&] { return sink(bytes); }); });
  };
  const auto keep_refused_pages = [this](std::span<const PageWrite> writes,
                                         std::span<const std::uint64_t> page_indexes) {
    for (std::size_t index = 0; index < writes.size(); ++index) {
      const PageWrite& write = writes[index];
      const auto page_index = static_cast<std::uint32_t>(page_indexes[index]);
      if (write.result) continue;
      is_insert_pending_[page_index] = get_insert_outcome(write) == InsertOutcome::degraded;
      if (!spill_page(page_index, write.bytes))
        page_buffer_.add_page(get_pages()[page_index].digest, write.bytes);
    }
    return Status{};
  };
  const bool is_one_span = layer_.table.summary.compression == Compression::zstd;
  const PlacementHint hint = context_.options.make_placement_hint(
      get_table_checksum(), is_one_span ? std::nullopt : std::optional(span_index));
  PageBatcher batcher(context_.pool, {.hint = hint, .on_batch = keep_refused_pages});
  const auto store_page = [&](std::uint32_t page_index, Bytes page) -> Status {
    const Digest& digest = get_pages()[page_index].digest;
    is_spilling = is_spilling && spill_page(page_index, page);
    // The pool may accept a page and then drop it for a later one, as in the previous fetch.
    if (is_repeated && !is_spilling) page_buffer_.add_page(digest, page);
    request.on_page(digest, page);
    if (should_insert || !is_spilling || page_index == request.page_index)
      return batcher.add_page(make_content_key(digest).name, page, page_index);
    is_insert_pending_[page_index] = true;
    return {};
  };
  ++context_.refetch_count;
  MemoryBudget::Charge window(context_.refetch_memory_budget, request.tenant);
  RACKPOOL_TRY(reader_.read_span(span_index, fetch_range, store_page,
                                 [&](std::uint64_t size) { return window.charge_memory(size); }));
  RACKPOOL_ASSIGN(uncached_count, batcher.finish());
  context_.uncached_page_count += uncached_count;
  lock.lock();
  fetch_times_[span_index] = Clock::now();
  return is_spilling;
}

Result<bool> SpanFetcher::answer_requests(const std::string& span_name) {
  std::array<std::string, page_cache::kMaxPageBatchSize> names;
  std::array<std::uint32_t, names.size()> page_indexes{};
  std::array<Lookup, names.size()> lookups;
  for (std::uint32_t slot = 0; slot < names.size(); ++slot) {
    names[slot] = make_request_name(span_name, slot);
    lookups[slot] = {make_shared_key(names[slot]),
                     std::as_writable_bytes(std::span(&page_indexes[slot], 1))};
  }
  RACKPOOL_TRY(context_.pool.look_up_pages(lookups, page_cache::PageAccess::probe));
  bool has_answered = false;
  for (std::uint32_t slot = 0; slot < names.size(); ++slot) {
    if (!is_page_hit(lookups[slot])) continue;
    for (std::uint64_t count = 0; count < kAnswerPageCount; ++count) {
      const std::vector<std::byte> page = load_spilled_page(page_indexes[slot] + count);
      if (page.empty()) break;
      const Digest& digest = get_pages()[page_indexes[slot] + count].digest;
      RACKPOOL_TRY(context_.pool.insert_page(make_content_key(digest), page));
      has_answered = true;
    }
    // A waiter whose page has not been downloaded yet repeats its request.
    RACKPOOL_TRY(context_.pool.erase_page(lookups[slot].key));
  }
  return has_answered;
}

Status SpanFetcher::serve_span(const std::string& span_name, const std::stop_token& stop_token) {
  TimePoint answer_time = Clock::now();
  // Only the end of this call lets any node download a lost page again.
  const std::uint64_t lost_page_count = lost_page_count_;
  while (!stop_token.stop_requested() && lost_page_count_ == lost_page_count &&
         Clock::now() - answer_time < kSpillTimeout) {
    RACKPOOL_ASSIGN(has_answered, answer_requests(span_name));
    if (has_answered) answer_time = Clock::now();
    sleep_unless_stopped(std::clamp<Duration>((Clock::now() - answer_time) / 8,
                                              kMinRequestPollInterval, kMaxRequestPollInterval),
                         stop_token);
  }
  return {};
}

// The spill file is only a cache, so a failure to write it is not an error.
bool SpanFetcher::spill_page(std::uint32_t page_index, Bytes page) {
  const std::lock_guard lock(mutex_);
  if (!spill_file_) {
    spill_file_ = create_unnamed_file(context_.options.directory).value_or(FileDescriptor());
  }
  if (!is_spilled_[page_index] && has_space_for_spill(spill_file_.get(), context_.spilled_bytes)) {
    is_spilled_[page_index] =
        write_at_offset(spill_file_.get(), std::uint64_t{page_index} * kPageBytes, page)
            .has_value();
    const std::uint64_t size =
        is_spilled_[page_index] ? erofs::count_blocks(page.size()) * erofs::kBlockBytes : 0;
    spilled_bytes_ += size;
    context_.spilled_bytes += size;
  }
  return is_spilled_[page_index];
}

std::vector<std::byte> SpanFetcher::load_spilled_page(std::uint64_t page_index) {
  if (const std::lock_guard lock(mutex_);
      page_index >= is_spilled_.size() || !is_spilled_[page_index]) {
    return {};
  }
  const PageRecord& record = get_pages()[page_index];
  std::vector<std::byte> page(record.size);
  // The page may enter the pool, where its key must stand for its bytes.
  if (::pread(spill_file_.get(), page.data(), page.size(), page_index * kPageBytes) ==
          std::ssize(page) &&
      registry::compute_digest(page) == record.digest) {
    return page;
  }
  const std::lock_guard lock(mutex_);
  is_spilled_[page_index] = false;
  ++lost_page_count_;
  return {};
}

bool SpanFetcher::read_local_page(std::uint32_t page_index, std::uint32_t offset,
                                  MutableBytes output) {
  const PageRecord& record = get_pages()[page_index];
  const bool is_hole = !reader_.find_span(page_index);
  auto page = is_hole ? std::vector<std::byte>(record.size) : load_spilled_page(page_index);
  if (page.empty()) page = page_buffer_.find_page(record.digest);
  if (page.empty() || (is_hole && registry::compute_digest(page) != record.digest)) return false;
  std::copy_n(page.begin() + offset, output.size(), output.begin());
  if (is_insert_pending_[page_index].exchange(false) || is_hole) {
    const auto outcome = context_.pool.try_insert_page(make_content_key(record.digest), page);
    if (outcome == InsertOutcome::degraded) is_insert_pending_[page_index] = true;
  }
  return true;
}

}  // namespace rackpool::image
