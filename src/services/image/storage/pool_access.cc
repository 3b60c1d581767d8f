#include "services/image/storage/pool_access.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/base/waiting.h"
#include "core/page_cache/single_flight.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxIdleSessionCount = 64;
// The timeout includes the time for which a silent link has blocked an operation. A process that
// was only paused still gets kMinRejoinTimeout.
constexpr Duration kRejoinTimeout = 3s;
constexpr Duration kMinRejoinTimeout = 1s;
// Bounds how late a wait for a rejoin notices a stop request or its timeout.
constexpr Duration kOpenSessionTimeout = 100ms;
// Of all operations of one poll of a load lock, on a congested link.
constexpr Duration kMaxPollPause = 1s;

thread_local bool is_background_thread = false;
// Set while the thread polls a load lock. Its operations do not pause beyond this time.
thread_local std::optional<TimePoint> pause_deadline;

// Sets `pause_deadline`, and restores it at the end of the scope.
class PauseDeadlineScope {
 public:
  explicit PauseDeadlineScope(TimePoint deadline)
      : previous_deadline_(std::exchange(pause_deadline, deadline)) {}
  PauseDeadlineScope(const PauseDeadlineScope&) = delete;
  ~PauseDeadlineScope() { pause_deadline = previous_deadline_; }

 private:
  const std::optional<TimePoint> previous_deadline_;
};

bool is_fence_error(const Status& status) {
  return has_error(status, ErrorCode::fenced) || has_error(status, ErrorCode::outcome_unknown) ||
         has_error(status, ErrorCode::unavailable);
}

}  // namespace

std::string make_name(std::string_view kind, std::initializer_list<std::string_view> parts) {
  std::string text = std::to_string(kTableFormatVersion);
  for (const std::string_view part : parts) {
    text.append(" ").append(std::to_string(part.size())).append(" ").append(part);
  }
  return std::string(kind) + "-" + registry::compute_digest(to_bytes(text)).to_hex();
}

Status check_not_stopped(const std::stop_token& stop_token) {
  if (!stop_token.stop_requested()) return {};
  return make_error(ErrorCode::unavailable, "the operation was cancelled");
}

void PoolAccess::mark_background_thread() { is_background_thread = true; }

Status PoolAccess::run_in_session(const Operation& operation, Duration open_timeout) {
  std::optional<page_cache::LinkWatchdog::Scope> scope;
  if (!is_background_thread) scope.emplace(watchdog_);
  const TimePoint start_time = std::chrono::steady_clock::now();
  std::optional<Session> session;
  if (const std::lock_guard lock(mutex_); !idle_sessions_.empty()) {
    session = std::move(idle_sessions_.back());
    idle_sessions_.pop_back();
  }
  if (!session) {
    auto opened = node_.open_session(open_timeout);
    const std::lock_guard lock(mutex_);
    if (!opened) {
      record_fence(start_time);
      return make_error(ErrorCode::unavailable, opened.error().describe());
    }
    session = std::move(*opened);
    properties_ = page_cache::get_pool_properties(*session);
  }
  if (Status status = page_cache::check_no_shard_lost(*session); !status) {
    // A loss is final, so no operation waits for a rejoin. Only a new session sees a new pool.
    const std::lock_guard lock(mutex_);
    fence_time_ = start_time - kRejoinTimeout;
    return status;
  }
  Status status = pause_deadline ? page_cache::run_with_pause_limit(
                                       *session, *pause_deadline - start_time, operation)
                                 : operation(*session);
  const std::lock_guard lock(mutex_);
  if (is_fence_error(status)) {
    record_fence(start_time);
    const Incarnation fenced = session->get_incarnation();
    std::erase_if(idle_sessions_, [&](Session& idle) { return idle.get_incarnation() == fenced; });
    return status;
  }
  fence_time_.reset();
  success_start_time_ = start_time;
  if (idle_sessions_.size() < kMaxIdleSessionCount) idle_sessions_.push_back(std::move(*session));
  return status;
}

