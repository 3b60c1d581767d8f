#include "services/image/catalog/load_limiter.h"

namespace rackpool::image {

LoadLimiter::Permit::~Permit() {
  const std::lock_guard lock(limiter_.mutex_);
  if (is_shared()) {
    --limiter_.shared_count_;
  } else {
    limiter_.reserving_tenants_.erase(get_tenant());
  }
  for (Waiter& waiter : limiter_.waiters_) {
    if (waiter.permit) continue;
    waiter.permit = limiter_.take_permit(waiter.tenant);
    if (!waiter.permit) continue;
    waiter.granted.notify_one();
    break;
  }
}

std::unique_ptr<LoadLimiter::Permit> LoadLimiter::try_acquire(const std::string& tenant) {
  const std::lock_guard lock(mutex_);
  return take_permit(tenant);
}

std::unique_ptr<LoadLimiter::Permit> LoadLimiter::wait_for_permit(
    const std::string& tenant, const std::stop_token& stop_token) {
  using namespace std::chrono_literals;
  std::unique_lock lock(mutex_);
  const auto waiter = waiters_.emplace(waiters_.end(), tenant, take_permit(tenant));
  waiter->granted.wait_for(lock, stop_token, 50ms + waiters_.size() * 1ms,
                           [&] { return waiter->permit != nullptr; });
  std::unique_ptr<Permit> permit = std::move(waiter->permit);
  waiters_.erase(waiter);
  return permit;
}

std::unique_ptr<LoadLimiter::Permit> LoadLimiter::take_permit(const std::string& tenant) {
  if (shared_count_ < kSharedPermitCount) {
    ++shared_count_;
    return std::unique_ptr<Permit>(new Permit(*this, tenant, /*is_shared=*/true));
  }
  if (reserving_tenants_.size() == kReservedPermitCount ||
      !reserving_tenants_.insert(tenant).second) {
    return nullptr;
  }
  return std::unique_ptr<Permit>(new Permit(*this, tenant, /*is_shared=*/false));
}

}  // namespace rackpool::image
