#include "services/device/etcd_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

#include "core/base/errors.h"
#include "services/device/lineage_check.h"
#include "services/device/store_key.h"

namespace rackpool::device {
namespace {

// A device that restarts within this time replaces its own member.
constexpr Duration kMemberFailureTimeout = std::chrono::seconds(1);
constexpr Duration kJoinInterval = std::chrono::milliseconds(250);
constexpr Duration kMemberCheckInterval = std::chrono::seconds(1);
// For a member that has ceased to answer, while two others do.
constexpr Duration kStaleMemberTimeout = std::chrono::seconds(2);
// For a cluster that has enough running members, but has not answered any device.
constexpr Duration kQuorumTimeout = std::chrono::seconds(10);

template <typename Predicate>
std::size_t count_reports(const RackView& view, Predicate predicate) {
  return std::ranges::count_if(view.reports, [&](const std::optional<DeviceReport>& report) {
    return report && std::invoke(predicate, *report);
  });
}

// Spares whose members fail take turns.
bool is_first_spare(const RackView& view) {
  const auto get_rank = [](const DeviceReport& report) {
    return std::tuple(report.etcd_failure_count, report.disk_state == DiskState::failed,
                      report.device);
  };
  return count_reports(view, [&](const DeviceReport& report) {
           return get_rank(report) < get_rank(view.get_own_report()) && !report.has_etcd_member &&
                  !view.is_drained(report.device);
         }) == 0;
}

// The first that has a report and is not drained.
DeviceId find_first_responding_device(const RackView& view) {
  std::uint32_t id = 0;
  while (id < view.get_device_count() && (!view.reports[id] || view.is_drained(DeviceId{id}))) ++id;
  return DeviceId{id};
}

std::size_t count_voters(const std::vector<EtcdMember>& members) {
  return std::ranges::count(members, false, &EtcdMember::is_learner);
}

template <typename Predicate>
const EtcdMember* find_voter(const std::vector<EtcdMember>& members, Predicate predicate) {
  const auto voter = std::ranges::find_if(
      members, [&](const EtcdMember& member) { return !member.is_learner && predicate(member); });
  return voter == members.end() ? nullptr : &*voter;
}

std::vector<std::string> make_arguments(const EtcdSupervisorOptions& options,
                                        const std::vector<std::string>& peer_urls,
                                        const std::string& own_peer_url) {
  std::string cluster;
  std::string own_name;
  for (std::size_t index = 0; index < peer_urls.size(); ++index) {
    const std::string name = concatenate("member-", index);
    cluster += concatenate(index == 0 ? "" : ",", name, "=", peer_urls[index]);
    if (peer_urls[index] == own_peer_url) own_name = name;
  }
  std::vector<std::string> arguments{
      options.program, "--name=" + own_name, "--initial-cluster=" + cluster,
      "--listen-client-urls=" + options.listen_address.get_etcd_client_url(),
      "--listen-peer-urls=" + options.listen_address.get_etcd_peer_url(),
      "--advertise-client-urls=" +
          options.addresses.at(to_integer(options.own_device)).get_etcd_client_url(),
      "--initial-advertise-peer-urls=" + own_peer_url, "--pre-vote", "--heartbeat-interval=30",
      "--election-timeout=300",
      // No later process reads the data directory.
      "--unsafe-no-fsync",
      // The check refuses each change for 5 s after a member has connected.
      "--strict-reconfig-check=false",
      // A machine's source address need not be the one that it listens on.
      "--experimental-peer-skip-client-san-verification", "--auto-compaction-mode=revision",
      "--auto-compaction-retention=100", "--snapshot-count=10000", "--max-wals=1", "--logger=zap",
      "--log-level=error"};
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(arguments.end(),
                     {prefix + "client-cert-auth",
                      prefix + "trusted-ca-file=" + options.credentials.authority_file.native(),
                      prefix + "cert-file=" + options.credentials.identity_file.native(),
                      prefix + "key-file=" + options.credentials.identity_file.native()});
  }
  return arguments;
}

}  // namespace

std::string DeviceAddress::get_etcd_client_url() const {
  return concatenate("https://", host, ":", port + 1);
}

std::string DeviceAddress::get_etcd_peer_url() const {
  return concatenate("https://", host, ":", port + 2);
}

std::vector<std::string> list_etcd_endpoints(const RackView& view,
                                             const std::vector<DeviceAddress>& addresses) {
  std::vector<std::string> endpoints;
  const bool has_current_member = count_reports(view, &DeviceReport::is_etcd_member_current) != 0;
  for (std::size_t step = 0; step < view.get_device_count(); ++step) {
    const std::size_t device = (to_integer(view.own_device) + step) % view.get_device_count();
    if (const auto& report = view.reports[device];
        report && (has_current_member ? report->is_etcd_member_current : report->has_etcd_member) &&
        report->generation.number == view.get_own_report().generation.number) {
      endpoints.push_back(addresses[device].get_etcd_client_url());
    }
  }
  return endpoints;
}