void PoolAccess::record_fence(TimePoint start_time) {
  start_time = std::min(start_time, success_start_time_);
  const TimePoint earliest_time =
      std::chrono::steady_clock::now() - (kRejoinTimeout - kMinRejoinTimeout);
  fence_time_ =
      std::min(fence_time_.value_or(TimePoint::max()), std::max(start_time, earliest_time));
}

Status PoolAccess::run_once(const Operation& operation) { return run_in_session(operation, {}); }

bool PoolAccess::is_degraded() const {
  const std::lock_guard lock(mutex_);
  return fence_time_ && std::chrono::steady_clock::now() - *fence_time_ >= kRejoinTimeout;
}

page_cache::PoolProperties PoolAccess::get_properties() {
  if (const std::lock_guard lock(mutex_); properties_.capacity_bytes != 0) {
    // The pool may have grown.
    if (!idle_sessions_.empty())
      properties_ = page_cache::get_pool_properties(idle_sessions_.back());
    return properties_;
  }
  std::ignore = run_once(&Session::check_attached);
  const std::lock_guard lock(mutex_);
  return properties_;
}

Result<bool> PoolAccess::run_unless_degraded(const Operation& operation) {
  for (Duration open_timeout{};; open_timeout = kOpenSessionTimeout) {
    RACKPOOL_TRY(check_not_stopped(stop_token_));
    const Status status = run_in_session(operation, open_timeout);
    if (!is_fence_error(status)) return status.map([] { return true; });
    if (is_degraded()) return false;
    sleep_unless_stopped(1ms, stop_token_);
  }
}

Status PoolAccess::run_with_retry(const Operation& operation) {
  RACKPOOL_ASSIGN(has_run, run_unless_degraded(operation));
  // The error of one more attempt names the cause.
  return has_run ? Status{} : run_once(operation);
}

Status PoolAccess::look_up_pages(std::span<Lookup> lookups, page_cache::PageAccess access) {
  while (!lookups.empty()) {
    const auto batch = lookups.first(std::min(lookups.size(), page_cache::kMaxPageBatchSize));
    RACKPOOL_ASSIGN(has_run, run_unless_degraded([&](Session& session) {
                      return page_cache::look_up_pages(session, batch, access);
                    }));
    if (!has_run) {
      for (Lookup& lookup : batch) lookup.result = make_error(ErrorCode::unavailable);
    }
    lookups = lookups.subspan(batch.size());
  }
  return {};
}

Result<bool> PoolAccess::probe_page(Key key, std::size_t offset, MutableBytes output) {
  Lookup lookup{key, output, offset};
  RACKPOOL_TRY(look_up_pages({&lookup, 1}, page_cache::PageAccess::probe));
  return is_page_hit(lookup);
}

Result<std::vector<bool>> PoolAccess::find_resident_pages(std::span<const PageRecord> pages) {
  std::vector<bool> is_resident;
  std::vector<Lookup> lookups;
  for (const PageRecord& page : pages) {
    lookups.push_back({make_content_key(page.digest)});
    if (lookups.size() < page_cache::kMaxLargeBatchSize && &page != &pages.back()) continue;
    RACKPOOL_TRY(run_with_retry([&](Session& session) {
      return page_cache::look_up_large_batch(session, lookups, page_cache::PageAccess::probe);
    }));
    std::ranges::transform(lookups, std::back_inserter(is_resident), is_page_hit);
    lookups.clear();
  }
  return is_resident;
}

InsertOutcome get_insert_outcome(const PageWrite& write) {
  if (write.result) return InsertOutcome::stored;
  return has_error(write.result, ErrorCode::full) ? InsertOutcome::pool_full
                                                  : InsertOutcome::degraded;
}

Result<std::uint64_t> PoolAccess::insert_pages(std::span<PageWrite> writes,
                                               const std::function<void()>& on_progress) {
  if (writes.empty()) return 0;
  RACKPOOL_ASSIGN(has_run, run_unless_degraded([&](Session& session) {
                    return page_cache::insert_pages(session, writes, on_progress);
                  }));
  if (!has_run) {
    for (PageWrite& write : writes) write.result = make_error(ErrorCode::unavailable);
  }
  return std::ranges::count_if(writes, [](const PageWrite& write) { return !write.result; });
}

