// Finds and repairs the port words that a stray store of version 0.2.0 or older has overwritten.
#pragma once

#include <string>
#include <vector>

#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/port.h"
#include "core/layout/layout.h"

namespace rackpool {

// Describes each word that no attach or revocation could have written.
[[nodiscard]] std::vector<std::string> find_port_damage(Port& port, const Layout& layout);

// Replaces each such word, and each zero of a port that has been used, with a revoked incarnation
// that exceeds all earlier ones. No node or pool process uses `file`.
[[nodiscard]] Status repair_port_words(const PoolFile& file);

}  // namespace rackpool
