// Docker's credential helper protocol.
#pragma once

#include <optional>

#include "rackpool/types.h"
#include "services/registry/keychain.h"

namespace rackpool::registry {

// Runs `docker-credential-<helper_name> get` from PATH. Returns nullopt if the helper has no
// credentials for `registry`. Kills the helper after `timeout`.
[[nodiscard]] Result<std::optional<Credentials>> run_credential_helper(
    std::string_view helper_name, std::string_view registry,
    Duration timeout = std::chrono::seconds(60));

}  // namespace rackpool::registry
