// The memory and the snapshots of a rack's devices on this machine. Each function needs the rack's
// lock, and that no affected device runs.
#pragma once

#include "services/daemon/layout.h"
#include "services/device/replica_files.h"

namespace rackpool::rack {

// Whether the rack has had a device since the last `down` without --keep-pool.
[[nodiscard]] bool has_device_memory(const daemon::RackLayout& rack);
// Returns the pool of the devices' memories and snapshots. Some may not know of an added device.
[[nodiscard]] std::optional<device::SavedPool> find_device_pool(const daemon::RackLayout& rack);

// Creates the directory for all devices, unless it exists: a tmpfs for root, and otherwise one in
// /dev/shm. Fails with `full` if fewer than `required_bytes` are available.
[[nodiscard]] Status provide_device_memory(const daemon::RackLayout& rack,
                                           std::uint64_t required_bytes);
// Returns the allocated bytes of all devices, which may run.
[[nodiscard]] std::uint64_t count_device_memory_bytes(const daemon::RackLayout& rack);
[[nodiscard]] Status save_device_snapshots(const daemon::RackLayout& rack);
// Lets each running one of `device_ids` whose files a logout has deleted save its snapshot and
// exit. If the disk lacks the space, it fails and stops none.
[[nodiscard]] Status stop_devices_with_deleted_memory(const daemon::RackLayout& rack,
                                                      std::span<const std::uint32_t> device_ids);
[[nodiscard]] Status erase_device_memory(const daemon::RackLayout& rack, std::uint32_t device_id);
// Precedes the deletion of a pool that has served, whose lock extensions the next one would ignore.
void wait_for_device_locks(const daemon::RackLayout& rack);
// Removes the memory and the snapshots of all devices, and the record of their conversion.
// If `are_original_devices_retired`, their maps stay until a call that finds no memory.
[[nodiscard]] Status remove_device_memory(const daemon::RackLayout& rack);

}  // namespace rackpool::rack
