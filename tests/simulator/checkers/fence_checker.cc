#include "simulator/checkers/fence_checker.h"

namespace rackpool::simulation {

FenceChecker::FenceChecker(Scheduler& scheduler, SimulatedPool& pool, Recorder& recorder)
    : scheduler_(scheduler), pool_(pool), recorder_(recorder) {
  pool.add_observer(*this);
}

LogicalTime FenceChecker::get_detachment_time(Incarnation incarnation) const {
  const auto found = lifetimes_.find(incarnation);
  return found == lifetimes_.end() ? kNever : found->second.detached;
}

LogicalTime FenceChecker::get_revocation_time(Incarnation incarnation) const {
  const auto found = lifetimes_.find(incarnation);
  return found == lifetimes_.end() ? kNever : found->second.revoked;
}

void FenceChecker::check_error(const Call& call, const Error* error,
                               std::initializer_list<ErrorCode> allowed_errors, Bytes output) {
  const auto describe = [&] {
    return concatenate(call.name, " on ", format_incarnation(call.incarnation), " returned ",
                       error == nullptr ? "success" : to_string(error->code),
                       error == nullptr || error->message.empty() ? "" : ": " + error->message);
  };
  const LogicalTime returned = advance_time();
  scheduler_.get_current_task().progress_time = scheduler_.get_time();
  RACKPOOL_TRACE(recorder_, describe(), " [", call.invoked, ", ", returned, "]");
  const bool is_fenced = error != nullptr && error->code == ErrorCode::fenced;
  if (error != nullptr && !is_fenced && std::ranges::count(allowed_errors, error->code) == 0) {
    recorder_.report_violation("error_codes", describe());
  }
  const bool reports_fence =
      is_fenced || (error != nullptr && error->code == ErrorCode::outcome_unknown);
  if (reports_fence && is_attached(call.incarnation)) {
    recorder_.report_violation("fencing", describe(), ", but the incarnation is attached");
  }
  if (get_detachment_time(call.incarnation) < call.invoked) {
    RACKPOOL_COUNT_CASE("fencing.call_after_fence");
    if (!reports_fence) {
      recorder_.report_violation("fencing", describe(), ", but it began after the fence");
    }
  } else if (reports_fence) {
    RACKPOOL_COUNT_CASE("fencing.fence_during_call");
  }
  if (is_fenced &&
      std::ranges::any_of(output, [](std::byte byte) { return byte != std::byte{}; })) {
    recorder_.report_violation("fencing", describe(), ", but did not zero its output");
  }
}

void FenceChecker::handle_port_change(Incarnation incarnation, PortState state, Incarnation) {
  if (state == PortState::attached) return;
  Lifetime& lifetime = lifetimes_[incarnation];
  lifetime.detached = std::min(lifetime.detached, advance_time());
  if (state == PortState::revoked) lifetime.revoked = advance_time();
}

void FenceChecker::handle_denial(Incarnation issuer, PoolOffset offset) {
  RACKPOOL_COUNT_CASE("fault_box.denied_store");
  if (is_task_wild() || !is_attached(issuer)) return;
  recorder_.report_violation("fault_box", "the fabric denied an access of the undamaged ",
                             format_incarnation(issuer), " at ", format_hex(to_integer(offset)));
}

void FenceChecker::check_issuer(Incarnation issuer, PoolOffset offset) {
  if (!is_revoked(issuer)) return;
  recorder_.report_violation("fencing", "the revoked ", format_incarnation(issuer), " changed ",
                             format_hex(to_integer(offset)));
}

void FenceChecker::handle_word_change(Incarnation issuer, const WordOperation& operation,
                                      std::uint64_t previous, std::uint64_t) {
  check_issuer(issuer, operation.offset);
  const Geometry& geometry = pool_.get_geometry();
  const PoolOffset offset = operation.offset;
  bool is_allowed = false;
  if (operation.kind == WordOperation::Kind::store) {
    is_allowed = offset - geometry.get_record_offset(get_node_id(issuer)) < kRecordBytes;
  } else if (offset < geometry.get_record_offset(NodeId{0})) {
    const Incarnation owner = Permission::decode(previous).owner;
    is_allowed = owner == Incarnation::none || owner == issuer || is_revoked(owner);
  } else if (const std::optional<SegmentId> segment = pool_.get_device().find_segment(offset)) {
    const PoolOffset word = geometry.get_permission_offset(*segment);
    is_allowed = Permission::decode(pool_.get_device().get_word(word)).holds_index();
  } else {
    is_allowed = offset - geometry.get_control_offset() < geometry.control_bytes;
  }
  if (is_allowed) return;
  recorder_.report_violation("fault_box", format_incarnation(issuer), " changed the word at ",
                             format_hex(to_integer(offset)), " without permission");
}

void FenceChecker::handle_line_change(Incarnation issuer, PoolOffset offset, Bytes line) {
  const PortWord port = pool_.get_device().load_port(get_node_id(issuer));
  if (port.incarnation != issuer || !port.is_quarantined) check_issuer(issuer, offset);
  const Geometry& geometry = pool_.get_geometry();
  const std::uint64_t index =
      (offset - geometry.get_segment_offset({})) / geometry.get_segment_bytes();
  if (index < geometry.segment_count) {
    const PoolOffset word = geometry.get_permission_offset(SegmentId(index));
    const auto permission = Permission::decode(pool_.get_device().get_word(word).load());
    const std::uint64_t segment_bytes = geometry.get_segment_bytes();
    if (to_integer(offset) % segment_bytes >= permission.get_read_only_bytes(issuer, segment_bytes))
      return;
    // BlockChecker verifies that nothing references the refused object that this line replaces.
    if (permission.owner == issuer && permission.is_writable && has_overwrite_key(offset, line))
      return;
  }
  recorder_.report_violation("fault_box", format_incarnation(issuer), " changed the line at ",
                             format_hex(to_integer(offset)), ", outside its unsealed tails");
}

}  // namespace rackpool::simulation
