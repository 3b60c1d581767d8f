// Memory that the coordinator shares with the node processes that it forks. It holds measurements
// and the checker's state only; the library under test never sees it.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <new>
#include <span>

namespace rackpool::replay {

// Zero-filled, and backed by memory only where it is accessed. All-zero bytes must be a valid `T`.
template <typename T>
class SharedArray : public std::span<T> {
 public:
  explicit SharedArray(std::size_t count) : std::span<T>(map_elements(count), count) {}
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { ::munmap(this->data(), get_mapping_bytes(this->size())); }

 private:
  static std::size_t get_mapping_bytes(std::size_t count) {
    return std::max<std::size_t>(count, 1) * sizeof(T);
  }

  static T* map_elements(std::size_t count) {
    void* const address = ::mmap(nullptr, get_mapping_bytes(count), PROT_READ | PROT_WRITE,
                                 MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (address == MAP_FAILED) throw std::bad_alloc();
    return static_cast<T*>(address);
  }
};

template <typename T>
void store_maximum(std::atomic<T>& maximum, T value) {
  for (T current = maximum.load(); current < value;) {
    if (maximum.compare_exchange_weak(current, value)) return;
  }
}

}  // namespace rackpool::replay
