// The memory of an executor whose failure detaches every port, so that it needs no redo log: each
// change is one atomic instruction, and any number of threads may execute requests.
#pragma once

#include "core/fabric/executor/executor.h"
#include "core/fabric/line_copy.h"

namespace rackpool {

// An ExecutorMemory. Thread-safe.
class DirectMemory {
 public:
  explicit DirectMemory(const Device& device) : device_(device) {}

  [[nodiscard]] std::uint64_t peek_word(PoolOffset offset) const {
    return device_.get_word(offset).load();
  }
  // `modify` may be called more than once.
  template <typename Modifier>
  std::uint64_t update_word(PoolOffset offset, Modifier modify) {
    const std::atomic_ref word = device_.get_word(offset);
    for (std::uint64_t previous = word.load();;) {
      const std::uint64_t next = modify(previous);
      if (next == previous || word.compare_exchange_strong(previous, next)) return previous;
    }
  }
  void store_lines(const LineWrite& write) {
    std::byte* const destination = device_.get_address(write.offset);
    map_pages({destination, write.bytes.size()});
    copy_lines(write.bytes.data(), destination, write.bytes.size());
  }
  // Every access is sequentially consistent.
  void begin_batch() {}
  void add_barrier() {}

 private:
  const Device& device_;
};

using DirectExecutor = Executor<DirectMemory>;

}  // namespace rackpool
