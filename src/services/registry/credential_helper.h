// Docker's credential helper protocol.
#pragma once

#include <optional>
#include <stop_token>

#include "rackpool/types.h"
#include "services/registry/keychain.h"

namespace rackpool::registry {

inline constexpr Duration kCredentialHelperTimeout = std::chrono::seconds(60);

// Runs `docker-credential-<helper_name> get` from PATH. Returns nullopt if the helper has no
// credentials for `registry`. Kills the helper after `timeout`, or a request on `stop_token`.
[[nodiscard]] Result<std::optional<Credentials>> run_credential_helper(
    std::string_view helper_name, std::string_view registry,
    Duration timeout = kCredentialHelperTimeout, const std::stop_token& stop_token = {});

}  // namespace rackpool::registry
