#include "core/fabric/transport/ring/doorbells.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

namespace rackpool::ring {

bool Doorbells::announce_request(RingId ring) const {
  native::fence_memory();  // The request, then the loads of both hints.
  if (const std::atomic_ref doorbell = get_doorbell(ring.get_index());
      doorbell.load() == std::byte{0}) {
    doorbell.store(std::byte{1});
  }
  if (get_word(layout_.sleep_word).load() == 0) return false;
  wake_executor();
  return true;
}

void Doorbells::wake_executor() const { clear_and_wake(layout_.sleep_word); }

bool Doorbells::wake_waiters(RingId ring) const {
  const std::uint64_t position = layout_.get_wait_word(ring);
  if (get_word(position).load() == 0) return false;
  clear_and_wake(position);
  return true;
}

void Doorbells::wait_on_word(std::uint64_t position, std::uint32_t expected,
                             Duration timeout) const {
  const timespec relative{.tv_sec = timeout.count() / std::nano::den,
                          .tv_nsec = timeout.count() % std::nano::den};
  syscall(SYS_futex, memory_ + position, FUTEX_WAIT, expected, &relative);
}

void Doorbells::clear_and_wake(std::uint64_t position) const {
  get_word(position).store(0);
  syscall(SYS_futex, memory_ + position, FUTEX_WAKE, INT_MAX);
}

}  // namespace rackpool::ring
