// The certificate authorities that containerd trusts without any setting, which are Go's.
#pragma once

#include <string>

namespace rackpool::registry {

// Returns the PEM certificates of $SSL_CERT_FILE or else the distribution's bundle, and of every
// file in $SSL_CERT_DIR or else the distribution's directories. Unreadable files are skipped.
[[nodiscard]] std::string load_system_authorities();

}  // namespace rackpool::registry
