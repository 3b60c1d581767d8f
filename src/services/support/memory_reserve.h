// Address space that the process gives up when an allocation fails, so that its threads can reach a
// point where they report an error and free their memory. Its pages are never touched.
#pragma once

#include "rackpool/result.h"

namespace rackpool {

// Maps the reserve if it is not mapped. Work that needs much memory must end if this fails.
[[nodiscard]] Status ensure_memory_reserve();
// Does not allocate.
void release_memory_reserve();

}  // namespace rackpool
