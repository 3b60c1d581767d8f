// scale_scenario NAME [OPTIONS]: runs one scenario and prints its figures as one line of JSON.
#include <CLI/CLI.hpp>
#include <iostream>

#include "scenarios.h"

int main(int argc, char** argv) try {
  using namespace rackpool::bench;
  const std::map<std::string, Json (*)(const ScenarioOptions&)> scenarios{
      {"publish", measure_publishes},     {"slow-node", measure_slow_node},
      {"rollback", measure_rollback},     {"background", measure_background_work},
      {"memory", measure_private_memory}, {"claim", measure_claims}};
  ScenarioOptions options;
  rackpool::PoolOptions& pool = options.rack.pool;
  KeySet& keys = options.rack.keys;
  pool = {.pool_bytes = std::uint64_t{1} << 30, .node_count = 6, .tenant_quota_percent = 100};
  std::string name;
  double fill_percent = 0;

  CLI::App parser("Measures one cost of a rack of single-threaded nodes, and checks every value");
  parser.option_defaults()->always_capture_default();
  parser.add_option("scenario", name)->required()->check(CLI::IsMember(scenarios));
  parser.add_option("--nodes", pool.node_count);
  parser.add_option("--pool-size", pool.pool_bytes)->transform(CLI::AsSizeValue(false));
  parser.add_option("--segment-size", pool.segment_bytes)->transform(CLI::AsSizeValue(false));
  parser.add_option("--index-capacity", pool.index_capacity, "0 suits the keys and the pages");
  parser.add_flag("--tcp", options.rack.is_tcp);
  parser.add_flag("--sparse", options.rack.is_sparse, "Do not allocate the pool's memory at first");
  parser.add_option("--keys", keys.key_count);
  parser.add_option("--fill", fill_percent, "Sets --keys to this percentage of the pool");
  parser.add_option("--pages", options.page_percent, "Adds pages of this percentage of the pool");
  parser.add_option("--value-size", keys.value_bytes)->check(CLI::IsMember({16, 64, 208, 976}));
  parser.add_option("--zipf", keys.zipf, "0 is uniform");
  parser.add_option("--puts-per-s", options.puts_per_s, "In the whole rack");
  parser.add_option("--lookups-per-s", options.lookups_per_s, "In the whole rack");
  parser.add_option("--seconds", options.seconds, "Of each measurement");
  parser.add_option("--warm-up-seconds", options.max_warm_up_seconds, "At most");
  parser
      .add_option("--faults", options.faults,
                  "For slow-node: none, pause, kill, restarts or a delay in us")
      ->delimiter(',');
  parser.add_option("--repeats", options.repeat_count, "For rollback");
  CLI11_PARSE(parser, argc, argv);

  if (fill_percent != 0) {
    keys.key_count =
        static_cast<std::uint64_t>(static_cast<double>(pool.pool_bytes) * fill_percent / 100) /
        get_block_bytes(keys);
  }
  if (pool.index_capacity == 0) pool.index_capacity = keys.key_count + pool.pool_bytes / 4096;
  handle_interruptions();
  std::cout << scenarios.at(name)(options) << '\n';
  return 0;
} catch (const std::exception& error) {
  std::cerr << "scale_scenario: " << error.what() << '\n';
  return 1;
}
