// Loads and summarises the status of a pool.
#pragma once

#include <array>
#include <future>
#include <optional>

#include "core/base/errors.h"
#include "rackpool/pool.h"

namespace rackpool::daemon {

// A silent link blocks an access for a whole lease, but a health check must end within 2 s.
inline constexpr Duration kProbeTimeout = std::chrono::seconds(1);

inline constexpr std::array kNodeStates{NodeState::live, NodeState::fenced, NodeState::absent};

[[nodiscard]] constexpr const char* get_state_name(NodeState state) {
  return std::array{"absent", "live", "fenced"}.at(static_cast<std::size_t>(state));
}

[[nodiscard]] inline Result<PoolStatus> load_pool_status(const PoolLocation& location) {
  return Inspector::open(location).and_then(
      [](Inspector inspector) { return inspector.get_status(); });
}

// Returns the Result of `access_pool`. After `timeout`, the call continues in the background. At
// the thread limit, there is no timeout.
template <typename Function>
[[nodiscard]] auto run_with_timeout(Duration timeout, const Function& access_pool)
    -> decltype(access_pool()) try {
  std::packaged_task<decltype(access_pool())()> task(access_pool);
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  if (result.wait_for(timeout) == std::future_status::ready) return result.get();
  return make_error(ErrorCode::timeout, "the pool does not respond");
} catch (const std::system_error&) {
  return access_pool();
}

// As Inspector::open.
[[nodiscard]] inline Result<Inspector> open_inspector(const PoolLocation& location,
                                                      Duration timeout) {
  return run_with_timeout(timeout, [location] { return Inspector::open(location); });
}

// Sums over the nodes of a PoolStatus.
struct PoolTotals {
  explicit PoolTotals(const PoolStatus& status) {
    for (const NodeStatus& node : status.nodes) {
      ++node_count_by_state.at(static_cast<std::size_t>(node.state));
      quarantined_node_count += node.is_quarantined ? 1 : 0;
      quarantined_bytes += node.quarantined_bytes;
      if (node.state != NodeState::live) continue;
      value_bytes += node.value_bytes;
      page_bytes += node.page_bytes;
      page_hit_count += node.page_hit_count;
      page_miss_count += node.page_miss_count;
      if (!slowest_node || node.lag_epochs > slowest_node->lag_epochs) slowest_node = node;
    }
  }

  [[nodiscard]] std::uint32_t get_node_count(NodeState state) const {
    return node_count_by_state.at(static_cast<std::size_t>(state));
  }

  std::array<std::uint32_t, kNodeStates.size()> node_count_by_state{};
  std::uint32_t quarantined_node_count = 0;
  std::uint64_t quarantined_bytes = 0;
  // The remaining members cover the live nodes.
  std::uint64_t value_bytes = 0;
  std::uint64_t page_bytes = 0;
  std::uint64_t page_hit_count = 0;
  std::uint64_t page_miss_count = 0;
  // The node that holds back the grace period most.
  std::optional<NodeStatus> slowest_node;
};

}  // namespace rackpool::daemon
