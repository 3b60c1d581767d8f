// Grows the size and the node count of a running pool. Each call may be interrupted at any point,
// and repeated. Not part of the public library.
#pragma once

#include <functional>

#include "rackpool/node.h"

namespace rackpool {

// Fail with `invalid_argument` if the pool is larger already, and with `full` if its tables cannot
// grow that far. They change nothing. A size is rounded down to whole segments.
[[nodiscard]] Status check_pool_bytes(Session& session, std::uint64_t pool_bytes);
[[nodiscard]] Status check_node_count(Session& session, std::uint64_t node_count);
// The same for Session::grow_index, once the pool has grown to at least `pool_bytes`.
[[nodiscard]] Status check_index_capacity(Session& session, std::uint64_t capacity,
                                          std::uint64_t pool_bytes);

// Returns the size of the segments that hold the further levels of the index.
[[nodiscard]] std::uint64_t get_index_segment_bytes(Session& session);

using GrowthObserver = std::function<void(std::uint64_t done_bytes, std::uint64_t total_bytes)>;

// Both make that check, and return once every node that is not fenced has adopted the growth. The
// first also fails with `full` if the pool's memory, file system or device has no room.
[[nodiscard]] Status grow_pool_bytes(Session& session, std::uint64_t pool_bytes,
                                     const GrowthObserver& report_progress = {});
[[nodiscard]] Status grow_node_count(Session& session, std::uint64_t node_count);

}  // namespace rackpool
