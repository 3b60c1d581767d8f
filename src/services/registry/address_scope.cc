#include "services/registry/address_scope.h"

#include <arpa/inet.h>

#include <array>
#include <cstdint>
#include <optional>

#include "core/base/units.h"

namespace rackpool::registry {
namespace {

// An IPv4 address is mapped into ::ffff:0:0/96.
using Address = std::array<std::uint8_t, 16>;

struct Network {
  const char* address;
  // Of the IPv6 form.
  unsigned prefix_bits;
  AddressScope scope;
};

// The first match applies.
constexpr std::array<Network, 15> kInternalNetworks{{
    {"0.0.0.0", 96 + 8, AddressScope::local},
    {"127.0.0.0", 96 + 8, AddressScope::local},
    {"169.254.0.0", 96 + 16, AddressScope::local},
    {"::", 96, AddressScope::local},
    {"fe80::", 10, AddressScope::local},
    {"fd00:ec2::", 32, AddressScope::local},
    {"10.0.0.0", 96 + 8, AddressScope::private_network},
    {"100.64.0.0", 96 + 10, AddressScope::private_network},
    {"172.16.0.0", 96 + 12, AddressScope::private_network},
    {"192.0.0.0", 96 + 24, AddressScope::private_network},
    {"192.168.0.0", 96 + 16, AddressScope::private_network},
    {"198.18.0.0", 96 + 15, AddressScope::private_network},
    {"240.0.0.0", 96 + 4, AddressScope::private_network},
    {"fc00::", 7, AddressScope::private_network},
    {"fec0::", 10, AddressScope::private_network},
}};

std::optional<Address> parse_address(std::string text) {
  if (text.starts_with('[') && text.ends_with(']')) text = text.substr(1, text.size() - 2);
  text.resize(std::min(text.find('%'), text.size()));
  const std::string mapped = text.find(':') == std::string::npos ? "::ffff:" + text : text;
  Address address{};
  if (::inet_pton(AF_INET6, mapped.c_str(), address.data()) != 1) return std::nullopt;
  return address;
}

bool contains_address(const Network& network, const Address& address) {
  const Address prefix = parse_address(network.address).value_or(Address{});
  for (unsigned bit = 0; bit < network.prefix_bits; ++bit) {
    if (((prefix[bit / 8] ^ address[bit / 8]) & (0x80 >> bit % 8)) != 0) return false;
  }
  return true;
}

}  // namespace

AddressScope get_address_scope(const std::string& address) {
  const std::optional<Address> parsed = parse_address(address);
  for (const Network& network : kInternalNetworks) {
    if (parsed && contains_address(network, *parsed)) return network.scope;
  }
  return AddressScope::global;
}

bool is_address(const std::string& text) { return parse_address(text).has_value(); }

bool is_address_in_network(const std::string& address, const std::string& network) {
  const std::size_t slash = network.find('/');
  const std::string prefix = network.substr(0, slash);
  const unsigned address_bits = prefix.find(':') == std::string::npos ? 32 : 128;
  const Result<unsigned> prefix_bits = slash == std::string::npos
                                           ? address_bits
                                           : parse_integer<unsigned>(network.substr(slash + 1));
  const std::optional<Address> parsed = parse_address(address);
  return parsed && is_address(prefix) && prefix_bits && *prefix_bits <= address_bits &&
         contains_address({prefix.c_str(), 128 - address_bits + *prefix_bits}, *parsed);
}

}  // namespace rackpool::registry
