// Gives up the values whose keys the pool can no longer tell.
#pragma once

#include "rackpool/session.h"

namespace rackpool {

// Empties each index slot that is malformed, or that references a value with a damaged header or
// key. Their keys then read as absent instead of corrupt. It is safe beside other nodes' writes.
// Returns the number of those slots. No read section of `session` may be open.
[[nodiscard]] Result<std::uint64_t> erase_damaged_slots(Session& session);

}  // namespace rackpool
