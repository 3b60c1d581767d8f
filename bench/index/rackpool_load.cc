// RackPool: one process per node, through the public library and the simulated cache.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>

#include "core/node/access.h"
#include "core/node/session_state.h"
#include "rackpool_clients.h"
#include "support/get_or_throw.h"
#include "tools/rack/memory_pool.h"
#include "workload.h"

namespace rackpool::bench {
namespace {

using namespace std::chrono_literals;

Node join_node(const Scenario& scenario, const std::filesystem::path& directory,
               std::optional<NodeId> node_id) {
  return get_or_throw(detail::Access::join(
      [directory] { return open_fabric({directory}); }, get_system_runtime(), {.node_id = node_id},
      {.uses_stamps = scenario.uses_stamps, .supersedes_writes = scenario.supersedes_writes}));
}

template <template <typename, typename> typename SomeClient>
void run_node_threads(auto& node, const Scenario& scenario, std::span<PhaseState> states,
                      std::uint32_t node_index) {
  select_sizes(scenario, [&]<typename Name, typename Value>() {
    std::vector<std::jthread> threads;
    threads.reserve(scenario.thread_count);
    for (std::uint32_t thread_index = 0; thread_index < scenario.thread_count; ++thread_index) {
      threads.emplace_back([&, thread_index] {
        SomeClient<Name, Value> client(node);
        run_thread<Name, Value>(client, scenario, states, node_index, thread_index);
      });
    }
  });
}

// The process exits without leaving the rack. A fenced session fails the run by itself.
[[noreturn]] void run_node(const Scenario& scenario, const std::filesystem::path& directory,
                           std::span<PhaseState> states, std::uint32_t node_index) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (scenario.uses_c_interface) {
    rackpool_node* node = nullptr;
    if (rackpool_join(directory.c_str(), &node) != RACKPOOL_OK) exit_with_c_error();
    run_node_threads<CClient>(node, scenario, states, node_index);
    _exit(0);
  }
  Node node = join_node(scenario, directory, NodeId{node_index});
  run_node_threads<Client>(node, scenario, states, node_index);
  _exit(node.get_counters().fence_count == 0 ? 0 : 1);
}

// Joins after every node has exited, awaits the recovery of their segments, and then counts the
// fabric operations of each call. Counting needs the latency profile.
nlohmann::json measure_costs(const Scenario& scenario, const std::filesystem::path& directory) {
  Inspector inspector = get_or_throw(Inspector::open({directory}));
  Node node = join_node(scenario, directory, {});
  while (get_or_throw(inspector.get_status()).unrecovered_segment_count == 0) {
    std::this_thread::sleep_for(200us);
  }
  while (get_or_throw(inspector.get_status()).unrecovered_segment_count != 0) {
    std::this_thread::sleep_for(1ms);
  }
  std::this_thread::sleep_for(500ms);

  Client<SizedName<8>, SizedValue<64>> client(node);
  Member& member = detail::Access::get_state(client.get_session()).get_member();
  std::array<SizedName<8>, 32> names{};
  std::array<SizedValue<64>, 32> values{};
  std::uint64_t rank = 0;
  // The totals include the node's own background work, such as its lease and its reclamation.
  const auto count_operations = [&](auto operation) {
    constexpr int kCallCount = 5000;
    const FabricCounters before = member.port.get_counters();
    for (int call = 0; call < kCallCount; ++call) {
      for (auto& name : names) name.set_rank(rank++ % scenario.key_count);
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
      count_operations([&] { return client.look_up_keys({names.data(), 1}, values.data()) == 1; });
  operations["lookup_batch"] =
      count_operations([&] { return client.look_up_keys(names, values.data()) == names.size(); });
  operations["publish"] =
      count_operations([&] { return client.put_values({names.data(), 1}, values.data()); });
  operations["erase"] =
      count_operations([&] { return client.get_session().erase(make_key(names[0])).has_value(); });
  return {{"fabric_operations", operations}};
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

nlohmann::json run_system(const Scenario& scenario, std::span<PhaseState> states) {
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
