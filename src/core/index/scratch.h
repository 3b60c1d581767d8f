// Buffers that a thread reuses for each batch.
#pragma once

#include <algorithm>
#include <boost/align/aligned_allocator.hpp>
#include <cstring>
#include <vector>

#include "core/fabric/geometry.h"

namespace rackpool {

template <typename T>
using LineAlignedVector = std::vector<T, boost::alignment::aligned_allocator<T, kLineBytes>>;

template <typename Vector>
void grow_to(Vector& elements, std::size_t size) {
  if (elements.size() < size) [[unlikely]] {
    elements.resize(size);
  }
}

// Most keys and values are short enough to save the call of memcpy.
[[gnu::always_inline]] inline void copy_short_bytes(Bytes source, std::byte* output) {
  const std::size_t size = source.size();
  const auto copy_both_ends = [&]<std::size_t kCount>() {
    std::memcpy(output, source.data(), kCount);
    std::memcpy(output + size - kCount, source.data() + size - kCount, kCount);
  };
  if (size > 32 && size <= 64) return copy_both_ends.operator()<32>();
  if (size >= 8 && size <= 16) return copy_both_ends.operator()<8>();
  if (size >= 4 && size < 8) return copy_both_ends.operator()<4>();
  // GCC 12 compiles std::ranges::copy of a span to a loop that ends with single bytes.
  if (size != 0) std::memcpy(output, source.data(), size);
}

}  // namespace rackpool
