// What a pool process or a device needs in order to listen.
#pragma once

#include "services/daemon/settings.h"

namespace rackpool::rack {

// Fails if the address cannot be resolved, or lacks the credentials that it needs. The process
// would refuse the same settings, but only after the pool has been created.
[[nodiscard]] Status check_listen_settings(const daemon::Settings& settings);
// Fails if `address` is in use, or is not one of this machine's.
[[nodiscard]] Status check_can_listen(const std::string& address);
// Creates the credentials of a rack on loopback, unless `directory` already has them.
[[nodiscard]] Status provide_credentials(const std::filesystem::path& directory);

}  // namespace rackpool::rack
