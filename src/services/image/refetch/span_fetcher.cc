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
// The wait for a shared lock ends after this long without a report of its holder. Another
// registry thus has to deliver 4 MiB/s. The waiter's own registry would be no faster for it, so
// that limit only excludes a stall.
constexpr Duration kSharedLockTimeout = 1s;
constexpr std::uint64_t kBlobLockReportBytes = 4 << 20;
constexpr std::uint64_t kRegistryLockReportBytes = 256 << 10;

// One batch of lookups covers all request pages of a span.
std::string make_request_name(const std::string& span_name, std::uint32_t page_index) {
  return span_name + "/" + std::to_string(page_index % page_cache::kMaxPageBatchSize);
}

// That page tells the waiters of a shared lock that its silent holder has the whole span.
std::string make_serving_name(const std::string& span_name) { return span_name + "/serving"; }

}  // namespace

struct SpanFetcher::Fetch {
  struct HeldLock {
    std::function<void()> report_progress;
    std::uint64_t report_bytes = 0;
    std::uint64_t reported_bytes = 0;
  };

  [[nodiscard]] bool has_shared_lock() const { return held_locks.size() > 1; }

  const Request& request;
  const std::size_t span_index;
  // Of the span in its repository, and in all repositories.
  const std::string name;
  const std::string shared_name;
  const bool is_large;
  const bool should_insert;
  // The repository's lock is the first.
  std::vector<HeldLock> held_locks{};
};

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
  const std::size_t span_index = get_checked(reader_.find_span(request.page_index));
  const std::string name = make_name("span", {request.source_name, std::to_string(span_index)});
  const std::uint64_t span_bytes = reader_.get_span_bytes(span_index);
  const bool is_large =
      span_bytes > kLargeSpanIntervalCount * context_.options.checkpoint_interval_bytes;
  const std::uint64_t capacity_bytes = context_.pool.get_properties().capacity_bytes;
  const bool should_insert = !is_large || span_bytes <= capacity_bytes / kPoolShareDivisor;
  const std::string shared_name =
      make_name("blob-span", {request.blob_name, std::to_string(span_index)});
  std::vector<SharedLock> shared_locks;
  if (!request.registry.empty()) {
    shared_locks.push_back(
        {make_name("registry-span", {request.registry, shared_name}), kRegistryLockReportBytes});
    if (request.uses_blob_lock) shared_locks.push_back({shared_name, kBlobLockReportBytes});
  }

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
    return insert_request(name, request.page_index);
  };
  const auto load_span = [&](const std::function<void()>& report_progress) {
    Fetch fetch{request, span_index, name, shared_name, is_large, should_insert};
    fetch.held_locks.push_back({report_progress});
    return run_under_shared_locks(fetch, shared_locks);
  };
  Status status =
      context_.pool.run_single_flight({.name = name,
                                       .is_loaded = [&] { return deliver_page(request); },
                                       .load = load_span,
                                       .stall_timeout = context_.options.stall_timeout,
                                       .stop_token = request.stop_token,
                                       .on_wait = request_page,
                                       .has_partial_results = true,
                                       .on_holder_progress = request.on_holder_progress});
  if (!has_timed_out) return status;
  RACKPOOL_ASSIGN(is_loaded, deliver_page(request));
  if (is_loaded) return {};
  return download_span(request, span_index, should_insert, [](std::uint64_t) { return Status{}; })
      .map([](bool) {});
}

Result<bool> SpanFetcher::deliver_page(const Request& request) {
  const PageRecord& record = get_pages()[request.page_index];
  std::vector<std::byte> page(record.size);
  RACKPOOL_ASSIGN(is_present, context_.pool.probe_page(make_content_key(record.digest), 0, page));
  if (!is_present && !read_local_page(request.page_index, 0, page)) return false;
  request.on_page(record.digest, page);
  return true;
}

