// Numbers, sizes and durations as users write them.
#pragma once

#include <charconv>
#include <concepts>
#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool {

// Parses a decimal number and a unit: B, kB, MB, GB, TB, KiB, MiB, GiB or TiB, in any letter case.
// Only 0 needs no unit.
[[nodiscard]] Result<std::uint64_t> parse_size(std::string_view text);
// Parses a decimal number and a unit: ns, us, ms, s, m or h. Only 0 needs no unit.
[[nodiscard]] Result<Duration> parse_duration(std::string_view text);

// Accepts decimal digits only, so that "010" is ten and "" is an error.
template <std::unsigned_integral Integer>
[[nodiscard]] Result<Integer> parse_integer(std::string_view text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end()) return value;
  return make_error(ErrorCode::invalid_argument,
                    "'" + std::string(text) + "' is not an integer from 0 to " +
                        std::to_string(std::numeric_limits<Integer>::max()));
}

// Both round to three or four digits, for example "1.50 GiB" and "250 ms".
[[nodiscard]] std::string format_size(std::uint64_t byte_count);
[[nodiscard]] std::string format_duration(Duration duration);

}  // namespace rackpool
