// The failure detector: which records have expired, and how far the grace period has come.
#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>
#include <string>
#include <vector>

#include "core/fabric/port.h"
#include "core/layout/layout.h"
#include "core/layout/node_record.h"

namespace rackpool {

// When this node saw each epoch, as far back as `max_age`. Its clock advances only with ticks, and
// by at most `max_step` between two, so it never overestimates an age.
//
// A tick that is over `min_stall` later than the previous rate predicts shows that no node was
// running. An age omits every such delay.
class EpochHistory {
 public:
  EpochHistory(Duration max_age, Duration max_step, Duration tick_interval,
               Duration min_stall = Duration::max());

  // `max_age` may rise to twice that of the constructor.
  void set_limits(Duration max_age, Duration min_stall) {
    max_age_ = max_age;
    min_stall_ = min_stall;
  }
  // `now` must have been read after `epoch`, so that no epoch appears older than it is.
  void record(Epoch epoch, TimePoint now);
  // The latest epoch that was seen at least `max_age` ago, or 0.
  [[nodiscard]] Epoch get_deadline_epoch() const { return deadline_epoch_; }
  [[nodiscard]] TimePoint get_last_change_time() const { return latest_.time; }

 private:
  struct Observation {
    Epoch epoch;
    TimePoint time;
  };

  Duration max_age_;
  Duration max_step_;
  Duration min_stall_;
  // The time for each epoch between the last two observations.
  Duration tick_period_;
  Observation latest_{Epoch{kAllOnes}, {}};
  // On the clock that advances with ticks.
  TimePoint watched_time_;
  boost::circular_buffer<Observation> recent_;
  Epoch deadline_epoch_{};
};

[[nodiscard]] inline std::uint64_t count_revoked_incarnations(const PortWord& port) {
  if (port.state == PortState::unused || port.state > PortState::revoked) return 0;
  return (to_integer(port.incarnation) >> kNodeIdBits) - (port.state == PortState::revoked ? 0 : 1);
}

enum class ExpiryCause : std::uint8_t {
  detached_port,
  damaged_record,
  missed_renewal,
  open_section
};

[[nodiscard]] std::string_view to_string(ExpiryCause cause);

struct ExpiredLease {
  Incarnation incarnation;
  ExpiryCause cause;
  // The cause with its details.
  std::string reason;
};

struct LeaseScan {
  // The minimum over all unrevoked incarnations, or 0 if the record of one is damaged.
  Epoch safe_epoch{};
  // No earlier scan can have found a higher safe epoch.
  Epoch safe_epoch_limit{};
  std::vector<ExpiredLease> expired;
  // The incarnation with the oldest heartbeat, if that is older than a healthy node's can be.
  Incarnation most_delayed = Incarnation::none;
  // The number of incarnations that were ever revoked in this pool.
  std::uint64_t revoked_count = 0;
};

// Heartbeats and leases before these epochs have expired.
struct DeadlineEpochs {
  Epoch heartbeat{};
  Epoch lease{};
};

// Whether the port of another node is attached. It does not allocate.
[[nodiscard]] bool has_attached_peer(Port& port);

class LeaseScanner {
 public:
  LeaseScanner(Port& port, const Layout& layout);

  // Reads every record in one round trip. Both arguments must have been determined before the call.
  // Returns nullopt if the port is detached.
  [[nodiscard]] std::optional<LeaseScan> scan(Epoch epoch, DeadlineEpochs deadlines);

 private:
  // Executes `operations_`, for all usable ports. Returns false if the port is detached.
  [[nodiscard]] bool load_records();

  Port& port_;
  const Layout& layout_;
  // The count that `operations_` is for.
  std::uint64_t node_count_ = 0;
  std::vector<WordOperation> operations_;
};

}  // namespace rackpool