EtcdSupervisor::EtcdSupervisor(EtcdSupervisorOptions options, Clock& clock)
    : options_(std::move(options)),
      clock_(clock),
      client_(options_.credentials),
      own_client_(options_.credentials),
      own_peer_url_(options_.addresses.at(to_integer(options_.own_device)).get_etcd_peer_url()),
      progress_time_(clock.get_time()) {
  own_client_.set_endpoints(
      {options_.addresses.at(to_integer(options_.own_device)).get_etcd_client_url()});
}

void EtcdSupervisor::add_to_report(DeviceReport& report) const {
  const std::lock_guard lock(mutex_);
  report.generation = generation_;
  report.has_etcd_member = member_ && !learner_id_;
  report.is_etcd_member_current = member_ && is_member_current_;
  if (member_) report.etcd_voter_ids = voter_ids_;
  report.is_etcd_disk_full = member_ && is_disk_full_;
  report.etcd_failure_count = failure_count_.load();
}

void EtcdSupervisor::set_paused(bool is_paused) {
  const std::lock_guard lock(mutex_);
  is_paused_ = is_paused;
  if (member_) member_.send_signal(is_paused ? SIGSTOP : SIGCONT);
}

void EtcdSupervisor::stop_member() {
  EtcdProcess member;
  const std::lock_guard lock(mutex_);
  std::swap(member, member_);
}

Status EtcdSupervisor::start_member(const std::vector<std::string>& peer_urls,
                                    std::optional<std::string> learner_id) {
  std::vector<std::string> arguments = make_arguments(options_, peer_urls, own_peer_url_);
  arguments.push_back(concatenate("--initial-cluster-token=", generation_.number));
  arguments.push_back(concatenate("--initial-cluster-state=", learner_id ? "existing" : "new"));
  Result<EtcdProcess> member =
      EtcdProcess::start(std::move(arguments), options_.directory / "data");
  if (!member) {
    ++failure_count_;
    return tl::unexpected(member.error());
  }
  spdlog::info("started an etcd member of generation {:x}", generation_.number);
  const std::lock_guard lock(mutex_);
  member_ = std::move(*member);
  learner_id_ = std::move(learner_id);
  is_member_current_ = has_member_answered_ = false;
  voter_ids_.clear();
  predecessor_.reset();
  member_time_ = clock_.get_time();
  if (is_paused_) member_.send_signal(SIGSTOP);
  return {};
}

// A process adopts each generation once, so a founder's member id runs once.
void EtcdSupervisor::adopt_generation(const RackView& view, const EtcdGeneration& generation) {
  stop_member();
  {
    const std::lock_guard lock(mutex_);
    generation_ = generation;
  }
  progress_time_ = clock_.get_time();
  if (std::ranges::count(generation.founder_ids, view.get_own_report().process_id) == 0) return;
  std::vector<std::string> peer_urls;
  peer_urls.reserve(generation.founder_ids.size());
  for (std::size_t device = 0; device < generation.founder_ids.size(); ++device) {
    if (generation.founder_ids[device] != 0)
      peer_urls.push_back(options_.addresses.at(device).get_etcd_peer_url());
  }
  if (const Status status = start_member(peer_urls, std::nullopt); !status)
    spdlog::error("cannot start etcd: {}", status.error().message);
}

void EtcdSupervisor::declare_generation_if_needed(const RackView& view, const ShardMap* map) {
  const TimePoint now = clock_.get_time();
  if (count_reports(view, [](const DeviceReport& report) { return report.store_digest != 0; })) {
    progress_time_ = now;
    declaration_count_ = 0;
    return;
  }
  if (!has_reports_for_seed(view, map)) {
    progress_time_ = now;
    return;
  }
  const bool lacks_quorum =
      declaration_count_ == 0 && count_reports(view, &DeviceReport::has_etcd_member) < 2;
  if (!lacks_quorum &&
      now - progress_time_ < kQuorumTimeout * std::clamp(declaration_count_, 1U, 6U)) {
    return;
  }
  ++declaration_count_;
  EtcdGeneration generation{create_store_number(view)};
  for (std::uint32_t id = 0, count = 0; id < view.get_device_count() && count < kEtcdMemberCount;
       ++id) {
    const bool is_founder = view.reports[id] && !view.is_drained(DeviceId{id});
    generation.founder_ids.push_back(is_founder ? get_checked(view.reports[id]).process_id : 0);
    count += is_founder;
  }
  adopt_generation(view, generation);
}

