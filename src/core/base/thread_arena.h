// Memory for the local variables of code that runs inside read sections. malloc and free can wait
// for the process's mmap lock, which another thread may hold until the node is fenced.
#pragma once

#include <memory_resource>
#include <vector>

namespace rackpool {

// Returns the calling thread's arena, and allocates it on the first call. The arena is reused once
// everything in it is freed, and passes what exceeds it on to the heap.
std::pmr::memory_resource* get_thread_arena();

// Enlarges the calling thread's arena to `byte_count`, unless a block of it is in use.
void reserve_thread_arena(std::size_t byte_count);

// Makes the first `byte_count` bytes of the calling thread's arena resident, by default as many as
// a sample of the segments uses. A page fault can wait for the mmap lock too.
void prefault_thread_arena(std::size_t byte_count = std::size_t{128} << 10);

// For local variables only.
template <typename T>
class ArenaVector : public std::pmr::vector<T> {
 public:
  explicit ArenaVector(std::size_t size = 0) : std::pmr::vector<T>(size, get_thread_arena()) {}
};

}  // namespace rackpool
