// The rollback of revoked incarnations. It keeps no log, and trusts nothing that they wrote. Every
// step may be repeated, so a node that fails while it recovers is recovered in the same way.
#pragma once

#include "core/heap/segment_table.h"
#include "core/membership/section_table.h"

namespace rackpool {

// What the revoked incarnations of one node id have left for other nodes to do.
enum class PendingRecoveryWork : std::uint64_t {
  none,
  // Segments that are still theirs, or wait for a cleaning.
  segments,
  // Possibly also tentative slots and unreported garbage.
  unknown,
};

// A snapshot of the port words, and of each port's recovery word. That is a hash of an incarnation
// and of the pending work of all incarnations up to it, so a stray store only causes another
// recovery.
class RecoveryState {
 public:
  RecoveryState(Port& port, const Layout& layout);

  // By node id.
  [[nodiscard]] std::span<const PortWord> get_ports() const { return ports_; }
  // Whether `incarnation` is the latest of an existing port.
  [[nodiscard]] bool is_latest(Incarnation incarnation) const {
    const std::size_t id = to_integer(get_node_id(incarnation));
    return incarnation != Incarnation::none && id < ports_.size() &&
           ports_[id].incarnation == incarnation;
  }
  [[nodiscard]] PendingRecoveryWork get_pending_work(NodeId node_id) const;
  // The maximum over all node ids.
  [[nodiscard]] PendingRecoveryWork get_all_pending_work() const;
  // Whether the owner of the segment is revoked and not rolled back yet.
  [[nodiscard]] bool is_unrecovered(const Permission& permission) const;

  // Lowers the pending work to `remaining` for each node id that has `finished` in the snapshot.
  // Returns whether that included any which no other node had lowered before.
  bool record_progress(PendingRecoveryWork finished, PendingRecoveryWork remaining);
  // Records the `pending_work` of this incarnation, which must revoke itself without a further
  // write.
  void record_departure(PendingRecoveryWork pending_work);

 private:
  [[nodiscard]] WordOperation make_change(NodeId node_id, Incarnation incarnation,
                                          PendingRecoveryWork pending_work) const;

  Port& port_;
  const Layout& layout_;
  std::vector<std::uint64_t> words_;
  std::vector<PortWord> ports_;
};

// Clears the tentative slots that reference `segments`, the open segments of revoked incarnations.
// It reads either their commit windows or the index, whichever is smaller. The former misses an
// object whose header is damaged, which the index audit then finds.
void clear_tentative_slots(Port& port, const Layout& layout, SectionStack& sections,
                           std::span<const Segment> segments);

}  // namespace rackpool
