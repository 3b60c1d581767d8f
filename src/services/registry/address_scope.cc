#include "services/registry/address_scope.h"

#include <arpa/inet.h>

#include <array>
#include <cstdint>
#include <optional>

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

std::optional<Address> parse_address(const std::string& text) {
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

AddressScope get_address_scope(std::string address) {
  if (address.starts_with('[')) address = address.substr(1, address.size() - 2);
  const std::optional<Address> parsed = parse_address(address.substr(0, address.find('%')));
  for (const Network& network : kInternalNetworks) {
    if (parsed && contains_address(network, *parsed)) return network.scope;
  }
  return AddressScope::global;
}

}  // namespace rackpool::registry
