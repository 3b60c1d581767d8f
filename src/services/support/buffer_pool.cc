#include "services/support/buffer_pool.h"

#include <sys/mman.h>

#include <new>

namespace rackpool::image {

BufferPool::~BufferPool() {
  for (std::byte* buffer : free_buffers_) ::munmap(buffer, buffer_bytes_);
}

Block BufferPool::allocate_block() {
  void* buffer = nullptr;
  if (const std::lock_guard lock(mutex_); !free_buffers_.empty()) {
    buffer = free_buffers_.back();
    free_buffers_.pop_back();
  }
  if (buffer == nullptr) {
    buffer =
        ::mmap(nullptr, buffer_bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (buffer == MAP_FAILED) throw std::bad_alloc();
  }
  const auto release = [this](std::byte* released) {
    const std::lock_guard lock(mutex_);
    free_buffers_.push_back(released);
  };
  return {.data = {static_cast<std::byte*>(buffer), release}};
}

}  // namespace rackpool::image
