// The failure detector: which records have expired, and how far the grace period has come.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "fabric/port.h"
#include "membership/layout.h"
#include "membership/node_record.h"

namespace rackpool {

// When this node saw each epoch, as far back as `renew_deadline`.
class EpochHistory {
 public:
  explicit EpochHistory(Duration renew_deadline) : renew_deadline_(renew_deadline) {}

  // `now` must have been read after `epoch`, so that no epoch appears older than it is.
  void record(Epoch epoch, TimePoint now);
  // The latest epoch that was seen at least `renew_deadline` before the last `record`, or 0.
  [[nodiscard]] Epoch get_deadline_epoch() const { return deadline_epoch_; }
  // The latest epoch since which this node has watched the epoch tick for a third of
  // `renew_deadline`, or 0. A stall between two ticks counts as a twelfth at most.
  [[nodiscard]] Epoch get_watched_epoch() const { return watched_epoch_; }
  [[nodiscard]] TimePoint get_last_change_time() const { return latest_.time; }

 private:
  struct Observation {
    Epoch epoch;
    TimePoint time;
  };
  Duration renew_deadline_;
  Observation latest_{Epoch{kAllOnes}, {}};
  Epoch deadline_epoch_{};
  std::deque<Observation> recent_;
  // The same on a clock that advances only with ticks.
  TimePoint watched_time_;
  Epoch watched_epoch_{};
  std::deque<Observation> recently_watched_;
};

[[nodiscard]] inline std::uint64_t count_revoked_incarnations(const PortWord& port) {
  if (port.state == PortState::unused || port.state > PortState::revoked) return 0;
  return (to_integer(port.incarnation) >> kNodeIdBits) - (port.state == PortState::revoked ? 0 : 1);
}

[[nodiscard]] inline std::uint64_t count_revoked_incarnations(std::span<const PortWord> ports) {
  std::uint64_t count = 0;
  for (const PortWord& port : ports) count += count_revoked_incarnations(port);
  return count;
}

struct ExpiredLease {
  Incarnation incarnation;
  std::string reason;
};

struct LeaseScan {
  // The minimum over all unrevoked incarnations, or nullopt if one of them is unknown.
  std::optional<Epoch> safe_epoch;
  std::vector<ExpiredLease> expired;
  // The number of incarnations that were ever revoked in this pool.
  std::uint64_t revoked_count = 0;
};

class LeaseScanner {
 public:
  LeaseScanner(Port& port, const Layout& layout);

  // Reads every record in one round trip. `epoch` must have been read, and `history` recorded,
  // before the call. Returns nullopt if the port is detached.
  [[nodiscard]] std::optional<LeaseScan> scan(Epoch epoch, const EpochHistory& history);

 private:
  Port& port_;
  const Layout& layout_;
  // A record must also lag by this many ticks to expire. After a stall of the observer or of the
  // whole machine, healthy nodes get that long to catch up. Where slow round trips stretch the
  // ticks, a record that is older than the watched epoch has had as long.
  std::uint64_t minimum_lag_;
  std::vector<WordOperation> operations_;
};

}  // namespace rackpool
