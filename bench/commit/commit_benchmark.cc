// Times `put` and `put_async`, alone and beside lookups, and checks every value that it reads.
#include <CLI/CLI.hpp>
#include <cstring>
#include <iostream>
#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "qualification/load/zipf.h"
#include "qualification/replay/private_rack.h"
#include "rackpool/node.h"

namespace rackpool {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr std::size_t kLookupBatchSize = 32;

struct Options {
  bool is_native = false;
  std::uint32_t device_count = 1;
  std::uint32_t node_count = 16;
  std::uint64_t key_count = 4'000'000;
  double duration_s = 3;
  std::string filter;
};

// Each client repeats a step of `lookup_count` lookups and `put_count` puts.
struct Phase {
  std::string name;
  std::size_t lookup_count = 0;
  std::size_t put_count = 256;
  bool is_async = false;
  double zipf_exponent = 0.99;
  // Of all clients. 0 means as many as possible.
  double puts_per_s = 0;
  std::size_t value_bytes = 64;
  // 0 means all, for both.
  std::uint32_t client_count = 0;
  std::uint64_t key_count = 0;
};

template <typename T>
T get_value(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().describe());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// A key's name is its rank, and so is the first word of its value.
class Client {
 public:
  Client(Node& node, std::size_t value_bytes)
      : session_(get_value(node.open_session())), value_(value_bytes) {}

  void put_value(std::uint64_t rank, bool is_async) {
    std::memcpy(value_.data(), &rank, sizeof rank);
    if (is_async) return session_.put_async({make_key(rank), value_});
    get_value(session_.put(make_key(rank), value_));
  }

  void wait_for_puts() {
    while (const std::size_t count = session_.wait_for_completions(completions_)) {
      for (PutCompletion& completion : std::span(completions_).first(count))
        get_value(std::move(completion.result));
    }
  }

  void look_up_batch(const ZipfSampler& sampler, Random& random) {
    for (std::size_t index = 0; index < kLookupBatchSize; ++index) {
      ranks_[index] = sampler.sample_rank(random);
      lookups_[index].key = make_key(ranks_[index]);
      lookups_[index].output = std::as_writable_bytes(std::span(outputs_[index]));
    }
    get_value(session_.get_batch(lookups_));
    for (std::size_t index = 0; index < kLookupBatchSize; ++index) {
      if (!lookups_[index].result || outputs_[index][0] != ranks_[index])
        throw std::runtime_error("wrong result for rank " + std::to_string(ranks_[index]));
    }
  }

 private:
  static Key make_key(const std::uint64_t& rank) {
    return {"bench", {reinterpret_cast<const char*>(&rank), sizeof rank}};
  }

