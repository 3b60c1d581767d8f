#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <random>

#include "core/base/hash.h"
#include "rackpool/types.h"

namespace rackpool {

inline constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

// SplitMix64, which is cheap enough for 20M draws a second.
class Random {
 public:
  using result_type = std::uint64_t;

  Random() : state_(std::uint64_t{std::random_device{}()} << 32 | std::random_device{}()) {}
  explicit Random(std::uint64_t seed) : state_(seed) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return UINT64_MAX; }
  result_type operator()() { return draw_bits(); }

  [[nodiscard]] std::uint64_t draw_bits() { return mix_bits(state_ += kGoldenRatio); }
  [[nodiscard]] std::uint64_t draw_below(std::uint64_t limit) {
    return reduce_to_range(draw_bits(), limit);
  }
  [[nodiscard]] bool draw_one_in(std::uint64_t count) { return draw_below(count) == 0; }
  [[nodiscard]] std::uint64_t draw_between(std::uint64_t low, std::uint64_t high) {
    return low + draw_below(high - low + 1);
  }
  [[nodiscard]] Duration draw_between(Duration low, Duration high) {
    return low + Duration(draw_below((high - low).count() + 1));
  }
  // Returns a number below `limit`. Each power of two is equally likely.
  [[nodiscard]] std::uint64_t draw_log_uniform(std::uint64_t limit) {
    const std::uint64_t first = std::uint64_t{1} << draw_below(std::bit_width(limit));
    return first - 1 + draw_below(std::min(first, limit - first + 1));
  }

 private:
  std::uint64_t state_;
};

}  // namespace rackpool