std::uint32_t EtcdSupervisor::find_device_id(const EtcdMember& member) const {
  return std::ranges::find(options_.addresses, member.peer_url, &DeviceAddress::get_etcd_peer_url) -
         options_.addresses.begin();
}

// After a cut, this device's own silence counters alone would remove a healthy member.
bool EtcdSupervisor::is_member_silent(const RackView& view, const EtcdMember& member,
                                      Duration timeout) const {
  const std::uint32_t device = find_device_id(member);
  const auto reports_silence = [&](const DeviceReport& report) {
    return device < report.silence_ms.size() &&
           std::chrono::milliseconds(report.silence_ms[device]) >= timeout;
  };
  return reports_silence(view.get_own_report()) && count_reports(view, reports_silence) >= 2;
}

bool EtcdSupervisor::has_member_failed(const RackView& view, const EtcdMember& member) const {
  return is_member_silent(view, member, kMemberFailureTimeout);
}

bool EtcdSupervisor::is_member_drained(const RackView& view, const EtcdMember& member) const {
  return view.is_drained(DeviceId{find_device_id(member)});
}

const EtcdMember* EtcdSupervisor::find_failed_voter(const RackView& view,
                                                    const std::vector<EtcdMember>& members) const {
  return find_voter(members,
                    [&](const EtcdMember& voter) { return has_member_failed(view, voter); });
}

const EtcdMember* EtcdSupervisor::find_drained_voter(const RackView& view,
                                                     const std::vector<EtcdMember>& members) const {
  return find_voter(members,
                    [&](const EtcdMember& voter) { return is_member_drained(view, voter); });
}

Status EtcdSupervisor::join_cluster(const RackView& view) {
  client_.set_endpoints(list_etcd_endpoints(view, options_.addresses));
  RACKPOOL_ASSIGN(members, client_.list_members());
  bool had_voter = false;
  if (const auto own_member = std::ranges::find(members, own_peer_url_, &EtcdMember::peer_url);
      own_member != members.end()) {
    RACKPOOL_TRY(client_.remove_member(own_member->id));
    had_voter = !own_member->is_learner;
    members.erase(own_member);
  }
  if (!had_voter && !is_first_spare(view)) return {};
  if (const auto learner = std::ranges::find_if(members, &EtcdMember::is_learner);
      learner != members.end()) {
    if (!has_member_failed(view, *learner) && !is_member_drained(view, *learner)) return {};
    return client_.remove_member(learner->id);
  }
  const auto has_vacancy = [&](const std::vector<EtcdMember>& list) {
    return count_voters(list) < kEtcdMemberCount + (find_drained_voter(view, list) != nullptr);
  };
  if (const EtcdMember* const failed_voter = find_failed_voter(view, members);
      failed_voter != nullptr && count_voters(members) >= kEtcdMemberCount) {
    RACKPOOL_TRY(client_.remove_member(failed_voter->id));
    members.erase(members.begin() + (failed_voter - members.data()));
  }
  // A starting etcd process waits 10 s for a paused member. So a silent voter must first respond,
  // or fail and be removed.
  const auto may_fail = [&](const EtcdMember& voter) {
    return is_member_silent(view, voter, kFailureTimeout / 2) && !has_member_failed(view, voter);
  };
  if (!has_vacancy(members) || find_voter(members, may_fail) != nullptr) return {};
  // `members` may be outdated by now. In `new_members`, the number of voters can only fall until
  // this learner is promoted or removed. The next call removes a learner that is not started.
  RACKPOOL_ASSIGN(new_members, client_.add_learner(own_peer_url_));
  const auto learner = std::ranges::find(new_members, own_peer_url_, &EtcdMember::peer_url);
  if (learner == new_members.end() || !has_vacancy(new_members)) return {};
  std::vector<std::string> peer_urls;
  peer_urls.reserve(new_members.size());
  for (const EtcdMember& member : new_members) peer_urls.push_back(member.peer_url);
  RACKPOOL_TRY(start_member(peer_urls, learner->id));
  if (count_voters(new_members) == kEtcdMemberCount)
    predecessor_ = *find_drained_voter(view, new_members);
  return {};
}

