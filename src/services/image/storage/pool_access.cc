#include "services/image/storage/pool_access.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/base/waiting.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxIdleSessionCount = 64;
constexpr int kReportsPerStallTimeout = 32;
// Bounds how late a wait for a rejoin notices a stop request.
constexpr Duration kOpenSessionTimeout = 200ms;
constexpr Duration kMaxPollInterval = 10ms;
// Bounds a node to 5,000 polls a second, however many loads it waits for.
constexpr Duration kPollIntervalPerWaiter = 200us;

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

Status PoolAccess::run_in_session(const Operation& operation, Duration open_timeout) {
  std::optional<Session> session;
  if (const std::lock_guard lock(mutex_); !idle_sessions_.empty()) {
    session = std::move(idle_sessions_.back());
    idle_sessions_.pop_back();
  }
  if (!session) {
    auto opened = node_.open_session(open_timeout);
    // Other callers hold every session of the node.
    if (has_error(opened, ErrorCode::full)) opened.error().code = ErrorCode::unavailable;
    RACKPOOL_TRY(opened);
    session = std::move(*opened);
  }
  Status status = operation(*session);
  const std::lock_guard lock(mutex_);
  if (is_fence_error(status)) {
    const Incarnation fenced = session->get_incarnation();
    std::erase_if(idle_sessions_, [&](Session& idle) { return idle.get_incarnation() == fenced; });
  } else if (idle_sessions_.size() < kMaxIdleSessionCount) {
    idle_sessions_.push_back(std::move(*session));
  }
  return status;
}

Status PoolAccess::run_once(const Operation& operation) { return run_in_session(operation, {}); }

Status PoolAccess::run_with_retry(const Operation& operation, std::optional<TimePoint> start_time) {
  RACKPOOL_TRY(check_not_stopped(stop_token_));
  Status status = run_once(operation);
  while (is_fence_error(status)) {
    if (!start_time) start_time = std::chrono::steady_clock::now();
    if (retry_timeout_.has_expired(*start_time)) {
      retry_timeout_.record_expiry();
      return make_error(
          ErrorCode::unavailable,
          concatenate("the node has not rejoined the pool within ",
                      retry_timeout_.get_duration() / 1ms, " ms: ", status.error().describe()));
    }
    sleep_unless_stopped(1ms, stop_token_);
    RACKPOOL_TRY(check_not_stopped(stop_token_));
    status = run_in_session(operation, kOpenSessionTimeout);
  }
  return status;
}

Status PoolAccess::look_up_pages(std::span<Lookup> lookups, page_cache::PageAccess access,
                                 std::optional<TimePoint> start_time) {
  while (!lookups.empty()) {
    const auto batch = lookups.first(std::min(lookups.size(), page_cache::kMaxPageBatchSize));
    RACKPOOL_TRY(run_with_retry(
        [&](Session& session) { return page_cache::look_up_pages(session, batch, access); },
        start_time));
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
    if (lookups.size() < page_cache::kMaxPageBatchSize && &page != &pages.back()) continue;
    RACKPOOL_TRY(look_up_pages(lookups, page_cache::PageAccess::probe));
    std::ranges::transform(lookups, std::back_inserter(is_resident), is_page_hit);
    lookups.clear();
  }
  return is_resident;
}

Result<bool> PoolAccess::insert_page(Key key, Bytes page) {
  Status status = run_with_retry([&](Session& session) {
    return page_cache::insert_page(session, key, page).map([](bool) {});
  });
  if (has_error(status, ErrorCode::full)) return false;
  RACKPOOL_TRY(status);
  return true;
}

Result<bool> PoolAccess::replace_page(Key key, Bytes page) {
  std::vector<std::byte> current(page.size());
  RACKPOOL_ASSIGN(is_present, probe_page(key, 0, current));
  if (is_present && std::ranges::equal(current, page)) return true;
  RACKPOOL_TRY(erase_page(key));
  return insert_page(key, page);
}

Status PoolAccess::erase_page(Key key) {
  Status status =
      run_with_retry([&](Session& session) { return page_cache::erase_page(session, key); });
  return has_error(status, ErrorCode::not_found) ? Status{} : status;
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

Result<std::uint64_t> PoolAccess::get_capacity_bytes() {
  std::uint64_t capacity_bytes = 0;
  RACKPOOL_TRY(run_with_retry([&](Session& session) {
    capacity_bytes = page_cache::get_capacity_bytes(session);
    return Status{};
  }));
  return capacity_bytes;
}

Result<std::optional<LoadLock>> PoolAccess::wait_for_load_lock(const SingleFlight& flight) {
  LoadLockWaiter waiter(make_shared_key(flight.name), flight.stall_timeout);
  const TimePoint start_time = std::chrono::steady_clock::now();
  while (true) {
    RACKPOOL_TRY(check_not_stopped(flight.stop_token));
    std::optional<LoadLock> lock;
    RACKPOOL_TRY(run_with_retry([&](Session& session) {
      return waiter.try_acquire(session).map([&](auto acquired) { lock = std::move(acquired); });
    }));
    RACKPOOL_ASSIGN(is_loaded, flight.is_loaded());
    if (is_loaded) return std::nullopt;
    if (lock) return lock;
    if (flight.on_wait) RACKPOOL_TRY(flight.on_wait(waiter.get_stall_duration()));
    const Duration wait_duration = std::chrono::steady_clock::now() - start_time;
    if (wait_duration >= flight.timeout) return make_error(ErrorCode::timeout);
    sleep_unless_stopped(std::max(std::min(wait_duration / 8, kMaxPollInterval),
                                  ++sleeping_waiter_count_ * kPollIntervalPerWaiter),
                         flight.stop_token);
    --sleeping_waiter_count_;
  }
}

Status PoolAccess::run_single_flight(const SingleFlight& flight) {
  RACKPOOL_ASSIGN(lock, wait_for_load_lock(flight));
  if (!lock) return {};
  // A report is a round trip, and the download makes one call for each piece that it receives.
  std::atomic<TimePoint> report_time{};
  return flight.load([&] {
    const TimePoint now = get_system_runtime().get_time();
    if (now - report_time.load() < flight.stall_timeout / kReportsPerStallTimeout) return;
    report_time.store(now);
    lock->report_progress();
  });
}

}  // namespace rackpool::image
