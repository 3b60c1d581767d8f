// Encodes objects, and stores and flushes adjacent ones together.
#pragma once

#include <memory_resource>

#include "core/heap/heap.h"
#include "core/index/object_format.h"
#include "core/index/scratch.h"

namespace rackpool {

// One thread uses it at a time.
class ObjectWriter {
 public:
  // Its calls run inside `appender.try_append`.
  ObjectWriter(Port& port, Appender& appender) : port_(port), appender_(appender) {}

  // Adds the object for the block of `slot`, with the checks of `header` filled in. That block
  // directly follows the one that was added before, unless `flush_objects` was called in between.
  void add_object(Slot slot, const Probe& probe, const ObjectHeader& header, Bytes value,
                  ExpiryTime expiry = {});
  // When it returns, each added object has reached the pool, or `appender` has deferred the rest.
  void flush_objects();
  // Calls `add_objects`, which ends with `flush_objects`, and stores all its objects in one round
  // trip, past the cache.
  void gather_objects(const std::function<void()>& add_objects);

 private:
  struct GatheredLines {
    // Each points into a value or into `copies`.
    std::vector<LineWrite> writes;
    std::pmr::monotonic_buffer_resource copies;
  };

  void store_chunks(PoolOffset offset, std::uint64_t identity, Bytes value, std::byte* checksums);
  void store_staged_bytes();
  void gather_copy(const LineWrite& write);

  Port& port_;
  Appender& appender_;
  // The first `staged_.size` bytes of `buffer_` are not stored yet.
  PoolRange staged_;
  LineAlignedVector<std::byte> buffer_;
  // Set during `gather_objects`.
  GatheredLines* gathered_ = nullptr;
};

}  // namespace rackpool
