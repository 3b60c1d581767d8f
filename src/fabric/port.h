// A node's view of the pool: its private cache in front of its link. Every access of the layers
// above goes through this class.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/runtime.h"
#include "fabric/direct_cache.h"
#include "fabric/line_copy.h"
#include "fabric/link.h"
#include "fabric/link_cache.h"
#include "fabric/metered_link.h"
#include "fabric/sanitizers.h"

namespace rackpool {

// Thread-safe. A detached port is silent: cache hits succeed, misses and uncached operations
// return all-ones, and flushes are dropped. Only `is_attached` reports it. An access outside the
// pool is denied, which detaches the port.
class Port {
 public:
  // `cache_bytes` is a power of two, and at least 4 KiB if the pool exceeds 256 GiB.
  Port(std::unique_ptr<Link> link, const Geometry& geometry, Runtime& runtime, CacheMode cache_mode,
       std::size_t cache_bytes);
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  ~Port();

  [[nodiscard]] const Geometry& get_geometry() const { return geometry_; }
  [[nodiscard]] Incarnation get_incarnation() const { return incarnation_; }
  // Whether round trips cross a network. Only such links acknowledge them.
  [[nodiscard]] bool is_remote() const { return loss_flag_ != nullptr; }
  // Whether a store through a stray pointer in this process can reach the control words.
  [[nodiscard]] bool exposes_control_words() const { return memory_ != nullptr; }
  [[nodiscard]] FabricCounters get_counters() const { return metered_link_.get_counters(); }

  // A thread calls this before its first access. Later calls cost one comparison.
  void register_thread();
  void reserve_lease_channel() { link_->reserve_lease_channel(); }
  [[nodiscard]] Duration get_queueing_delay() const { return link_->get_queueing_delay(); }

  // Cached access to segments. A batch of loads takes at most one round trip, and its outputs
  // must not overlap.
  void load(PoolOffset offset, MutableBytes output) { load_batch({{CachedLoad{offset, output}}}); }
  void load_batch(std::span<const CachedLoad> loads);
  // As `load_batch`, but a remote port may report its progress to `observer`.
  void stream_batch(std::span<const CachedLoad> loads, const LoadObserver& observer) {
    is_remote() ? load_batch_through_link(loads, observer) : load_batch(loads);
  }
  // `offset` and the size of `bytes` are multiples of kLineBytes.
  void store(PoolOffset offset, Bytes bytes);
  // Both are complete only after the calling thread's next `barrier`.
  void flush(PoolOffset offset, std::uint64_t size) { flush_range({offset, size}, false); }
  void invalidate(PoolOffset offset, std::uint64_t size) { flush_range({offset, size}, true); }
  void barrier();
  // Announces an uncached access to a line. It has no effect on what any operation returns.
  void prefetch_line(PoolOffset offset) const {
    if (memory_ != nullptr) __builtin_prefetch(memory_ + to_integer(offset));
  }
  // The same for a cached access to a range that starts at a line.
  void prefetch_cached(PoolOffset offset, std::uint64_t size) const;
  // For a caller that spreads its prefetch instructions over a computation: the operand that
  // announces offset 0. Returns 0 unless the pool is mapped and a round trip costs nothing.
  [[nodiscard]] std::uintptr_t get_prefetch_base() const {
    return direct_cache_ && is_direct() ? reinterpret_cast<std::uintptr_t>(memory_) : 0;
  }
  // Whether loads reach the pool at no cost per round trip, so that batching them saves nothing.
  [[nodiscard]] bool has_direct_loads() const { return is_direct(); }

  // Uncached, sequentially consistent access to words. Each call is one round trip.
  [[nodiscard]] std::uint64_t load_word(PoolOffset offset);
  void store_word(PoolOffset offset, std::uint64_t value);
  // Both return the previous value.
  [[nodiscard]] std::uint64_t compare_exchange(PoolOffset offset, std::uint64_t expected,
                                               std::uint64_t desired);
  std::uint64_t fetch_add(PoolOffset offset, std::uint64_t addend);
  void execute(std::span<WordOperation> operations);
  // Loads `words.size()` consecutive words, in no particular order.
  void load_words(PoolOffset offset, std::span<std::uint64_t> words);
  // Loads the 8 words of each of the `lines` into `words`, in no particular order. A caller that
  // is compiled for wider vector registers than the baseline passes their size.
  template <std::size_t kVectorBytes = 16>
  void load_word_lines(std::span<const PoolOffset> lines, std::span<std::uint64_t> words);

  // One round trip, ordered after every earlier access of the calling thread. If it returns true,
  // none of those accesses was lost.
  [[nodiscard]] bool is_attached();
  // As `is_attached`, for a call that has already made a round trip. A link that acknowledges its
  // round trips needs no further one: the port was attached during the call, and nothing that the
  // cache holds was read from the pool after a detachment.
  [[nodiscard]] bool confirm_round_trips() {
    return loss_flag_ != nullptr ? !loss_flag_->load() : is_attached();
  }
  void revoke(std::span<const Incarnation> incarnations) { link_->revoke(incarnations); }
  void detach() { link_->detach(); }

  // Issues `count` random stores through this port, inside its fault box and, for the last quarter
  // of them, outside it. `before_line_store`, if set, gets the offset of each store into a segment.
  void inject_wild_stores(std::uint64_t seed, std::uint32_t count,
                          const std::function<void(PoolOffset)>& before_line_store = {});

 private:
  // Each thread remembers the ports that it has registered with, by serial number.
  static constexpr std::size_t kRegistrationSlotCount = 16;
  static inline constinit thread_local std::array<std::uint64_t, kRegistrationSlotCount>
      registered_serials{};

