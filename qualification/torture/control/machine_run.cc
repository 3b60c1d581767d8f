#include "qualification/torture/control/machine_run.h"

#include <fmt/format.h>
#include <sched.h>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "qualification/torture/control/device_faults.h"
#include "qualification/torture/control/final_audit.h"
#include "qualification/torture/control/pool_growth.h"
#include "qualification/torture/load/payload.h"
#include "rackpool/node.h"
#include "tools/rack/launcher.h"

namespace rackpool::torture {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPhaseTimeout = 60s;

std::atomic<bool> is_interrupted = false;
std::atomic<bool> is_duration_over = false;

Status check_pool_is_unused(Inspector& inspector) {
  RACKPOOL_ASSIGN(report, inspector.check());
  if (report.value_count == 0) return {};
  return make_error(
      ErrorCode::invalid_argument,
      fmt::format("the pool holds {} values; torture needs a pool with none", report.value_count));
}

Status check_node_ids(const RunOptions& options, const PoolStatus& status) {
  const std::uint64_t end = std::uint64_t{options.first_node} + options.node_count;
  if (end > status.options.node_count) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the pool has {} node ids, too few for nodes {} to {}",
                                  status.options.node_count, options.first_node, end - 1));
  }
  for (const NodeStatus& node : status.nodes) {
    const auto id = static_cast<std::uint32_t>(node.id);
    if (node.state != NodeState::live || id < options.first_node || id >= end) continue;
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("node {} is live; torture starts its own processes on unused ids", id));
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<MachineRun>> MachineRun::create(const RunOptions& options,
                                                       bool is_reference) {
  RACKPOOL_ASSIGN(inspector, Inspector::open(get_checked(options.location)));
  RACKPOOL_ASSIGN(status, inspector.get_status());
  if (options.is_resized) status.options.node_count = options.node_count;
  RACKPOOL_TRY(check_node_ids(options, status));
  if (is_reference) RACKPOOL_TRY(check_pool_is_unused(inspector));

  RACKPOOL_ASSIGN(history,
                  HistoryWriter::open(get_control_history_path(options.history_directory)));
  const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
  history.append_event({.subject = status.options.node_count,
                        .value = static_cast<std::uint64_t>(status.options.lease_duration.count()),
                        .expected = static_cast<std::uint64_t>(Duration(wall_time).count()),
                        .version = status.pool_id,
                        .kind = RecordKind::header,
                        .variant = static_cast<std::uint8_t>(is_reference ? 1 : 0)});
  RACKPOOL_ASSIGN(supervisor, Supervisor::create(options.history_directory, options.first_node,
                                                 options.node_count));
  auto run = std::make_unique<MachineRun>(options, std::move(inspector), status, std::move(history),
                                          std::move(supervisor), is_reference);
  RACKPOOL_TRY(save_workload(options.history_directory, run->workload_));
  return run;
}

MachineRun::MachineRun(RunOptions options, Inspector inspector, const PoolStatus& status,
                       HistoryWriter history, Supervisor supervisor, bool is_reference)
    : options_(std::move(options)),
      is_reference_(is_reference),
      workload_(make_workload(get_checked(options_.location), options_.load, status.options)),
      inspector_(std::move(inspector)),
      history_(std::move(history)),
      supervisor_(std::move(supervisor)),
      observer_(get_checked(options_.location), {options_.first_node, options_.node_count},
                history_, is_reference, status),
      injector_(supervisor_, inspector_, history_) {}

Status MachineRun::run_whole_rack(const LiveChecker& checker) {
  checker_ = &checker;
  Status status = run_phases();
  if (status || is_interrupted) return status;
  record_audit(history_, Check::liveness, 1, status.error().describe());
  // This accounts for the fences that the end of the run causes.
  for (const std::uint32_t node : supervisor_.list_nodes()) injector_.remove_node(node);
  return {};
}

Status MachineRun::run_phases() {
  RACKPOOL_TRY(start_nodes());
  RACKPOOL_TRY(
      wait_until("all nodes to join", [&] { return count_live_nodes() >= options_.node_count; }));
  RACKPOOL_TRY(inject_faults());
  broadcast_command(NodeCommand::drain);
  RACKPOOL_TRY(wait_until("every client to work again after the faults", [&] {
    return checker_->get_progress().drained_client_count ==
           std::size_t{options_.node_count} * options_.load.get_client_count();
  }));
  RACKPOOL_TRY(audit_pool(workload_, history_, [this] { return check_running(); }));
  RACKPOOL_TRY(read_cold_source());
  return remove_nodes();
}

Status MachineRun::run_part_of_rack() {
  RACKPOOL_TRY(start_nodes());
  if (Status status = inject_faults(); !status && !is_duration_over) return status;
  RACKPOOL_TRY(remove_nodes());
  if (!is_reference_) return {};
  // The last nodes may have failed instead of leaving, with no node left to fence them.
  Result<Node> fencing_node = Node::join({.location = get_checked(options_.location)});
  RACKPOOL_TRY(fencing_node);
  // A node that is only absent because of a fault is back before this.
  const std::int64_t quiet_ns = 3 * workload_.lease_duration_ns;
  Timestamp last_live_time = get_timestamp();
  RACKPOOL_TRY(wait_until("the nodes of the other machines to leave", [&] {
    if (count_live_nodes() != 0) last_live_time = get_timestamp();
    return get_timestamp() - last_live_time > quiet_ns;
  }));
  return audit_pool(workload_, history_, [this] { return check_running(); });
}

