#include "native_simulator/native_rack.h"

#include "core/fabric/transport/native/mailbox_server.h"
#include "native_simulator/node_workload.h"
#include "native_simulator/unattended_hosts.h"
#include "simulator/engine/simulated_pool.h"
#include "simulator/engine/simulated_runtime.h"
#include "simulator/engine/step_policy.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;
using native::NativeFabric;

constexpr Geometry kGeometry{.pool_id = 1,
                             .port_count = 3,
                             .segment_count = 4,
                             .segment_shift = 10,
                             .control_bytes = DeviceChecker::kControlBytes,
                             .is_native = 1};

ScheduleOptions draw_schedule(Random& random) {
  ScheduleOptions schedule;
  schedule.round_trip = random.draw_logarithmic(4us, 24us);
  schedule.slow_step_percent = random.draw_from({0, 2, 10});
  schedule.preemption_period = random.draw_logarithmic(20, 1000);
  schedule.max_preemption = random.draw_from<Duration>({200us, 1ms, 3ms});
  schedule.site_selectivity = random.draw_from({1, 1, 4, 16});
  return schedule;
}

class NativeRack {
 public:
  NativeRack(std::uint64_t seed, std::ostream* trace_stream)
      : random_(seed), recorder_(scheduler_, trace_stream), has_unused_records_(seed % 8 == 0) {}

  std::optional<Violation> run_rack() {
    bool is_complete = false;
    scheduler_.start_task(scheduler_.create_process("rack"), "faults", [&] {
      is_unattended_ ? inject_host_faults() : inject_faults();
      check_every_port_is_usable();
      is_complete = true;
      scheduler_.stop();
    });
    scheduler_.run();
    if (is_complete || recorder_.get_violation()) return recorder_.get_violation();
    return Violation{"liveness", "every task is blocked"};
  }

 private:
  HostedProcess start_process(const char* name, std::size_t host_index, HostedProcess::Body body) {
    Process& process =
        scheduler_.create_process(concatenate(name, "@", host_index), static_cast<int>(host_index));
    Runtime& runtime = runtimes_.emplace_back(scheduler_, process, random_.draw_bits());
    return {host_index,
            &scheduler_.start_task(
                process, "main",
                std::bind_front(std::move(body), memory_.open_host(host_index, process, runtime)))};
  }

  void run_command(std::size_t host_index, const std::function<void(NativeFabric&)>& command) {
    scheduler_.join_task(*start_process("command", host_index, [&](const auto& host) {
                            command(*NativeFabric::open(host).value());
                          }).main_task);
  }

  void run_server(const std::shared_ptr<native::Host>& host) {
    const auto server = native::MailboxServer::start(host);
    if (!server) return RACKPOOL_COUNT_CASE("native.second_pool_process_refused");
    if (server_.is_running()) recorder_.report_violation("exclusion", "two pool processes run");
    const Task& task = scheduler_.get_current_task();
    server_ = {static_cast<std::size_t>(task.process->node_index), &task};
    while (server_.main_task == &task) scheduler_.wait_on(&server_, Duration::max());
    RACKPOOL_ASSERT((*server)->shut_down());
  }

  // Starts a pool process on `host_index`, and maybe on others. Returns when each serves or has
  // ended.
  void attempt_servers(std::size_t host_index, std::uint64_t other_host_percent) {
    std::vector<HostedProcess> attempts;
    for (std::size_t index = 0; index < kHostCount; ++index) {
      if (index != host_index && !random_.draw_percent(other_host_percent)) continue;
      attempts.push_back(
          start_process("pool", index, std::bind_front(&NativeRack::run_server, this)));
    }
    for (const HostedProcess& attempt : attempts) {
      while (attempt.is_running() && attempt.main_task != server_.main_task)
        scheduler_.sleep_for(100us);
    }
  }

  void clear_server_claim() {
    run_command(random_.draw_below(kHostCount),
                [](NativeFabric& fabric) { RACKPOOL_ASSERT(fabric.confirm_fence(std::nullopt)); });
  }

  void start_server_on_any_host() {
    attempt_servers(random_.draw_below(kHostCount), 60);
    if (!server_.is_running()) recorder_.report_violation("liveness", "every contender has lost");
  }

  void wait_for_step_of(const HostedProcess& target) {
    std::uint64_t remaining_count = random_.draw_logarithmic(1, 200);
    policy_.wait_for_step(
        [&](const Task& task, std::uint32_t, bool is_sampled) {
          return task.process == target.main_task->process &&
                 (is_sampled || --remaining_count == 0);
        },
        2ms);
  }

  void fail_process(const HostedProcess& target) {
    wait_for_step_of(target);
    const bool fails_host = random_.draw_percent(40);
    RACKPOOL_TRACE(recorder_, "fault: ", target.main_task->process->name,
                   fails_host ? "'s host" : "");
    fails_host ? memory_.crash_host(target.host_index)
               : memory_.kill_process(*target.main_task->process);
  }

