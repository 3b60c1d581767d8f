// Lets the executor and its nodes sleep, if they share one host. Across hosts, both poll.
//
// All these words are hints, which a stray store of any node may change. A lost hint only delays a
// request: its sender repeats `wake_executor`, and the executor then polls every ring.
#pragma once

#include "core/base/runtime.h"
#include "core/fabric/transport/ring/messages.h"

namespace rackpool::ring {

// A view whose only state is in the pool file. Thread-safe.
class Doorbells {
 public:
  Doorbells(std::byte* file_memory, const RingLayout& layout)
      : memory_(file_memory), layout_(layout) {}

  // For a node, after it has stored a request. Returns whether the executor was sleeping.
  bool announce_request(RingId ring) const;  // NOLINT(modernize-use-nodiscard)
  void wake_executor() const;
  // For a node. Sleeps until the executor's next response in `ring`, unless `has_response`.
  template <typename Predicate>
  void wait_for_response(RingId ring, Duration timeout, Predicate has_response) const {
    // Each waiter stores another value, so that a later one does not hide a wake-up.
    const auto value = static_cast<std::uint32_t>(get_system_runtime().get_random()) | 1;
    get_word(layout_.get_wait_word(ring)).store(value);
    if (!has_response()) wait_on_word(layout_.get_wait_word(ring), value, timeout);
  }

  // For a node. Returns true to about one caller of the whole host for each `interval_index`.
  [[nodiscard]] bool try_claim_interval(std::uint32_t interval_index) const {
    // It shares the line of the sleep word.
    const std::atomic_ref word = get_word(layout_.sleep_word + kWordBytes);
    return word.load() != interval_index && word.exchange(interval_index) != interval_index;
  }

  // The rest is for the executor.
  // The doorbells of a group of rings share a word. A group's index is that of its first ring.
  [[nodiscard]] static std::size_t get_group(std::size_t ring_index) {
    return ring_index / kWordBytes * kWordBytes;
  }
  // Calls `visit` with the index of each ring of `groups`, below `ring_count`, whose doorbell is
  // set.
  template <typename Visitor>
  void for_each_announced_ring(std::span<const std::size_t> groups, std::size_t ring_count,
                               Visitor visit) const {
    for (const std::size_t first : groups) {
      std::uint64_t word = native::load_cached_word(memory_ + layout_.doorbells + first);
      for (std::size_t index = first; word != 0 && index < ring_count; ++index, word >>= 8) {
        if ((word & 0xff) != 0) visit(index);
      }
    }
  }
  // A doorbell stays set while the executor polls its ring, so that a busy node only loads it. The
  // ring must be polled once more after this call.
  void clear_doorbell(std::size_t ring_index) const { get_doorbell(ring_index).store({}); }
  // Follows the ring's responses and a full fence. Returns whether a thread was waiting.
  [[nodiscard]] bool wake_waiters(RingId ring) const;
  // Sleeps until a request is announced, unless `has_request`. Returns whether it has slept.
  template <typename Predicate>
  bool wait_for_request(Duration timeout, Predicate has_request) const {
    const std::atomic_ref word = get_word(layout_.sleep_word);
    word.store(1);
    const bool should_sleep = !has_request();
    if (should_sleep) wait_on_word(layout_.sleep_word, 1, timeout);
    word.store(0, std::memory_order_relaxed);
    return should_sleep;
  }

 private:
  [[nodiscard]] std::atomic_ref<std::uint32_t> get_word(std::uint64_t position) const {
    return std::atomic_ref(*reinterpret_cast<std::uint32_t*>(memory_ + position));
  }
  [[nodiscard]] std::atomic_ref<std::byte> get_doorbell(std::size_t ring_index) const {
    return std::atomic_ref(memory_[layout_.doorbells + ring_index]);
  }
  void wait_on_word(std::uint64_t position, std::uint32_t expected, Duration timeout) const;
  void clear_and_wake(std::uint64_t position) const;

  std::byte* memory_;
  const RingLayout& layout_;
};

}  // namespace rackpool::ring
