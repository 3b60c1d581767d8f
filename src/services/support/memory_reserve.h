// Address space that the process gives up when an allocation fails, so that its threads can reach a
// point where they report an error and free their memory. Its pages are never touched.
#pragma once

namespace rackpool {

// Maps as much of the reserve as fits, and returns whether it is complete. If not, errno has the
// cause, and work that needs much memory must end. Neither function calls malloc.
bool refill_memory_reserve();
// Unmaps one part of the reserve.
void shrink_memory_reserve();

}  // namespace rackpool
