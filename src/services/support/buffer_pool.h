// Reusable buffers for the stages of a layer load.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "rackpool/types.h"

namespace rackpool::image {

// The first `size` bytes of a buffer. Copies share the buffer.
struct Block {
  std::shared_ptr<std::byte> data;
  std::size_t size = 0;

  [[nodiscard]] Bytes get_bytes() const { return {data.get(), size}; }
};

// Buffers are mapped, not taken from malloc, so that their memory returns to the system when the
// load ends. The pool must outlive its blocks. Thread-safe.
class BufferPool {
 public:
  explicit BufferPool(std::size_t buffer_bytes) : buffer_bytes_(buffer_bytes) {}
  ~BufferPool();

  // Returns an empty block with a capacity of get_buffer_bytes() and unspecified contents.
  [[nodiscard]] Block allocate_block();
  [[nodiscard]] std::size_t get_buffer_bytes() const { return buffer_bytes_; }

 private:
  const std::size_t buffer_bytes_;
  std::mutex mutex_;
  std::vector<std::byte*> free_buffers_;
};

}  // namespace rackpool::image
