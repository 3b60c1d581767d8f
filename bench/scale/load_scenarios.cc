// Publish rates and rollback times of a rack under load.
#include <csignal>

#include "scenarios.h"
#include "support/get_or_throw.h"

namespace rackpool::bench {
namespace {

using namespace std::chrono_literals;

// Runs the load until it has written twice the free space, so that every write needs reclaimed
// space, or until the time limit. Returns the multiple of the free space that it has written.
double warm_up(LoadRack& rack, const ScenarioOptions& options) {
  const KeySet& keys = options.rack.keys;
  const auto pool_bytes = static_cast<double>(options.rack.pool.pool_bytes);
  rack.run_task(NodeTask::insert_pages,
                static_cast<std::uint64_t>(pool_bytes * options.page_percent / 100 / kPageBytes));
  const std::uint64_t block_bytes = get_block_bytes(keys);
  const double free_bytes = pool_bytes - static_cast<double>(keys.key_count * block_bytes);
  const auto get_turnover = [&] {
    const std::uint64_t put_count = rack.sum_counter(&NodeChannel::put_count) - keys.key_count;
    return static_cast<double>(put_count * block_bytes) / free_bytes;
  };
  rack.start_load(options.puts_per_s, options.lookups_per_s);
  const Clock::time_point start_time = Clock::now();
  rack.wait_until("the warm-up", [&] {
    return get_turnover() >= 2 || get_seconds_since(start_time) >= options.max_warm_up_seconds;
  });
  return round_figure(get_turnover());
}

// Returns millions of puts a second.
double measure_put_rate(LoadRack& rack, Duration duration, std::uint32_t excluded_node) {
  const std::uint64_t first_count = rack.sum_counter(&NodeChannel::put_count, excluded_node);
  const Clock::time_point start_time = Clock::now();
  rack.sleep_for(duration);
  const std::uint64_t count =
      rack.sum_counter(&NodeChannel::put_count, excluded_node) - first_count;
  return static_cast<double>(count) / get_seconds_since(start_time) / 1e6;
}

// The ticking node has the most duties, so its failure costs the others the most.
NodeStatus find_ticking_node(LoadRack& rack) {
  const PoolStatus status = rack.get_status();
  return status.nodes.at(static_cast<std::size_t>(status.ticking_node.value_or(NodeId{0})));
}

bool is_revoked(const PoolStatus& status, const NodeStatus& earlier) {
  const NodeStatus& node = status.nodes.at(static_cast<std::size_t>(earlier.id));
  return node.is_revoked || node.incarnation != earlier.incarnation;
}

// Kills `node` and restarts it after 0.9 s. Returns the other nodes' rate in that second.
double measure_restart(LoadRack& rack, std::uint32_t node) {
  rack.kill_node(node);
  const double rate = measure_put_rate(rack, 900ms, node);
  rack.start_node(node);
  return 0.9 * rate + 0.1 * measure_put_rate(rack, 100ms, node);
}

// `fault` is "none", "pause", "kill", "restarts" or the delay of a round trip in microseconds.
Json measure_fault(LoadRack& rack, const ScenarioOptions& options, const std::string& fault) {
  const NodeStatus victim = find_ticking_node(rack);
  const auto node = static_cast<std::uint32_t>(victim.id);
  const double healthy_rate = measure_put_rate(rack, 2s, node);
  const std::uint64_t refused_count = rack.sum_counter(&NodeChannel::refused_count, node);
  const std::uint64_t fence_count = rack.sum_counter(&NodeChannel::fence_count, node);
  if (fault == "pause" || fault == "kill") {
    rack.signal_node(node, fault == "kill" ? SIGKILL : SIGSTOP);
    rack.wait_until("the fence", [&] { return is_revoked(rack.get_status(), victim); });
  } else if (fault != "none" && fault != "restarts") {
    get_or_throw(
        rack.get_inspector().inject_fault(victim.id, LinkFault::delay, std::stoi(fault) * 1us));
  }
  std::vector<double> ratios;
  while (static_cast<double>(ratios.size()) < options.seconds) {
    const double rate =
        fault == "restarts" ? measure_restart(rack, node) : measure_put_rate(rack, 1s, node);
    ratios.push_back(round_figure(rate / healthy_rate));
  }
  Json result{
      {"fault", fault},
      {"healthy_million_puts_per_s", round_figure(healthy_rate)},
      {"ratios", ratios},
      {"refused_count", rack.sum_counter(&NodeChannel::refused_count, node) - refused_count},
      {"false_fence_count", rack.sum_counter(&NodeChannel::fence_count, node) - fence_count}};
  get_or_throw(rack.get_inspector().inject_fault(victim.id, LinkFault::heal));
  rack.signal_node(node, SIGCONT);
  if (!rack.is_running(node)) rack.start_node(node);
  rack.sleep_for(1s);
  return result;
}

void wait_for_rollback(LoadRack& rack, const NodeStatus& node) {
  rack.wait_until("the rollback", [&] {
    const PoolStatus status = rack.get_status();
    return is_revoked(status, node) && status.unrecovered_segment_count == 0;
  });
}

// Returns the longest time from a node's failure to its rollback, in seconds. The ticking node is
// paused first, which is the slowest failure to detect.
double time_rollback(LoadRack& rack, bool has_second_failure) {
  const PoolStatus before = rack.get_status();
  std::vector<NodeStatus> failed_nodes{find_ticking_node(rack)};
  const auto victim = static_cast<std::uint32_t>(failed_nodes[0].id);
  const auto set_failure_in_recovery = [&](bool is_enabled) {
    for (std::uint32_t node = 0; node < rack.get_node_count(); ++node) {
      rack.get_channel(node).fails_in_recovery = is_enabled;
    }
  };
  set_failure_in_recovery(has_second_failure);
  Clock::time_point failure_time = Clock::now();
  rack.signal_node(victim, SIGSTOP);
  rack.wait_until("the recovering node to fail", [&] {
    for (std::uint32_t node = 0; node < rack.get_node_count(); ++node) {
      if (!rack.is_running(node)) failed_nodes.push_back(before.nodes[node]);
    }
    return !has_second_failure || failed_nodes.size() > 1;
  });
  const Clock::time_point second_failure_time = Clock::now();
  set_failure_in_recovery(false);

  double max_seconds = 0;
  for (const NodeStatus& node : failed_nodes) {
    wait_for_rollback(rack, node);
    max_seconds = std::max(max_seconds, get_seconds_since(failure_time));
    failure_time = second_failure_time;
  }
  for (const NodeStatus& node : failed_nodes) {
    rack.start_node(static_cast<std::uint32_t>(node.id));
  }
  return round_figure(max_seconds);
}

// Returns the seconds from a pause of the first `count` nodes until all are rolled back.
double time_correlated_rollback(LoadRack& rack, std::uint32_t count) {
  const PoolStatus before = rack.get_status();
  const Clock::time_point failure_time = Clock::now();
  for (std::uint32_t node = 0; node < count; ++node) rack.signal_node(node, SIGSTOP);
  for (std::uint32_t node = 0; node < count; ++node) wait_for_rollback(rack, before.nodes[node]);
  const double seconds = get_seconds_since(failure_time);
  for (std::uint32_t node = 0; node < count; ++node) rack.start_node(node);
  return round_figure(seconds);
}

}  // namespace

Json measure_publishes(const ScenarioOptions& options) {
  LoadRack rack(options.rack);
  const double turnover = warm_up(rack, options);
  const auto read_counters = [&] {
    return std::array{rack.sum_counter(&NodeChannel::put_count),
                      rack.sum_counter(&NodeChannel::lookup_count),
                      rack.sum_counter(&NodeChannel::moved_bytes)};
  };
  const std::array first = read_counters();
  const double first_cpu_seconds = rack.get_cpu_seconds();
  const Clock::time_point start_time = Clock::now();
  rack.sleep_for(to_duration(options.seconds));
  const std::array last = read_counters();
  const double seconds = get_seconds_since(start_time);
  const auto get_rate = [&](std::size_t index) {
    return static_cast<double>(last.at(index) - first.at(index)) / seconds;
  };
  const auto block_bytes = static_cast<double>(get_block_bytes(options.rack.keys));
  Json result{
      {"million_puts_per_s", round_figure(get_rate(0) / 1e6)},
      {"million_lookups_per_s", round_figure(get_rate(1) / 1e6)},
      {"moved_bytes_per_written_byte", round_figure(get_rate(2) / get_rate(0) / block_bytes)},
      {"busy_cores", round_figure((rack.get_cpu_seconds() - first_cpu_seconds) / seconds)},
      {"warm_up_turnover", turnover},
      {"refused_count", rack.sum_counter(&NodeChannel::refused_count)},
      {"false_fence_count", rack.sum_counter(&NodeChannel::fence_count)}};
  rack.verify_keys();
  return result;
}

Json measure_slow_node(const ScenarioOptions& options) {
  LoadRack rack(options.rack);
  Json result{{"warm_up_turnover", warm_up(rack, options)}};
  for (const std::string& fault : options.faults) {
    result["faults"].push_back(measure_fault(rack, options, fault));
  }
  rack.verify_keys();
  return result;
}

Json measure_rollback(const ScenarioOptions& options) {
  LoadRack rack(options.rack);
  rack.start_load(options.puts_per_s, options.lookups_per_s);
  Json result;
  for (std::uint32_t count = 0; count < options.repeat_count; ++count) {
    for (const bool has_second_failure : {false, true}) {
      rack.sleep_for(1s);
      result[has_second_failure ? "seconds_with_second_failure" : "seconds"].push_back(
          time_rollback(rack, has_second_failure));
    }
    rack.sleep_for(1s);
    result["seconds_for_all_but_one_node"].push_back(
        time_correlated_rollback(rack, rack.get_node_count() - 1));
  }
  result["false_fence_count"] = rack.sum_counter(&NodeChannel::fence_count);
  result["refused_count"] = rack.sum_counter(&NodeChannel::refused_count);
  result["max_private_mib"] = rack.get_max_private_bytes() >> 20;
  rack.verify_keys();
  return result;
}

}  // namespace rackpool::bench
