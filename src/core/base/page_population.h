#pragma once

#include <cstddef>
#include <span>

namespace rackpool {

// Takes the page faults of `range`, which starts at a multiple of `page_bytes`. `advice` is
// MADV_POPULATE_READ or MADV_POPULATE_WRITE; before Linux 5.14, both take read faults. Returns
// false and sets `errno` on failure: to EFAULT where an access would have raised a signal.
bool populate_pages(std::span<std::byte> range, int advice, std::size_t page_bytes = 4096);

}  // namespace rackpool
