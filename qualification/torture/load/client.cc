#include "qualification/torture/load/client.h"

#include <thread>

#include "core/node/access.h"
#include "qualification/torture/load/page_operations.h"

namespace rackpool::torture {
namespace {

using namespace std::chrono_literals;

// A client makes a call at least this often, which dates an external fault.
constexpr Duration kMaxIdleTime = 200ms;
constexpr Duration kBurstDuration = 20ms;
// Clients wake at multiples of this interval, so that their calls race even at a low rate.
constexpr Duration kWakeInterval = 10ms;
constexpr int kOperationsPerWake = 8;

Record make_fault_record(const RecordingSession& session, FaultKind kind, std::uint64_t id) {
  Record record = session.begin_call(RecordKind::fault_began, id);
  record.variant = static_cast<std::uint8_t>(kind);
  return record;
}

}  // namespace

void ClientRequests::add_command(NodeCommand command) {
  const std::scoped_lock lock(mutex_);
  if (command == NodeCommand::burst) {
    state_.burst_end = get_timestamp() + kBurstDuration.count();
  } else if (command == NodeCommand::drain) {
    state_.is_drained = true;
  } else if (command == NodeCommand::leave) {
    state_.is_leaving = true;
  } else {
    state_.commands.push_back(command);
  }
  changed_.notify_all();
}

void ClientRequests::add_revoked_incarnation(Incarnation incarnation) {
  const std::scoped_lock lock(mutex_);
  state_.revoked_incarnations.push_back(incarnation);
}

ClientRequests::State ClientRequests::take_state(bool is_first_client) {
  const std::scoped_lock lock(mutex_);
  State state{state_.burst_end, state_.is_drained, state_.is_leaving};
  if (is_first_client) {
    state.commands.swap(state_.commands);
    state.revoked_incarnations.swap(state_.revoked_incarnations);
  }
  return state;
}

void ClientRequests::wait_for(Duration duration) {
  std::unique_lock lock(mutex_);
  if (!state_.is_leaving && duration > Duration::zero()) changed_.wait_for(lock, duration);
}

Client::Client(Node& node, const HistoryWriter& history, const Workload& workload,
               ClientRequests& requests, std::uint8_t index)
    : node_(node),
      history_(history),
      workload_(workload),
      requests_(requests),
      is_first_(index == 0),
      session_(node, history, index),
      values_(session_, workload),
      locks_(session_),
      next_due_time_(get_timestamp()) {
  if (index == workload.load.threads_per_node) {
    bulk_load_.emplace(session_, workload, static_cast<std::uint32_t>(node.get_id()),
                       requests.get_unrecorded_writes());
  }
}

void Client::run() {
  for (;;) {
    const bool has_session = ensure_session();
    const ClientRequests::State state = requests_.take_state(is_first_ && has_session);
    if (state.is_leaving) return;
    if (!has_session) continue;
    for (const Incarnation incarnation : state.revoked_incarnations) {
      locks_.probe_sentinel(incarnation);
    }
    for (const NodeCommand command : state.commands) execute_command(command);

    Duration idle_time = kMaxIdleTime;
    if (state.is_drained) {
      session_.check_attached(/*is_drained=*/true);
    } else if (bulk_load_) {
      idle_time = bulk_load_->run_due_calls();
    } else {
      idle_time = run_due_operations(state.burst_end);
    }
    if (session_.is_usable()) requests_.wait_for(std::min(idle_time, kMaxIdleTime));
  }
}

bool Client::ensure_session() {
  if (session_.is_usable()) return true;
  if (session_.has_session()) call_fenced_session();
  if (!session_.reopen(kMaxIdleTime)) return false;
  if (is_first_) locks_.acquire_sentinel();
  return true;
}

// Every kind of call must fail now, even though the node may have rejoined.
void Client::call_fenced_session() {
  locks_.release_sentinel();
  values_.run_get();
  values_.run_batch();
  values_.run_section();
  values_.run_put();
  values_.run_draft();
  values_.run_erase();
  locks_.run_contended_lock([] {});
  run_page_read(session_, workload_);
  session_.check_attached();
}

Duration Client::run_due_operations(Timestamp burst_end) {
  const Timestamp now = get_timestamp();
  const bool is_bursting = now < burst_end;
  if (!is_bursting && now < next_due_time_) {
    session_.check_attached();
  } else {
    // A burst repeats one operation, so that the slow ones do not take all of its time.
    for (int i = 0; i < kOperationsPerWake && session_.is_usable(); ++i) {
      run_operation(is_bursting ? mix_bits(burst_end + is_first_) % 100
                                : session_.get_random().draw_below(100));
    }
    session_.record_progress();
    if (is_bursting) return 0s;
    const double interval_s = 1.0 * kOperationsPerWake * workload_.node_count *
                              workload_.load.threads_per_node / workload_.load.operations_per_s;
    const auto interval = Duration(static_cast<std::int64_t>(interval_s * 1e9));
    // A client that has fallen behind drops the backlog.
    next_due_time_ = std::max(next_due_time_, now - kMaxIdleTime.count()) +
                     session_.get_random().draw_between(0s, 2 * interval).count();
  }
  const Timestamp wake_time =
      next_due_time_ + kWakeInterval.count() - (next_due_time_ % kWakeInterval.count());
  const Timestamp end = get_timestamp();
  return end >= next_due_time_ ? 0s : Duration(wake_time - end);
}

void Client::run_operation(std::uint64_t percentile) {
  struct WeightedOperation {
    std::uint64_t percent;
    void (ValueOperations::*run)();
  };
  static constexpr std::array<WeightedOperation, 12> kValueOperations{{
      {17, &ValueOperations::run_get},
      {5, &ValueOperations::run_batch},
      {10, &ValueOperations::run_section},
      {14, &ValueOperations::run_put},
      {8, &ValueOperations::run_draft},
      {12, &ValueOperations::run_conditional_write},
      {2, &ValueOperations::run_late_conditional_write},
      {6, &ValueOperations::run_insert},
      {8, &ValueOperations::run_erase},
      {3, &ValueOperations::run_multiple_writes},
      {3, &ValueOperations::run_group_write},
      {3, &ValueOperations::run_group_read},
  }};
  for (const WeightedOperation& operation : kValueOperations) {
    if (percentile < operation.percent) {
      (values_.*operation.run)();
      return;
    }
    percentile -= operation.percent;
  }
  // A page read can wait for a failed node, so the first client leaves those to the others.
  if (percentile < 4 && (!is_first_ || workload_.load.threads_per_node == 1)) {
    run_page_read(session_, workload_);
  } else {
    locks_.run_contended_lock([this] { values_.run_put(); });
  }
}

void Client::execute_command(NodeCommand command) {
  if (command == NodeCommand::scribble) issue_wild_stores();
  if (command == NodeCommand::block_in_section) block_in_section();
  if (command == NodeCommand::read_cold_source) read_cold_source(session_);
}

void Client::issue_wild_stores() {
  if (session_.check_attached() != Outcome::ok) return;
  Random& random = session_.get_random();
  Record fault = make_fault_record(session_, FaultKind::scribble, random());
  history_.append_event(fault);
  requests_.get_unrecorded_writes().start_recording(history_);
  detail::Access::inject_wild_stores(node_, random(), 1 + random.draw_log_uniform(1024),
                                     [this](PoolOffset offset) {
                                       Record store = session_.begin_call(RecordKind::wild_store);
                                       store.value = to_integer(offset);
                                       history_.append_event(store);
                                     });
  requests_.get_unrecorded_writes().stop_recording();
  // If the node rejoined meanwhile, the stores may have been the new incarnation's.
  if (const Result<Session> current = node_.open_session(0s);
      current && current->get_incarnation() != fault.incarnation) {
    fault.incarnation = current->get_incarnation();
    fault.outcome = Outcome::unknown;
    fault.end = fault.start;
    history_.append(fault);
  }
  fault.kind = RecordKind::fault_ended;
  history_.append_event(fault);
}

void Client::block_in_section() {
  if (session_.check_attached() != Outcome::ok) return;
  Record fault = make_fault_record(session_, FaultKind::stuck_reader, session_.get_random()());
  const ReadSection section = session_.get_session().begin_read();
  // The lookup makes the section active, even if the library starts sections lazily.
  std::optional<SeenValue> seen;
  session_.read_value(0, kMinValueBytes, seen);
  history_.append_event(fault);
  std::this_thread::sleep_for(Duration(workload_.lease_duration_ns) + 100ms);
  fault.kind = RecordKind::fault_ended;
  history_.append_event(fault);
}

}  // namespace rackpool::torture
