// RackPool: one process per node, through the public library and the simulated cache.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>

#include "node/access.h"
#include "node/session_state.h"
#include "rack/memory_pool.h"
#include "support/get_or_throw.h"
#include "workload.h"

namespace rackpool::bench {
namespace {

using namespace std::chrono_literals;

Key make_key(const std::uint64_t& key_id) {
  return {"tenant", {reinterpret_cast<const char*>(&key_id), sizeof key_id}};
}

MutableBytes get_bytes(Value& value) { return std::as_writable_bytes(std::span(value.words)); }

class Client {
 public:
  explicit Client(Node& node) : session_(get_or_throw(node.open_session())) {}

  bool look_up_keys(std::span<const std::uint64_t> key_ids, Value* values) {
    if (key_ids.size() == 1) {
      return check_result(session_.get(make_key(key_ids[0]), get_bytes(values[0])));
    }
    for (std::size_t index = 0; index < key_ids.size(); ++index) {
      lookups_[index].key = make_key(key_ids[index]);
      lookups_[index].output = get_bytes(values[index]);
    }
    const std::span batch(lookups_.data(), key_ids.size());
    return check_result(session_.get_batch(batch)) &&
           std::ranges::all_of(batch,
                               [](const Lookup& lookup) { return check_result(lookup.result); });
  }

  bool put_value(std::uint64_t key_id, Value value) {
    return check_result(session_.put(make_key(key_id), get_bytes(value)));
  }

  bool lock_and_unlock(std::uint64_t key_id) {
    Result<Lock> lock = session_.acquire_lock(make_key(key_id));
    return check_result(lock) && check_result(lock->unlock());
  }

  static void set_active(bool) {}
  Session& get_session() { return session_; }

 private:
  template <typename T>
  static bool check_result(const Result<T>& result) {
    if (result) [[likely]] {
      return true;
    }
    static std::once_flag is_reported;
    std::call_once(is_reported, [&] { std::cerr << result.error().describe() << '\n'; });
    return false;
  }

  Session session_;
  std::vector<Lookup> lookups_{kMaxBatchSize};
};

Node join_node(const Scenario& scenario, const std::filesystem::path& directory,
               std::optional<NodeId> node_id) {
  return get_or_throw(detail::Access::join(
      [directory] { return open_fabric({directory}); }, get_system_runtime(), {.node_id = node_id},
      {.uses_stamps = scenario.uses_stamps, .absorbs_writes = scenario.absorbs_writes}));
}

[[noreturn]] void run_node(const Scenario& scenario, const std::filesystem::path& directory,
                           std::span<PhaseState> states, std::uint32_t node_index) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  Node node = join_node(scenario, directory, NodeId{node_index});
  {
    std::vector<std::jthread> threads;
    threads.reserve(scenario.thread_count);
    for (std::uint32_t thread_index = 0; thread_index < scenario.thread_count; ++thread_index) {
      threads.emplace_back([&, thread_index] {
        Client client(node);
        run_thread(client, scenario, states, node_index, thread_index);
      });
    }
  }
  _exit(node.get_counters().fence_count == 0 ? 0 : 1);
}

// Joins after every node has exited, times the recovery of all their segments, and then counts the
// fabric operations of each call. Counting needs the latency profile.
nlohmann::json measure_costs(const Scenario& scenario, const std::filesystem::path& directory) {
  Inspector inspector = get_or_throw(Inspector::open({directory}));
  Node node = join_node(scenario, directory, {});
  while (get_or_throw(inspector.get_status()).unrecovered_segment_count == 0) {
    std::this_thread::sleep_for(200us);
  }
  const Clock::time_point start_time = Clock::now();
  while (get_or_throw(inspector.get_status()).unrecovered_segment_count != 0) {
    std::this_thread::sleep_for(1ms);
  }
  const double scan_seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
  std::this_thread::sleep_for(500ms);

  Client client(node);
  Member& member = detail::Access::get_state(client.get_session()).get_member();
  std::array<std::uint64_t, 32> key_ids{};
  std::array<Value, 32> values{};
  std::uint64_t rank = 0;
  // The totals include the node's own background work, such as its lease and its reclamation.
  const auto count_operations = [&](auto operation) {
    constexpr int kCallCount = 5000;
    const FabricCounters before = member.port.get_counters();
    for (int call = 0; call < kCallCount; ++call) {
      for (std::uint64_t& key_id : key_ids) key_id = get_key_id(rank++ % scenario.key_count);
      if (!operation()) throw std::runtime_error("a counted operation failed");
    }
    const FabricCounters after = member.port.get_counters();
    const auto get_mean = [&](std::uint64_t FabricCounters::* field) {
      return static_cast<double>(after.*field - before.*field) / kCallCount;
    };
    return nlohmann::json{{"round_trips", get_mean(&FabricCounters::round_trip_count)},
                          {"atomics", get_mean(&FabricCounters::atomic_count)},
                          {"flushes", get_mean(&FabricCounters::flushed_line_count)}};
  };
  nlohmann::json operations;
  operations["lookup"] =
      count_operations([&] { return client.look_up_keys({key_ids.data(), 1}, values.data()); });
  operations["lookup_batch"] =
      count_operations([&] { return client.look_up_keys(key_ids, values.data()); });
  operations["publish"] = count_operations(
      [&] { return client.put_value(key_ids[0], Value::make_value(key_ids[0], 1)); });
  operations["erase"] = count_operations(
      [&] { return client.get_session().erase(make_key(key_ids[0])).has_value(); });
  const auto slot_count = static_cast<double>(member.layout.index.bucket_count * kWordsPerLine);
  return {{"fabric_operations", operations}, {"index_scan_slots_per_s", slot_count / scan_seconds}};
}

// A pool in a temporary directory, which is removed with it.
class TemporaryPool {
 public:
  explicit TemporaryPool(const PoolOptions& options)
      : directory_(std::filesystem::temp_directory_path() /
                   ("rackpool-index-load-" + std::to_string(getpid()))) {
    get_or_throw(rack::create_memory_pool(directory_, options));
  }
  TemporaryPool(const TemporaryPool&) = delete;
  ~TemporaryPool() {
    if (rack::remove_memory_pool(directory_)) std::filesystem::remove_all(directory_);
  }

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }

 private:
  std::filesystem::path directory_;
};

}  // namespace

nlohmann::json run_rackpool(const Scenario& scenario, std::span<PhaseState> states) {
  const TemporaryPool pool(
      {.pool_bytes = scenario.pool_bytes,
       .node_count = scenario.node_count,
       .index_capacity = std::max<std::uint64_t>(scenario.key_count, 1 << 16),
       .incoherence_bound = scenario.incoherence_bound,
       .cache_mode = scenario.is_adversarial ? CacheMode::adversarial : CacheMode::fast,
       .round_trip_latency = Duration(scenario.latency_ns)});
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGINT, SIGTERM}) sigaddset(&signals, number);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  for (std::uint32_t node_index = 0; node_index < scenario.node_count; ++node_index) {
    if (fork() == 0) run_node(scenario, pool.get_directory(), states, node_index);
  }
  for (std::uint32_t exit_count = 0; exit_count < scenario.node_count;) {
    if (sigwaitinfo(&signals, nullptr) != SIGCHLD) throw std::runtime_error("interrupted");
    for (int status = 0; waitpid(-1, &status, WNOHANG) > 0; ++exit_count) {
      if (status != 0) throw std::runtime_error("a node failed or was fenced");
    }
  }
  return scenario.measures_costs ? measure_costs(scenario, pool.get_directory())
                                 : nlohmann::json::object();
}

}  // namespace rackpool::bench
