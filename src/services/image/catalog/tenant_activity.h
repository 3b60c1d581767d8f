// What each tenant has done on this node.
#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "services/image/catalog/types.h"

namespace rackpool::image {

// Thread-safe.
class TenantActivity {
 public:
  struct Counters {
    std::atomic<std::uint64_t> start_count{0};
    std::atomic<std::uint64_t> registry_bytes{0};
  };

  // Also makes `tenant` the most recently active one.
  [[nodiscard]] std::shared_ptr<Counters> obtain_counters(const std::string& tenant) {
    const std::lock_guard lock(mutex_);
    if (entries_.size() == kMaxTenantCount && !entries_.contains(tenant)) {
      entries_.erase(std::ranges::min_element(
          entries_, {}, [](const auto& entry) { return entry.second.sequence; }));
    }
    Entry& entry = entries_[tenant];
    entry.sequence = ++last_sequence_;
    return entry.counters;
  }

  // Returns the `max_count` most recently active tenants.
  [[nodiscard]] std::vector<TenantCounters> list_counters(std::size_t max_count) const {
    const std::lock_guard lock(mutex_);
    std::map<std::uint64_t, TenantCounters> latest;
    for (const auto& [tenant, entry] : entries_) {
      latest[entry.sequence] = {tenant, entry.counters->start_count,
                                entry.counters->registry_bytes};
      if (latest.size() > max_count) latest.erase(latest.begin());
    }
    std::vector<TenantCounters> counters;
    counters.reserve(latest.size());
    for (auto& [sequence, entry] : latest) counters.push_back(std::move(entry));
    return counters;
  }

 private:
  // Beyond it, the counters of the least recently active tenant restart from zero.
  static constexpr std::size_t kMaxTenantCount = 10'000;

  struct Entry {
    std::shared_ptr<Counters> counters = std::make_shared<Counters>();
    std::uint64_t sequence = 0;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace rackpool::image
