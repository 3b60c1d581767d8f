// Admits the pulls of container starts, so that they cannot slow each other down without bound on a
// congested TCP link (journal/decisions/start-queue.md). A healthy link admits every start at once.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "services/image/storage/pool_access.h"
#include "services/support/clock.h"

namespace rackpool::image {

// TcpLink's highest baseline of 10 ms plus the queueing delay of 15 ms that saturates its Pacer.
inline constexpr Duration kCongestedRoundTrip = std::chrono::milliseconds(25);
// How long a pull waits in a queue while no round trip is under kCongestedRoundTrip.
inline constexpr Duration kQueueTimeout = std::chrono::seconds(10);

[[nodiscard]] bool is_link_congested(PoolAccess& pool);
// Returns the `unavailable` error of a pull that has waited for kQueueTimeout.
[[nodiscard]] tl::unexpected<Error> make_overload_error();

// Thread-safe. It must outlive its tickets.
class StartQueue {
 public:
  // On a congested link, further starts wait. An admitted start has no timeout, so that an image of
  // any size can start on a link of any speed.
  static constexpr std::size_t kMaxCongestedStartCount = 2;

  StartQueue(Clock& clock, std::function<bool()> is_link_congested)
      : clock_(clock), is_link_congested_(std::move(is_link_congested)) {}

  // The start counts as running while the result exists.
  [[nodiscard]] Result<std::shared_ptr<const void>> admit_start(const std::stop_token& stop_token);

 private:
  Clock& clock_;
  const std::function<bool()> is_link_congested_;
  std::mutex mutex_;
  std::size_t running_count_ = 0;
  std::condition_variable_any start_ended_;
};

}  // namespace rackpool::image
