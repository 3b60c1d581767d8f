// The part of a read's wait in which a source made progress, which `retry_timeout` excludes.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/runtime.h"

namespace rackpool::image {

// Sums the durations of one source's consecutive fetches. Each fetch restarts at the beginning of
// its span, so one that ends without more bytes than its predecessors has only repeated them, and
// adds nothing. A registry that always fails at one offset therefore lets the read expire.
class TransferTime {
 public:
  struct Sample {
    // Distinguishes the fetch from its predecessor.
    std::uint64_t fetch_number = 0;
    // The time so far in which the fetch has received bytes without a stall.
    Duration duration{};
    // Zero if the fetch only waits for another node, or loads a layer table.
    std::uint64_t delivered_bytes = 0;
  };

  void record_sample(const Sample& sample) {
    if (sample.fetch_number != current_.fetch_number) {
      ended_duration_ = current_.delivered_bytes > max_delivered_bytes_
                            ? ended_duration_ + current_.duration
                            : std::max(ended_duration_, current_.duration);
      max_delivered_bytes_ = std::max(max_delivered_bytes_, current_.delivered_bytes);
    }
    current_ = sample;
  }

  [[nodiscard]] Duration get_total() const { return ended_duration_ + current_.duration; }

 private:
  Sample current_;
  // These two are of the fetches before `current_`.
  Duration ended_duration_{};
  std::uint64_t max_delivered_bytes_ = 0;
};

}  // namespace rackpool::image
