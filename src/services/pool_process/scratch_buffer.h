// Holds one immediate response of a ShardServer at a time.
#pragma once

#include "core/fabric/shard/shard_server.h"
#include "core/fabric/transport/tcp/byte_queue.h"

namespace rackpool::tcp {

class ScratchBuffer final : public shard::ResponseBuffer {
 public:
  MutableBytes reserve(std::size_t size) override {
    return space_ = queue_.reserve(size).first(size);
  }
  [[nodiscard]] Bytes get_bytes(std::size_t size) const { return space_.first(size); }

 private:
  ByteQueue queue_;
  MutableBytes space_;
};

}  // namespace rackpool::tcp
