// Costs that must not depend on the number of keys or segments.
#include <ctime>
#include <thread>

#include "rackpool/node.h"
#include "rackpool/page_cache.h"
#include "scenarios.h"
#include "support/get_or_throw.h"

namespace rackpool::bench {
namespace {

using namespace std::chrono_literals;

// Returns the cores that all nodes keep busy during `run`.
double measure_busy_cores(LoadRack& rack, const std::function<void()>& run) {
  const double first_cpu_seconds = rack.get_cpu_seconds();
  const Clock::time_point start_time = Clock::now();
  run();
  return (rack.get_cpu_seconds() - first_cpu_seconds) / get_seconds_since(start_time);
}

// Returns the most private memory of any node, in MiB, until `is_done`.
double measure_peak_memory(LoadRack& rack, const std::function<bool()>& is_done) {
  std::uint64_t peak_bytes = 0;
  rack.wait_until("the end of the measurement", [&] {
    peak_bytes = std::max(peak_bytes, rack.get_max_private_bytes());
    return is_done();
  });
  return round_figure(static_cast<double>(peak_bytes) / (1 << 20));
}

}  // namespace

Json measure_background_work(const ScenarioOptions& options) {
  constexpr int kJoinCount = 4;
  LoadRack rack(options.rack);
  rack.sleep_for(1s);
  const double idle_cores =
      measure_busy_cores(rack, [&] { rack.sleep_for(to_duration(options.seconds)); });
  // One application a second joins, writes one value and leaves.
  const double joining_cores = measure_busy_cores(rack, [&] {
    for (int count = 0; count < kJoinCount; ++count) {
      Node node = get_or_throw(Node::join({.location = rack.get_location()}));
      get_or_throw(get_or_throw(node.open_session()).put({"application", "key"}, {}));
      node.leave();
      rack.sleep_for(1s);
    }
  });
  rack.verify_keys();
  return {{"idle_cpu_ms_per_s", round_figure(idle_cores * 1e3)},
          {"cpu_ms_per_join_and_leave", round_figure((joining_cores - idle_cores) * 1e3)}};
}

Json measure_private_memory(const ScenarioOptions& options) {
  LoadRack rack(options.rack);
  rack.start_load(options.puts_per_s, options.lookups_per_s);
  Clock::time_point start_time = Clock::now();
  const auto is_done = [&] {
    return get_seconds_since(start_time) >= options.seconds &&
           rack.get_status().unrecovered_segment_count == 0;
  };
  Json result{{"mib_under_load", measure_peak_memory(rack, is_done)}};
  for (std::uint32_t node = 0; node < rack.get_node_count(); ++node) rack.kill_node(node);
  for (std::uint32_t node = 0; node < rack.get_node_count(); ++node) rack.start_node(node);
  start_time = Clock::now();
  result["mib_after_restart"] = measure_peak_memory(rack, is_done);
  rack.verify_keys();
  return result;
}

// A page takes more than half of a segment, so each insert claims one. `puts_per_s` paces them.
Json measure_claims(const ScenarioOptions& options) {
  LoadRack rack(options.rack);
  const PoolOptions pool = rack.get_status().options;
  Node node = get_or_throw(Node::join({.location = rack.get_location()}));
  Session session = get_or_throw(node.open_session());
  const std::vector<std::byte> page(pool.segment_bytes / 2);
  std::uint64_t page_count = 0;
  const auto insert_page = [&] {
    get_or_throw(page_cache::insert_page(session, {"tenant", std::to_string(page_count++)}, page));
  };
  // The pool is full once the first page is evicted, or every segment has been claimed.
  while (page_count < pool.pool_bytes / pool.segment_bytes &&
         node.get_counters().evicted_bytes == 0) {
    insert_page();
  }

  const double first_cpu_seconds = rack.get_cpu_seconds();
  const std::clock_t first_clock = std::clock();
  const Clock::time_point start_time = Clock::now();
  double claim_count = 0;
  double total_seconds = 0;
  double max_seconds = 0;
  for (; get_seconds_since(start_time) < options.seconds; ++claim_count) {
    std::this_thread::sleep_until(start_time + to_duration(claim_count / options.puts_per_s));
    const Clock::time_point call_time = Clock::now();
    insert_page();
    total_seconds += get_seconds_since(call_time);
    max_seconds = std::max(max_seconds, get_seconds_since(call_time));
  }
  const double cpu_seconds = static_cast<double>(std::clock() - first_clock) / CLOCKS_PER_SEC +
                             rack.get_cpu_seconds() - first_cpu_seconds;
  const PoolStatus status = rack.get_status();
  return {{"segment_count", pool.pool_bytes / pool.segment_bytes},
          {"free_segment_count", status.free_segment_bytes / pool.segment_bytes},
          {"claim_count", claim_count},
          {"mean_us", round_figure(total_seconds / claim_count * 1e6)},
          {"max_us", round_figure(max_seconds * 1e6)},
          {"rack_cpu_us_per_claim", round_figure(cpu_seconds / claim_count * 1e6)}};
}

}  // namespace rackpool::bench
