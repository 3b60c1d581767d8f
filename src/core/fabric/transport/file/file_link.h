// The links of a `file` pool. Loads go straight to a read-only mapping, and every change goes to
// the executor.
#pragma once

#include "core/fabric/link.h"
#include "core/fabric/transport/file/file_pool.h"

namespace rackpool {

// Returns a mapping in which only what the link of `node_id` writes is writable.
[[nodiscard]] Result<std::unique_ptr<PoolMapping>> map_pool_for_link(const FilePool& pool,
                                                                     NodeId node_id);

// `incarnation` is attached, and `locked_file` holds its lock.
[[nodiscard]] std::unique_ptr<Link> create_file_link(std::shared_ptr<FilePool> pool,
                                                     PoolFile locked_file,
                                                     std::unique_ptr<PoolMapping> mapping,
                                                     Incarnation incarnation, Duration timeout);

// The pool may be of any back end.
[[nodiscard]] std::unique_ptr<Link> create_file_inspection_link(
    std::shared_ptr<PoolMapping> mapping);

}  // namespace rackpool
