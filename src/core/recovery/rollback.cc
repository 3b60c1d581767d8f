#include "core/recovery/rollback.h"

#include "core/heap/commit_window.h"
#include "core/index/index_scan.h"
#include "core/membership/memory_loss.h"
#include "core/reclamation/segment_walker.h"

namespace rackpool {
namespace {

// Zero for a port without a revoked incarnation, as in a new pool.
std::uint64_t encode_recovery_word(Incarnation incarnation, PendingRecoveryWork pending_work) {
  return mix_bits(to_integer(incarnation) >> kNodeIdBits | to_integer(pending_work) << 32);
}

// Returns the latest revoked incarnation of `port`, whose attach count is 0 if there is none.
Incarnation get_last_revoked(const PortWord& port) {
  const bool is_current_revoked =
      port.state == PortState::unused || port.state == PortState::revoked;
  return Incarnation{to_integer(port.incarnation) - (is_current_revoked ? 0 : kMaxNodeCount)};
}

std::vector<SegmentRange> load_commit_windows(Port& port, const Layout& layout,
                                              std::span<const Segment> segments) {
  using Bound = CommitWindow::Bound;
  std::vector<WordOperation> loads;
  for (const Segment& segment : segments) {
    for (const Bound bound : {Bound::begin, Bound::end})
      loads.push_back({.offset = CommitWindow(layout.geometry, segment).get_offset(bound)});
  }
  if (CommitWindow::is_used(layout.geometry)) port.execute(loads);
  std::vector<SegmentRange> ranges;
  for (const Segment& segment : segments) {
    const CommitWindow window(layout.geometry, segment);
    const std::uint64_t begin = window.decode_bound(Bound::begin, loads[2 * ranges.size()].result);
    const std::uint64_t end = window.decode_bound(Bound::end, loads[2 * ranges.size() + 1].result);
    ranges.push_back({layout.get_segment_offset(segment.id) + begin, end - std::min(begin, end),
                      segment.get_kind()});
  }
  return ranges;
}

}  // namespace

// Each word is loaded first, so that it cannot name a later incarnation than its port word.
RecoveryState::RecoveryState(Port& port, const Layout& layout) : port_(port), layout_(layout) {
  std::vector<WordOperation> loads;
  for (std::uint32_t id = 0; id < layout.geometry.port_count; ++id) {
    loads.push_back({.offset = layout.recovery_words + id * kWordBytes});
    loads.push_back({.offset = Geometry::get_port_offset(NodeId{id})});
  }
  port.execute(loads);
  for (std::size_t index = 0; index < loads.size(); index += 2) {
    words_.push_back(loads[index].result);
    ports_.push_back(PortWord::decode(loads[index + 1].result));
    // The repair of a lost port word needs the attach count of the recovery word, so it is kept.
    if (const std::uint64_t count = decode_recovered_attach_count(words_.back());
        count != 0 && loads[index + 1].result == 0)
      ports_.back() = {Incarnation{count << kNodeIdBits | index / 2}, PortState::revoked};
    if (RACKPOOL_MUTANT(recover_before_revocation_ends) &&
        ports_.back().state == PortState::revoking)
      ports_.back().state = PortState::revoked;
  }
}

PendingRecoveryWork RecoveryState::get_pending_work(NodeId node_id) const {
  const PortWord& port = ports_[to_integer(node_id)];
  for (const PendingRecoveryWork pending_work :
       {PendingRecoveryWork::none, PendingRecoveryWork::segments}) {
    for (const Incarnation incarnation : {get_last_revoked(port), port.incarnation}) {
      if (words_[to_integer(node_id)] == encode_recovery_word(incarnation, pending_work))
        return incarnation == get_last_revoked(port) ? pending_work : PendingRecoveryWork::none;
    }
  }
  return PendingRecoveryWork::unknown;
}

PendingRecoveryWork RecoveryState::get_all_pending_work() const {
  PendingRecoveryWork pending_work = PendingRecoveryWork::none;
  for (std::uint32_t id = 0; id < ports_.size(); ++id)
    pending_work = std::max(pending_work, get_pending_work(NodeId{id}));
  return pending_work;
}

bool RecoveryState::is_unrecovered(const Permission& permission) const {
  return permission.owner != Incarnation::none && is_revoked(permission.owner, ports_) &&
         get_pending_work(get_node_id(permission.owner)) == PendingRecoveryWork::unknown;
}

bool RecoveryState::record_progress(PendingRecoveryWork finished, PendingRecoveryWork remaining) {
  std::vector<WordOperation> changes;
  for (std::uint32_t id = 0; id < ports_.size(); ++id) {
    if (get_pending_work(NodeId{id}) == finished)
      changes.push_back(make_change(NodeId{id}, get_last_revoked(ports_[id]), remaining));
  }
  port_.execute(changes);
  return std::ranges::any_of(
      changes, [](const WordOperation& change) { return change.result != change.operand; });
}

void RecoveryState::record_departure(PendingRecoveryWork pending_work) {
  const NodeId node_id = get_node_id(port_.get_incarnation());
  pending_work = std::max(pending_work, get_pending_work(node_id));
  if (pending_work == PendingRecoveryWork::unknown) return;
  RACKPOOL_EVENT(departure_recorded, to_integer(pending_work));
  WordOperation change = make_change(node_id, port_.get_incarnation(), pending_work);
  port_.execute({&change, 1});
}

WordOperation RecoveryState::make_change(NodeId node_id, Incarnation incarnation,
                                         PendingRecoveryWork pending_work) const {
  return {.kind = WordOperation::Kind::compare_exchange,
          .offset = layout_.recovery_words + to_integer(node_id) * kWordBytes,
          .operand = encode_recovery_word(incarnation, pending_work),
          .expected = words_[to_integer(node_id)]};
}

// Clearing a tentative slot is always safe, since its inserter then retries. It does no harm if
// another node has meanwhile recovered and reused a segment.
void clear_tentative_slots(Port& port, const Layout& layout, SectionStack& sections,
                           std::span<const Segment> segments) {
  if (RACKPOOL_MUTANT(keep_orphaned_tentative_slot)) return;
  if (segments.empty()) return;
  std::vector<WordOperation> clears;
  const auto clear_slot = [&](PoolOffset offset, std::uint64_t word) {
    RACKPOOL_EVENT(orphaned_tentative_slot_cleared);
    clears.push_back(make_slot_clear(offset, word, layout.get_empty_word(offset)));
  };
  const std::vector<SegmentRange> windows = load_commit_windows(port, layout, segments);
  std::uint64_t total_bytes = 0;
  for (const SegmentRange& window : windows) total_bytes += window.size;
  if (total_bytes < layout.levels->get_total_bucket_count() * kLineBytes ||
      RACKPOOL_RARE_PATH(always_walk_open_segments)) {
    SegmentWalker walker(port, layout, sections);
    walker.search_ranges(windows, [&](std::span<const LinkedObject> found) {
      for (const LinkedObject& object : found) {
        if (object.slot.is_tentative() && object.slot.is_in_bounds(layout))
          clear_slot(object.offset, object.slot.get_word());
      }
      return true;
    });
  } else {
    std::vector<bool> is_listed(layout.geometry.get_segment_capacity());
    for (const Segment& segment : segments) is_listed[to_integer(segment.id)] = true;
    scan_index(
        port, layout, [](std::uint64_t word) { return Slot(word).is_tentative(); },
        [&](PoolOffset offset, std::uint64_t word) {
          const Slot slot(word);
          if (slot.is_in_bounds(layout) &&
              is_listed[to_integer(layout.get_segment_id(slot.get_offset()))])
            clear_slot(offset, word);
        });
  }
  port.execute_by_shard(clears);
}

}  // namespace rackpool
