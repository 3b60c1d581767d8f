#include "services/device/address_table.h"

namespace rackpool::device {

std::vector<std::string> AddressTable::list_addresses(const ShardMap* map) const {
  std::vector<std::string> addresses =
      map != nullptr ? map->extend_addresses(listed_addresses_) : listed_addresses_;
  const std::lock_guard lock(mutex_);
  for (const auto& [device, move] : moves_) {
    const std::size_t index = to_integer(device);
    if (index < addresses.size() && addresses[index] == move.old_address)
      addresses[index] = move.new_address;
  }
  while (addresses.size() < learned_addresses_.size())
    addresses.push_back(learned_addresses_[addresses.size()]);
  return addresses;
}

void AddressTable::learn_address(std::size_t device, const std::string& address) {
  learned_addresses_.resize(std::max(learned_addresses_.size(), device + 1));
  if (!address.empty()) learned_addresses_[device] = address;
}

void AddressTable::learn_addresses(const std::vector<std::string>& addresses) {
  const std::lock_guard lock(mutex_);
  for (std::size_t device = 0; device < addresses.size(); ++device)
    learn_address(device, addresses[device]);
}

void AddressTable::record_sender(const HeartbeatSender& sender) {
  const std::size_t device = to_integer(sender.device);
  if (device < listed_addresses_.size() || device >= kMaxDeviceCount) return;
  const std::lock_guard lock(mutex_);
  learn_address(device, sender.address);
  sender_addresses_[sender.device] = sender.address;
}

std::optional<std::string> AddressTable::take_sender_address(DeviceId device) {
  const std::lock_guard lock(mutex_);
  auto entry = sender_addresses_.extract(device);
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

void AddressTable::move_device(const ShardMap& map, DeviceId device, std::string address) {
  const std::lock_guard lock(mutex_);
  moves_[device] = {map.devices.at(to_integer(device)).address, std::move(address)};
}

}  // namespace rackpool::device
