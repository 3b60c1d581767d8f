// Compares an index that has grown 16-fold with one that was created at that size, and times the
// growth itself under Tundra's mix of lookups and puts.
#include <CLI/CLI.hpp>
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

constexpr std::uint64_t kGrowthFactor = 16;
constexpr std::size_t kBatchSize = 32;

struct Options {
  bool is_native = false;
  std::uint64_t capacity = 8'000'000;
  std::uint32_t client_count = 8;
  double puts_per_s = 2e6;
  std::string filter;
};

template <typename T>
T get_value(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().describe());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// A key's name is its number, and so is the first word of its value.
class Client {
 public:
  explicit Client(Node& node) : session_(get_value(node.open_session())) {}

  void put_keys(std::size_t count, const auto& get_number) {
    for (std::size_t index = 0; index < count; ++index) {
      const std::array<std::uint64_t, 8> value{get_number()};
      session_.put_async({make_key(value[0]), std::as_bytes(std::span(value))});
      if (index % completions_.size() == completions_.size() - 1) wait_for_puts();
    }
    wait_for_puts();
  }

  // The keys from `key_count` on must be absent.
  void look_up_keys(std::size_t count, std::uint64_t key_count, const auto& get_number) {
    for (std::size_t index = 0; index < count; ++index) {
      numbers_[index] = get_number();
      lookups_[index].key = make_key(numbers_[index]);
      lookups_[index].output = std::as_writable_bytes(std::span(outputs_[index]));
    }
    if (count == 1) {
      lookups_[0].result = session_.get(lookups_[0].key, lookups_[0].output);
    } else {
      get_value(session_.get_batch(std::span(lookups_).first(count)));
    }
    for (std::size_t index = 0; index < count; ++index) {
      if (numbers_[index] < key_count
              ? !lookups_[index].result || outputs_[index][0] != numbers_[index]
              : !has_error(lookups_[index].result, ErrorCode::not_found))
        throw std::runtime_error("wrong result for key " + std::to_string(numbers_[index]));
    }
  }

  void grow_index(std::uint64_t capacity) { get_value(session_.grow_index(capacity)); }

 private:
  static Key make_key(const std::uint64_t& number) {
    return {"bench", {reinterpret_cast<const char*>(&number), sizeof number}};
  }
  void wait_for_puts() {
    while (const std::size_t count = session_.wait_for_completions(completions_)) {
      for (PutCompletion& completion : std::span(completions_).first(count))
        get_value(std::move(completion.result));
    }
  }

  Session session_;
  std::array<PutCompletion, 256> completions_;
  std::array<Lookup, kBatchSize> lookups_;
  std::array<std::uint64_t, kBatchSize> numbers_{};
  std::array<std::array<std::uint64_t, 8>, kBatchSize> outputs_{};
};

struct Rack {
  Rack(const Options& options, std::uint64_t capacity, std::uint32_t node_count) {
    get_value(rack.create_rack(std::filesystem::temp_directory_path(),
                               {.pool_bytes = (std::uint64_t{1} << 30) + options.capacity * 192,
                                .node_count = node_count,
                                .index_capacity = capacity,
                                .is_native = options.is_native}));
    for (std::uint32_t id = 0; id < node_count; ++id)
      nodes.push_back(
          get_value(Node::join({.location = rack.get_location(), .node_id = NodeId{id}})));
  }
  void fill_to(std::uint64_t count) {
    Client(nodes.front()).put_keys(count - key_count, [this] { return key_count++; });
  }

  replay::PrivateRack rack;
  std::list<Node> nodes;
  std::uint64_t key_count = 0;
};

// Alternates between the two racks, which hold the same keys, and prints the median of each.
void compare_racks(std::array<Rack*, 2> racks) {
  constexpr std::size_t kRoundCount = 9;
  constexpr std::size_t kOperationCount = 128'000;
  const std::uint64_t key_count = racks[0]->key_count;
  Random random(1);
  const auto draw_present = [&] { return random.draw_below(key_count); };
  const auto draw_absent = [&] { return key_count + draw_present(); };
  const auto compare_operation = [&](const char* name, std::size_t count, const auto& run) {
    std::array<std::array<double, kRoundCount>, 2> times_ns{};
    std::array clients{Client(racks[0]->nodes.front()), Client(racks[1]->nodes.front())};
    for (std::size_t round = 0; round < 2 * kRoundCount; ++round) {
      const Clock::time_point start = Clock::now();
      for (std::size_t done = 0; done < kOperationCount; done += count)
        run(clients[round % 2], count);
      times_ns[round % 2][round / 2] =
          Seconds(Clock::now() - start).count() * 1e9 / kOperationCount;
    }
    for (auto& times : times_ns) std::ranges::sort(times);
    const double created_ns = times_ns[0][kRoundCount / 2];
    const double grown_ns = times_ns[1][kRoundCount / 2];
    std::cout << nlohmann::ordered_json{{"operation", name},
                                        {"key_count", key_count},
                                        {"created_ns", std::lround(created_ns)},
                                        {"grown_ns", std::lround(grown_ns)},
                                        {"ratio", std::round(100 * grown_ns / created_ns) / 100}}
              << '\n';
  };
  const auto hit = [&](Client& client, std::size_t count) {
    client.look_up_keys(count, key_count, draw_present);
  };
  const auto miss = [&](Client& client, std::size_t count) {
    client.look_up_keys(count, key_count, draw_absent);
  };
  compare_operation("get", 1, hit);
  compare_operation("get_batch", kBatchSize, hit);
  compare_operation("get_absent", 1, miss);
  compare_operation("get_batch_absent", kBatchSize, miss);
  compare_operation("put_async", 256, [&](Client& client, std::size_t count) {
    client.put_keys(count, draw_present);
  });
}

