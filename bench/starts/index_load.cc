// An application that puts Tundra's index load on the rack in $RACKPOOL_RACK, and checks every
// value. Each thread is a node. Prints "ready" once the keys are inserted, runs until its standard
// input ends, and prints the lookups and the updates per second that it achieved.

#include <atomic>
#include <iostream>
#include <latch>
#include <thread>

#include "core/base/errors.h"
#include "qualification/load/content.h"
#include "qualification/load/zipf.h"
#include "rackpool/node.h"

namespace rackpool::replay {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint64_t kKeyCount = 4'000'000;
constexpr std::uint32_t kMinValueBytes = 32;
constexpr std::uint32_t kMaxValueBytes = 400;
constexpr std::size_t kLookupsPerStep = 30;
constexpr std::size_t kUpdatesPerStep = 3;
constexpr std::size_t kMaxPendingCount = 63;

using ValueBuffer = std::array<std::byte, kMaxValueBytes + kValuePaddingBytes>;

struct Load {
  std::uint32_t thread_count;
  double lookups_per_s;
  std::latch keys_inserted{thread_count};
  ZipfSampler sampler{kKeyCount, 0.99};
  std::atomic<bool> is_stopping = false;
  std::atomic<std::uint64_t> step_count = 0;
};

Key make_key(const std::uint64_t& rank) {
  return {"index-load", {reinterpret_cast<const char*>(&rank), sizeof rank}};
}

void submit_update(Session& session, std::uint64_t rank, Random& random) {
  ValueBuffer buffer;
  const auto value = std::span(buffer).first(random.draw_between(kMinValueBytes, kMaxValueBytes));
  generate_value(mix_bits(rank), {.sequence = static_cast<std::uint32_t>(random.draw_bits())},
                 value);
  session.put_async({make_key(rank), value});
}

// Waits for all pending updates if there are at least `min_count`.
Status complete_updates(Session& session, std::size_t min_count = 1) {
  if (session.get_pending_put_count() < min_count) return {};
  std::array<PutCompletion, kMaxPendingCount> completions;
  while (const std::size_t count = session.wait_for_completions(completions)) {
    for (const PutCompletion& completion : std::span(completions).first(count))
      RACKPOOL_TRY(completion.result);
  }
  return {};
}

Status run_step(const Load& load, Session& session, Random& random) {
  std::array<std::uint64_t, kLookupsPerStep> ranks;
  std::array<ValueBuffer, kLookupsPerStep> buffers;
  std::array<Lookup, kLookupsPerStep> lookups;
  for (std::size_t index = 0; index < kLookupsPerStep; ++index) {
    ranks[index] = load.sampler.sample_rank(random);
    lookups[index] = {make_key(ranks[index]), std::span(buffers[index]).first(kMaxValueBytes)};
  }
  RACKPOOL_TRY(session.get_batch(lookups));
  for (std::size_t index = 0; index < kLookupsPerStep; ++index) {
    RACKPOOL_ASSIGN(info, lookups[index].result);
    if (!matches_value(mix_bits(ranks[index]), lookups[index].output.first(info.size))) {
      return make_error(ErrorCode::corrupt, concatenate("wrong value of rank ", ranks[index]));
    }
  }
  for (std::size_t index = 0; index < kUpdatesPerStep; ++index) {
    submit_update(session, load.sampler.sample_rank(random), random);
  }
  return complete_updates(session, kMaxPendingCount);
}

Status run_thread(Load& load, std::uint32_t thread_index) {
  RACKPOOL_ASSIGN(node, Node::join());
  RACKPOOL_ASSIGN(session, node.open_session());
  Random random(thread_index);
  for (std::uint64_t rank = thread_index; rank < kKeyCount; rank += load.thread_count) {
    submit_update(session, rank, random);
    RACKPOOL_TRY(complete_updates(session, kMaxPendingCount));
  }
  RACKPOOL_TRY(complete_updates(session));
  load.keys_inserted.arrive_and_wait();
  const double steps_per_s = load.lookups_per_s / kLookupsPerStep / load.thread_count;
  const auto start_time = Clock::now();
  std::uint64_t step_count = 0;
  while (!load.is_stopping) {
    const std::chrono::duration<double> elapsed = Clock::now() - start_time;
    for (; step_count < elapsed.count() * steps_per_s && !load.is_stopping; ++step_count) {
      RACKPOOL_TRY(run_step(load, session, random));
    }
    RACKPOOL_TRY(complete_updates(session));
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  load.step_count += step_count;
  return {};
}

void run_load(Load& load) {
  std::vector<std::jthread> threads;
  threads.reserve(load.thread_count);
  for (std::uint32_t index = 0; index < load.thread_count; ++index) {
    threads.emplace_back([&load, index] {
      if (const Status status = run_thread(load, index); !status) {
        std::cerr << "index load: " << status.error().describe() << '\n';
        std::_Exit(1);
      }
    });
  }
  load.keys_inserted.wait();
  const auto start_time = Clock::now();
  std::cout << "ready\n" << std::flush;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  load.is_stopping = true;
  const std::chrono::duration<double> elapsed = Clock::now() - start_time;
  threads.clear();
  const double steps_per_s = load.step_count / elapsed.count();
  std::cout << steps_per_s * kLookupsPerStep << ' ' << steps_per_s * kUpdatesPerStep << '\n';
}

}  // namespace
}  // namespace rackpool::replay

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::cerr << "usage: containers_index_load THREAD_COUNT LOOKUPS_PER_SECOND\n";
    return 2;
  }
  rackpool::replay::Load load{static_cast<std::uint32_t>(std::stoul(arguments[1])),
                              std::stod(arguments[2])};
  rackpool::replay::run_load(load);
  return 0;
}
