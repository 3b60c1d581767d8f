// Runs this device's share of three private etcd members.
//
// Invariants:
// 1. A member starts empty, and under an id that has never run. So none votes from an old disk.
// 2. While the cluster has a quorum, a device without a member replaces its own previous member, or
//    that of a silent or drained device.
// 3. Otherwise the first device declares a new generation, which needs `has_reports_for_seed`.
//    Each generation has its own key, which the controller fills from the devices' own maps.
// 4. A member joins as a learner, of which etcd allows one. So no other voter is added between the
//    addition of that learner and its promotion.
// 5. A healthy voter is removed only after its replacement votes. Only then are there four voters,
//    which tolerate one failure as three do. The replacement removes its predecessor, and any voter
//    removes a silent one of four.
#pragma once

#include "services/device/etcd_client.h"
#include "services/device/etcd_process.h"
#include "services/device/etcd_program.h"
#include "services/device/failure_detector.h"

namespace rackpool::device {

struct DeviceAddress {
  // A name, an IPv4 address, or an IPv6 address in brackets.
  std::string host;
  std::uint16_t port = 0;

  [[nodiscard]] std::string get_etcd_client_url() const;
  [[nodiscard]] std::string get_etcd_peer_url() const;
};

// Returns the client URLs of the members that `view` has reports of, with this device's first.
[[nodiscard]] std::vector<std::string> list_etcd_endpoints(
    const RackView& view, const std::vector<DeviceAddress>& addresses);

struct EtcdSupervisorOptions {
  std::filesystem::path program;
  // By device id.
  std::vector<DeviceAddress> addresses;
  DeviceId own_device{};
  // Its host is an IP address.
  DeviceAddress listen_address;
  // For the member's data, unless that is in memory.
  std::filesystem::path directory;
  EtcdCredentials credentials;
};

// One thread calls `run_step`, and the member dies with that thread. The other methods are
// thread-safe.
class EtcdSupervisor {
 public:
  EtcdSupervisor(EtcdSupervisorOptions options, Clock& clock);

  // `addresses` has one for each device of `view`. `map` is the device's, or null.
  void run_step(const RackView& view, const ShardMap* map, std::vector<DeviceAddress> addresses);
  // Sets `generation` and the fields of the etcd member. A learner is not reported.
  void add_to_report(DeviceReport& report) const;
  // Stops or continues the member, for an injected cut.
  void set_paused(bool is_paused);

 private:
  void adopt_generation(const RackView& view, const EtcdGeneration& generation);
  void declare_generation_if_needed(const RackView& view, const ShardMap* map);
  void check_member(const RackView& view);
  void remove_fourth_voter(const RackView& view, const std::vector<EtcdMember>& members);
  [[nodiscard]] Status join_cluster(const RackView& view);
  // Returns the number of addresses if none belongs to `member`.
  [[nodiscard]] std::uint32_t find_device_id(const EtcdMember& member) const;
  // Returns whether the device of `member` is silent towards this device and another one.
  [[nodiscard]] bool is_member_silent(const RackView& view, const EtcdMember& member,
                                      Duration timeout) const;
  [[nodiscard]] bool has_member_failed(const RackView& view, const EtcdMember& member) const;
  [[nodiscard]] bool is_member_drained(const RackView& view, const EtcdMember& member) const;
  // Both return null if `members` has no such voter.
  [[nodiscard]] const EtcdMember* find_failed_voter(const RackView& view,
                                                    const std::vector<EtcdMember>& members) const;
  [[nodiscard]] const EtcdMember* find_drained_voter(const RackView& view,
                                                     const std::vector<EtcdMember>& members) const;
  // `learner_id` is nullopt for a founder.
  [[nodiscard]] Status start_member(const std::vector<std::string>& peer_urls,
                                    std::optional<std::string> learner_id);
  void stop_member();

  EtcdSupervisorOptions options_;
  Clock& clock_;
  EtcdClient client_;
  // It reaches only this device's member.
  EtcdClient own_client_;
  const std::string own_peer_url_;
  TimePoint next_join_time_;
  TimePoint next_check_time_;
  // When the member last answered, was started, or had no quorum to answer with.
  TimePoint member_time_;
  bool has_member_answered_ = false;
  // When a device last reached the store, or this one last declared a generation.
  TimePoint progress_time_;
  // Since a device last reached the store.
  unsigned declaration_count_ = 0;
  // The voter that `member_` must remove, if it has joined as the fourth.
  std::optional<EtcdMember> predecessor_;
  std::atomic<std::uint32_t> failure_count_{0};
  // Only the thread of `run_step` changes the following fields, except for `is_paused_`.
  mutable std::mutex mutex_;
  EtcdGeneration generation_;
  EtcdProcess member_;
  // The id of `member_`, until it has answered as a voter.
  std::optional<std::string> learner_id_;
  bool is_member_current_ = false;
  bool is_disk_full_ = false;
  std::set<std::uint32_t> voter_ids_;
  bool is_paused_ = false;
};

}  // namespace rackpool::device
