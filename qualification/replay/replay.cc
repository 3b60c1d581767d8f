// The coordinator: one thread that starts the nodes, injects the faults and polls the pool.

#include "qualification/replay/replay.h"

#include <sched.h>

#include <nlohmann/json.hpp>

#include "core/base/errors.h"
#include "qualification/load/steal_monitor.h"
#include "qualification/replay/fault_tracker.h"
#include "qualification/replay/private_rack.h"
#include "qualification/replay/process_group.h"
#include "qualification/replay/report.h"

namespace rackpool::replay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 5ms;
// While a fence or a recovery is being timed.
constexpr Duration kShortPollInterval = 1ms;
// Lets every node wake up before time 0.
constexpr Duration kStartDelay = 100ms;
// After the workload's end, starts fail once none of them has read a byte for this long.
constexpr Duration kDrainTimeout = 60s;
// Bytes count as leaked once the free space has not grown for this long.
constexpr Duration kReclaimTimeout = 10s;
constexpr Duration kPhaseTimeout = 30min;

// The index holds every key that the workload can write and every page that fits in the pool.
std::uint64_t get_index_capacity(const Workload& workload) {
  constexpr std::uint64_t kMinPageBytes = 16 << 10;
  constexpr std::uint64_t kMinValueBlockBytes = 64;
  std::vector<double> write_counts(workload.tenants.size());
  for (const IndexLoad& load : workload.index_loads) {
    write_counts[load.tenant_index] += load.updates_per_s * to_seconds(load.end_time - load.time);
  }
  double key_count = 0;
  for (std::size_t index = 0; index < workload.tenants.size(); ++index) {
    const Tenant& tenant = workload.tenants[index];
    key_count += std::min<double>(tenant.key_count, tenant.initial_key_count + write_counts[index]);
  }
  return std::min<std::uint64_t>(key_count, workload.pool_bytes / kMinValueBlockBytes) +
         workload.pool_bytes / kMinPageBytes + workload.layers.size() + 4096;
}

class Coordinator {
 public:
  Coordinator(Context& context, const PrivateRack& rack, Inspector& inspector,
              const SignalGuard& signal_guard)
      : context_(context),
        rack_(rack),
        workload_(context.workload),
        state_(context.state),
        inspector_(inspector),
        signal_guard_(signal_guard),
        processes_(context, signal_guard),
        tracker_(workload_.node_count),
        first_start_indexes_(workload_.node_count) {}

  Result<nlohmann::ordered_json> run_replay() {
    const Status status = run_phases();
    processes_.stop_all_nodes();
    if (!status) {
      // A defect that has caused violations can also end a node, which must not lose their report.
      if (state_.get_violation_count() == 0) return tl::unexpected(status.error());
      state_.report_error(status.error().describe());
    }
    return build_report(context_, tracker_, observations_);
  }

 private:
  Status run_phases() {
    RACKPOOL_TRY(prepare_rack());
    RACKPOOL_TRY(run_events());
    RACKPOOL_TRY(end_all_faults());
    RACKPOOL_TRY(wait_for_starts());
    RACKPOOL_TRY(run_phase(Phase::stop, "stop"));
    RACKPOOL_TRY(run_phase(Phase::erase_all, "erase the keys"));
    return measure_leak();
  }

  [[nodiscard]] Duration get_elapsed_time() const { return Clock::now() - state_.get_origin(); }

  Status prepare_rack() {
    const TimePoint begin_time = Clock::now();
    for (std::uint32_t node_index = 0; node_index < workload_.node_count; ++node_index) {
      RACKPOOL_TRY(processes_.start_node(node_index, 0));
    }
    RACKPOOL_TRY(run_phase(Phase::join, "join"));
    observations_.join_time = Clock::now() - begin_time;
    RACKPOOL_TRY(run_phase(Phase::insert_keys, "insert the initial keys"));
    observations_.insert_time = Clock::now() - begin_time - observations_.join_time;
    return {};
  }

  Status run_phase(Phase phase, std::string_view description) {
    state_.set_phase(phase);
    const TimePoint deadline = Clock::now() + kPhaseTimeout;
    for (std::uint32_t node_index = 0; node_index < workload_.node_count; ++node_index) {
      while (state_.nodes[node_index].completed_phase < phase) {
        if (Clock::now() > deadline) {
          return make_error(ErrorCode::timeout, concatenate("node ", node_index, " did not ",
                                                            description, " within 30 minutes"));
        }
        RACKPOOL_TRY(signal_guard_.sleep_until(Clock::now() + kPollInterval));
        RACKPOOL_TRY(phase > Phase::run ? poll_pool() : processes_.check_processes());
      }
    }
    return {};
  }

