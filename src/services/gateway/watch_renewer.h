// Extends the placeholders of one tenant's watches; see watches.h. It has a thread of its own, so
// that no command delays it.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "core/base/on_demand_worker.h"
#include "rackpool/node.h"

namespace rackpool::gateway {

// At most kWatchBatchSize watches of one client, whose keys are distinct.
struct WatchGroup {
  struct Watch {
    std::string key;
    // That of a placeholder has the writer 0, and the placeholder's id.
    Version version;

    [[nodiscard]] bool has_placeholder() const { return version.writer == 0; }
  };

  // Constant once the group is shared.
  std::vector<Watch> watches;
  std::atomic<bool> needs_renewal{true};
};

// Thread-safe. Its thread starts with the first group.
class WatchRenewer {
 public:
  explicit WatchRenewer(std::string_view tenant)
      : tenant_(tenant),
        worker_(get_system_runtime(), "gateway-watches", [this] { return run_step(); }) {}

  // Renews the placeholders of `group` for as long as it exists and `needs_renewal`. `node` is the
  // same in each call, and must outlive this.
  void add_group(Node& node, const std::shared_ptr<const WatchGroup>& group);

 private:
  using Groups = std::vector<std::weak_ptr<const WatchGroup>>;

  // Runs a pass, and returns the time until the next.
  Duration run_step();
  Status renew_groups(Node& node, const Groups& groups) const;

  const std::string tenant_;
  // Guards the next two.
  std::mutex mutex_;
  Node* node_ = nullptr;
  Groups groups_;
  OnDemandWorker worker_;
};

}  // namespace rackpool::gateway
