// The mapped-file back end: node processes of one machine map the pool file.
#pragma once

#include <memory>

#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/port.h"

namespace rackpool {

// Returns a port that only reads `file`, whose pool may be of any back end.
[[nodiscard]] Result<std::unique_ptr<Port>> open_file_inspection_port(const PoolFile& file);

// Who stores into the pool; see direct_writer.h and writer_process.h. The nodes of a pool may
// differ.
enum class WriteMode { direct, writer_process };

// Returns the fastest mode in which this process's stray stores cannot reach the pool.
[[nodiscard]] WriteMode choose_write_mode();

[[nodiscard]] Result<std::shared_ptr<Fabric>> open_mapped_fabric(
    PoolFile file, FilePreparer prepare_file, WriteMode write_mode = choose_write_mode());

}  // namespace rackpool
