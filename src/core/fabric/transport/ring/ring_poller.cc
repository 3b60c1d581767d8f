#include "core/fabric/transport/ring/ring_poller.h"

namespace rackpool::ring {
namespace {

// Without doorbells: how long a ring stays active, and how many idle ones each poll includes.
constexpr std::uint64_t kActivePollCount = 64;
constexpr std::size_t kIdleRingsPerPoll = 4;
constexpr std::size_t kPollsPerSweep = 16;
// With doorbells, a poll takes nanoseconds, and setting a doorbell again takes a cache miss.
constexpr std::uint64_t kAnnouncedPollCount = 1024;
// Beyond this many active rings, most belong to threads that have no core. Each lengthens a poll,
// and so the time for which all others stay active.
constexpr std::size_t kMaxLongActiveRingCount = 40;
constexpr std::uint64_t kShortAnnouncedPollCount = 16;

}  // namespace

void RingPoller::add_port(NodeId node_id) {
  for (const RingKind kind : {RingKind::lease, RingKind::data})
    attached_rings_.push_back(RingId{node_id, kind}.get_index());
  list_attached_groups();
}

void RingPoller::remove_port(NodeId node_id) {
  std::erase_if(attached_rings_,
                [&](std::size_t index) { return RingId::from_index(index).node_id == node_id; });
  list_attached_groups();
}

void RingPoller::list_attached_groups() {
  std::vector<bool> is_listed(last_active_polls_.size());
  attached_groups_.clear();
  for (const std::size_t index : attached_rings_) {
    const std::size_t group = Doorbells::get_group(index);
    if (!is_listed[group]) attached_groups_.push_back(group);
    is_listed[group] = true;
  }
}

void RingPoller::mark_active(std::size_t ring_index) {
  std::uint64_t duration = kActivePollCount;
  if (doorbells_ != nullptr) {
    duration = active_rings_.size() <= kMaxLongActiveRingCount ? kAnnouncedPollCount
                                                               : kShortAnnouncedPollCount;
    // Renewals are a tick apart.
    if (RingId::from_index(ring_index).kind == RingKind::lease) duration = 0;
  }
  if (std::exchange(last_active_polls_[ring_index], poll_count_ + duration) == 0)
    active_rings_.push_back(ring_index);
}

void RingPoller::select_rings(bool should_poll_all, std::vector<std::size_t>& ring_indices) {
  ++poll_count_;
  ring_indices.clear();
  std::erase_if(active_rings_, [&](std::size_t index) {
    if (last_active_polls_[index] >= poll_count_) return false;
    last_active_polls_[index] = 0;
    if (doorbells_ != nullptr) {
      doorbells_->clear_doorbell(index);
      ring_indices.push_back(index);
    }
    return true;
  });
  if (doorbells_ != nullptr) {
    doorbells_->for_each_announced_ring(attached_groups_, last_active_polls_.size(),
                                        [this](std::size_t index) {
                                          if (last_active_polls_[index] == 0) mark_active(index);
                                        });
  }
  const std::size_t ring_count = attached_rings_.size();
  std::size_t idle_count =
      doorbells_ != nullptr ? 1 : kIdleRingsPerPoll + ring_count / kPollsPerSweep;
  for (idle_count = should_poll_all ? ring_count : std::min(idle_count, ring_count); idle_count > 0;
       --idle_count) {
    if (++idle_index_ >= ring_count) idle_index_ = 0;
    const std::size_t index = attached_rings_[idle_index_];
    if (last_active_polls_[index] == 0) ring_indices.push_back(index);
  }
  ring_indices.insert(ring_indices.end(), active_rings_.begin(), active_rings_.end());
}

}  // namespace rackpool::ring
