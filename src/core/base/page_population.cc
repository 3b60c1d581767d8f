#include "core/base/page_population.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace rackpool {

bool populate_pages(std::span<std::byte> range, int advice, std::size_t page_bytes) {
  if (madvise(range.data(), range.size(), advice) == 0) return true;
  if (errno != EINVAL) return false;
  for (std::size_t offset = 0; offset < range.size(); offset += page_bytes) {
    // The kernel loads the word, and wakes and requeues 0 waiters. Unlike a load in user space,
    // that raises no signal for an unloaded library or a full tmpfs.
    std::byte* const word = &range[offset];
    if (syscall(SYS_futex, word, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0L, word, 0) < 0 && errno != EAGAIN)
      return false;
  }
  return true;
}

}  // namespace rackpool
