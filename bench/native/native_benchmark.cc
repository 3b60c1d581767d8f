// Times publishes on a native pool, beside the instructions that bound them.
#include <CLI/CLI.hpp>
#include <iostream>
#include <list>
#include <random>
#include <thread>

#include "core/fabric/instructions.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "qualification/replay/private_rack.h"
#include "rackpool/node.h"

namespace rackpool {
namespace {

using Clock = std::chrono::steady_clock;
using KeyName = std::array<char, 8>;

struct Options {
  std::uint32_t node_count = 16;
  std::uint64_t key_count = 4'000'000;
  std::size_t batch_size = 32;
  double duration_s = 3;
};

constexpr std::array<std::byte, 64> kValue{};

Key make_key(KeyName& name, std::uint64_t index) {
  name = std::bit_cast<KeyName>(index);
  return {"bench", {name.data(), name.size()}};
}

// Publishes the key `get_key_index()` for each entry of `writes`.
template <typename IndexSource>
void publish_batch(Session& session, std::span<Write> writes, std::span<KeyName> names,
                   IndexSource get_key_index) {
  for (std::size_t index = 0; index < writes.size(); ++index) {
    writes[index].key = make_key(names[index], get_key_index());
    writes[index].value = kValue;
  }
  session.put_batch(writes).or_else(
      [](const Error& error) { throw std::runtime_error(error.describe()); });
}

template <typename Operation>
void print_latency(const char* name, const Options& options, Operation operation) {
  std::vector<Duration> durations;
  const auto end_time = Clock::now() + std::chrono::duration<double>(options.duration_s / 3);
  for (auto start = Clock::now(); start < end_time; start = Clock::now()) {
    operation();
    durations.push_back(Clock::now() - start);
  }
  std::ranges::sort(durations);
  std::cout << name << ": median " << durations[durations.size() / 2].count() << " ns, p99 "
            << durations[durations.size() * 99 / 100].count() << " ns\n";
}

void print_latencies(Node& node, const Options& options) {
  Session session = node.open_session().value();
  Member& member = detail::Access::get_state(session).get_member();
  std::mt19937_64 generator(options.key_count);
  KeyName name{};
  alignas(kLineBytes) std::array<std::byte, kLineBytes> line{};
  print_latency("flush and load of a line", options, [&] {
    native::invalidate_range(line.data(), line.size());
    std::ignore = native::load_cached_word(line.data());
    native::fence_memory();
  });
  print_latency("atomic", options, [&] { member.port.fetch_add(member.layout.index.offset, 0); });
  print_latency("get", options, [&] {
    session.get(make_key(name, generator() % options.key_count), line).value();
  });
  print_latency("put", options, [&] {
    session.put(make_key(name, generator() % options.key_count), kValue).value();
  });
}

// Runs `body(node_index, publish)` on one thread for each node, and returns the publishes a second.
template <typename Body>
double run_batches(std::list<Node>& nodes, const Options& options, Body body) {
  std::atomic<std::uint64_t> total_count{0};
  const auto start = Clock::now();
  std::list<std::jthread> threads;
  for (Node& node : nodes) {
    threads.emplace_back([&, node_index = threads.size()] {
      Session session = node.open_session().value();
      std::vector<Write> writes(options.batch_size);
      std::vector<KeyName> names(options.batch_size);
      std::uint64_t count = 0;
      body(node_index, [&](auto get_key_index) {
        publish_batch(session, writes, names, get_key_index);
        count += writes.size();
      });
      total_count += count;
    });
  }
  threads.clear();
  return static_cast<double>(total_count) /
         std::chrono::duration<double>(Clock::now() - start).count();
}

void run_benchmark(const Options& options) {
  replay::PrivateRack rack;
  rack.create_rack(std::filesystem::temp_directory_path(),
                   {.pool_bytes = (std::uint64_t{4} << 30) + options.key_count * 512,
                    .node_count = options.node_count,
                    .index_capacity = 2 * options.key_count,
                    .is_native = true})
      .or_else([](const Error& error) { throw std::runtime_error(error.describe()); });
  std::list<Node> nodes;
  for (std::uint32_t id = 0; id < options.node_count; ++id) {
    nodes.push_back(Node::join({.location = rack.get_location(), .node_id = NodeId{id}}).value());
  }
  run_batches(nodes, options, [&](std::uint64_t index, auto publish) {
    while (index < options.key_count)
      publish([&] { return std::exchange(index, index + nodes.size()); });
  });
  print_latencies(nodes.front(), options);
  const auto end_time = Clock::now() + std::chrono::duration<double>(options.duration_s);
  const double rate = run_batches(nodes, options, [&](std::uint64_t seed, auto publish) {
    std::mt19937_64 generator(seed);
    while (Clock::now() < end_time) publish([&] { return generator() % options.key_count; });
  });
  std::cout << "put_batch: " << rate / 1e6 << " M/s\n";
}

}  // namespace
}  // namespace rackpool

int main(int argc, char** argv) try {
  rackpool::Options options;
  CLI::App parser("Times publishes of 64-byte values on a native pool.");
  parser.option_defaults()->always_capture_default();
  parser.add_option("--nodes", options.node_count, "Each has one thread")
      ->check(CLI::PositiveNumber);
  parser.add_option("--keys", options.key_count)->check(CLI::PositiveNumber);
  parser.add_option("--batch-size", options.batch_size)->check(CLI::PositiveNumber);
  parser.add_option("--seconds", options.duration_s)->check(CLI::Range(0.1, 600.0));
  CLI11_PARSE(parser, argc, argv);
  rackpool::run_benchmark(options);
} catch (const std::exception& error) {
  std::cerr << "native_benchmark: " << error.what() << '\n';
  return 1;
}
