// Each scenario creates a rack, measures one cost and returns its figures.
#pragma once

#include <nlohmann/json.hpp>

#include "load_rack.h"

namespace rackpool::bench {

using Json = nlohmann::ordered_json;

// main.cc describes each member.
struct ScenarioOptions {
  RackOptions rack;
  double page_percent = 0;
  double puts_per_s = kUnlimitedRate;
  double lookups_per_s = 0;
  double seconds = 4;
  double max_warm_up_seconds = 10;
  std::vector<std::string> faults{"none", "100", "1000", "50000", "pause", "kill"};
  std::uint32_t repeat_count = 3;
};

// Under load.
[[nodiscard]] Json measure_publishes(const ScenarioOptions& options);
[[nodiscard]] Json measure_slow_node(const ScenarioOptions& options);
[[nodiscard]] Json measure_rollback(const ScenarioOptions& options);

// Costs that must not grow with the pool.
[[nodiscard]] Json measure_background_work(const ScenarioOptions& options);
[[nodiscard]] Json measure_private_memory(const ScenarioOptions& options);
[[nodiscard]] Json measure_claims(const ScenarioOptions& options);

[[nodiscard]] inline Duration to_duration(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

// Rounds to three decimal places.
[[nodiscard]] inline double round_figure(double value) { return std::round(value * 1000) / 1000; }

}  // namespace rackpool::bench
