// The instructions for memory that processes share: ordinary ones if they share one host's coherent
// caches, and otherwise those of instructions.h. Code that is correct with the latter, which the
// native simulator checks, is also correct with the former.
#pragma once

#include "core/fabric/device.h"
#include "core/fabric/instructions.h"

namespace rackpool {

class MemoryModel {
 public:
  explicit MemoryModel(const Geometry& geometry) : is_coherent_(geometry.is_native == 0) {}

  [[nodiscard]] bool is_coherent() const { return is_coherent_; }

  // Complete after the calling thread's next `native::fence_memory`.
  void flush_range(const std::byte* address, std::size_t size) const {
    if (!is_coherent_) native::flush_range(address, size);
  }
  // Afterwards, a load of the range is no older than the calling thread's earlier accesses.
  void invalidate_range(const std::byte* address, std::size_t size) const {
    is_coherent_ ? order_loads() : native::invalidate_range(address, size);
  }

  // Announces a load of the line and a store to it. A non-temporal store needs no ownership.
  void prefetch_for_update(const std::byte* address) const {
    is_coherent_ ? prefetch_for_store(address) : __builtin_prefetch(address);
  }

  // The next two are visible, in any order, after the calling thread's next fence.
  void store_word(std::byte* address, std::uint64_t value) const {
    is_coherent_
        ? __atomic_store_n(reinterpret_cast<std::uint64_t*>(address), value, __ATOMIC_RELEASE)
        : native::stream_word(address, value);
  }
  void store_lines(std::byte* address, Bytes lines) const {
    is_coherent_ ? native::store_cached_lines(address, lines)
                 : native::stream_lines(address, lines);
  }
  void fence_stores() const { is_coherent_ ? order_stores() : native::fence_stores(); }

 private:
  bool is_coherent_;
};

}  // namespace rackpool
