// Sequential access to a stream of blocks, with a short history to return to.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/errors.h"
#include "image/buffer_pool.h"

namespace rackpool::image {

// Returns the next block of a stream, which is never empty, or nullopt at the end.
using StreamSource = std::function<std::optional<Block>()>;

class StreamCursor {
 public:
  static constexpr std::size_t kHistoryBytes = 1024;

  explicit StreamCursor(StreamSource source) : source_(std::move(source)) {}

  // Returns the next bytes, which stay valid until the next call. Empty at the end.
  [[nodiscard]] Bytes read_bytes() {
    while (!blocks_.empty() && first_offset_ + blocks_.front().size + kHistoryBytes <= offset_) {
      first_offset_ += blocks_.front().size;
      blocks_.pop_front();
    }
    for (std::uint64_t index = 0, start = first_offset_;; start += blocks_[index++].size) {
      if (index == blocks_.size()) {
        std::optional<Block> block = source_();
        if (!block) return {};
        blocks_.push_back(std::move(*block));
      }
      if (offset_ >= start + blocks_[index].size) continue;
      const Bytes bytes = blocks_[index].get_bytes().subspan(offset_ - start);
      offset_ += bytes.size();
      return bytes;
    }
  }

  // Returns to `offset`, which is at most kHistoryBytes before the bytes of the last read.
  void rewind_to(std::uint64_t offset) {
    RACKPOOL_ASSERT(first_offset_ <= offset && offset <= offset_);
    offset_ = offset;
  }

  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }

 private:
  StreamSource source_;
  std::deque<Block> blocks_;
  std::uint64_t first_offset_ = 0;
  std::uint64_t offset_ = 0;
};

}  // namespace rackpool::image
