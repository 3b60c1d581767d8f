// The reach of an IP address, which limits where a server or an image can direct a request.
#pragma once

#include <string>

namespace rackpool::registry {

// From the least to the most internal.
enum class AddressScope {
  global,
  private_network,
  // Loopback and link-local addresses, and those of cloud metadata services.
  local,
};

// `address` is an IPv4 or IPv6 address, with or without brackets. Any other text, such as a host
// name, is `global`.
[[nodiscard]] AddressScope get_address_scope(std::string address);

}  // namespace rackpool::registry