Result<InsertOutcome> PoolAccess::try_insert_page(Key key, Bytes page) {
  PageWrite write{key, page};
  return insert_pages({&write, 1}).map([&](std::uint64_t) { return get_insert_outcome(write); });
}

Result<bool> PoolAccess::insert_page(Key key, Bytes page) {
  RACKPOOL_ASSIGN(outcome, try_insert_page(key, page));
  return outcome == InsertOutcome::stored;
}

Result<bool> PoolAccess::replace_page(Key key, Bytes page) {
  std::vector<std::byte> current(page.size());
  RACKPOOL_ASSIGN(is_present, probe_page(key, 0, current));
  if (is_present && std::ranges::equal(current, page)) return true;
  RACKPOOL_TRY(erase_page(key));
  return insert_page(key, page);
}

Status PoolAccess::erase_page(Key key) {
  const Result<bool> is_erased =
      run_unless_degraded([&](Session& session) { return page_cache::erase_page(session, key); });
  return has_error(is_erased, ErrorCode::not_found) ? Status{} : is_erased.map([](bool) {});
}

Result<std::size_t> PoolAccess::protect_pages(std::span<const Key> keys, Duration duration,
                                              std::optional<Duration> use_age) {
  Result<std::size_t> present_count = 0;
  RACKPOOL_TRY(run_once([&](Session& session) {
    present_count = page_cache::protect_pages(session, keys, duration, use_age);
    return present_count.map([](std::size_t) {});
  }));
  return present_count;
}

Result<Incarnation> PoolAccess::get_incarnation() {
  Incarnation incarnation{};
  RACKPOOL_TRY(run_with_retry([&](Session& session) {
    incarnation = session.get_incarnation();
    return session.check_attached();
  }));
  return incarnation;
}

Result<std::vector<AttachedNode>> PoolAccess::list_attached_nodes() {
  std::vector<AttachedNode> nodes;
  RACKPOOL_TRY(run_with_retry([&](Session& session) {
    return page_cache::list_attached_nodes(session).map(
        [&](auto listed) { nodes = std::move(listed); });
  }));
  return nodes;
}

Status PoolAccess::run_single_flight(const SingleFlight& flight) {
  bool has_pool = true;
  const auto poll_lock = [&](const Operation& operation) -> Status {
    RACKPOOL_TRY(check_not_stopped(flight.stop_token));
    RACKPOOL_ASSIGN(has_run, run_unless_degraded(operation));
    has_pool = has_run;
    return has_pool ? Status{} : make_error(ErrorCode::unavailable);
  };
  // A takeover needs several polls within both timeouts. A poll begins with `on_wait`, so a caller
  // that gets the lock at once does not pause in `is_loaded` while others wait for it.
  const Duration max_pause =
      std::min({flight.timeout / 4, flight.stall_timeout / 4, kMaxPollPause});
  TimePoint poll_deadline = std::chrono::steady_clock::now();
  const auto begin_poll = [&](Duration stall_duration) {
    poll_deadline = std::chrono::steady_clock::now() + max_pause;
    const PauseDeadlineScope scope(poll_deadline);
    return flight.on_wait ? flight.on_wait(stall_duration) : Status{};
  };
  const auto check_loaded = [&] {
    const PauseDeadlineScope scope(poll_deadline);
    return flight.is_loaded();
  };
  Status status = page_cache::run_single_flight(
      poll_lock,
      {.key = make_shared_key(flight.name),
       .is_loaded = check_loaded,
       .load = [&](LoadLock lock) { return flight.load([&] { lock.report_progress(); }); },
       .timeout = flight.timeout,
       .stall_timeout = flight.stall_timeout,
       .on_wait = begin_poll,
       .has_partial_results = flight.has_partial_results,
       .on_holder_progress = flight.on_holder_progress,
       .replaces_slow_loader = replaces_slow_loader_});
  if (has_pool) return status;
  RACKPOOL_ASSIGN(is_loaded, flight.is_loaded());
  return is_loaded ? Status{} : flight.load([] {});
}

}  // namespace rackpool::image
