// Buffers that a thread reuses for each batch.
#pragma once

#include <algorithm>
#include <boost/align/aligned_allocator.hpp>
#include <vector>

#include "fabric/geometry.h"

namespace rackpool {

template <typename T>
using LineAlignedVector = std::vector<T, boost::alignment::aligned_allocator<T, kLineBytes>>;

template <typename Vector>
void grow_to(Vector& elements, std::size_t size) {
  if (elements.size() < size) [[unlikely]] {
    elements.resize(std::max(size, 2 * elements.size()));
  }
}

}  // namespace rackpool