  // Whether the pool is mapped, the port is attached, and no fault or latency profile is active.
  [[nodiscard]] bool is_direct() const {
    return fault_word_->load(std::memory_order_relaxed) == 0 && is_mapping_attached();
  }
  // A direct access ends with this check, because revocation may replace the mapping at any time.
  [[nodiscard]] bool is_mapping_attached() const {
    order_loads();
    return std::atomic_ref(*port_word_).load() == attached_word_;
  }
  [[nodiscard]] std::atomic_ref<std::uint64_t> get_mapped_word(PoolOffset offset) const {
    return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(memory_ + to_integer(offset)));
  }

  std::uint64_t execute_one(WordOperation operation);
  void load_batch_through_link(std::span<const CachedLoad> loads,
                               const LoadObserver& observer = {});
  void load_word_lines_through_link(std::span<const PoolOffset> lines,
                                    std::span<std::uint64_t> words);
  [[nodiscard]] bool is_attached_through_link();
  void flush_range(PoolRange range, bool should_invalidate);

  // The hot path reads these. Without direct access, `fault_word_` points to a non-zero constant.
  const std::atomic<std::uint64_t>* fault_word_;
  std::uint64_t* port_word_ = nullptr;
  std::uint64_t attached_word_ = 0;
  std::byte* memory_ = nullptr;
  const Device* device_ = nullptr;
  PoolOffset end_offset_;
  // Unique in the process if the link needs threads to register, and otherwise 0.
  std::uint64_t serial_ = 0;
  const std::atomic<bool>* loss_flag_;
  Incarnation incarnation_;
  CacheStorage storage_;
  std::optional<DirectCache> direct_cache_;

  Geometry geometry_;
  std::unique_ptr<Link> link_;
  MeteredLink metered_link_;
  LinkCache link_cache_;
  // On a mapped pool, the permission check and the store are two steps. A wild store holds this
  // across both, so that the node cannot release the segment between them.
  Mutex permission_mutex_;
};

inline void Port::register_thread() {
#ifndef RACKPOOL_SIMULATION
  std::uint64_t& registered = registered_serials[serial_ % kRegistrationSlotCount];
  if (registered != serial_) [[unlikely]] {
    link_->register_thread();
    registered = serial_;
  }
#endif
}

inline void Port::load_batch(std::span<const CachedLoad> loads) {
  if (direct_cache_ && is_direct() && direct_cache_->load_batch(loads)) [[likely]] {
    return;
  }
  load_batch_through_link(loads);
}

inline void Port::barrier() {
  RACKPOOL_SCHEDULE_POINT();
  if (link_cache_.has_pending_flushes()) link_cache_.barrier();
}

[[gnu::always_inline]] inline void Port::prefetch_cached(PoolOffset offset,
                                                         std::uint64_t size) const {
  // Beyond this, the host's stream prefetcher takes over.
  constexpr std::uint64_t kMaxPrefetchBytes = 1024;
  if (memory_ == nullptr) return;
  const CacheChunk chunk = storage_.get_chunk(offset, size);
  const std::byte* const source = memory_ + to_integer(offset);
  const std::byte* const destination = chunk.lines + chunk.begin;
  std::uint64_t position = 0;
  do {
    __builtin_prefetch(source + position);
    __builtin_prefetch(destination + position);
    position += kLineBytes;
  } while (position < std::min(size, kMaxPrefetchBytes));
  __builtin_prefetch(chunk.group);
  __builtin_prefetch(&chunk.group->tags[chunk.get_first_line()]);
}

inline std::uint64_t Port::load_word(PoolOffset offset) {
  if (is_direct() && device_->is_word(offset)) [[likely]] {
    const std::uint64_t value = get_mapped_word(offset).load();
    return is_mapping_attached() ? value : kAllOnes;
  }
  return execute_one({WordOperation::Kind::load, offset});
}

inline void Port::store_word(PoolOffset offset, std::uint64_t value) {
  execute_one({WordOperation::Kind::store, offset, value});
}

inline std::uint64_t Port::compare_exchange(PoolOffset offset, std::uint64_t expected,
                                            std::uint64_t desired) {
  if (is_direct() && device_->is_control_word(offset)) [[likely]] {
    device_->modify_word(offset,
                         [&](auto word) { word.compare_exchange_strong(expected, desired); });
    return is_mapping_attached() ? expected : kAllOnes;
  }
  return execute_one({WordOperation::Kind::compare_exchange, offset, desired, expected});
}

inline std::uint64_t Port::fetch_add(PoolOffset offset, std::uint64_t addend) {
  if (is_direct() && device_->is_control_word(offset)) [[likely]] {
    const std::uint64_t previous =
        device_->modify_word(offset, [&](auto word) { return word.fetch_add(addend); });
    return is_mapping_attached() ? previous : kAllOnes;
  }
  return execute_one({WordOperation::Kind::fetch_add, offset, addend});
}

template <std::size_t kVectorBytes>
[[gnu::always_inline]] inline void Port::load_word_lines(std::span<const PoolOffset> lines,
                                                         std::span<std::uint64_t> words) {
  if (is_direct()) [[likely]] {
    [[maybe_unused]] const IgnoredRaceScope ignored_races;
    const std::byte* const memory = memory_;
    const PoolOffset end_offset = end_offset_;
    auto* output = reinterpret_cast<std::byte*>(words.data());
    for (const PoolOffset line : lines) {
      if (line >= end_offset || to_integer(line) % kLineBytes != 0) [[unlikely]] {
        detach();
        break;
      }
      copy_line<kVectorBytes>(memory + to_integer(line), output);
      output += kLineBytes;
    }
    if (is_mapping_attached()) [[likely]] {
      return;
    }
  }
  load_word_lines_through_link(lines, words);
}

inline bool Port::is_attached() { return is_direct() || is_attached_through_link(); }

}  // namespace rackpool
