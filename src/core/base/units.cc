#include "core/base/units.h"

#include <strings.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <iomanip>
#include <limits>

#include "core/base/errors.h"

namespace rackpool {
namespace {

struct Unit {
  const char* symbol;
  std::uint64_t factor;
};

constexpr std::size_t kBinarySizeUnitCount = 5;
constexpr std::array<Unit, 9> kSizeUnits{{{"B", 1},
                                          {"KiB", 1ULL << 10},
                                          {"MiB", 1ULL << 20},
                                          {"GiB", 1ULL << 30},
                                          {"TiB", 1ULL << 40},
                                          {"kB", 1'000},
                                          {"MB", 1'000'000},
                                          {"GB", 1'000'000'000},
                                          {"TB", 1'000'000'000'000}}};
constexpr std::array<Unit, 6> kDurationUnits{{{"ns", 1},
                                              {"us", 1'000},
                                              {"ms", 1'000'000},
                                              {"s", 1'000'000'000},
                                              {"m", 60'000'000'000},
                                              {"h", 3'600'000'000'000}}};

Result<std::uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units,
                                     std::string_view kind, std::string_view examples) {
  if (text == "0") return 0;
  const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789."));
  std::string symbol(text.substr(digits.size()));
  symbol.erase(0, symbol.find_first_not_of(' '));
  const auto unit = std::ranges::find_if(units, [&](const Unit& candidate) {
    return ::strcasecmp(candidate.symbol, symbol.c_str()) == 0;
  });
  long double number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error != std::errc() || end != digits.end() || unit == units.end()) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("'", text, "' is not a ", kind,
                                  ": expected a number and a unit, such as ", examples));
  }
  const long double quantity = std::round(number * unit->factor);
  if (quantity > std::numeric_limits<std::int64_t>::max()) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the ", kind, " '", text, "' exceeds the 63-bit range"));
  }
  return static_cast<std::uint64_t>(quantity);
}

// `units` are in ascending order.
std::string format_quantity(std::uint64_t quantity, std::span<const Unit> units) {
  Unit unit = units.front();
  for (const Unit& candidate : units) {
    if (quantity >= candidate.factor) unit = candidate;
  }
  const double number = static_cast<double>(quantity) / static_cast<double>(unit.factor);
  int decimal_count = number < 10 ? 2 : 1;
  if (number >= 100 || quantity % unit.factor == 0) decimal_count = 0;
  return concatenate(std::fixed, std::setprecision(decimal_count), number, " ", unit.symbol);
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  return parse_quantity(text, kSizeUnits, "size", "512MiB or 48GB");
}

Result<Duration> parse_duration(std::string_view text) {
  RACKPOOL_ASSIGN(nanoseconds, parse_quantity(text, kDurationUnits, "duration", "250ms or 2s"));
  return Duration(nanoseconds);
}

std::string format_size(std::uint64_t byte_count) {
  return format_quantity(byte_count, std::span(kSizeUnits).first(kBinarySizeUnitCount));
}

std::string format_duration(Duration duration) {
  return format_quantity(std::max(duration, Duration::zero()).count(), kDurationUnits);
}

}  // namespace rackpool
