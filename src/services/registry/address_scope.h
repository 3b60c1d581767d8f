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
[[nodiscard]] AddressScope get_address_scope(const std::string& address);

[[nodiscard]] bool is_address(const std::string& text);
// `network` is one address, or ADDRESS/PREFIX_LENGTH. Returns false if either text is invalid.
[[nodiscard]] bool is_address_in_network(const std::string& address, const std::string& network);

}  // namespace rackpool::registry
