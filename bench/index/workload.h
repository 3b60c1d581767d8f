// The load that RackPool and its peers run: the same keys, values, checks and pacing.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <chrono>
#include <cstring>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>
#include <vector>

#include "core/base/hash.h"
#include "qualification/load/zipf.h"
#include "qualification/replay/shared_array.h"

namespace rackpool::bench {

using Clock = std::chrono::steady_clock;

struct Phase {
  // "lookup", "publish" or "lock".
  std::string operation = "lookup";
  // How many nodes, and how many threads of each, take part. 0 means all.
  std::uint32_t node_count = 0;
  std::uint32_t thread_count = 0;
  // 0 means all keys.
  std::uint64_t key_count = 0;
  double zipf = 0;
  std::uint32_t batch_size = 1;
  // Whether the lookups are for keys that have no value.
  bool is_absent = false;
  // Whether each batch of publishes is one transaction. Only the C++ client of RackPool has them.
  bool is_atomic = false;
  // Publishes that run beside the lookups, in the whole rack.
  double updates_per_s = 0;
  double seconds = 1;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Phase, operation, node_count, thread_count,
                                                key_count, zipf, batch_size, is_absent, is_atomic,
                                                updates_per_s, seconds)

struct Scenario {
  // A peer runs all threads in one process.
  std::uint32_t node_count = 1;
  std::uint32_t thread_count = 1;
  std::uint64_t key_count = 1;
  // One of the pairs in `select_sizes`.
  std::size_t key_bytes = 8;
  std::size_t value_bytes = 64;
  bool uses_c_interface = false;
  std::uint64_t pool_bytes = std::uint64_t{8} << 30;
  std::uint64_t latency_ns = 0;
  std::uint32_t incoherence_bound = 4;
  bool is_adversarial = false;
  bool uses_stamps = true;
  bool supersedes_writes = true;
  // Whether to count fabric operations after the phases.
  bool measures_costs = false;
  std::vector<Phase> phases;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Scenario, node_count, thread_count, key_bytes,
                                                value_bytes, uses_c_interface, key_count,
                                                pool_bytes, latency_ns, incoherence_bound,
                                                is_adversarial, uses_stamps, supersedes_writes,
                                                measures_costs, phases)

inline constexpr std::size_t kMaxBatchSize = 256;

// A key's name: a common prefix, and then 8 bytes that depend on its rank.
template <std::size_t kSize>
struct SizedName {
  std::array<std::uint64_t, kSize / 8> words{};

  void set_rank(std::uint64_t rank) { words.back() = (rank + 1) * rackpool::kGoldenRatio; }
  [[nodiscard]] std::uint64_t get_id() const { return words.back(); }
  friend bool operator==(const SizedName&, const SizedName&) = default;
};

// The peers' hash function.
struct NameHash {
  using is_avalanching = std::true_type;  // NOLINT(readability-identifier-naming): Boost names it.
  std::size_t operator()(const auto& name) const { return XXH3_64bits(&name, sizeof name); }
};

// Every word depends on the key and on the write, so a torn or foreign value is detected.
template <std::size_t kSize>
struct SizedValue {
  std::array<std::uint64_t, kSize / 8> words;

