// The metrics of the tenants that are closest to their quotas, or most recently active.
#pragma once

#include <map>
#include <mutex>

#include "core/node/tenant_quotas.h"
#include "rackpool/node.h"
#include "services/daemon/image_services.h"
#include "services/daemon/metrics.h"

namespace rackpool::daemon {

// Thread-safe.
class TenantMetrics {
 public:
  // Each metric has series for at most `max_tenant_count` tenants.
  TenantMetrics(Node& node, const LazyImageServices& image_services, std::size_t max_tenant_count)
      : node_(node), image_services_(image_services), max_tenant_count_(max_tenant_count) {}

  // Writes no quota while the pool is unreachable.
  void write_metrics(MetricWriter& writer);

 private:
  struct Snapshot {
    double max_usage_ratio = 0;
    std::vector<std::pair<std::string, TenantQuota>> tenants;
  };

  void write_activity(MetricWriter& writer) const;
  Result<Snapshot> load_snapshot();
  // The pool counts tenants by a hash, so it scans a bounded part of the index for missing names.
  Status find_names(Session& session, std::span<const TenantQuota> quotas);

  Node& node_;
  const LazyImageServices& image_services_;
  const std::size_t max_tenant_count_;
  std::mutex snapshot_mutex_;
  Result<Snapshot> snapshot_ = make_error(ErrorCode::unavailable);
  // Guards all below.
  std::mutex load_mutex_;
  // Of the latest tenants with series. A name that has not been found yet is empty.
  std::map<std::uint64_t, std::string> names_;
  std::uint64_t scan_cursor_ = 0;
};

}  // namespace rackpool::daemon
