// The addresses at which a device reaches the others.
#pragma once

#include <map>
#include <mutex>

#include "services/device/device_report.h"

namespace rackpool::device {

// The settings' address of a device takes precedence over the map's, and that over one from a
// heartbeat. Thread-safe. Each `map` is the device's own, or null.
class AddressTable {
 public:
  explicit AddressTable(std::vector<std::string> listed_addresses)
      : listed_addresses_(std::move(listed_addresses)) {}

  // By device id. Unknown addresses are empty.
  [[nodiscard]] std::vector<std::string> list_addresses(const ShardMap* map) const;
  // `addresses` is a peer's list.
  void learn_addresses(const std::vector<std::string>& addresses);
  void record_sender(const HeartbeatSender& sender);
  // Returns the address that `device` has named since the last call, unless the settings list it.
  [[nodiscard]] std::optional<std::string> take_sender_address(DeviceId device);
  // `address` then stands for that of `device` in `map`, until a later map has another one.
  void move_device(const ShardMap& map, DeviceId device, std::string address);

 private:
  struct Move {
    std::string old_address;
    std::string new_address;
  };

  // The caller holds `mutex_`.
  void learn_address(std::size_t device, const std::string& address);

  const std::vector<std::string> listed_addresses_;
  mutable std::mutex mutex_;
  // By device id. Unknown ones are empty.
  std::vector<std::string> learned_addresses_;
  std::map<DeviceId, std::string> sender_addresses_;
  std::map<DeviceId, Move> moves_;
};

}  // namespace rackpool::device
