// Finds and repairs the port words whose memory was lost or damaged.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/port.h"
#include "core/membership/replicated_counter.h"

namespace rackpool {

// Receives the changes of a stopped pool file: the file itself, or a copy of its memory.
using WordWriter = std::function<Status(PoolOffset, std::span<const std::uint64_t>)>;
[[nodiscard]] inline WordWriter make_file_writer(const PoolFile& file) {
  return std::bind_front(&PoolFile::write_words, &file);
}

// Describes each word that no attach or revocation could have written, and each lost one.
[[nodiscard]] std::vector<std::string> find_port_damage(Port& port, const Layout& layout);

// Replaces each such word, and each zero of a port that has been used, with a revoked incarnation
// that exceeds all earlier ones. No node or pool process uses `file`.
[[nodiscard]] Status repair_port_words(const PoolFile& file, const Layout& layout,
                                       const WordWriter& write_words);

// Returns an executor of loads from `file`. After a read error it sets `status`, and loads
// all-ones. Each call reads a page once, at the first load from it.
[[nodiscard]] WordExecutor make_file_executor(const PoolFile& file, Status& status);

}  // namespace rackpool