// The page alone does not end the wait: with a timeout for each page, a slow repository would limit
// every other to one page a second. The wait for a large span ends once its holder is known to be
// fast or to be serving, because the next page needs another request.
Status SpanFetcher::run_under_shared_locks(Fetch& fetch, std::span<const SharedLock> locks) {
  if (locks.empty()) return download_and_serve(fetch);
  const Request& request = fetch.request;
  TimePoint poll_time = Clock::now();
  TimePoint report_time = poll_time;
  bool has_report = false;
  bool has_page = false;
  bool has_timed_out = false;
  const auto is_wait_over = [&]() -> Result<bool> {
    if (!has_page) RACKPOOL_TRY(deliver_page(request).map([&](bool found) { has_page = found; }));
    if (!has_page || !fetch.is_large) return false;
    if (has_report) return true;
    return context_.pool.probe_page(make_shared_key(make_serving_name(fetch.shared_name)), 0, {});
  };
  const auto request_page = [&](Duration /*stall_duration*/) -> Status {
    const TimePoint now = Clock::now();
    request.on_shared_lock_wait(now - std::exchange(poll_time, now));
    for (const Fetch::HeldLock& lock : fetch.held_locks) lock.report_progress();
    has_timed_out = now - report_time >= kSharedLockTimeout;
    if (has_timed_out) return make_error(ErrorCode::timeout);
    if (has_page || !fetch.is_large) return {};
    return insert_request(fetch.shared_name, request.page_index);
  };
  const auto record_report = [&] {
    has_report = true;
    report_time = Clock::now();
  };
  const auto load_if_absent = [&](const std::function<void()>& report_progress) -> Status {
    if (has_page) return {};
    fetch.held_locks.push_back({report_progress, locks.front().report_bytes});
    return run_under_shared_locks(fetch, locks.subspan(1));
  };
  const Status status =
      context_.pool.run_single_flight({.name = locks.front().name,
                                       .is_loaded = is_wait_over,
                                       .load = load_if_absent,
                                       .stall_timeout = context_.options.stall_timeout,
                                       .stop_token = request.stop_token,
                                       .on_wait = request_page,
                                       .has_partial_results = true,
                                       .on_holder_progress = record_report});
  return has_timed_out ? download_and_serve(fetch) : status;
}

Status SpanFetcher::download_and_serve(Fetch& fetch) {
  // A node that died while it served has left that page.
  if (fetch.is_large && fetch.has_shared_lock())
    RACKPOOL_TRY(context_.pool.erase_page(make_shared_key(make_serving_name(fetch.shared_name))));
  TimePoint poll_time;
  const auto report_and_answer = [&](std::uint64_t total_bytes) -> Status {
    for (Fetch::HeldLock& lock : fetch.held_locks) {
      if (total_bytes - lock.reported_bytes < lock.report_bytes) continue;
      lock.reported_bytes = total_bytes;
      lock.report_progress();
    }
    if (!fetch.is_large || Clock::now() - poll_time < kMaxRequestPollInterval) return {};
    RACKPOOL_TRY(answer_all_requests(fetch));
    poll_time = Clock::now();
    return {};
  };
  RACKPOOL_ASSIGN(is_spilled, download_span(fetch.request, fetch.span_index, fetch.should_insert,
                                            report_and_answer));
  if (!fetch.is_large || !is_spilled) return {};
  fetch.request.on_serve();
  return serve_span(fetch);
}

Result<bool> SpanFetcher::download_span(const Request& request, std::size_t span_index,
                                        bool should_insert,
                                        const std::function<Status(std::uint64_t)>& on_progress) {
  std::unique_lock lock(mutex_);
  const auto fetch_time = fetch_times_[span_index];
  lock.unlock();
  const bool is_repeated = fetch_time && Clock::now() - *fetch_time < kSpillTimeout;
  bool is_spilling = !should_insert || is_repeated;
  std::uint64_t blob_bytes = 0;
  std::uint64_t page_bytes = 0;
  const auto fetch_range = [&](registry::ByteRange range, const registry::BlobSink& sink) {
    return request.fetch_range(range, [&](Bytes bytes) {
      blob_bytes += bytes.size();
      return on_progress(std::max(blob_bytes, page_bytes)).and_then([&] { return sink(bytes); });
    });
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
    page_bytes += page.size();
    RACKPOOL_TRY(on_progress(std::max(blob_bytes, page_bytes)));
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

Status SpanFetcher::insert_request(const std::string& span_name, std::uint32_t page_index) {
  const std::string name = make_request_name(span_name, page_index);
  return context_.pool.insert_page(make_shared_key(name), std::as_bytes(std::span(&page_index, 1)))
      .map([](bool) {});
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

Result<bool> SpanFetcher::answer_all_requests(const Fetch& fetch) {
  RACKPOOL_ASSIGN(has_answered, answer_requests(fetch.name));
  if (!fetch.has_shared_lock()) return has_answered;
  RACKPOOL_ASSIGN(has_answered_others, answer_requests(fetch.shared_name));
  return has_answered || has_answered_others;
}

Status SpanFetcher::serve_span(const Fetch& fetch) {
  const std::stop_token& stop_token = fetch.request.stop_token;
  const std::string serving_name = make_serving_name(fetch.shared_name);
  TimePoint answer_time = Clock::now();
  // Only the end of this call lets any node download a lost page again.
  const std::uint64_t lost_page_count = lost_page_count_;
  while (!stop_token.stop_requested() && lost_page_count_ == lost_page_count &&
         Clock::now() - answer_time < kSpillTimeout) {
    RACKPOOL_ASSIGN(has_answered, answer_all_requests(fetch));
    if (has_answered) answer_time = Clock::now();
    if (has_answered && fetch.has_shared_lock())
      RACKPOOL_TRY(context_.pool.insert_page(make_shared_key(serving_name), to_bytes("1")));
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
