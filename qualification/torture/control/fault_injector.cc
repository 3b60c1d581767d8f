#include "qualification/torture/control/fault_injector.h"

#include "core/base/errors.h"

namespace rackpool::torture {
namespace {

// The node itself knows when these take effect, and records them.
bool is_recorded_by_node(FaultKind kind) {
  return kind == FaultKind::scribble || kind == FaultKind::stuck_reader;
}

}  // namespace

Status FaultInjector::begin_fault(std::uint32_t node, FaultKind kind, Duration duration,
                                  Duration amount) {
  RACKPOOL_ASSERT(!has_fault(node));
  Record record = make_fault_record(node, kind);
  RACKPOOL_TRY(apply_fault(node, kind, amount));
  record.end = get_timestamp();
  if (!is_recorded_by_node(kind)) history_.append(record);
  faults_.emplace(node, ActiveFault{record, record.end + duration.count()});
  return {};
}

Status FaultInjector::end_due_faults(Timestamp time) {
  for (auto entry = faults_.begin(); entry != faults_.end();) {
    const auto& [node, fault] = *entry;
    RACKPOOL_ASSIGN(has_ended, fault.due_time <= time ? try_end_fault(node, fault.record)
                                                      : Result<bool>(false));
    if (has_ended) last_fault_ends_[node] = get_timestamp();
    entry = has_ended ? faults_.erase(entry) : std::next(entry);
  }
  return {};
}

void FaultInjector::remove_node(std::uint32_t node) {
  Record record = make_fault_record(node, FaultKind::leave);
  record.outcome = Outcome::unknown;
  history_.append_event(record);
  supervisor_.send_command(node, NodeCommand::leave);
}

bool FaultInjector::is_healthy_since(std::uint32_t node, Timestamp time) const {
  const auto last_end = last_fault_ends_.find(node);
  return !has_fault(node) && (last_end == last_fault_ends_.end() || last_end->second < time);
}

Record FaultInjector::make_fault_record(std::uint32_t node, FaultKind kind) {
  return {.start = get_timestamp(),
          .subject = random_(),
          .node = static_cast<std::uint16_t>(node),
          .kind = RecordKind::fault_began,
          .variant = static_cast<std::uint8_t>(kind)};
}

Status FaultInjector::apply_fault(std::uint32_t node, FaultKind kind, Duration amount) {
  switch (kind) {
    case FaultKind::stall:
      return inspector_.inject_fault(NodeId{node}, LinkFault::stall);
    case FaultKind::cut:
      return inspector_.inject_fault(NodeId{node}, LinkFault::cut);
    case FaultKind::delay:
      return inspector_.inject_fault(NodeId{node}, LinkFault::delay, amount);
    case FaultKind::kill:
    case FaultKind::pause:
      supervisor_.send_signal(node, kind == FaultKind::kill ? SIGKILL : SIGSTOP);
      return {};
    case FaultKind::scribble:
      supervisor_.send_command(node, NodeCommand::scribble);
      return {};
    case FaultKind::stuck_reader:
      supervisor_.send_command(node, NodeCommand::block_in_section);
      return {};
    default:
      RACKPOOL_ASSERT(kind == FaultKind::leave);
      supervisor_.send_command(node, NodeCommand::leave);
      return {};
  }
}

Result<bool> FaultInjector::try_end_fault(std::uint32_t node, Record record) {
  const auto kind = static_cast<FaultKind>(record.variant);
  if (is_recorded_by_node(kind)) return true;
  record.kind = RecordKind::fault_ended;
  record.start = get_timestamp();
  if (kind == FaultKind::kill || kind == FaultKind::leave) {
    supervisor_.reap_node(node);
    if (supervisor_.is_running(node)) return false;
    RACKPOOL_TRY(supervisor_.start_node(node));
  } else if (kind == FaultKind::pause) {
    supervisor_.send_signal(node, SIGCONT);
  } else {
    RACKPOOL_TRY(inspector_.inject_fault(NodeId{node}, LinkFault::heal));
  }
  record.end = get_timestamp();
  history_.append(record);
  return true;
}

}  // namespace rackpool::torture
