// Finds and repairs the port words whose memory was lost or damaged.
#pragma once

#include <string>
#include <vector>

#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/port.h"
#include "core/membership/replicated_counter.h"

namespace rackpool {

// Describes each word that no attach or revocation could have written, and each lost one.
[[nodiscard]] std::vector<std::string> find_port_damage(Port& port, const Layout& layout);

// Replaces each such word, and each zero of a port that has been used, with a revoked incarnation
// that exceeds all earlier ones. No node or pool process uses `file`.
[[nodiscard]] Status repair_port_words(const PoolFile& file, const Layout& layout);

// Returns an executor of loads from `file`. After a read error it sets `status`, and loads
// all-ones. Each call reads a page once, at the first load from it.
[[nodiscard]] WordExecutor make_file_executor(const PoolFile& file, Status& status);

}  // namespace rackpool