// With all keys in the first level, with half of them, and at the new capacity.
void compare_lookups(const Options& options) {
  const std::uint64_t initial_capacity = options.capacity / kGrowthFactor;
  Rack created(options, options.capacity, 1);
  Rack grown(options, initial_capacity, 1);
  grown.fill_to(initial_capacity);
  Client(grown.nodes.front()).grow_index(options.capacity);
  for (const std::uint64_t key_count : {initial_capacity, 2 * initial_capacity, options.capacity}) {
    created.fill_to(key_count);
    grown.fill_to(key_count);
    compare_racks({&created, &grown});
  }
}

// Each client repeats a step of 1,280 lookups and 128 puts of Zipf keys.
void grow_under_load(const Options& options) {
  constexpr std::size_t kPutCount = 128;
  const std::uint64_t key_count = options.capacity / kGrowthFactor;
  Rack rack(options, key_count, options.client_count + 1);
  rack.fill_to(key_count);
  const ZipfSampler sampler(key_count, 0.99);
  const Seconds interval(
      options.puts_per_s == 0 ? 0 : kPutCount * options.client_count / options.puts_per_s);
  std::atomic<std::uint64_t> step_count = 0;
  std::atomic<Clock::rep> max_step_ns = 0;
  std::list<std::jthread> threads;
  for (auto node = rack.nodes.begin(); threads.size() < options.client_count; ++node) {
    threads.emplace_back([&, node, seed = threads.size() + 1](const std::stop_token& stop_token) {
      Client client(*node);
      Random random(seed);
      const auto draw_key = [&] { return sampler.sample_rank(random); };
      for (auto due = Clock::now() + Seconds(0); !stop_token.stop_requested(); ++step_count) {
        std::this_thread::sleep_until(due += interval);
        const Clock::time_point start = Clock::now();
        for (std::size_t count = 0; count < 10 * kPutCount; count += kBatchSize)
          client.look_up_keys(kBatchSize, key_count, draw_key);
        client.put_keys(kPutCount, draw_key);
        if (const Clock::rep step_ns = (Clock::now() - start).count(); step_ns > max_step_ns)
          max_step_ns = step_ns;
      }
    });
  }
  const auto measure_phase = [&](const char* name, const auto& run) {
    const Clock::time_point start = Clock::now();
    step_count = 0;
    max_step_ns = 0;
    run();
    const double elapsed_s = Seconds(Clock::now() - start).count();
    std::cout << nlohmann::ordered_json{{"phase", name},
                                        {"duration_ms", std::lround(elapsed_s * 1e3)},
                                        {"lookups_per_s",
                                         std::llround(10.0 * kPutCount *
                                                      static_cast<double>(step_count) / elapsed_s)},
                                        {"max_step_us", max_step_ns / 1000}}
              << '\n';
  };
  const auto wait = [] { std::this_thread::sleep_for(Seconds(3)); };
  wait();
  measure_phase("before", wait);
  measure_phase("growth", [&] { Client(rack.nodes.back()).grow_index(options.capacity); });
  measure_phase("after", wait);
}

}  // namespace
}  // namespace rackpool

int main(int argc, char** argv) try {
  rackpool::Options options;
  CLI::App parser("Times an index that grows 16-fold, and prints lines of JSON.");
  parser.option_defaults()->always_capture_default();
  parser.add_flag("--native", options.is_native, "Uses the native back end instead of file");
  parser.add_option("--capacity", options.capacity, "After the growth")
      ->check(CLI::Range(1024, 1 << 30));
  parser.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  parser.add_option("--puts-per-second", options.puts_per_s, "0 means as many as possible");
  parser.add_option("--only", options.filter)->check(CLI::IsMember({"lookups", "load"}));
  CLI11_PARSE(parser, argc, argv);
  if (options.filter != "load") rackpool::compare_lookups(options);
  if (options.filter != "lookups") rackpool::grow_under_load(options);
} catch (const std::exception& error) {
  std::cerr << "growth_benchmark: " << error.what() << '\n';
  return 1;
}
