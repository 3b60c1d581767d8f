#pragma once

#include <cstdint>
#include <optional>

namespace rackpool {

// In a pool of several devices, a page with a hint has a single copy. Pages with the same hint
// share a device, and consecutive hints select the devices in rotation.
using PlacementHint = std::optional<std::uint64_t>;

}  // namespace rackpool
