// Counts the operations that a port sends through its link.
#pragma once

#include <algorithm>
#include <atomic>

#include "core/fabric/port.h"

namespace rackpool {

// Thread-safe.
class MeteredLink {
 public:
  explicit MeteredLink(Link& link) : link_(link) {}

  void execute(std::span<WordOperation> operations) {
    count_round_trip(atomic_count_, std::ranges::count_if(operations, &WordOperation::is_atomic));
    link_.execute(operations);
  }
  void execute_by_shard(std::span<WordOperation> operations) {
    count_round_trip(atomic_count_, std::ranges::count_if(operations, &WordOperation::is_atomic));
    link_.execute_by_shard(operations);
  }
  void commit(std::span<const LineWrite> writes, std::span<WordOperation> operations) {
    count_round_trip(flushed_line_count_, count_lines(writes));
    atomic_count_.fetch_add(std::ranges::count_if(operations, &WordOperation::is_atomic),
                            std::memory_order_relaxed);
    link_.commit(writes, operations);
  }
  void read_lines(std::span<const LineRead> reads, const ReadObserver& observer = {}) {
    round_trip_count_.fetch_add(1, std::memory_order_relaxed);
    link_.stream_lines(reads, observer);
  }
  void read_lines_and_words(std::span<const LineRead> reads, std::span<WordOperation> loads) {
    round_trip_count_.fetch_add(1, std::memory_order_relaxed);
    link_.read_lines_and_words(reads, loads);
  }
  void write_lines(std::span<const LineWrite> writes) {
    count_round_trip(flushed_line_count_, count_lines(writes));
    link_.write_lines(writes);
  }

  [[nodiscard]] FabricCounters get_counters() const {
    return {round_trip_count_.load(), flushed_line_count_.load(), atomic_count_.load(),
            link_.count_busiest_line_atomics()};
  }

 private:
  void count_round_trip(std::atomic<std::uint64_t>& counter, std::uint64_t amount) {
    round_trip_count_.fetch_add(1, std::memory_order_relaxed);
    if (amount != 0) counter.fetch_add(amount, std::memory_order_relaxed);
  }

  Link& link_;
  alignas(kLineBytes) std::atomic<std::uint64_t> round_trip_count_{0};
  std::atomic<std::uint64_t> flushed_line_count_{0};
  std::atomic<std::uint64_t> atomic_count_{0};
};

}  // namespace rackpool
