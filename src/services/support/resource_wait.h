#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

namespace rackpool {

// While it exists, this thread of the node waits for a free thread or descriptor instead of failing
// (daemon/resource_retry.cc). It is for libraries that would abort the process.
class ResourceWaitScope {
 public:
  ResourceWaitScope() = default;
  ResourceWaitScope(const ResourceWaitScope&) = delete;
  ~ResourceWaitScope() {
    is_active_ = was_active_;
    has_reported_ = false;
  }

  [[nodiscard]] static bool is_active() { return is_active_; }
  // True for the first call in a scope.
  [[nodiscard]] static bool should_report_wait() { return !std::exchange(has_reported_, true); }

  // The retries of all threads, after a failure in a scope.
  static constinit inline std::atomic<std::uint64_t> retry_count{0};

 private:
  static constinit inline thread_local bool has_reported_ = false;
  static constinit inline thread_local bool is_active_ = false;
  const bool was_active_ = std::exchange(is_active_, true);
};

}  // namespace rackpool
