// The proxy variables, with the meaning that they have for containerd, which is Go's.
#pragma once

#include <string>

#include "services/registry/url.h"

namespace rackpool::registry {

// Returns the proxy for `url` from $HTTP_PROXY, $HTTPS_PROXY and $NO_PROXY or else their lower-case
// forms, as a URL for libcurl, or an empty string for a direct connection. It may hold a password.
[[nodiscard]] std::string find_proxy(const Url& url);

}  // namespace rackpool::registry
