// A small generator whose sequence is the same with every compiler and standard library.
#pragma once

#include <bit>
#include <cstdint>
#include <initializer_list>

#include "rackpool/types.h"

namespace rackpool::simulation {

// The finalizer of SplitMix64. The core's own mix_bits is not used, so that a change there does not
// change what a seed draws.
[[nodiscard]] constexpr std::uint64_t mix_bits(std::uint64_t bits) {
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}

// Never draw twice in one expression: the evaluation order of operands depends on the compiler.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(mix_bits(seed)) {}

  std::uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }

  // Uniform in [0, limit), or 0 if `limit` is 0.
  std::uint64_t draw_below(std::uint64_t limit) {
    return static_cast<std::uint64_t>(static_cast<__uint128_t>(draw_bits()) * limit >> 64);
  }
  // Uniform in [minimum, maximum].
  std::uint64_t draw_between(std::uint64_t minimum, std::uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  // In [minimum, maximum], with each power of two about equally likely. `minimum` is positive.
  std::uint64_t draw_logarithmic(std::uint64_t minimum, std::uint64_t maximum) {
    const std::uint64_t start = minimum << draw_below(std::bit_width(maximum / minimum));
    return draw_between(start, std::min(2 * start, maximum));
  }
  bool draw_percent(std::uint64_t percent) { return draw_below(100) < percent; }

  Duration draw_duration(Duration limit) { return Duration(draw_below(limit.count())); }
  Duration draw_logarithmic(Duration minimum, Duration maximum) {
    return Duration(draw_logarithmic(minimum.count(), maximum.count()));
  }

  template <typename T>
  T draw_from(std::initializer_list<T> choices) {
    return choices.begin()[draw_below(choices.size())];
  }

 private:
  std::uint64_t state_;
};

}  // namespace rackpool::simulation
