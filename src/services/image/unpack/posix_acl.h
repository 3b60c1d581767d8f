// POSIX access control lists, as Linux encodes them in extended attributes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "rackpool/result.h"

namespace rackpool::image {

inline constexpr std::string_view kAccessAclName = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclName = "system.posix_acl_default";

// Returns what Linux stores when setxattr(2) is given `value`: an empty string if that removes the
// ACL, and nullopt if Linux does not support its version. Fails with `corrupt` for an invalid ACL.
[[nodiscard]] Result<std::optional<std::string>> normalize_acl(std::string_view value);

// Returns the access ACL `acl`, a nonempty result of normalize_acl, as chmod(2) to `mode` leaves
// it. The result is empty if the mode alone says the same.
[[nodiscard]] std::string apply_mode_to_acl(std::string_view acl, std::uint32_t mode);

}  // namespace rackpool::image
