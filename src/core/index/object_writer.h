// Encodes objects, and stores and flushes adjacent ones together.
#pragma once

#include "core/heap/progress_counter.h"
#include "core/index/object_format.h"
#include "core/index/scratch.h"

namespace rackpool {

// One thread uses it at a time.
class ObjectWriter {
 public:
  // It increments `progress` for each chunk of a large value.
  ObjectWriter(Port& port, ProgressCounter& progress) : port_(port), progress_(progress) {}

  // Adds the object for the block of `slot`, with the checks of `header` filled in. That block
  // directly follows the one that was added before, unless `flush_objects` was called in between.
  void add_object(Slot slot, const Probe& probe, const ObjectHeader& header, Bytes value,
                  ExpiryTime expiry = {});
  // When it returns, each added object has reached the pool.
  void flush_objects();

 private:
  void store_chunks(PoolOffset offset, const ObjectHeader& header, std::uint64_t identity,
                    Bytes value, std::byte* checksums);
  void store_staged_bytes();

  Port& port_;
  ProgressCounter& progress_;
  // The first `staged_.size` bytes of `buffer_` are not stored yet.
  PoolRange staged_;
  LineAlignedVector<std::byte> buffer_;
};

}  // namespace rackpool
