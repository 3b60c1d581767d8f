#include "services/device/failure_detector.h"

#include <algorithm>

#include "core/base/errors.h"
#include "services/device/lineage_check.h"

namespace rackpool::device {
namespace {

// Reports are up to two heartbeats old.
constexpr Duration kReportedFailureTimeout = kFailureTimeout - 2 * kHeartbeatInterval;
constexpr Duration kMaxSilence = std::chrono::hours(24);

bool reports_silence(const RackView& view, std::size_t observer, std::size_t device,
                     Duration timeout) {
  const std::optional<DeviceReport>& report = view.reports[observer];
  return report && std::chrono::milliseconds(report->silence_ms.at(device)) >= timeout;
}

bool reaches_other_process(const DeviceReport& observer, const DeviceReport& report) {
  const std::size_t device = to_integer(report.device);
  return observer.device != report.device && !observer.names_process(report) &&
         observer.peer_process_ids[device] != 0 &&
         std::chrono::milliseconds(observer.silence_ms.at(device)) < kFailureTimeout;
}

// Whether nodes that have the map of `report` send requests to `device`.
bool is_polled_device(const DeviceReport& report, DeviceId device) {
  return to_integer(device) < report.device_states.size() &&
         report.device_states[to_integer(device)] != DeviceState::drained;
}

std::size_t count_confirming_peers(const RackView& view) {
  return std::ranges::count_if(view.reports, [&](const std::optional<DeviceReport>& report) {
    return report && report->device != view.own_device &&
           report->names_process(view.get_own_report());
  });
}

bool is_silent_towards_all(const RackView& view, std::size_t device) {
  if (!reports_silence(view, to_integer(view.own_device), device, kFailureTimeout)) return false;
  for (std::size_t observer = 0; observer < view.reports.size(); ++observer) {
    if (view.reports[observer] && !reports_silence(view, observer, device, kReportedFailureTimeout))
      return false;
  }
  return true;
}

// Excludes one end of a failed link: a device without replicas, or else the one with the most
// failed links, or else the one with fewer replicas. False if no link has failed.
bool exclude_worst_device(const RackView& view, const std::vector<std::size_t>& member_counts,
                          std::vector<bool>& is_live) {
  std::tuple<bool, std::size_t, std::ptrdiff_t, std::size_t> worst{};
  for (std::size_t device = 0; device < is_live.size(); ++device) {
    std::size_t failed_link_count = 0;
    for (std::size_t peer = 0; is_live[device] && peer < is_live.size(); ++peer) {
      failed_link_count +=
          is_live[peer] && (reports_silence(view, device, peer, kLinkFailureTimeout) ||
                            reports_silence(view, peer, device, kLinkFailureTimeout));
    }
    if (failed_link_count == 0) continue;
    worst = std::max(worst, {member_counts[device] == 0, failed_link_count,
                             -static_cast<std::ptrdiff_t>(member_counts[device]), device});
  }
  if (std::get<1>(worst) == 0) return false;
  is_live[std::get<3>(worst)] = false;
  return true;
}

// Whether each shard with a member on `device` has a complete copy whose device can save the map
// that removes this member.
bool has_healthy_copies(const RackView& view, const ShardMap& map, const std::vector<bool>& is_live,
                        DeviceId device) {
  return std::ranges::all_of(map.chains, [&](const ReplicaChain& chain) {
    return chain.is_lost || !chain.has_member_on(device) ||
           std::ranges::any_of(chain.list_members(), [&](const ChainMember& member) {
             if (!member.exists() || !chain.is_complete_member(member.replica)) return false;
             const std::optional<DeviceReport>& report = view.get_report(member.device);
             return is_live[to_integer(member.device)] &&
                    view.has_disk_state(member.device, DiskState::healthy) &&
                    get_checked(report).find_replica(member.replica) != nullptr;
           });
  });
}

const std::vector<DeviceState>& select_device_states(const RackView& view) {
  const DeviceReport* source = &view.get_own_report();
  if (source->has_adopted_map) return source->device_states;
  for (const std::optional<DeviceReport>& report : view.reports) {
    if (report && report->map_version > source->map_version) source = &*report;
  }
  return source->device_states;
}

}  // namespace

std::vector<std::size_t> count_members(const ShardMap& map) {
  std::vector<std::size_t> member_counts(map.device_count);
  for (const ReplicaChain& chain : map.chains) {
    for (const ChainMember& member : chain.list_members()) {
      if (member.exists() && !chain.is_lost) ++member_counts.at(to_integer(member.device));
    }
  }
  return member_counts;
}

bool RackView::is_drained(DeviceId device) const {
  const std::vector<DeviceState>& states = select_device_states(*this);
  return to_integer(device) < states.size() && states[to_integer(device)] == DeviceState::drained;
}

RackView RackView::omit_drained_peers() const {
  RackView view = *this;
  for (std::uint32_t id = 0; id < get_device_count(); ++id) {
    if (DeviceId{id} != own_device && is_drained(DeviceId{id})) view.reports[id].reset();
  }
  // If only the omitted peers have a map, they must still count as drained in the result.
  if (select_device_states(view).empty())
    get_checked(view.reports[to_integer(own_device)]).device_states = select_device_states(*this);
  return view;
}

DeviceId RackView::find_first_device() const {
  std::uint32_t id = 0;
  while (is_drained(DeviceId{id})) ++id;
  return DeviceId{id};
}

bool RackView::has_all_reports() const {
  for (std::uint32_t id = 0; id < reports.size(); ++id) {
    if (!reports[id] && !is_drained(DeviceId{id})) return false;
  }
  return true;
}

bool RackView::is_identity_confirmed() const {
  const std::size_t peer_count = count_confirming_peers(*this);
  const std::size_t report_count =
      std::ranges::count(reports, true, &std::optional<DeviceReport>::has_value);
  return (peer_count != 0 && 2 * (peer_count + 1) > report_count) ||
         RACKPOOL_MUTANT(act_without_confirmed_identity);
}

bool RackView::is_duplicate() const {
  return duplicate_observers.size() > count_confirming_peers(*this) && !is_identity_confirmed();
}

bool RackView::is_identity_disputed(DeviceId device) const {
  return std::ranges::any_of(reports, [&](const std::optional<DeviceReport>& observer) {
    return observer && reaches_other_process(*observer, get_checked(get_report(device)));
  });
}

std::optional<std::vector<bool>> select_live_devices(const RackView& view, const ShardMap& map) {
  std::vector<bool> is_live(view.reports.size());
  for (std::size_t device = 0; device < is_live.size(); ++device) {
    const std::optional<DeviceReport>& report = view.reports[device];
    is_live[device] = !is_silent_towards_all(view, device) && !(report && report->is_isolated) &&
                      map.devices.at(device).state != DeviceState::drained;
  }
  const std::vector<std::size_t> member_counts = count_members(map);
  while (exclude_worst_device(view, member_counts, is_live)) {
  }
  std::size_t voter_count = 0;
  for (std::size_t device = 0; device < is_live.size(); ++device)
    voter_count += is_live[device] || member_counts[device] != 0;
  const std::size_t live_count = std::ranges::count(is_live, true);
  // Without another healthy disk, a device without replicas must still take second copies.
  const bool has_healthy_disk =
      std::ranges::any_of(view.reports, [](const std::optional<DeviceReport>& report) {
        return report && report->disk_state == DiskState::healthy;
      });
  for (std::uint32_t id = 0; has_healthy_disk && id < is_live.size(); ++id) {
    if (view.has_disk_state(DeviceId{id}, DiskState::failed) &&
        has_healthy_copies(view, map, is_live, DeviceId{id})) {
      is_live[id] = false;
    }
  }
  if (!is_live[to_integer(view.own_device)] || 2 * live_count <= voter_count) return std::nullopt;
  return is_live;
}

FailureDetector::FailureDetector(DeviceId own_device, std::uint32_t device_count, Clock& clock)
    : own_device_(own_device),
      listed_device_count_(device_count),
      clock_(clock),
      last_count_time_(clock.get_time()),
      peers_(kMaxDeviceCount) {}

void FailureDetector::count_elapsed_time(const shard::NodeTraffic& traffic) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = clock_.get_time();
  const Duration step = std::min<Duration>(now - last_count_time_, kHeartbeatInterval * 3 / 2);
  last_count_time_ = now;
  for (Peer& peer : peers_) {
    peer.silence = std::min(peer.silence + step, kMaxSilence);
    peer.conflict_age += step;
    if (peer.conflict_age >= kFailureTimeout) peer.conflicting_report.reset();
  }
  peers_[to_integer(own_device_)].silence = {};
  poll_count_ += traffic.poll_count;
  if (traffic.has_request) isolation_ = {};
  attached_poll_count_ += traffic.attached_poll_count;
  if (traffic.has_attached_request) attached_isolation_ = {};
  update_isolation(isolation_, step);
  update_isolation(attached_isolation_, step);
  // The exclusion ends the polls, and the periods of the two are not aligned.
  attached_isolation_.is_isolated |= isolation_.is_isolated && attached_isolation_.period_count > 1;
}