  // The failure leaves any subset of a round's lines, log, words or responses in the device.
  void crash_server_inside_fence() {
    RACKPOOL_COUNT_CASE("native.pool_process_crashed_inside_fence");
    const HostedProcess previous = server_;
    policy_.wait_for_step(
        [&](const Task& task, std::uint32_t site, bool) {
          return task.process == previous.main_task->process &&
                 IncoherentMemory::is_inside_fence(site) && random_.draw_percent(10);
        },
        2ms);
    memory_.crash_host(previous.host_index);
    if (random_.draw_percent(50)) return attempt_servers(previous.host_index, 0);
    clear_server_claim();
    start_server_on_any_host();
  }

  // Its host keeps the lines that it has cached.
  void move_server() {
    RACKPOOL_COUNT_CASE("native.pool_process_moved");
    const HostedProcess previous = std::exchange(server_, {});
    scheduler_.wake_all(&server_);
    scheduler_.join_task(*previous.main_task);
    start_server_on_any_host();
  }

  void replace_server() {
    const HostedProcess previous = server_;
    switch (random_.draw_below(5)) {
      case 0:
        move_server();
        break;
      case 1:
        RACKPOOL_COUNT_CASE("native.pool_process_fenced");
        wait_for_step_of(previous);
        memory_.crash_host(previous.host_index);
        clear_server_claim();
        start_server_on_any_host();
        break;
      default:
        RACKPOOL_COUNT_CASE("native.pool_process_restarted");
        fail_process(previous);
        if (random_.draw_percent(30)) {
          fail_process(start_process("pool", previous.host_index,
                                     std::bind_front(&NativeRack::run_server, this)));
        }
        attempt_servers(previous.host_index, 20);
    }
    if (!server_.is_running()) recorder_.report_violation("liveness", "no pool process can start");
  }

  // Returns whether it attached.
  bool run_incarnation(NativeFabric& fabric, NodeId node_id, std::uint64_t operation_count) {
    auto link = fabric.attach({.node_id = node_id, .link_timeout = has_node_faults_ ? 8ms : 20s});
    if (!link) return false;
    if (!attached_incarnations_.insert((*link)->get_incarnation()).second) {
      recorder_.report_violation("exclusion", "two processes attached as ",
                                 format_incarnation((*link)->get_incarnation()));
    }
    const auto port = fabric.create_port(std::move(*link), fabric.get_runtime(), {}, 0);
    std::vector<std::unique_ptr<Thread>> threads(thread_count_);
    for (std::unique_ptr<Thread>& thread : threads) {
      thread = fabric.get_runtime().start_thread("client", ThreadPriority::normal, [&] {
        run_node_thread(workload_, *port, operation_count);
      });
    }
    return true;
  }

  void run_node(const std::shared_ptr<native::Host>& host) {
    const auto fabric = NativeFabric::open(host).value();
    while (true) {
      const NodeId node_id{static_cast<std::uint32_t>(random_.draw_below(kGeometry.port_count))};
      if (run_incarnation(*fabric, node_id, random_.draw_logarithmic(2, 100))) continue;
      fabric->release_unmapped_incarnations();
      host->get_runtime().sleep_for(random_.draw_duration(500us));
    }
  }

  // Starts the missing nodes on hosts that `is_usable` accepts, and lets them run.
  void run_nodes(Duration mean_duration, const std::function<bool(std::size_t)>& is_usable) {
    for (HostedProcess& node : nodes_) {
      const std::size_t host_index = random_.draw_below(kHostCount);
      if (node.is_running() || !is_usable(host_index)) continue;
      node = start_process("node", host_index, std::bind_front(&NativeRack::run_node, this));
    }
    for (int part = 0; part < 4; ++part) {
      scheduler_.sleep_for(random_.draw_duration(mean_duration / 2));
      if (has_wild_stores_) memory_.store_wild_line();
      if (random_.draw_percent(30)) memory_.write_back_random_line();
    }
  }

  [[nodiscard]] std::size_t get_port_host(NodeId node_id) const {
    return device_.get_word(Geometry::get_port_offset(node_id) + offsetof(PortLine, host.machine)) -
           1;
  }

  [[nodiscard]] bool has_port(std::size_t host_index) const {
    for (std::uint32_t id = 0; id < kGeometry.port_count; ++id) {
      if (!device_.get_port(NodeId{id}).is_free() && get_port_host(NodeId{id}) == host_index)
        return true;
    }
    return false;
  }

  // A host's own heartbeat refreshes its cached line, so only one in another line can be stale.
  void skip_to_last_heartbeat_of_line() {
    run_command(0, [](NativeFabric& fabric) {
      for (std::size_t index = 0; index + 1 < kWordsPerLine; ++index)
        fabric.get_host_table().store_field(index, &native::HostRecord::gate, 1);
    });
  }

