// Decides whether a pool survives the loss of any one device. Two copies in the map do not prove
// that, because a fault that has ended can still cause an exclusion.
//
// Only a member device proposes to remove a member, and only because of a silence between member
// devices, or of its isolation from the nodes, which starts the check again. So the check waits for
// these, in order:
// 1. Every member device receives a heartbeat response from every other, to a request that it sent
//    after the check began. That ends every silence.
// 2. The same again. That replaces every report of such a silence.
// 3. Every member device has the same map, and has announced no proposal from it. A later proposal
//    is planned from a later view, by invariant 4 of controller.h.
#pragma once

#include "services/device/device_report.h"

namespace rackpool::device {

// By device id. A device that has not responded has nullopt.
using ControlResponses = std::vector<std::optional<ControlResponse>>;

// Returns null if no response has a map.
[[nodiscard]] const ShardMap* find_newest_map(const ControlResponses& responses);
[[nodiscard]] bool is_member_running(const ControlResponses& responses, const ChainMember& member);
// Whether every shard has a head, and all its members run.
[[nodiscard]] bool is_pool_available(const ControlResponses& responses, const ShardMap& map);
// Returns the ids of the devices that would count towards the majority of a failover, even if their
// disks have failed. A device without replicas does not count beside a failed link, since the
// failover would exclude it. RedundancyCheck covers the links between devices with replicas.
[[nodiscard]] std::set<std::uint32_t> list_voting_devices(const ControlResponses& responses,
                                                          const ShardMap& map);

class RedundancyCheck {
 public:
  // Returns nullopt if it needs a further round, whose requests must be sent after this call.
  [[nodiscard]] std::optional<bool> add_round(const ControlResponses& responses);

 private:
  // A move changes the map, but restarts the check only if it changes these.
  std::vector<DeviceId> member_devices_;
  bool is_second_phase_ = false;
  // Each device's `heartbeat_count` in the first round of the current phase.
  std::vector<std::uint64_t> heartbeat_counts_;
};

}  // namespace rackpool::device
