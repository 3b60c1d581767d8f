#include "core/membership/lease_scan.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/membership/node_count.h"
#include "core/membership/replicated_counter.h"

namespace rackpool {
namespace {

// The port word, the lease's replica and the lease, in the reverse order of their stores, and the
// heartbeat.
constexpr std::size_t kLoadsPerPort = 4;
// Of a node that renews on each tick.
constexpr std::uint64_t kMaxHealthyLagEpochs = 2;

// The two lease words of a record.
struct LeaseRange {
  Epoch lower{};
  Epoch upper{};
  // Null if both are valid.
  const char* damage = nullptr;
};

LeaseRange decode_lease_words(NodeId id, std::uint64_t word, std::uint64_t replica_word,
                              Epoch final_epoch) {
  const std::optional<Epoch> lease = decode_lease(id, word);
  if (RACKPOOL_MUTANT(trust_future_record) && lease) return {*lease, *lease};
  const std::optional<Epoch> replica = replica_word == 0 ? lease : decode_lease(id, replica_word);
  if (!lease || !replica) return {.damage = "its record is malformed"};
  const auto [lower, upper] = std::minmax(*lease, *replica);
  if (upper > final_epoch) return {.damage = "its record names a future epoch"};
  return {lower, upper};
}

}  // namespace

std::string_view to_string(ExpiryCause cause) {
  constexpr std::array kDescriptions{"its port is detached", "its record is damaged",
                                     "it missed renew_deadline",
                                     "it missed renew_deadline in an open read section"};
  return kDescriptions.at(to_integer(cause));
}

// The agent records at most two epochs in each `tick_interval`.
EpochHistory::EpochHistory(Duration max_age, Duration max_step, Duration tick_interval,
                           Duration min_stall)
    : max_age_(max_age),
      max_step_(max_step),
      min_stall_(min_stall),
      tick_period_(tick_interval),
      recent_(std::min<std::uint64_t>(2 * (max_age / tick_interval + 2), kMaxLagEpochs)) {}

void EpochHistory::record(Epoch epoch, TimePoint now) {
  if (epoch == latest_.epoch) return;
  if (RACKPOOL_MUTANT(count_whole_stall)) max_step_ = min_stall_ = Duration::max();
  if (epoch > latest_.epoch) {
    const Duration gap = std::max(now - latest_.time, Duration{});
    const Duration step = std::min(gap, max_step_);
    const auto tick_count =
        static_cast<std::int64_t>(std::min(count_lag(latest_.epoch, epoch), kMaxLagEpochs));
    const Duration expected_gap = tick_count * std::exchange(tick_period_, gap / tick_count);
    watched_time_ += gap - expected_gap > min_stall_ ? std::min(step, expected_gap) : step;
  }
  latest_ = {epoch, now};
  // The bound matters only while this node's clock is stopped.
  if (!recent_.full()) recent_.push_back({epoch, watched_time_});
  while (!recent_.empty() && watched_time_ - recent_.front().time >= max_age_) {
    deadline_epoch_ = recent_.front().epoch;
    recent_.pop_front();
  }
}

bool has_attached_peer(Port& port) {
  constexpr std::uint32_t kBatchPortCount = 64;
  const auto port_count = static_cast<std::uint32_t>(port.get_geometry().port_count);
  for (std::uint32_t first_id = 0; first_id < port_count; first_id += kBatchPortCount) {
    std::array<WordOperation, kBatchPortCount> operations;
    const auto loads =
        std::span(operations).first(std::min(kBatchPortCount, port_count - first_id));
    for (std::uint32_t index = 0; index < loads.size(); ++index)
      loads[index] = {.offset = Geometry::get_port_offset(NodeId{first_id + index})};
    port.execute(loads);
    if (std::ranges::any_of(loads, [&](const WordOperation& load) {
          const PortWord word = PortWord::decode(load.result);
          return word.state == PortState::attached && word.incarnation != port.get_incarnation();
        })) {
      return true;
    }
  }
  return false;
}

// Most nodes never scan, and reserved memory costs nothing until it is used.
LeaseScanner::LeaseScanner(Port& port, const Layout& layout) : port_(port), layout_(layout) {
  operations_.reserve(kLoadsPerPort * layout.geometry.port_count + 1 + kReplicaCount);
}

bool LeaseScanner::load_records() {
  const Geometry& geometry = layout_.geometry;
  while (true) {
    if (node_count_ != layout_.get_node_count()) {
      node_count_ = layout_.get_node_count();
      operations_.clear();
      for (std::uint64_t index = 0; index < node_count_ + layout_.get_application_count();
           ++index) {
        const NodeId id = layout_.get_usable_port(index, node_count_);
        const PoolOffset record = geometry.get_record_offset(id);
        operations_.push_back({.offset = Geometry::get_port_offset(id)});
        operations_.push_back({.offset = record + offsetof(NodeRecord, lease_replica)});
        operations_.push_back({.offset = record + offsetof(NodeRecord, lease)});
        operations_.push_back({.offset = record + offsetof(NodeRecord, heartbeat)});
      }
      if (layout_.has_spare_node_ids())
        operations_.push_back({.offset = get_size_word_offset(geometry, SizeWord::node_count)});
      std::ranges::copy(ReplicatedCounter(layout_, layout_.epoch).make_loads(),
                        std::back_inserter(operations_));
    }
    port_.execute(operations_);
    if (!port_.confirm_round_trips()) return false;
    if (!layout_.has_spare_node_ids() ||
        layout_.decode_node_count(operations_.rbegin()[kReplicaCount].result) == node_count_) {
      return true;
    }
    raise_node_count(port_, layout_);
    if (port_.get_incarnation() == Incarnation::none && node_count_ == layout_.get_node_count())
      return true;
  }
}

std::optional<LeaseScan> LeaseScanner::scan(Epoch epoch, DeadlineEpochs deadlines) {
  if (RACKPOOL_MUTANT(skip_lease_expiry)) deadlines = {};
  if (!load_records()) return std::nullopt;
  // Another node may have ticked during the scan, so only this epoch bounds a valid record.
  const Epoch final_epoch{
      ReplicatedCounter::decode(std::span(operations_).last<kReplicaCount>()).get_median()};

  LeaseScan result{.safe_epoch = epoch, .safe_epoch_limit = epoch};
  std::uint64_t max_lag = kMaxHealthyLagEpochs;
  for (std::uint64_t index = 0; index < node_count_ + layout_.get_application_count(); ++index) {
    if (RACKPOOL_MUTANT(scan_only_initial_nodes) && index >= layout_.parameters.node_count) break;
    const NodeId id = layout_.get_usable_port(index, node_count_);
    const WordOperation* const loads = &operations_[kLoadsPerPort * index];
    const PortWord port = PortWord::decode(loads[0].result);
    result.revoked_count += count_revoked_incarnations(port);
    if (port.state == PortState::unused || port.state == PortState::revoked) continue;

    const LeaseRange lease = decode_lease_words(id, loads[2].result, loads[1].result, final_epoch);
    const Epoch heartbeat =
        std::max(lease.lower, decode_lease(id, loads[3].result).value_or(Epoch{}));
    if (count_lag(heartbeat, epoch) > max_lag) {
      max_lag = count_lag(heartbeat, epoch);
      result.most_delayed = port.incarnation;
    }
    const bool is_silent = heartbeat < deadlines.heartbeat;
    const std::size_t expired_count = result.expired.size();
    if (port.state != PortState::attached) {
      result.expired.push_back(
          {port.incarnation, ExpiryCause::detached_port, "its port is detached"});
    } else if (lease.damage != nullptr) {
      result.expired.push_back({port.incarnation, ExpiryCause::damaged_record, lease.damage});
      RACKPOOL_EVENT(damaged_record_found);
    } else if (is_silent || lease.lower < deadlines.lease) {
      result.expired.push_back(
          {port.incarnation, is_silent ? ExpiryCause::missed_renewal : ExpiryCause::open_section,
           concatenate("it missed renew_deadline and lags by ", count_lag(lease.lower, epoch),
                       is_silent ? " epochs" : " epochs in an open read section")});
      RACKPOOL_EVENT(expired_record_found);
    }
    if (RACKPOOL_MUTANT(end_grace_period_on_expiry) && result.expired.size() != expired_count)
      continue;
    // An expired record holds back the grace period until its revocation is complete.
    result.safe_epoch = std::min(result.safe_epoch, lease.lower);
    // A lease without a replica was read before the attach, and may be older than the safe epoch.
    if (lease.damage == nullptr && loads[1].result != 0) {
      result.safe_epoch_limit = std::min(result.safe_epoch_limit, lease.upper);
    }
  }
  return result;
}

}  // namespace rackpool
