#include "qualification/replay/context.h"

#include <cmath>

#include "core/base/cores.h"
#include "core/base/errors.h"

namespace rackpool::replay {
namespace {

// Writer numbers have 16 bits, and a rack has fewer than 2^11 nodes.
constexpr std::uint32_t kMaxWritersPerNode = 32;

// A generous estimate of the cores that `load` keeps busy on each of its nodes.
double estimate_core_demand(const IndexLoad& load, const Workload& workload,
                            Duration round_trip_latency) {
  const double copy_seconds = load.max_value_bytes / 2e9;
  const double lookup_seconds = 0.5e-6 + copy_seconds + to_seconds(round_trip_latency);
  const double write_seconds = 3e-6 + copy_seconds + 8 * to_seconds(round_trip_latency);
  const double insert_rate =
      load.time == Duration::zero() ? workload.tenants[load.tenant_index].initial_key_count : 0;
  return (load.lookups_per_s * lookup_seconds +
          std::max(load.updates_per_s + load.erases_per_s, insert_rate) * write_seconds) /
         load.get_node_count();
}

// A node gets the threads that its concurrent loads need, up to its share of the cores.
std::vector<std::uint32_t> assign_writers(const Workload& workload, const ReplayOptions& options) {
  const double core_count = get_core_count();
  std::vector<std::uint32_t> first_writers{0};
  for (std::uint32_t node_index = 0; node_index < workload.node_count; ++node_index) {
    std::vector<std::pair<Duration, double>> demand_changes;
    double core_share = 1;
    for (const IndexLoad& load : workload.index_loads) {
      if (!load.includes_node(node_index)) continue;
      const double demand = estimate_core_demand(load, workload, options.round_trip_latency);
      demand_changes.emplace_back(load.time, demand);
      demand_changes.emplace_back(load.end_time + Duration(1), -demand);
      core_share = std::max(core_share, core_count / load.get_node_count());
    }
    std::ranges::sort(demand_changes);
    double demand = 0;
    double peak_demand = demand_changes.empty() ? 0 : 1;
    for (const auto& [time, change] : demand_changes) {
      peak_demand = std::max(peak_demand, demand += change);
    }
    const auto count = static_cast<std::uint32_t>(std::ceil(std::min(peak_demand, core_share)));
    first_writers.push_back(first_writers.back() + std::min(count, kMaxWritersPerNode));
  }
  return first_writers;
}

}  // namespace

Context::Context(const Workload& workload, const ReplayOptions& options, PoolLocation location)
    : workload(workload),
      options(options),
      location(std::move(location)),
      first_writers(assign_writers(workload, options)),
      state(workload, first_writers.back(), options.has_memcpy_peer) {
  for (const IndexLoad& load : workload.index_loads) {
    samplers.emplace_back(load.key_count, load.zipf);
  }
}

bool CheckedSession::open_session() {
  Result<Session> session = node_.open_session(std::chrono::milliseconds(200));
  if (!session) return false;
  session_ = std::move(*session);
  incarnation_ = session_->get_incarnation();
  return true;
}

void CheckedSession::report_success_after_fence() {
  state_.report_violation(concatenate("node ", static_cast<std::uint32_t>(node_.get_id()),
                                      ": an operation succeeded after the revocation"));
}

}  // namespace rackpool::replay
