// The load that RackPool and its peer both run: the same keys, values, checks and pacing.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstring>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>
#include <vector>

#include "replay/shared_array.h"
#include "replay/zipf.h"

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
  // Publishes that run beside the lookups, in the whole rack.
  double updates_per_s = 0;
  double seconds = 1;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Phase, operation, node_count, thread_count,
                                                key_count, zipf, batch_size, updates_per_s, seconds)

struct Scenario {
  // "rackpool" or "liburcu". The peer runs all threads in one process.
  std::string system = "rackpool";
  std::uint32_t node_count = 1;
  std::uint32_t thread_count = 1;
  std::uint64_t key_count = 1;
  std::uint64_t pool_bytes = std::uint64_t{8} << 30;
  std::uint64_t latency_ns = 0;
  std::uint32_t incoherence_bound = 4;
  bool is_adversarial = false;
  bool uses_stamps = true;
  bool absorbs_writes = true;
  // Whether to count fabric operations and time an index scan after the phases.
  bool measures_costs = false;
  std::vector<Phase> phases;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Scenario, system, node_count, thread_count,
                                                key_count, pool_bytes, latency_ns,
                                                incoherence_bound, is_adversarial, uses_stamps,
                                                absorbs_writes, measures_costs, phases)

inline constexpr std::size_t kMaxBatchSize = 256;

// A key is the 8 bytes of its id.
[[nodiscard]] inline std::uint64_t get_key_id(std::uint64_t rank) {
  return (rank + 1) * replay::kGoldenRatio;
}

// Every word depends on the key and on the write, so a torn or foreign value is detected.
struct alignas(16) Value {
  std::array<std::uint64_t, 8> words;

  [[nodiscard]] static Value make_value(std::uint64_t key_id, std::uint64_t write_id) {
    Value value{};
    for (std::size_t index = 0; index < value.words.size(); index += 2) {
      value.words[index] = write_id + index;
      value.words[index + 1] = (write_id + index) ^ key_id;
    }
    return value;
  }
  [[nodiscard]] bool belongs_to(std::uint64_t key_id) const {
    const Value expected = make_value(key_id, words[0]);
    std::uint64_t difference = 0;
    for (std::size_t index = 0; index < words.size(); ++index) {
      difference |= words[index] ^ expected.words[index];
    }
    return difference == 0;
  }
};

// In memory that all processes share. A barrier is passed when its count reaches the thread count.
struct PhaseState {
  std::atomic<std::uint64_t> arrival_count;
  std::atomic<std::uint32_t> is_started;
  std::atomic<Clock::time_point> start_time;
  std::atomic<Clock::time_point> end_time;
  std::atomic<std::uint64_t> operation_count;
  std::atomic<std::uint64_t> update_count;
  std::atomic<std::uint64_t> wrong_count;
};

// Waits until `thread_count` threads have arrived, and returns the common start time.
Clock::time_point wait_for_start(PhaseState& state, std::uint64_t thread_count);

// A Client has `look_up_keys(key_ids, values)`, `put_value(key_id, value)` and
// `lock_and_unlock(key_id)`, each of which returns whether it succeeded, and `set_active(bool)`.
template <typename Client>
void run_phase(Client& client, const Scenario& scenario, const Phase& phase, PhaseState& state,
               std::uint64_t seed, Clock::time_point start_time) {
  const std::uint64_t key_count = phase.key_count != 0 ? phase.key_count : scenario.key_count;
  const replay::ZipfSampler sampler(key_count, phase.zipf);
  replay::Random random(seed);
  const auto choose_key = [&] {
    return get_key_id(phase.zipf == 0 ? (random.get_bits() >> 32) * key_count >> 32
                                      : sampler.sample_rank(random));
  };
  std::uint64_t wrong_count = 0;
  const auto update_key = [&] {
    const std::uint64_t key_id = choose_key();
    wrong_count += client.put_value(key_id, Value::make_value(key_id, random.get_bits())) ? 0 : 1;
  };

  const double updates_per_s = phase.updates_per_s / phase.node_count / phase.thread_count;
  const bool is_lookup = phase.operation == "lookup";
  const bool is_publish = phase.operation == "publish";
  std::array<std::uint64_t, kMaxBatchSize> key_ids;
  std::array<Value, kMaxBatchSize> values;
  std::uint64_t operation_count = 0;
  std::uint64_t update_count = 0;
  while (true) {
    const double seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
    if (seconds >= phase.seconds) break;
    for (; static_cast<double>(update_count) < seconds * updates_per_s; ++update_count)
      update_key();
    // Enough operations that reading the clock costs nothing.
    const std::uint64_t end_count = operation_count + (is_lookup ? 512 : is_publish ? 32 : 1);
    for (; operation_count < end_count; operation_count += is_lookup ? phase.batch_size : 1) {
      if (is_lookup) {
        const std::span batch(key_ids.data(), phase.batch_size);
        for (std::uint64_t& key_id : batch) key_id = choose_key();
        wrong_count += client.look_up_keys(batch, values.data()) ? 0 : 1;
        for (std::size_t index = 0; index < batch.size(); ++index) {
          wrong_count += values[index].belongs_to(batch[index]) ? 0 : 1;
        }
      } else if (is_publish) {
        update_key();
      } else {
        wrong_count += client.lock_and_unlock(choose_key()) ? 0 : 1;
      }
    }
    client.set_active(true);
  }
  replay::store_maximum(state.end_time, Clock::now());
  state.operation_count += operation_count;
  state.update_count += update_count;
  state.wrong_count += wrong_count;
}

// Inserts this thread's share of the keys, with `states[0]`, and then runs each phase.
template <typename Client>
void run_thread(Client& client, const Scenario& scenario, std::span<PhaseState> states,
                std::uint32_t node_index, std::uint32_t thread_index) {
  const std::uint64_t total_count = std::uint64_t{scenario.node_count} * scenario.thread_count;
  const std::uint64_t global_index = std::uint64_t{thread_index} * scenario.node_count + node_index;
  client.set_active(true);
  for (std::uint64_t rank = global_index; rank < scenario.key_count; rank += total_count) {
    if (!client.put_value(get_key_id(rank), Value::make_value(get_key_id(rank), 0)))
      ++states[0].wrong_count;
  }
  for (std::size_t index = 1; index < states.size(); ++index) {
    client.set_active(false);
    const Clock::time_point start_time = wait_for_start(states[index], total_count);
    const Phase& phase = scenario.phases[index - 1];
    if (node_index >= phase.node_count || thread_index >= phase.thread_count) continue;
    client.set_active(true);
    run_phase(client, scenario, phase, states[index], index * total_count + global_index,
              start_time);
  }
  client.set_active(false);
  wait_for_start(states[0], total_count);
}

// Both return extra fields for the report.
nlohmann::json run_rackpool(const Scenario& scenario, std::span<PhaseState> states);
nlohmann::json run_liburcu(const Scenario& scenario, std::span<PhaseState> states);

}  // namespace rackpool::bench
