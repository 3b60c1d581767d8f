#include "image/load_limiter.h"

namespace rackpool::image {

LoadLimiter::Permit::~Permit() {
  const std::lock_guard lock(limiter_.mutex_);
  if (is_shared()) {
    --limiter_.shared_count_;
  } else {
    limiter_.reserving_tenants_.erase(tenant_);
  }
}

std::unique_ptr<LoadLimiter::Permit> LoadLimiter::try_acquire(const std::string& tenant) {
  const std::lock_guard lock(mutex_);
  if (shared_count_ < kSharedPermitCount) {
    ++shared_count_;
    return std::unique_ptr<Permit>(new Permit(*this, {}));
  }
  if (reserving_tenants_.size() == kReservedPermitCount ||
      !reserving_tenants_.insert(tenant).second) {
    return nullptr;
  }
  return std::unique_ptr<Permit>(new Permit(*this, tenant));
}

}  // namespace rackpool::image
