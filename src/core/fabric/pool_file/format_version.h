#pragma once

#include <cstdint>

namespace rackpool {

inline constexpr std::uint64_t kPoolFormatVersion = 4;

// Four lines of the header's page, by which the hosts of a DAX device elect the one that migrates
// its pool. A host may store into them at any later time, so no format uses or checksums them.
inline constexpr std::uint64_t kMigrationClaimPosition = 3072;

}  // namespace rackpool
