// The endpoints whose last attempt failed after a long wait, so that other requests avoid that
// wait.
#pragma once

#include <map>
#include <mutex>

#include "core/base/runtime.h"
#include "services/registry/host_policy.h"

namespace rackpool::registry {

// Thread-safe. Holds only mirrors and the registries behind them, which the settings bound.
class StalledEndpoints {
 public:
  // One request in each `probe_interval` finds out whether a stalled endpoint has recovered.
  StalledEndpoints(Clock& clock, Duration probe_interval)
      : clock_(clock), probe_interval_(probe_interval) {}

  void record_attempt(const Endpoint& endpoint, bool has_stalled) {
    if (endpoint.descriptor_url || (!endpoint.is_mirror && endpoint.index == 0)) return;
    const std::lock_guard lock(mutex_);
    if (has_stalled) {
      probe_times_[endpoint.url.get_origin()] = clock_.get_time() + probe_interval_;
    } else {
      probe_times_.erase(endpoint.url.get_origin());
    }
  }

  // If any of `endpoints` has stalled, returns the others, apart from descriptors' URLs.
  [[nodiscard]] std::vector<Endpoint> list_alternatives(std::vector<Endpoint> endpoints) {
    std::erase_if(endpoints,
                  [](const Endpoint& endpoint) { return endpoint.descriptor_url.has_value(); });
    const TimePoint now = clock_.get_time();
    const std::lock_guard lock(mutex_);
    const std::size_t stalled_count = std::erase_if(endpoints, [&](const Endpoint& endpoint) {
      const auto entry = probe_times_.find(endpoint.url.get_origin());
      if (entry == probe_times_.end()) return false;
      if (now < entry->second) return true;
      entry->second = now + probe_interval_;
      return false;
    });
    if (stalled_count == 0) endpoints.clear();
    return endpoints;
  }

 private:
  Clock& clock_;
  const Duration probe_interval_;
  std::mutex mutex_;
  // By origin.
  std::map<std::string, TimePoint> probe_times_;
};

}  // namespace rackpool::registry
