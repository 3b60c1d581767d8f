// Sequential access to a stream of blocks.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "services/support/buffer_pool.h"

namespace rackpool::image {

// Returns the next block of a stream, which is never empty, or nullopt at the end.
using StreamSource = std::function<std::optional<Block>()>;

class StreamCursor {
 public:
  explicit StreamCursor(StreamSource source) : source_(std::move(source)) {}

  // Returns between 1 and `max_bytes` bytes, which stay valid until the next call, or none at the
  // end of the stream.
  [[nodiscard]] Bytes read_bytes(std::uint64_t max_bytes) {
    if (unread_.empty()) {
      block_.reset();
      block_ = source_();
      if (block_) unread_ = block_->get_bytes();
    }
    const Bytes bytes = unread_.first(std::min<std::uint64_t>(unread_.size(), max_bytes));
    unread_ = unread_.subspan(bytes.size());
    offset_ += bytes.size();
    return bytes;
  }

  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }

 private:
  StreamSource source_;
  std::optional<Block> block_;
  // A suffix of `block_`.
  Bytes unread_;
  std::uint64_t offset_ = 0;
};

}  // namespace rackpool::image
