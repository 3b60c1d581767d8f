// Delay-based congestion control for a remote pool. A read section takes up to a dozen round trips,
// which must end within the lease, so under overload threads queue here and not in the network.
// See journal/slow-networks.md.
#pragma once

#include <atomic>

#include "base/runtime.h"
#include "fabric/port.h"
#include "membership/layout.h"

namespace rackpool {

// Thread-safe.
class Pacer {
 public:
  Pacer(const Port& port, const PoolParameters& parameters, Runtime& runtime)
      : is_remote_(port.is_remote()), port_(port), parameters_(parameters), runtime_(runtime) {}

  // Sleeps while the network is congested, for at most `timeout`. It is called outside any read
  // section: once for each call of the library, and between the attempts of polling loops and
  // background work.
  void yield_to_leases(Duration timeout = Duration::max()) const {
    if (is_remote_) sleep_while_congested(timeout);
  }
  void add_session() { ++session_count_; }
  void remove_session() { --session_count_; }

 private:
  void sleep_while_congested(Duration timeout) const;
  [[nodiscard]] Duration compute_pause() const;

  const bool is_remote_;
  const Port& port_;
  const PoolParameters& parameters_;
  Runtime& runtime_;
  std::atomic<std::size_t> session_count_{0};
};

}  // namespace rackpool
