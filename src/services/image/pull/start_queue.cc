#include "services/image/pull/start_queue.h"

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/units.h"
#include "core/page_cache/pool_properties.h"

namespace rackpool::image {
namespace {

// Each probe takes up to three round trips.
constexpr Duration kProbeInterval = std::chrono::seconds(1);

}  // namespace

bool is_link_congested(PoolAccess& pool) {
  bool is_congested = false;
  std::ignore = pool.run_once([&](Session& session) {
    is_congested = page_cache::is_link_congested(session, kCongestedRoundTrip);
    return Status{};
  });
  return is_congested;
}

tl::unexpected<Error> make_overload_error() {
  return make_error(
      ErrorCode::unavailable,
      concatenate("the node is overloaded: the pull queued behind others for ",
                  format_duration(kQueueTimeout), " while round trips to the pool took over ",
                  format_duration(kCongestedRoundTrip), "; retry later"));
}

Result<std::shared_ptr<const void>> StartQueue::admit_start(const std::stop_token& stop_token) {
  const TimePoint deadline = clock_.get_time() + kQueueTimeout;
  const auto has_free_slot = [&] { return running_count_ < kMaxCongestedStartCount; };
  std::unique_lock lock(mutex_);
  while (!has_free_slot()) {
    lock.unlock();
    const bool is_congested = is_link_congested_();
    lock.lock();
    if (!is_congested ||
        clock_.wait_until(start_ended_, lock, stop_token,
                          std::min(deadline, clock_.get_time() + kProbeInterval), has_free_slot)) {
      break;
    }
    RACKPOOL_TRY(check_not_stopped(stop_token));
    if (clock_.get_time() >= deadline) return make_overload_error();
  }
  ++running_count_;
  lock.unlock();
  return std::shared_ptr<const void>(this, [this](const void*) {
    const std::lock_guard end_lock(mutex_);
    --running_count_;
    start_ended_.notify_all();
  });
}

}  // namespace rackpool::image
