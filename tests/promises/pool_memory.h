#pragma once

#include <sys/mman.h>

#include <cstring>

#include "core/base/errors.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/layout/layout.h"
#include "promises/values.h"

namespace rackpool::promises {

// The pool's memory, in which a test stores what a faulty node could have stored.
class PoolMemory {
 public:
  explicit PoolMemory(const std::filesystem::path& path) {
    const PoolFile file = get_or_throw(PoolFile::open(path));
    geometry_ = file.get_geometry();
    const PoolFileLayout layout(geometry_);
    void* address = ::mmap(nullptr, layout.file_bytes, PROT_READ | PROT_WRITE, MAP_SHARED,
                           file.get_descriptor(), 0);
    RACKPOOL_ASSERT(address != MAP_FAILED);
    mapping_ = {static_cast<std::byte*>(address), layout.file_bytes};
    memory_ = mapping_.subspan(layout.address_space, to_integer(geometry_.get_end_offset()));
  }
  PoolMemory(const PoolMemory&) = delete;
  PoolMemory& operator=(const PoolMemory&) = delete;
  ~PoolMemory() { ::munmap(mapping_.data(), mapping_.size()); }

  [[nodiscard]] MutableBytes get_segments() const {
    return memory_.subspan(to_integer(geometry_.get_segment_offset(SegmentId{0})));
  }
  [[nodiscard]] std::size_t get_file_offset(const void* address) const {
    return static_cast<const std::byte*>(address) - mapping_.data();
  }

  [[nodiscard]] MutableBytes get_record(NodeId node) const {
    return memory_.subspan(to_integer(geometry_.get_record_offset(node)), kRecordBytes);
  }

  [[nodiscard]] std::span<std::atomic<std::uint64_t>> get_control_words() const {
    std::byte* first = &memory_[to_integer(geometry_.get_control_offset())];
    return {reinterpret_cast<std::atomic<std::uint64_t>*>(first),
            geometry_.control_bytes / kWordBytes};
  }

  // Returns the part of the control words that is the index's first level.
  [[nodiscard]] std::span<std::atomic<std::uint64_t>> get_index_words() const {
    const auto index = get_or_throw(Layout::parse(geometry_)).index;
    return get_control_words().subspan((index.offset - geometry_.get_control_offset()) / kWordBytes,
                                       index.bucket_count * kWordsPerLine);
  }

  // Returns the object that holds the value which put_value wrote, from its header to its end.
  [[nodiscard]] MutableBytes find_object(std::uint32_t key, std::uint64_t id) const {
    std::vector<std::byte> value(kDefaultValueBytes);
    torture::fill_value({id, Incarnation::none, key, kDefaultValueBytes, kDefaultValueBytes},
                        value);
    const auto* found = static_cast<const std::byte*>(
        ::memmem(memory_.data(), memory_.size(), value.data(), value.size()));
    if (found == nullptr)
      throw std::runtime_error(concatenate("value ", id, " is not in the pool"));
    // The header and a short key take at most two lines.
    const std::size_t offset = found - memory_.data();
    const std::size_t start = (offset - kLineBytes / 2) / kLineBytes * kLineBytes;
    return memory_.subspan(start, offset + kDefaultValueBytes - start);
  }

 private:
  Geometry geometry_;
  MutableBytes mapping_;
  MutableBytes memory_;
};

}  // namespace rackpool::promises
