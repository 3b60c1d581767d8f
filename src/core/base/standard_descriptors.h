#pragma once

#include "rackpool/result.h"

namespace rackpool {

// Puts a placeholder on each of the descriptors 0 to 2 that is closed, so that nothing that is
// opened later receives a standard stream's bytes. Like a closed descriptor, a placeholder fails
// reads and writes with EBADF, and an executed program does not have it. Thread-safe. A failure
// also sets errno.
[[nodiscard]] Status reserve_standard_descriptors();

}  // namespace rackpool
