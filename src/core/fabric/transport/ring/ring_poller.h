// Chooses the rings that each round of the executor polls.
//
// Each polled line lengthens a round, across hosts by about 30 ns. So a ring is polled every time
// only for a while after a request or its doorbell, and the others take turns.
#pragma once

#include <vector>

#include "core/fabric/transport/ring/doorbells.h"

namespace rackpool::ring {

// One thread uses it. Rings are named by RingId::get_index.
class RingPoller {
 public:
  // `doorbells` is null across hosts.
  RingPoller(std::size_t port_count, const Doorbells* doorbells)
      : doorbells_(doorbells), last_active_polls_(port_count * kRingKindCount) {}

  void add_port(NodeId node_id);
  void remove_port(NodeId node_id);
  // For a ring that had a request.
  void mark_active(std::size_t ring_index);
  // Replaces the contents of `ring_indices`, which may include rings of removed ports.
  void select_rings(bool should_poll_all, std::vector<std::size_t>& ring_indices);
  [[nodiscard]] std::uint64_t get_poll_count() const { return poll_count_; }

 private:
  void list_attached_groups();

  const Doorbells* doorbells_;
  std::uint64_t poll_count_ = 0;
  // By ring: the poll until which it stays in `active_rings_`, or 0 if it is not in it.
  std::vector<std::uint64_t> last_active_polls_;
  std::vector<std::size_t> active_rings_;
  std::vector<std::size_t> attached_rings_;
  // Their doorbells' groups. Most ports are reserved for growth, and are not polled.
  std::vector<std::size_t> attached_groups_;
  // The element of `attached_rings_` whose turn was last.
  std::size_t idle_index_ = 0;
};

}  // namespace rackpool::ring