  Status run_events() {
    // Keeps faults and observations on time in overload, where the process is permitted to.
    const sched_param parameters{.sched_priority = 1};
    ::sched_setscheduler(0, SCHED_RR | SCHED_RESET_ON_FORK, &parameters);
    const Duration initial_cpu_time = processes_.get_cpu_time();
    state_.set_origin(Clock::now() + kStartDelay);
    state_.set_phase(Phase::run);
    RACKPOOL_TRY(poll_pool());
    for (const Fault& fault : workload_.faults) {
      RACKPOOL_TRY(run_device_faults(fault.time));
      RACKPOOL_TRY(poll_until(fault.time));
      RACKPOOL_TRY(inject_fault(fault));
      // A fork is slow enough that many restarts in a row would delay an observation.
      if (fault.kind == FaultKind::restart) RACKPOOL_TRY(poll_pool());
    }
    RACKPOOL_TRY(run_device_faults(workload_.duration));
    RACKPOOL_TRY(poll_until(workload_.duration));
    observations_.cpu_time = processes_.get_cpu_time() - initial_cpu_time;
    return {};
  }

  Status run_device_faults(Duration end_time) {
    for (const std::vector<DeviceFault>& faults = workload_.device_faults;
         device_fault_count_ < faults.size() && faults[device_fault_count_].time <= end_time;) {
      const DeviceFault& fault = faults[device_fault_count_++];
      RACKPOOL_TRY(poll_until(fault.time));
      RACKPOOL_TRY(rack_.get_devices().request_fault(fault.kind, fault.device_id));
    }
    return {};
  }

  // Does not poll between events that are due together.
  Status poll_until(Duration time) {
    while (get_elapsed_time() < time) {
      RACKPOOL_TRY(poll_pool());
      const Duration interval = tracker_.is_timing() ? kShortPollInterval : kPollInterval;
      RACKPOOL_TRY(signal_guard_.sleep_until(state_.get_origin() +
                                             std::min(time, get_elapsed_time() + interval)));
    }
    return {};
  }

  void sample_steal_times(Duration renew_deadline, Duration time) {
    if (time < next_steal_sample_time_) return;
    next_steal_sample_time_ = time + StealMonitor::kSampleInterval;
    if (!steal_monitor_) steal_monitor_.emplace(renew_deadline);
    if (const auto stall = steal_monitor_->add_sample(time, read_steal_times()))
      tracker_.record_host_stall(time - *stall, time);
  }

  Status poll_pool() {
    RACKPOOL_TRY(processes_.check_processes());
    RACKPOOL_ASSIGN(status, inspector_.get_status());
    const Duration time = get_elapsed_time();
    tracker_.record_status(status, time);
    sample_steal_times(status.options.renew_deadline, time);
    if (const bool is_faulty = tracker_.get_rack_faults().is_active();
        is_faulty != state_.is_fault_in_effect()) {
      state_.set_fault_in_effect(is_faulty);
    }
    for (std::uint32_t node_index = 0; node_index < workload_.node_count; ++node_index) {
      store_maximum(state_.nodes[node_index].revoked_incarnation,
                    tracker_.get_history(node_index).revoked_incarnation);
    }
    if (time <= workload_.duration) record_sample(status, time);
    unfree_bytes_ = status.capacity_bytes - status.free_segment_bytes;
    return {};
  }

  void record_sample(const PoolStatus& status, Duration time) {
    observations_.peak_pending_reclaim_bytes =
        std::max(observations_.peak_pending_reclaim_bytes, status.pending_reclaim_bytes);
    const Duration interval = std::max<Duration>(50ms, workload_.duration / 1000);
    if (time >= interval * static_cast<Duration::rep>(observations_.timeline.size())) {
      observations_.timeline.push_back({time, status.pending_reclaim_bytes, status.free_bytes});
    }
  }

  Status inject_fault(const Fault& fault) {
    const std::uint32_t node_index = fault.node_index;
    const NodeId node_id{node_index};
    if (fault.kind == FaultKind::restart && processes_.has_process(node_index)) {
      RACKPOOL_TRY(inject_fault({.node_index = node_index, .kind = FaultKind::kill}));
    }
    if (fault.kind == FaultKind::resume && tracker_.is_paused(node_index)) {
      state_.nodes[node_index].available_since = Clock::now();
    }
    tracker_.record_fault(node_index, fault.kind, fault.delay, get_elapsed_time());
    switch (fault.kind) {
      case FaultKind::kill:
        processes_.kill_node(node_index);
        return {};
      case FaultKind::restart:
        return restart_node(node_index, fault.preceding_start_count);
      case FaultKind::pause:
      case FaultKind::resume:
        processes_.signal_node(node_index, fault.kind == FaultKind::pause ? SIGSTOP : SIGCONT);
        return {};
      case FaultKind::cut:
        return inspector_.inject_fault(node_id, LinkFault::cut);
      case FaultKind::heal:
        return inspector_.inject_fault(node_id, LinkFault::heal);
      case FaultKind::delay:
        return inspector_.inject_fault(node_id, LinkFault::delay, fault.delay);
    }
    return {};
  }

