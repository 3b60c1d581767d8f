// What all threads of a gateway share: the tenants that have connections, and the counters.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "services/gateway/shared_limit.h"
#include "services/gateway/watch_renewer.h"

namespace rackpool::gateway {

// Totals since the start. docs/gateway.md describes their metrics.
struct Counters {
  std::atomic<std::uint64_t> accepted_connection_count{0};
  std::atomic<std::uint64_t> refused_connection_count{0};
  std::atomic<std::uint64_t> dropped_connection_count{0};
  std::atomic<std::uint64_t> failed_authentication_count{0};
  std::atomic<std::uint64_t> command_count{0};
  std::atomic<std::uint64_t> failed_command_count{0};
  std::atomic<std::uint64_t> received_bytes{0};
  std::atomic<std::uint64_t> sent_bytes{0};
};

struct Tenant {
  // Empty for the connections that have not authenticated.
  const std::string name;
  TenantShare connections;
  TenantShare buffer_bytes;
  // The first has up to kWatchBatchSize watches of each client, and the second the rest. So no
  // client loses its few watches to another's many.
  WatchRenewer watch_renewer{name};
  WatchRenewer bulk_watch_renewer{name};
};

// Thread-safe. It must outlive its tenants.
class TenantDirectory {
 public:
  TenantDirectory(std::uint64_t max_connection_count, std::uint64_t max_buffer_bytes)
      : connections_{max_connection_count}, buffer_bytes_{max_buffer_bytes} {}

  // Returns the same object for a name as long as any caller holds it.
  [[nodiscard]] std::shared_ptr<Tenant> get_tenant(std::string_view name) {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = tenants_.find(name); entry != tenants_.end()) {
      if (std::shared_ptr<Tenant> tenant = entry->second.lock()) return tenant;
    }
    std::erase_if(tenants_, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<Tenant> tenant(new Tenant{std::string(name), {connections_}, {buffer_bytes_}});
    tenants_.insert_or_assign(tenant->name, tenant);
    return tenant;
  }

  [[nodiscard]] const SharedLimit& get_connections() const { return connections_; }
  [[nodiscard]] const SharedLimit& get_buffer_bytes() const { return buffer_bytes_; }
  [[nodiscard]] Counters& get_counters() { return counters_; }

 private:
  SharedLimit connections_;
  SharedLimit buffer_bytes_;
  Counters counters_;
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<Tenant>, std::less<>> tenants_;
};

}  // namespace rackpool::gateway
