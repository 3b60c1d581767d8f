// The one way in which a thread waits for another's load. Images, PageSource and `replay` use it.
#pragma once

#include "rackpool/page_cache.h"

namespace rackpool::page_cache {

// Calls its argument with a session of the node, which may be another one each time.
using SessionRunner = std::function<Status(const std::function<Status(Session&)>&)>;

struct SingleFlight {
  Key key;
  // Polled during the wait, and called once more with the lock. An error ends the wait.
  std::function<Result<bool>()> is_loaded;
  // May keep the lock, for a load that continues after it returns.
  std::function<Status(LoadLock)> load;
  // As in LoadLockOptions.
  Duration timeout = Duration::max();
  Duration stall_timeout = LoadLockOptions{}.stall_timeout;
  // Called after each poll with the time since the other load's last progress. An error ends the
  // wait. Optional.
  std::function<Status(Duration stall_duration)> on_wait;
  // Whether `is_loaded` can become true long before the other load ends. If not, polls are rare.
  bool has_partial_results = true;
  // Called after a poll that finds a new progress report of the same holder. Unlike for
  // `stall_duration`, an acquisition of the lock does not count. Optional.
  std::function<void()> on_holder_progress;
  // Whether a load that makes progress is taken over if this node would be much faster.
  bool replaces_slow_loader = true;
};

// Runs `load` under the load lock of `key`, unless `is_loaded` returns true first. It holds no
// session between two polls.
[[nodiscard]] Status run_single_flight(const SessionRunner& run_in_session,
                                       const SingleFlight& flight);

// Runs `operation`, whose calls on `session` together pause for a congested link at most once, for
// at most `max_pause`.
[[nodiscard]] Status run_with_pause_limit(Session& session, Duration max_pause,
                                          const std::function<Status(Session&)>& operation);

// Takes the load lock of `key`, if it is free, as a flag that a fence clears. Holding it costs no
// round trips, and nobody may wait for it.
[[nodiscard]] Result<std::optional<LoadLock>> try_acquire_marker(Session& session, Key key);

}  // namespace rackpool::page_cache
