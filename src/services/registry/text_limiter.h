// Bounds the memory of the large manifests and configurations that a tenant's pulls hold while they
// download them or wait for ParseLimiter. The bound is per tenant, because a registry decides how
// long a download keeps its permit.
#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <string>

namespace rackpool::registry {

// Thread-safe.
class TextLimiter {
 public:
  static constexpr std::size_t kMaxPermitCountPerTenant = 4;

  // Of one pull. Not thread-safe.
  class Permit {
   public:
    Permit(TextLimiter& limiter, std::string tenant)
        : limiter_(limiter), tenant_(std::move(tenant)) {}
    Permit(const Permit&) = delete;
    ~Permit() {
      if (!is_held_) return;
      const std::lock_guard lock(limiter_.mutex_);
      limiter_.tenants_.erase(limiter_.tenants_.find(tenant_));
      limiter_.permit_released_.notify_all();
    }

    [[nodiscard]] const std::string& get_tenant() const { return tenant_; }

    // Returns false if `stop_token` ends the wait. Further calls return at once.
    [[nodiscard]] bool acquire(const std::stop_token& stop_token) {
      if (is_held_) return true;
      std::unique_lock lock(limiter_.mutex_);
      is_held_ = limiter_.permit_released_.wait(lock, stop_token, [this] {
        return limiter_.tenants_.count(tenant_) < kMaxPermitCountPerTenant;
      });
      if (is_held_) limiter_.tenants_.insert(tenant_);
      return is_held_;
    }

   private:
    TextLimiter& limiter_;
    const std::string tenant_;
    bool is_held_ = false;
  };

 private:
  std::mutex mutex_;
  std::condition_variable_any permit_released_;
  // Once for each held permit.
  std::multiset<std::string> tenants_;
};

}  // namespace rackpool::registry