  void inject_host_faults() {
    if (has_unused_records_) skip_to_last_heartbeat_of_line();
    const Duration silence_timeout = 600 * schedule_.round_trip;
    UnattendedHosts& hosts = unattended_hosts_.emplace(
        UnattendedHosts::Context{scheduler_, recorder_, random_, policy_, memory_, silence_timeout,
                                 std::bind_front(&NativeRack::start_process, this),
                                 std::bind_front(&NativeRack::run_server, this), server_,
                                 std::bind_front(&NativeRack::has_port, this)});
    // The slots of the workload must last for many timeouts.
    workload_.max_pause = silence_timeout / 4;
    thread_count_ = std::min<std::uint64_t>(thread_count_, 2);
    nodes_.resize(3);
    for (int round = 0; round < 20; ++round) {
      hosts.start_missing_processes();
      run_nodes(silence_timeout / 2, std::bind_front(&UnattendedHosts::can_start_process, &hosts));
      hosts.inject_fault();
    }
    hosts.check_recovery();
  }

  void inject_server_crashes() {
    start_server_on_any_host();
    nodes_.resize(3);
    for (int round = 0; round < 24; ++round) {
      run_nodes(48 * schedule_.round_trip,
                [this](std::size_t host_index) { return host_index != server_.host_index; });
      round % 2 == 0 ? move_server() : crash_server_inside_fence();
    }
  }

  void inject_faults() {
    if (!has_node_faults_ && random_.draw_percent(50)) return inject_server_crashes();
    start_server_on_any_host();
    nodes_.resize(random_.draw_between(2, 4));
    const std::uint64_t server_fault_percent = random_.draw_from({0, 5, 25});
    for (int round = 0; round < 24; ++round) {
      run_nodes(48 * schedule_.round_trip, [](std::size_t) { return true; });
      if (random_.draw_percent(server_fault_percent)) replace_server();
      if (has_node_faults_ && random_.draw_percent(10)) {
        fail_process(nodes_[random_.draw_below(nodes_.size())]);
        if (!server_.is_running()) attempt_servers(server_.host_index, 0);
      }
    }
  }

  // Once its process is gone, one of the hosts can confirm that, or else the operator can.
  void check_every_port_is_usable() {
    policy_.stop_preemptions();
    for (const HostedProcess& node : nodes_) memory_.kill_process(*node.main_task->process);
    workload_.revocation_percent = 0;
    workload_.expects_no_detachment = true;
    has_node_faults_ = false;
    thread_count_ = 1;
    for (std::uint32_t id = 0; id < kGeometry.port_count; ++id) {
      if (device_.get_port(NodeId{id}).is_quarantined && random_.draw_percent(50))
        fence_host(NodeId{id});
      bool is_attached = false;
      // A killed process's request can still attach an incarnation for its host.
      for (std::size_t attempt = 0; attempt < 3 * kHostCount && !is_attached; ++attempt) {
        run_command(attempt % kHostCount, [&](NativeFabric& fabric) {
          is_attached = run_incarnation(fabric, NodeId{id}, 2);
        });
      }
      if (!is_attached) recorder_.report_violation("liveness", "no host can attach node ", id);
    }
  }

  void fence_host(NodeId node_id) {
    RACKPOOL_COUNT_CASE("native.host_fenced_by_operator");
    memory_.crash_host(get_port_host(node_id));
    if (!server_.is_running()) attempt_servers(server_.host_index, 0);
    run_command(random_.draw_below(kHostCount), [&](NativeFabric& fabric) {
      const Incarnation incarnation = device_.get_port(node_id).incarnation;
      if (fabric.confirm_fence(node_id) &&
          !device_.get_port(node_id).allows_takeover({incarnation, true})) {
        recorder_.report_violation("liveness", "the operator's fence did not end the quarantine");
      }
    });
  }

  Random random_;
  Scheduler scheduler_;
  Recorder recorder_;
  const bool has_unused_records_;
  const ScheduleOptions schedule_ = draw_schedule(random_);
  StepPolicy policy_{scheduler_, recorder_, schedule_, random_.draw_bits()};
  bool has_node_faults_ = random_.draw_percent(75);
  const bool is_unattended_ = has_node_faults_ && random_.draw_percent(40);
  const bool has_wild_stores_ = has_node_faults_ && random_.draw_percent(50);
  std::uint64_t thread_count_ = random_.draw_from({1, 1, 2, 2, 6});
  IncoherentMemory memory_{
      scheduler_,          recorder_,
      kGeometry,           kHostCount,
      random_.draw_bits(), [this](auto... arguments) { device_.check_landing(arguments...); }};
  DeviceChecker device_{recorder_, memory_, kGeometry};
  WorkloadContext workload_{recorder_, random_, device_,
                            has_node_faults_ ? random_.draw_from<std::uint64_t>({2, 5, 20}) : 0,
                            !has_node_faults_};
  std::deque<SimulatedRuntime> runtimes_;
  HostedProcess server_;
  std::optional<UnattendedHosts> unattended_hosts_;
  std::vector<HostedProcess> nodes_;
  std::set<Incarnation> attached_incarnations_;
};

}  // namespace

std::optional<Violation> run_native_rack(std::uint64_t seed, std::ostream* trace_stream) {
  return NativeRack(seed, trace_stream).run_rack();
}

}  // namespace rackpool::simulation
