#include "services/support/request_admission.h"

namespace rackpool::image {

std::int64_t RequestAdmission::count_requests(const Group& group) const {
  const auto entry = request_counts_.find(group);
  return entry == request_counts_.end() ? 0 : entry->second;
}

RequestAdmission::Ticket RequestAdmission::try_admit(const std::string& operation,
                                                     const std::string& tenant,
                                                     const std::string& subject) {
  const std::array groups{Group{operation}, Group{operation, tenant},
                          Group{operation, tenant, subject}};
  {
    const std::lock_guard lock(mutex_);
    // An operation gets up to 4/5 of the slots, and a tenant 2/3. From 1/2 on, the tenant gets none
    // for a subject that it already waits for.
    const std::int64_t operation_count = count_requests(groups[0]);
    const std::int64_t tenant_multiple = count_requests(groups[2]) == 0 ? 2 : 1;
    if (operation_count != 0 && (operation_count >= 4 * free_count_ ||
                                 count_requests(groups[1]) >= tenant_multiple * free_count_)) {
      return nullptr;
    }
    --free_count_;
    for (const Group& group : groups) ++request_counts_[group];
  }
  return {this, [this, groups](void*) {
            const std::lock_guard lock(mutex_);
            ++free_count_;
            for (const Group& group : groups) {
              if (--request_counts_[group] == 0) request_counts_.erase(group);
            }
          }};
}

}  // namespace rackpool::image