// One link's rotation must have passed this device twice.
void FailureDetector::update_isolation(Isolation& state, Duration step) const {
  state.period_time += step;
  if (state.period_time < kIsolationPeriod) return;
  state.period_time = {};
  const std::uint64_t poll_count = std::exchange(state.period_poll_count, 0);
  state.poll_count = poll_count == 0 ? 0 : state.poll_count + poll_count;
  state.period_count = poll_count == 0 ? 0 : state.period_count + 1;
  state.is_isolated |=
      state.period_count >= kIsolationPeriodCount && state.poll_count >= 2 * known_device_count_;
}

std::uint64_t FailureDetector::begin_heartbeat() {
  const std::lock_guard lock(mutex_);
  return ++heartbeat_count_;
}

// A device without an adopted map can be compatible with both sides of a fork. It follows the side
// that has adopted a map, or else the first one that responds.
Status FailureDetector::check_report(const DeviceReport& report,
                                     const DeviceReport& own_report) const {
  RACKPOOL_TRY(check_compatible(own_report, report));
  for (const Peer& peer : peers_) {
    if (!own_report.has_adopted_map && peer.report && peer.silence < kFailureTimeout &&
        peer.report->device != report.device &&
        (peer.report->has_adopted_map || !report.has_adopted_map)) {
      RACKPOOL_TRY(check_compatible(*peer.report, report));
    }
  }
  return {};
}