Status MachineRun::start_nodes() {
  // On a saturated machine this thread would take many seconds to inject or end a wave of faults.
  // The call fails without CAP_SYS_NICE, which only delays the faults.
  const sched_param priority{.sched_priority = 1};
  ::sched_setscheduler(0, SCHED_RR | SCHED_RESET_ON_FORK, &priority);
  for (const std::uint32_t node : supervisor_.list_nodes()) {
    RACKPOOL_TRY(check_running());
    if (options_.is_resized && node == options_.node_count / 2) {
      RACKPOOL_TRY(
          wait_until("the first nodes to join", [&] { return count_live_nodes() >= node; }));
      RACKPOOL_TRY(grow_node_ids(get_checked(options_.location), options_.node_count));
    }
    RACKPOOL_TRY(supervisor_.start_node(node));
  }
  return {};
}

Status MachineRun::inject_faults() {
  const daemon::RackLayout rack{get_checked(options_.location).rack_directory};
  DeviceFaults device_faults(rack, options_.device_count, history_, options_.faults.seed);
  if (options_.faults.has_kind(FaultKind::device)) device_faults.start();
  std::optional<PoolGrowth> growth;
  if (options_.is_resized) {
    growth.emplace(get_checked(options_.location), observer_.get_status()->options,
                   options_.duration, /*keeps_size=*/options_.device_count > 1);
  }
  const auto restart_pool = [&]() -> Status {
    RACKPOOL_TRY(options_.device_count > 1 ? device_faults.restart_all_devices()
                                           : rack::restart_pool_process(rack));
    RACKPOOL_ASSIGN(inspector, Inspector::open(get_checked(options_.location)));
    inspector_ = std::move(inspector);
    return {};
  };
  const auto check_load_running = [this] {
    return is_duration_over ? make_error(ErrorCode::io_error, "ended by SIGUSR1") : check_running();
  };
  RACKPOOL_TRY(
      FaultSchedule({supervisor_, injector_, observer_, history_, options_.history_directory,
                     rack.directory, check_load_running, restart_pool},
                    options_.faults)
          .run(options_.duration));
  RACKPOOL_TRY(device_faults.stop());
  return growth ? growth->wait_for_completion() : Status{};
}

Status MachineRun::read_cold_source() {
  const std::uint64_t violation_count = checker_->get_progress().violation_count;
  broadcast_command(NodeCommand::read_cold_source);
  // A node that fails during this phase never completes its read.
  RACKPOOL_TRY(wait_until("every node to read one cold source", [&] {
    const auto progress = checker_->get_progress();
    return progress.cold_reader_count == options_.node_count ||
           progress.violation_count != violation_count;
  }));
  if (checker_->get_progress().cold_reader_count != options_.node_count) return {};
  const std::uint64_t loaded_bytes = checker_->get_progress().cold_loaded_bytes;
  const std::uint64_t source_bytes = SourceContent(kColdSource).get_size();
  record_audit(
      history_, Check::single_load, options_.node_count,
      loaded_bytes == source_bytes
          ? ""
          : fmt::format("the nodes loaded {} bytes of a source of {}", loaded_bytes, source_bytes));
  return {};
}

Status MachineRun::remove_nodes() {
  for (const std::uint32_t node : supervisor_.list_nodes()) injector_.remove_node(node);
  return wait_until("the nodes to leave", [&] { return !supervisor_.has_running_node(); });
}

void MachineRun::broadcast_command(NodeCommand command) {
  for (const std::uint32_t node : supervisor_.list_nodes()) supervisor_.send_command(node, command);
}

Status MachineRun::check_running() {
  if (is_interrupted) return make_error(ErrorCode::io_error, "interrupted");
  if (checker_ == nullptr) return {};
  const std::int64_t minute_count = Duration(get_timestamp() - start_time_) / 1min;
  if (std::exchange(reported_minute_count_, minute_count) != minute_count) {
    fmt::print(stderr, "{} min: {} of {} nodes live, {} violations\n", minute_count,
               count_live_nodes(), options_.node_count, checker_->get_progress().violation_count);
  }
  return checker_->get_status();
}

Status MachineRun::wait_until(std::string_view description, const std::function<bool()>& is_done) {
  const Timestamp deadline = get_timestamp() + kPhaseTimeout.count();
  for (supervisor_.reap_all_nodes(); !is_done(); supervisor_.reap_all_nodes()) {
    RACKPOOL_TRY(check_running());
    if (get_timestamp() > deadline) {
      return make_error(ErrorCode::timeout,
                        fmt::format("waited {} s for {}", kPhaseTimeout / 1s, description));
    }
    std::this_thread::sleep_for(20ms);
  }
  return {};
}

std::size_t MachineRun::count_live_nodes() const {
  const auto status = observer_.get_status();
  return std::ranges::count_if(status->nodes, [&](const NodeStatus& node) {
    return node.state == NodeState::live &&
           static_cast<std::uint32_t>(node.id) < status->options.node_count;
  });
}

void handle_interruptions() {
  std::signal(SIGUSR1, [](int) { is_duration_over = true; });
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal, [](int) { is_interrupted = true; });
  }
}

}  // namespace rackpool::torture