  void fill_words(std::uint64_t key_id, std::uint32_t write_id) {
    const std::uint64_t first = key_id ^ (std::uint64_t{write_id} << 32 | write_id);
    for (std::size_t index = 0; index < words.size(); ++index) words[index] = first + index;
  }
  [[nodiscard]] bool belongs_to(std::uint64_t key_id) const {
    const std::uint64_t write_ids = words[0] ^ key_id;
    std::uint64_t difference = write_ids ^ std::rotl(write_ids, 32);
    for (std::size_t index = 0; index < words.size(); ++index) {
      difference |= words[index] ^ (words[0] + index);
    }
    return difference == 0;
  }
};

// Calls `run.operator()<Name, Value>()` with the scenario's sizes. They are constants, so that the
// peers can hold keys and values inline.
template <typename Function>
void select_sizes(const Scenario& scenario, Function run) {
  const std::pair<int, int> sizes(scenario.key_bytes, scenario.value_bytes);
  if (sizes == std::pair(8, 8)) return run.template operator()<SizedName<8>, SizedValue<8>>();
  if (sizes == std::pair(8, 64)) return run.template operator()<SizedName<8>, SizedValue<64>>();
  if (sizes == std::pair(8, 512)) return run.template operator()<SizedName<8>, SizedValue<512>>();
  if (sizes == std::pair(8, 4096)) return run.template operator()<SizedName<8>, SizedValue<4096>>();
  if (sizes == std::pair(40, 64)) return run.template operator()<SizedName<40>, SizedValue<64>>();
  if (sizes == std::pair(200, 64)) return run.template operator()<SizedName<200>, SizedValue<64>>();
  throw std::invalid_argument(
      "key_bytes/value_bytes must be 8/8, 8/64, 8/512, 8/4096, 40/64 or 200/64");
}

// In memory that all processes share. A barrier is passed when its count reaches the thread count.
struct PhaseState {
  std::atomic<std::uint64_t> arrival_count;
  std::atomic<std::uint32_t> is_started;
  std::atomic<Clock::time_point> start_time;
  std::atomic<Clock::time_point> end_time;
  std::atomic<std::uint64_t> operation_count;
  std::atomic<std::uint64_t> update_count;
  std::atomic<std::uint64_t> wrong_count;
  // Of the load's threads. Unlike a rate, it is comparable between runs on a busy machine.
  std::atomic<std::uint64_t> processor_ns;
};

[[nodiscard]] inline std::uint64_t get_thread_processor_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// Waits until `thread_count` threads have arrived, and returns the common start time.
Clock::time_point wait_for_start(PhaseState& state, std::uint64_t thread_count);

// A Client has `look_up_keys(names, values)`, which returns how many it found, `put_values(names,
// values)` and `lock_and_unlock(name)`, which return whether they succeeded, and
// `set_active(bool)`.
template <typename Name, typename Value, typename Client>
void run_phase(Client& client, const Scenario& scenario, const Phase& phase, PhaseState& state,
               std::uint64_t seed, Clock::time_point start_time) {
  const std::uint64_t key_count = phase.key_count != 0 ? phase.key_count : scenario.key_count;
  const rackpool::ZipfSampler sampler(key_count, phase.zipf);
  rackpool::Random random(seed);
  if constexpr (requires { client.is_atomic; }) client.is_atomic = phase.is_atomic;
  std::vector<Name> names(phase.batch_size);
  std::vector<Value> values(phase.batch_size);
  std::uint64_t wrong_count = 0;
  const auto choose_keys = [&](std::size_t count, std::uint64_t first_rank) {
    for (Name& name : std::span(names).first(count)) {
      name.set_rank(first_rank + (phase.zipf == 0 ? (random.draw_bits() >> 32) * key_count >> 32
                                                  : sampler.sample_rank(random)));
    }
    return std::span<const Name>(names).first(count);
  };
  const auto update_keys = [&](std::size_t count) {
    const std::span batch = choose_keys(count, 0);
    const std::uint64_t write_id = random.draw_bits();
    for (std::size_t index = 0; index < count; ++index) {
      values[index].fill_words(batch[index].get_id(), write_id + index);
    }
    wrong_count += client.put_values(batch, values.data()) ? 0 : 1;
  };
  const auto look_up_keys = [&] {
    const std::span batch = choose_keys(phase.batch_size, phase.is_absent ? scenario.key_count : 0);
    const std::size_t expected_count = phase.is_absent ? 0 : batch.size();
    wrong_count += client.look_up_keys(batch, values.data()) == expected_count ? 0 : 1;
    for (std::size_t index = 0; index < expected_count; ++index) {
      wrong_count += values[index].belongs_to(batch[index].get_id()) ? 0 : 1;
    }
  };

  const double updates_per_s = phase.updates_per_s / phase.node_count / phase.thread_count;
  const bool is_lookup = phase.operation == "lookup";
  const bool is_publish = phase.operation == "publish";
  std::uint64_t operation_count = 0;
  std::uint64_t update_count = 0;
  const std::uint64_t initial_processor_ns = get_thread_processor_ns();
  while (true) {
    const double seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
    if (seconds >= phase.seconds) break;
    for (; static_cast<double>(update_count) < seconds * updates_per_s; ++update_count)
      update_keys(1);
    // Enough operations that reading the clock costs nothing.
    const std::uint64_t end_count = operation_count + (is_lookup || phase.batch_size > 1 ? 512
                                                       : is_publish                      ? 32
                                                                                         : 1);
    for (; operation_count < end_count; operation_count += phase.batch_size) {
      if (is_lookup) {
        look_up_keys();
      } else if (is_publish) {
        update_keys(phase.batch_size);
      } else {
        wrong_count += client.lock_and_unlock(choose_keys(1, 0)[0]) ? 0 : 1;
      }
    }
    client.set_active(true);
  }
  replay::store_maximum(state.end_time, Clock::now());
  state.processor_ns += get_thread_processor_ns() - initial_processor_ns;
  state.operation_count += operation_count;
  state.update_count += update_count;
  state.wrong_count += wrong_count;
}

// Inserts this thread's share of the keys, with `states[0]`, and then runs each phase.
template <typename Name, typename Value, typename Client>
void run_thread(Client& client, const Scenario& scenario, std::span<PhaseState> states,
                std::uint32_t node_index, std::uint32_t thread_index) {
  const std::uint64_t total_count = std::uint64_t{scenario.node_count} * scenario.thread_count;
  const std::uint64_t global_index = std::uint64_t{thread_index} * scenario.node_count + node_index;
  client.set_active(true);
  for (std::uint64_t rank = global_index; rank < scenario.key_count; rank += total_count) {
    Name name;
    name.set_rank(rank);
    Value value;
    value.fill_words(name.get_id(), 0);
    if (!client.put_values({&name, 1}, &value)) ++states[0].wrong_count;
  }
  for (std::size_t index = 1; index < states.size(); ++index) {
    client.set_active(false);
    const Clock::time_point start_time = wait_for_start(states[index], total_count);
    const Phase& phase = scenario.phases[index - 1];
    if (node_index >= phase.node_count || thread_index >= phase.thread_count) continue;
    client.set_active(true);
    run_phase<Name, Value>(client, scenario, phase, states[index],
                           index * total_count + global_index, start_time);
  }
  client.set_active(false);
  wait_for_start(states[0], total_count);
}

template <template <typename, typename> typename Client, typename Name, typename Value>
void run_peer_threads(auto& table, const Scenario& scenario, std::span<PhaseState> states) {
  std::vector<std::jthread> threads;
  for (std::uint32_t node_index = 0; node_index < scenario.node_count; ++node_index) {
    for (std::uint32_t thread_index = 0; thread_index < scenario.thread_count; ++thread_index) {
      threads.emplace_back([&, node_index, thread_index] {
        Client<Name, Value> client(table);
        run_thread<Name, Value>(client, scenario, states, node_index, thread_index);
      });
    }
  }
}

// Each program defines it for its system. Returns extra fields for the report.
nlohmann::json run_system(const Scenario& scenario, std::span<PhaseState> states);

}  // namespace rackpool::bench
