#pragma once

#include <cstdint>

namespace rackpool {

inline constexpr std::uint64_t kPoolFormatVersion = 3;

}  // namespace rackpool
