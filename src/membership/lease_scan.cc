#include "membership/lease_scan.h"

#include <algorithm>

#include "base/errors.h"

namespace rackpool {

void EpochHistory::record(Epoch epoch, TimePoint now) {
  if (epoch == latest_.epoch) return;
  const Duration step = std::max(now - latest_.time, Duration{});
  watched_time_ += RACKPOOL_MUTANT(count_whole_stall) ? step : std::min(step, max_step_);
  latest_ = {epoch, now};
  // The bound matters only while this node's clock is stopped.
  if (recent_.size() < kMaxLagEpochs) recent_.push_back({epoch, watched_time_});
  while (!recent_.empty() && watched_time_ - recent_.front().time >= max_age_) {
    deadline_epoch_ = recent_.front().epoch;
    recent_.pop_front();
  }
}

std::optional<LeaseScan> LeaseScanner::scan(Epoch epoch, const EpochHistory& history) {
  const Geometry& geometry = layout_.geometry;
  if (operations_.empty()) {
    // Each port word precedes its record: attach initialises the record before the port word.
    for (std::uint32_t id = 0; id < geometry.port_count; ++id) {
      operations_.push_back({.offset = Geometry::get_port_offset(NodeId{id})});
      operations_.push_back({.offset = geometry.get_record_offset(NodeId{id})});
    }
    operations_.push_back({.offset = layout_.epoch});
  }
  port_.execute(operations_);
  // Another node may have ticked during the scan, so only this epoch bounds a valid record.
  const Epoch final_epoch{operations_.back().result};
  if (to_integer(final_epoch) == kAllOnes) return std::nullopt;

  LeaseScan result;
  Epoch minimum = epoch;
  bool is_minimum_known = true;
  for (std::uint32_t id = 0; id < geometry.port_count; ++id) {
    const PortWord port = PortWord::decode(operations_[2 * id].result);
    result.revoked_count += count_revoked_incarnations(port);
    if (port.state == PortState::unused || port.state == PortState::revoked) continue;

    const std::optional<Epoch> lease = decode_lease(NodeId{id}, operations_[2 * id + 1].result);
    const bool is_valid = lease && (*lease <= final_epoch || RACKPOOL_MUTANT(trust_future_record));
    std::string reason;
    if (port.state != PortState::attached) {
      reason = "its port is detached";
    } else if (!is_valid) {
      reason = lease ? "its record names a future epoch" : "its record is malformed";
      RACKPOOL_EVENT(damaged_record_found);
    } else if (*lease < history.get_deadline_epoch() && !RACKPOOL_MUTANT(skip_lease_expiry)) {
      reason = "it missed renew_deadline and lags by " + std::to_string(count_lag(*lease, epoch)) +
               " epochs";
      RACKPOOL_EVENT(expired_record_found);
    }
    const bool is_expired = !reason.empty();
    if (is_expired) result.expired.push_back({port.incarnation, std::move(reason)});
    // An expired record holds back the grace period until its revocation is complete.
    if (is_expired && RACKPOOL_MUTANT(end_grace_period_on_expiry)) continue;
    is_minimum_known = is_minimum_known && is_valid;
    if (is_valid) minimum = std::min(minimum, *lease);
  }
  if (is_minimum_known) result.safe_epoch = minimum;
  return result;
}

}  // namespace rackpool
