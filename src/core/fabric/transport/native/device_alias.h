// What a host needs to read a native pool through an alias: a second range of physical addresses
// for the same memory. The processor caches the two ranges independently.
#pragma once

#include <filesystem>

#include "core/fabric/instructions.h"
#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::native {

// Positions are byte offsets in the device.
inline constexpr std::uint64_t kPoolIdPosition = 16;

struct DeviceDescription {
  std::uint64_t pool_id = 0;
  // Not zero, and the same for all boots of this host.
  std::uint64_t host_token = 0;
  std::uint64_t segment_count = 0;
  std::uint64_t segment_bytes = 0;
  // Of pool offset 0.
  std::uint64_t address_space_position = 0;
  std::uint64_t end_position = 0;
  // Of a 4 KiB page that is zero in a new pool, and that only `write_spare_page` writes.
  std::uint64_t spare_page_position = 0;
};

// Both fail with `invalid_argument` unless `path` is a DAX device.
[[nodiscard]] Result<DeviceDescription> describe_device(const std::filesystem::path& path);
// Every host must write the same `bytes`, so that a stale line of the page is zero or current.
[[nodiscard]] Status write_spare_page(const std::filesystem::path& path, Bytes bytes);

// Returns the id of the pool that starts the memory of `path` now, or 0 if there is none. `path` is
// a DAX device or an fsdax block device.
[[nodiscard]] Result<std::uint64_t> read_pool_id(const std::filesystem::path& path);

// How often the calling thread has waited for the pool process.
[[nodiscard]] std::uint64_t get_thread_round_trip_count();

// Later loads of `mapped_bytes` on this host return what the pool holds now.
inline void invalidate_alias(Bytes mapped_bytes) {
  invalidate_range(mapped_bytes.data(), mapped_bytes.size());
}

}  // namespace rackpool::native
