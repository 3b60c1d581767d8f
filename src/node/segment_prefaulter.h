// Spreads the page faults of a new page segment over the threads that fill it.
//
// A segment is filled in order, so on the mapped file all writers would wait for the same huge
// page. In a virtual machine the first touch of one takes about 5 ms. See
// journal/parallel-inflate.md.
#pragma once

#include <array>
#include <atomic>

#include "fabric/port.h"

namespace rackpool {

// Thread-safe.
class SegmentPrefaulter {
 public:
  explicit SegmentPrefaulter(Port& port) : port_(port) {}

  void begin_segment(SegmentId segment) {
    if (port_.has_direct_loads()) next_ = {segment, 1};
  }

  // Loads and discards one line of the segment's next untouched huge page, if there is one.
  void touch_next_page() {
    const Geometry& geometry = port_.get_geometry();
    Position position = next_.load();
    do {
      if (position.page_index >= geometry.get_segment_bytes() / kHugePageBytes) return;
    } while (!next_.compare_exchange_weak(position, {position.segment, position.page_index + 1}));
    const PoolOffset line =
        geometry.get_segment_offset(position.segment) + position.page_index * kHugePageBytes;
    std::array<std::uint64_t, kWordsPerLine> words{};
    port_.register_thread();
    port_.load_word_lines({&line, 1}, words);
    // Keeps the compiler from removing the unused load.
    asm volatile("" : : "m"(words));
  }

 private:
  static constexpr std::uint64_t kHugePageBytes = 2 << 20;

  struct alignas(std::uint64_t) Position {
    SegmentId segment;
    std::uint32_t page_index;
  };

  Port& port_;
  std::atomic<Position> next_{{SegmentId{0}, UINT32_MAX}};
};

}  // namespace rackpool