Status FailureDetector::record_response(std::uint64_t heartbeat_number, DeviceReport report,
                                        const DeviceReport& own_report) {
  const std::lock_guard lock(mutex_);
  Peer& peer = peers_.at(to_integer(report.device));
  if (Status status = check_report(report, own_report); !status) {
    peer.conflicting_report = std::move(report);
    peer.conflict_age = {};
    return status;
  }
  known_device_count_ = std::max(known_device_count_, report.device_states.size());
  // An isolated device gets no replica once it is added, so no node would learn of it and probe it.
  if (own_report.has_adopted_map && !is_polled_device(own_report, own_device_)) {
    isolation_ = attached_isolation_ = {};
  } else if (peer.report && is_polled_device(report, own_device_)) {
    if (report.poll_count > peer.report->poll_count)
      isolation_.period_poll_count += report.poll_count - peer.report->poll_count;
    if (report.attached_poll_count > peer.report->attached_poll_count)
      attached_isolation_.period_poll_count +=
          report.attached_poll_count - peer.report->attached_poll_count;
  }
  const bool is_first_report = !peer.report || peer.report->process_id != report.process_id;
  const std::uint64_t confirmation_heartbeat = is_first_report || report.names_process(own_report)
                                                   ? report.heartbeat_count
                                                   : peer.confirmation_heartbeat;
  peer = {{}, std::move(report), heartbeat_number, confirmation_heartbeat};
  return {};
}

void FailureDetector::add_to_report(DeviceReport& report) const {
  const std::lock_guard lock(mutex_);
  report.heartbeat_count = heartbeat_count_;
  report.poll_count = poll_count_;
  report.attached_poll_count = attached_poll_count_;
  report.unreached_period_count =
      std::max(isolation_.period_count, attached_isolation_.period_count);
  report.is_isolated = isolation_.is_isolated || attached_isolation_.is_isolated;
  for (const Peer& peer : peers_) {
    report.silence_ms.push_back(peer.silence / std::chrono::milliseconds(1));
    report.answered_heartbeats.push_back(peer.answered_heartbeat);
    report.peer_process_ids.push_back(peer.report ? peer.report->process_id : 0);
  }
}

RackView FailureDetector::get_view(DeviceReport own_report) const {
  RackView view{own_device_};
  const std::lock_guard lock(mutex_);
  own_report.silence_ms.clear();
  own_report.peer_process_ids.clear();
  std::size_t device_count = own_report.device_states.size() > to_integer(own_device_)
                                 ? own_report.device_states.size()
                                 : listed_device_count_;
  for (const Peer& peer : peers_) {
    const std::optional<DeviceReport>& report =
        view.reports.emplace_back(peer.silence < kFailureTimeout ? peer.report : std::nullopt);
    own_report.silence_ms.push_back(peer.silence / std::chrono::milliseconds(1));
    own_report.peer_process_ids.push_back(peer.report ? peer.report->process_id : 0);
    if (peer.conflicting_report) view.conflicting_reports.push_back(*peer.conflicting_report);
    if (!report) continue;
    if (!own_report.has_adopted_map)
      device_count = std::max(device_count, report->device_states.size());
    if (reaches_other_process(*report, own_report) &&
        report->answered_heartbeats.at(to_integer(own_device_)) > peer.confirmation_heartbeat) {
      view.duplicate_observers.push_back(report->device);
    }
  }
  view.reports.resize(device_count);
  view.reports[to_integer(own_device_)] = std::move(own_report);
  return view;
}

}  // namespace rackpool::device
