#include "load_rack.h"

#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "core/node/access.h"
#include "support/get_or_throw.h"
#include "tools/rack/launcher.h"
#include "tools/rack/memory_pool.h"
#include "tools/rack/teardown.h"

namespace rackpool::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWaitTimeout = 10min;

std::atomic<bool> is_interrupted = false;

}  // namespace

void handle_interruptions() {
  for (const int number : {SIGINT, SIGTERM})
    std::signal(number, [](int) { is_interrupted = true; });
}

TemporaryPool::TemporaryPool(const RackOptions& options) : is_tcp_(options.is_tcp) {
  PoolOptions pool = options.pool;
  pool.is_remote = options.is_tcp;
  get_or_throw(options.is_sparse
                   ? detail::Access::create_pool(directory_.get_path() / "pool", pool,
                                                 {.empty_slot_word = 0, .is_sparse = true})
                   : rack::create_memory_pool(directory_.get_path(), pool));
}

TemporaryPool::~TemporaryPool() {
  if (is_tcp_) std::ignore = rack::stop_rack({directory_.get_path()});
  std::ignore = rack::remove_memory_pool(directory_.get_path());
}

LoadRack::LoadRack(const RackOptions& options)
    : options_(options),
      pool_(options),
      inspector_(get_or_throw(Inspector::open(get_location()))),
      channels_(get_node_count()),
      processes_(get_node_count()) {
  for (std::uint32_t node = 0; node < get_node_count(); ++node) start_node(node);
  run_task(NodeTask::insert_keys, options.keys.key_count);
  if (!options.is_tcp) return;
  // The keys went through the mapping, because 200M inserts over TCP would take many minutes.
  for (std::uint32_t node = 0; node < get_node_count(); ++node) kill_node(node);
  get_or_throw(rack::start_pool_process({get_location().rack_directory},
                                        {.pool = options.pool, .listen_address = "127.0.0.1:0"},
                                        rack::StartMode::detached));
  inspector_ = get_or_throw(Inspector::open(get_location()));
  if (!get_status().is_remote) throw std::runtime_error("the rack does not use its pool process");
  for (std::uint32_t node = 0; node < get_node_count(); ++node) start_node(node);
  wait_until("the recovery", [this] { return get_status().unrecovered_segment_count == 0; });
}

PoolStatus LoadRack::get_status() { return get_or_throw(inspector_.get_status()); }

void LoadRack::start_node(std::uint32_t node) {
  NodeChannel& channel = channels_[node];
  kill_node(node);
  channel.has_joined = false;
  const pid_t pid = ::fork();
  RACKPOOL_ASSERT(pid >= 0);
  if (pid == 0) run_load_node(get_location(), NodeId{node}, options_.keys, channel);
  processes_[node].pid = pid;
  wait_until("a node to join", [&] { return channel.has_joined.load(); });
}

void LoadRack::Process::kill_process() {
  if (pid == 0) return;
  ::kill(pid, SIGKILL);
  TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0));
  pid = 0;
}

void LoadRack::signal_node(std::uint32_t node, int signal_number) {
  if (is_running(node)) ::kill(processes_[node].pid, signal_number);
}

bool LoadRack::is_running(std::uint32_t node) {
  pid_t& pid = processes_[node].pid;
  if (int status = 0; pid != 0 && ::waitpid(pid, &status, WNOHANG) == pid) {
    pid = 0;
    if (!WIFSIGNALED(status) || WTERMSIG(status) != SIGKILL) {
      throw std::runtime_error(concatenate("node ", node, " ended with wait status ", status));
    }
  }
  return pid != 0;
}

void LoadRack::run_task(NodeTask task, std::uint64_t count) {
  for (std::uint32_t node = 0; node < get_node_count(); ++node) {
    channels_[node].begin = count * node / get_node_count();
    channels_[node].end = count * (node + 1) / get_node_count();
    channels_[node].task = task;
  }
  for (const NodeChannel& channel : channels_) {
    wait_until("a node's task", [&] { return channel.task == NodeTask::none; });
  }
}

void LoadRack::start_load(double puts_per_s, double lookups_per_s) {
  for (NodeChannel& channel : channels_) {
    channel.puts_per_s = puts_per_s / get_node_count();
    channel.lookups_per_s = lookups_per_s / get_node_count();
    channel.task = NodeTask::run_load;
  }
}

void LoadRack::verify_keys() {
  for (NodeChannel& channel : channels_) channel.task = NodeTask::none;
  for (std::uint32_t node = 0; node < get_node_count(); ++node) {
    if (!is_running(node)) start_node(node);
  }
  // Over TCP, the first 20M keys.
  const std::uint64_t max_count = options_.is_tcp ? 20'000'000 : UINT64_MAX;
  run_task(NodeTask::verify_keys, std::min(options_.keys.key_count, max_count));
}

void LoadRack::sleep_for(Duration duration) {
  const Clock::time_point end_time = Clock::now() + duration;
  wait_until("the end of a sleep", [&] { return Clock::now() >= end_time; });
}

void LoadRack::wait_until(std::string_view description, const std::function<bool()>& condition) {
  for (const Clock::time_point deadline = Clock::now() + kWaitTimeout; !condition();) {
    if (is_interrupted) throw std::runtime_error("interrupted");
    if (Clock::now() > deadline) {
      throw std::runtime_error(concatenate("timed out waiting for ", description));
    }
    for (std::uint32_t node = 0; node < get_node_count(); ++node) std::ignore = is_running(node);
    std::this_thread::sleep_for(1ms);
  }
}

std::uint64_t LoadRack::sum_counter(std::atomic<std::uint64_t> NodeChannel::* counter,
                                    std::optional<std::uint32_t> excluded_node) const {
  std::uint64_t sum = 0;
  for (std::uint32_t node = 0; node < get_node_count(); ++node) {
    if (node != excluded_node) sum += channels_[node].*counter;
  }
  return sum;
}

double LoadRack::get_cpu_seconds() const {
  double seconds = 0;
  for (const Process& process : processes_) {
    clockid_t clock{};
    timespec time{};
    if (process.pid == 0 || ::clock_getcpuclockid(process.pid, &clock) != 0) continue;
    ::clock_gettime(clock, &time);
    seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  }
  return seconds;
}

std::uint64_t LoadRack::get_max_private_bytes() const {
  std::uint64_t max_bytes = 0;
  for (const Process& process : processes_) {
    std::ifstream status(concatenate("/proc/", process.pid, "/status"));
    for (std::string field; status >> field && field != "RssAnon:";) {
    }
    std::uint64_t kibibyte_count = 0;
    status >> kibibyte_count;
    max_bytes = std::max(max_bytes, kibibyte_count << 10);
  }
  return max_bytes;
}

}  // namespace rackpool::bench