// The request goes to this device's own member, so it has no effect once that has been removed.
// The predecessor is removed even if its device serves again, since no other rule removes one of
// four healthy voters.
void EtcdSupervisor::remove_fourth_voter(const RackView& view,
                                         const std::vector<EtcdMember>& members) {
  const EtcdMember* voter = find_failed_voter(view, members);
  if (voter == nullptr && predecessor_) {
    const DeviceId predecessor_device{find_device_id(*predecessor_)};
    if (count_reports(view, [&](const DeviceReport& report) {
          return report.device != predecessor_device && report.is_etcd_member_current;
        }) >= kEtcdMemberCount) {
      voter = &*predecessor_;
    }
  }
  if (voter == nullptr) return;
  if (const Status status = own_client_.remove_member(voter->id); !status)
    spdlog::warn("cannot remove the etcd member {}: {}", voter->peer_url, status.error().message);
}

// A member that was removed while it was starting or paused may never learn of that.
void EtcdSupervisor::check_member(const RackView& view) {
  // A leader that has not yet applied the addition would promote a learner that has not started.
  if (learner_id_ && own_client_.check_endpoint()) {
    client_.set_endpoints(list_etcd_endpoints(view, options_.addresses));
    // A learner refuses linearizable reads, so the read below shows whether this has taken effect.
    std::ignore = client_.promote_learner(*learner_id_);
  }
  // After a linearizable read, the member's list has every earlier change.
  const Result<std::vector<EtcdMember>> members =
      own_client_.load_value("/rackpool").and_then([&](const std::string&) {
        return own_client_.list_members();
      });
  const bool is_current = members.has_value();
  const TimePoint now = clock_.get_time();
  next_check_time_ = now + (is_current ? kMemberCheckInterval : kHeartbeatInterval);
  if (is_current || count_reports(view, [&](const DeviceReport& report) {
                      return report.device != view.own_device && report.is_etcd_member_current;
                    }) < 2) {
    member_time_ = now;
  }
  has_member_answered_ |= is_current;
  if (is_current) failure_count_.store(0);
  const bool is_disk_full = member_.is_disk_full();
  if (now - member_time_ >= (has_member_answered_ ? kStaleMemberTimeout : kQuorumTimeout)) {
    ++failure_count_;
    stop_member();
  }
  {
    const std::lock_guard lock(mutex_);
    is_disk_full_ = is_disk_full;
    is_member_current_ = is_current;
    if (!is_current) return;
    learner_id_.reset();
    voter_ids_.clear();
    for (const EtcdMember& member : *members) {
      if (!member.is_learner) voter_ids_.insert(find_device_id(member));
    }
  }
  if (count_voters(*members) <= kEtcdMemberCount) return predecessor_.reset();
  next_check_time_ = now + kHeartbeatInterval;
  remove_fourth_voter(view, *members);
}

void EtcdSupervisor::run_step(const RackView& view, const ShardMap* map,
                              std::vector<DeviceAddress> addresses) {
  options_.addresses = std::move(addresses);
  if (const std::lock_guard lock(mutex_); is_paused_) {
    return;
  } else if (const std::optional<std::string> output =
                 member_ ? member_.try_reap() : std::nullopt) {
    spdlog::warn("the etcd member has exited; its last output: {:?}", *output);
    ++failure_count_;
    next_join_time_ = clock_.get_time() + kJoinInterval;
  }
  for (const std::optional<DeviceReport>& report : view.reports) {
    // A drained device may have been erased, and have founded the cluster of another pool.
    if (report && report->generation.number > generation_.number &&
        !view.is_drained(report->device) &&
        report->generation.founder_ids.size() <= options_.addresses.size()) {
      return adopt_generation(view, report->generation);
    }
  }
  const bool is_identity_confirmed = view.omit_drained_peers().is_identity_confirmed();
  if (is_identity_confirmed && view.own_device == find_first_responding_device(view))
    declare_generation_if_needed(view, map);
  else
    progress_time_ = clock_.get_time();
  const bool has_peer_listed_other_voters =
      count_reports(view, [&](const DeviceReport& report) {
        return report.is_etcd_member_current && report.etcd_voter_ids != voter_ids_;
      }) != 0;
  if (member_ && (has_peer_listed_other_voters || clock_.get_time() >= next_check_time_))
    check_member(view);
  // Two running members are a quorum, and tell a cut device from a silent one.
  if (member_ || !is_identity_confirmed || !view.get_own_report().has_adopted_map ||
      view.is_drained(view.own_device) || view.get_own_report().store_digest == 0 ||
      clock_.get_time() < next_join_time_ ||
      count_reports(view, &DeviceReport::has_etcd_member) < 2) {
    return;
  }
  if (const Status status = join_cluster(view); !status)
    spdlog::warn("cannot join the etcd cluster: {}", status.error().message);
  next_join_time_ = clock_.get_time() + kJoinInterval;
}

}  // namespace rackpool::device
