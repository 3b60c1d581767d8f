#pragma once

#include <utility>

namespace rackpool {

// While it exists, this thread of the node waits for a free thread or descriptor instead of failing
// (daemon/resource_retry.cc). It is for libraries that would abort the process.
class ResourceWaitScope {
 public:
  ResourceWaitScope() = default;
  ResourceWaitScope(const ResourceWaitScope&) = delete;
  ~ResourceWaitScope() { is_active_ = was_active_; }

  [[nodiscard]] static bool is_active() { return is_active_; }

 private:
  static constinit inline thread_local bool is_active_ = false;
  const bool was_active_ = std::exchange(is_active_, true);
};

}  // namespace rackpool
