// Decides which devices count as failed. A wrong decision costs a copy of their shards, and never
// a value.
#pragma once

#include "core/base/checked_optional.h"
#include "core/fabric/shard/shard_server.h"
#include "services/device/device_report.h"
#include "services/support/clock.h"

namespace rackpool::device {

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(50);
// A device has failed once it has been silent towards all others for this long.
inline constexpr Duration kFailureTimeout = std::chrono::milliseconds(400);
// If only the link between two devices is silent for this long, one of them counts as failed.
inline constexpr Duration kLinkFailureTimeout = std::chrono::milliseconds(700);
// A device counts as failed if nodes wait, but none reaches it, for that many periods.
inline constexpr Duration kIsolationPeriod = std::chrono::milliseconds(250);
inline constexpr std::uint32_t kIsolationPeriodCount = 3;

// What one device knows of all devices. Each vector is indexed by device id.
struct RackView {
  DeviceId own_device{};
  // The latest report of each device that responded within kFailureTimeout, and this device's own.
  std::vector<std::optional<DeviceReport>> reports;
  // Equally recent reports that contradict this device's map, in no order. Their devices count as
  // silent. See lineage_check.h.
  std::vector<DeviceReport> conflicting_reports;
  // The devices at which another process has answered for `own_device` while this one ran.
  std::vector<DeviceId> duplicate_observers;

  [[nodiscard]] std::uint32_t get_device_count() const { return reports.size(); }
  [[nodiscard]] const std::optional<DeviceReport>& get_report(DeviceId device) const {
    return reports.at(to_integer(device));
  }
  [[nodiscard]] const DeviceReport& get_own_report() const {
    return get_checked(get_report(own_device));
  }
  // False without a report.
  [[nodiscard]] bool has_disk_state(DeviceId device, DiskState state) const {
    const std::optional<DeviceReport>& report = get_report(device);
    return report && report->disk_state == state;
  }
  // By the adopted map, or else by the newest that a report names. No device waits for such a one.
  [[nodiscard]] bool is_drained(DeviceId device) const;
  [[nodiscard]] RackView omit_drained_peers() const;
  // The first that is not drained.
  [[nodiscard]] DeviceId find_first_device() const;
  [[nodiscard]] bool has_all_reports() const;
  // Whether this process is the one at its address for a majority of the devices in `reports`,
  // which includes itself and at least one other. Only then does it change the map or etcd.
  [[nodiscard]] bool is_identity_confirmed() const;
  // Whether that majority is lacking because of `duplicate_observers`.
  [[nodiscard]] bool is_duplicate() const;
  // Whether some device reaches another process at the address of `device`, which has a report.
  [[nodiscard]] bool is_identity_disputed(DeviceId device) const;
};

// Returns the number of replicas that `map` has on each device.
[[nodiscard]] std::vector<std::size_t> count_members(const ShardMap& map);

// Returns, by device id, which devices have not failed. All of them reach each other, and devices
// with the same reports get the same result. Returns nullopt unless they include `view.own_device`
// and are a majority of themselves and the devices that `map` uses. A device whose disk has failed
// counts towards that majority, and has failed itself while healthy devices have all its shards.
[[nodiscard]] std::optional<std::vector<bool>> select_live_devices(const RackView& view,
                                                                   const ShardMap& map);

// Thread-safe.
class FailureDetector {
 public:
  // Until this device adopts a map, a view has the devices of the largest map that a report names,
  // and without its own map at least `device_count`.
  FailureDetector(DeviceId own_device, std::uint32_t device_count, Clock& clock);

  // To be called every kHeartbeatInterval. Time during which this process did not run counts
  // against no device. `traffic` has arrived since the previous call.
  void count_elapsed_time(const shard::NodeTraffic& traffic);
  // Returns the number of a request that the caller sends afterwards.
  [[nodiscard]] std::uint64_t begin_heartbeat();
  // `report` is a response, so the link to its device works in both directions. Fails with
  // `conflict`, and leaves that device silent, if the two devices have contradicting maps.
  [[nodiscard]] Status record_response(std::uint64_t heartbeat_number, DeviceReport report,
                                       const DeviceReport& own_report);

  // Sets the fields from `silence_ms` to `is_isolated`.
  void add_to_report(DeviceReport& report) const;
  [[nodiscard]] RackView get_view(DeviceReport own_report) const;

 private:
  struct Peer {
    Duration silence{};
    std::optional<DeviceReport> report;
    std::uint64_t answered_heartbeat = 0;
    // The peer's `heartbeat_count` in its first report, or in the latest that named this process.
    std::uint64_t confirmation_heartbeat = 0;
    // The latest response, if it was refused, and the time since then.
    std::optional<DeviceReport> conflicting_report;
    Duration conflict_age{};
  };

  // Since a node last reached this device.
  struct Isolation {
    Duration period_time{};
    // Received by the other devices in the current period, and in the counted ones.
    std::uint64_t period_poll_count = 0;
    std::uint64_t poll_count = 0;
    std::uint32_t period_count = 0;
    bool is_isolated = false;
  };

  void update_isolation(Isolation& state, Duration step) const;
  [[nodiscard]] Status check_report(const DeviceReport& report,
                                    const DeviceReport& own_report) const;

  const DeviceId own_device_;
  const std::uint32_t listed_device_count_;
  Clock& clock_;
  mutable std::mutex mutex_;
  TimePoint last_count_time_;
  std::uint64_t heartbeat_count_ = 0;
  std::uint64_t poll_count_ = 0;
  std::uint64_t attached_poll_count_ = 0;
  // The first counts all traffic, so that a rack without attached nodes fails over too. The second
  // counts only theirs, so that a command on another machine hides no failure.
  Isolation isolation_;
  Isolation attached_isolation_;
  std::size_t known_device_count_ = listed_device_count_;
  std::vector<Peer> peers_;
};

}  // namespace rackpool::device