  // Drops the starts that the killed process had not finished, and those while the node was down.
  Status restart_node(std::uint32_t node_index, std::size_t first_start_index) {
    processes_.reap_node(node_index);
    for (std::size_t& index = first_start_indexes_[node_index]; index < first_start_index;
         ++index) {
      if (workload_.starts[index].node_index != node_index) continue;
      drop_if_pending(state_.starts[index]);
      if (context_.memcpy_peer) drop_if_pending(state_.peer_starts[index]);
    }
    return processes_.start_node(node_index, first_start_index);
  }

  static void drop_if_pending(StartRecord& record) {
    if (record.outcome == StartOutcome::pending) record.outcome = StartOutcome::dropped;
  }

  Status end_all_faults() {
    for (std::uint32_t node_index = 0; node_index < workload_.node_count; ++node_index) {
      if (!tracker_.get_history(node_index).faulty.is_active()) continue;
      RACKPOOL_TRY(inject_fault({.node_index = node_index, .kind = FaultKind::heal}));
      RACKPOOL_TRY(inject_fault(
          {.node_index = node_index,
           .kind = processes_.has_process(node_index) ? FaultKind::resume : FaultKind::restart,
           .preceding_start_count = workload_.starts.size()}));
      RACKPOOL_TRY(poll_pool());
    }
    return {};
  }

  Status wait_for_starts() {
    std::uint64_t previous_read_bytes = 0;
    for (Duration progress_time = get_elapsed_time();
         get_elapsed_time() < progress_time + kDrainTimeout;) {
      bool is_any_pending = false;
      std::uint64_t read_bytes = 0;
      for (const auto* records : {&state_.starts, &state_.peer_starts}) {
        for (const StartRecord& record : *records) {
          is_any_pending |= record.outcome == StartOutcome::pending;
          read_bytes += record.read_bytes;
        }
      }
      if (!is_any_pending) break;
      if (std::exchange(previous_read_bytes, read_bytes) != read_bytes) {
        progress_time = get_elapsed_time();
      }
      RACKPOOL_TRY(poll_until(get_elapsed_time() + 50ms));
    }
    return {};
  }

  // Nodes report their usage with a delay, so one reading of zero is not conclusive before that.
  Status measure_leak() {
    RACKPOOL_TRY(poll_until(get_elapsed_time() + 600ms));
    std::uint64_t leaked_bytes = unfree_bytes_;
    for (Duration progress_time = get_elapsed_time();
         leaked_bytes != 0 && get_elapsed_time() < progress_time + kReclaimTimeout;) {
      RACKPOOL_TRY(poll_until(get_elapsed_time() + 20ms));
      if (unfree_bytes_ < leaked_bytes) {
        leaked_bytes = unfree_bytes_;
        progress_time = get_elapsed_time();
      }
    }
    observations_.leaked_bytes = leaked_bytes;
    return {};
  }

  Context& context_;
  const PrivateRack& rack_;
  const Workload& workload_;
  SharedState& state_;
  Inspector& inspector_;
  const SignalGuard& signal_guard_;
  ProcessGroup processes_;
  FaultTracker tracker_;
  std::optional<StealMonitor> steal_monitor_;
  Duration next_steal_sample_time_{};
  Observations observations_;
  // For each node, the first start of the workload that its current process was given.
  std::vector<std::size_t> first_start_indexes_;
  // Those that have been injected.
  std::size_t device_fault_count_ = 0;
  // From the latest poll.
  std::uint64_t unfree_bytes_ = 0;
};

}  // namespace

Result<nlohmann::ordered_json> replay_workload(const Workload& workload,
                                               const ReplayOptions& options) {
  const SignalGuard signal_guard;
  for (const DeviceFault& fault : workload.device_faults) {
    if (options.device_count >= 3 && fault.device_id < options.device_count) continue;
    return make_error(ErrorCode::invalid_argument,
                      concatenate("a fault of device ", fault.device_id, " needs --devices ",
                                  std::max(fault.device_id + 1, 3U), " or more"));
  }
  PrivateRack rack;
  RACKPOOL_TRY(rack.create_rack(options.parent_directory,
                                {.pool_bytes = workload.pool_bytes,
                                 .node_count = workload.node_count,
                                 .application_count = 1,
                                 .index_capacity = get_index_capacity(workload),
                                 .renew_deadline = options.renew_deadline,
                                 .cache_mode = options.cache_mode,
                                 .round_trip_latency = options.round_trip_latency,
                                 .is_native = options.is_native},
                                options.device_count, options.maps_devices));
  RACKPOOL_ASSIGN(inspector, Inspector::open(rack.get_location()));
  Context context(workload, options, rack.get_location());
  if (options.has_memcpy_peer) {
    RACKPOOL_ASSIGN(file, rack.create_memory_file(MemcpyPeer::get_required_bytes(workload)));
    context.memcpy_peer.emplace(workload, file);
  }
  return Coordinator(context, rack, inspector, signal_guard).run_replay();
}

}  // namespace rackpool::replay