  Session session_;
  std::vector<std::byte> value_;
  std::array<PutCompletion, 256> completions_;
  std::array<Lookup, kLookupBatchSize> lookups_;
  std::array<std::uint64_t, kLookupBatchSize> ranks_{};
  std::array<std::array<std::uint64_t, 8>, kLookupBatchSize> outputs_{};
};

// Calls `run(node, client_index)` on one thread for each of the first `client_count` nodes.
void run_clients(std::list<Node>& nodes, std::size_t client_count, const auto& run) {
  std::list<std::jthread> threads;
  for (auto node = nodes.begin(); threads.size() < client_count; ++node)
    threads.emplace_back(run, std::ref(*node), threads.size());
}

void run_phase(std::list<Node>& nodes, const Options& options, const Phase& phase) {
  const std::size_t client_count = phase.client_count != 0 ? phase.client_count : nodes.size();
  const ZipfSampler sampler(phase.key_count != 0 ? phase.key_count : options.key_count,
                            phase.zipf_exponent);
  const Seconds step_interval(phase.puts_per_s == 0
                                  ? 0
                                  : static_cast<double>(phase.put_count * client_count) /
                                        phase.puts_per_s);
  std::atomic<std::uint64_t> total_step_count = 0;
  const std::clock_t initial_processor_time = std::clock();
  const Clock::time_point start = Clock::now();
  run_clients(nodes, client_count, [&](Node& node, std::size_t client_index) {
    Client client(node, phase.value_bytes);
    Random random(client_index + 1);
    const double phase_offset =
        static_cast<double>(client_index) / static_cast<double>(client_count);
    std::uint64_t step_count = 0;
    for (; Clock::now() - start < Seconds(options.duration_s); ++step_count) {
      std::this_thread::sleep_until(start + (static_cast<double>(step_count) + phase_offset) *
                                                step_interval);
      for (std::size_t count = 0; count < phase.lookup_count; count += kLookupBatchSize)
        client.look_up_batch(sampler, random);
      for (std::size_t count = 0; count < phase.put_count; ++count)
        client.put_value(sampler.sample_rank(random), phase.is_async);
      client.wait_for_puts();
    }
    total_step_count += step_count;
  });
  const double elapsed_s = Seconds(Clock::now() - start).count();
  const double steps_per_s = static_cast<double>(total_step_count) / elapsed_s;
  const double processor_s =
      static_cast<double>(std::clock() - initial_processor_time) / CLOCKS_PER_SEC;
  std::cout << nlohmann::ordered_json{{"phase", phase.name},
                                      {"lookups_per_s",
                                       std::llround(steps_per_s *
                                                    static_cast<double>(phase.lookup_count))},
                                      {"puts_per_s",
                                       std::llround(steps_per_s *
                                                    static_cast<double>(phase.put_count))},
                                      // Each device's executor is another process, and counts as
                                      // one whole core.
                                      {"cores", std::round(10 * processor_s / elapsed_s) / 10 +
                                                    options.device_count}}
            << std::endl;  // NOLINT(performance-avoid-endl): a phase takes seconds.
}

void run_benchmark(const Options& options) {
  replay::PrivateRack rack;
  get_value(rack.create_rack(std::filesystem::temp_directory_path(),
                             {.pool_bytes = (std::uint64_t{4} << 30) + options.key_count * 512,
                              .node_count = options.node_count,
                              .index_capacity = 2 * options.key_count,
                              .is_native = options.is_native},
                             options.device_count, /*maps_devices=*/true));
  std::list<Node> nodes;
  for (std::uint32_t id = 0; id < options.node_count; ++id)
    nodes.push_back(
        get_value(Node::join({.location = rack.get_location(), .node_id = NodeId{id}})));
  run_clients(nodes, nodes.size(), [&](Node& node, std::size_t client_index) {
    Client client(node, 64);
    for (std::uint64_t rank = client_index; rank < options.key_count; rank += nodes.size())
      client.put_value(rank, /*is_async=*/true);
    client.wait_for_puts();
  });
  std::vector<Phase> phases{
      {.name = "get_batch", .lookup_count = 1280, .put_count = 0},
      {.name = "put"},
      {.name = "put_async", .is_async = true},
      {.name = "put_async_uniform", .is_async = true, .zipf_exponent = 0},
      {.name = "tundra_put", .lookup_count = 1280, .put_count = 128, .puts_per_s = 2e6},
      {.name = "tundra_put_async",
       .lookup_count = 1280,
       .put_count = 128,
       .is_async = true,
       .puts_per_s = 2e6},
      {.name = "saturated_mix_put_async",
       .lookup_count = 1280,
       .put_count = 128,
       .is_async = true}};
  for (const std::size_t value_bytes : {64, 16 << 10, 64 << 10, 1 << 20}) {
    phases.push_back({.name = "one_client_" + std::to_string(value_bytes),
                      .value_bytes = value_bytes,
                      .client_count = 1,
                      .key_count = std::min<std::uint64_t>(options.key_count, 256)});
  }
  for (const Phase& phase : phases) {
    if (phase.name.find(options.filter) != std::string::npos) run_phase(nodes, options, phase);
  }
}

}  // namespace
}  // namespace rackpool

int main(int argc, char** argv) try {
  rackpool::Options options;
  CLI::App parser("Times put and put_async, and prints one line of JSON for each phase.");
  parser.option_defaults()->always_capture_default();
  parser.add_flag("--native", options.is_native, "Uses the native back end instead of file");
  parser.add_option("--devices", options.device_count)->check(CLI::Range(1, 64));
  parser.add_option("--nodes", options.node_count, "Each has one thread")
      ->check(CLI::PositiveNumber);
  parser.add_option("--keys", options.key_count)->check(CLI::PositiveNumber);
  parser.add_option("--seconds", options.duration_s, "Of each phase")
      ->check(CLI::Range(0.1, 600.0));
  parser.add_option("--filter", options.filter, "Runs only the phases whose names contain this");
  CLI11_PARSE(parser, argc, argv);
  rackpool::run_benchmark(options);
} catch (const std::exception& error) {
  std::cerr << "commit_benchmark: " << error.what() << '\n';
  return 1;
}
