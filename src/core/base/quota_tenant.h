// The reserved tenant of the values that core/quota/quota_record.h describes.
#pragma once

#include <string_view>

namespace rackpool {

// No command-line argument or Kubernetes name can spell it.
inline constexpr std::string_view kQuotaTenant{"\0quotas", 7};

}  // namespace rackpool
