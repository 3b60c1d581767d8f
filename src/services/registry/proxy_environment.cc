#include "services/registry/proxy_environment.h"

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <cstdlib>
#include <vector>

#include "services/registry/address_scope.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

std::string get_variable(const std::string& name) {
  for (const std::string& spelling : {name, to_lower(name)}) {
    const char* value = std::getenv(spelling.c_str());
    if (value != nullptr && *value != '\0') return value;
  }
  return {};
}

// `pattern` is "*", a network in CIDR notation, or an address or a domain with an optional port.
// "example.com" matches that name and its subdomains; ".example.com" and "*.example.com" match
// only the subdomains.
bool matches_no_proxy_pattern(std::string pattern, const Url& url) {
  if (pattern == "*" || is_address_in_network(url.host, pattern)) return true;
  if (const std::size_t colon = pattern.rfind(':');
      colon != std::string::npos && (colon == pattern.find(':') || pattern[colon - 1] == ']')) {
    if (!url.get_authority_with_port().ends_with(pattern.substr(colon))) return false;
    pattern.resize(colon);
  }
  if (is_address(url.host)) return is_address_in_network(url.host, pattern);
  if (pattern.starts_with("*.")) pattern.erase(0, 1);
  if (pattern.starts_with('.')) return url.host.ends_with(pattern);
  return !pattern.empty() && (url.host == pattern || url.host.ends_with("." + pattern));
}

}  // namespace

std::string find_proxy(const Url& url) {
  const std::string proxy = get_variable(url.is_tls ? "HTTPS_PROXY" : "HTTP_PROXY");
  if (proxy.empty() || url.is_loopback()) return {};
  std::vector<std::string> patterns;
  boost::split(patterns, to_lower(get_variable("NO_PROXY")), boost::is_any_of(", \t\r\n"));
  if (std::ranges::any_of(patterns, [&](const std::string& pattern) {
        return matches_no_proxy_pattern(pattern, url);
      }))
    return {};
  // Go lets a SOCKS proxy resolve names.
  constexpr std::string_view kSocksScheme = "socks5://";
  if (proxy.starts_with(kSocksScheme)) return "socks5h://" + proxy.substr(kSocksScheme.size());
  return proxy.find("://") == std::string::npos ? "http://" + proxy : proxy;
}

}  // namespace rackpool::registry
