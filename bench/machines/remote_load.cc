// Sends tcp_benchmark's checked requests to a running rack, as one of several client machines.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "rack_clients.h"

namespace rackpool::tcp_benchmark {
namespace {

using Seconds = std::chrono::duration<double>;

// Separates two phases, so that the last requests of one machine delay no other's next phase.
constexpr Seconds kPhaseGap{1};

struct Options {
  PoolLocation location;
  std::uint32_t first_node = 0;
  std::size_t node_count = 1;
  std::size_t threads_per_node = 8;
  std::size_t batch_size = 256;
  Settings settings{.key_count = 500'000, .content_bytes = std::uint64_t{1} << 30};
  bool loads_data = false;
  std::vector<std::string> phases;
  double start_time_s = 0;
  double duration_s = 5;
};

Seconds get_unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

Step make_step(RackClients& clients, const Options& options, const std::string& phase,
               std::size_t node_index) {
  if (phase == "read") return clients.make_read_step(node_index);
  return clients.make_batch_step(node_index, phase == "get" ? Operation::get : Operation::put,
                                 options.batch_size);
}

void run_phase(RackClients& clients, const Options& options, const std::string& phase,
               Seconds start_time) {
  std::vector<Seconds> longest_calls(options.node_count * options.threads_per_node);
  std::vector<Step> steps;
  steps.reserve(longest_calls.size());
  for (Seconds& longest_call : longest_calls) {
    steps.emplace_back([step =
                            make_step(clients, options, phase, steps.size() % options.node_count),
                        &longest_call](std::mt19937_64& generator) {
      const auto call_start = std::chrono::steady_clock::now();
      const std::uint64_t count = step(generator);
      longest_call = std::max<Seconds>(longest_call, std::chrono::steady_clock::now() - call_start);
      return count;
    });
  }
  std::this_thread::sleep_for(start_time - get_unix_time());
  const Seconds actual_start_time = get_unix_time();
  const double rate = measure_rate(
      options.settings, steps, std::chrono::duration_cast<Duration>(Seconds(options.duration_s)));
  std::cout << nlohmann::ordered_json{{"phase", phase},
                                      {"start_time", actual_start_time.count()},
                                      {phase == "read" ? "bytes_per_s" : "keys_per_s", rate},
                                      {"longest_call_s", std::ranges::max(longest_calls).count()}}
            << '\n'
            << std::flush;
}

void run_load(const Options& options) {
  RackClients clients(options.settings);
  clients.join_nodes(options.location, options.first_node, options.node_count);
  if (options.loads_data) clients.load_data();
  Seconds start_time = options.start_time_s == 0 ? get_unix_time() : Seconds(options.start_time_s);
  for (const std::string& phase : options.phases) {
    run_phase(clients, options, phase, start_time);
    start_time += Seconds(options.duration_s) + kPhaseGap;
  }
}

}  // namespace
}  // namespace rackpool::tcp_benchmark

int main(int argc, char** argv) {
  rackpool::tcp_benchmark::Options options;
  CLI::App parser("Sends checked requests to a running rack, and prints JSON for each phase.");
  parser.option_defaults()->always_capture_default();
  parser.add_option("--pool-address", options.location.address, "As in pool.address")->required();
  parser.add_option("--credentials", options.location.credentials_directory, "Their directory")
      ->required();
  parser.add_option("--first-node", options.first_node, "The first node id of this machine");
  parser.add_option("--nodes", options.node_count, "The nodes of this machine")
      ->check(CLI::Range(1, 1024));
  parser.add_option("--threads", options.threads_per_node, "The threads of each node")
      ->check(CLI::Range(1, 256));
  parser.add_option("--batch-size", options.batch_size, "The keys in one get or put")
      ->check(CLI::Range(1, 4096));
  parser.add_option("--keys", options.settings.key_count, "The keys, with values of 64 bytes")
      ->check(CLI::PositiveNumber);
  parser.add_option("--content-size", options.settings.content_bytes, "The size of all pages")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(std::uint64_t{options.settings.read_bytes}, std::uint64_t{1} << 50));
  parser.add_flag("--load", options.loads_data, "First write every key and page");
  parser.add_option("--phases", options.phases, "The requests to time, one kind after another")
      ->check(CLI::IsMember({"get", "put", "read"}));
  parser.add_option("--start-time", options.start_time_s, "Unix time of the first phase; 0 is now");
  parser.add_option("--duration-s", options.duration_s, "The duration of each phase")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(parser, argc, argv);
  try {
    run_load(options);
  } catch (const std::exception& error) {
    std::cerr << "remote_load: " << error.what() << '\n';
    return 1;
  }
}
