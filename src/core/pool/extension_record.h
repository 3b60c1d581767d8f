// Lets a new pool wait for the extended locks of a pool file that has vanished.
//
// Each extended lock of a node on this machine has a file in /dev/shm/.rackpool-extensions-UID,
// which contains the pool's path. Its modification time is that of the latest extension.
#pragma once

#include <cstdint>
#include <filesystem>

namespace rackpool {

// It precedes the extension, and waits for no disk write. It does nothing if `pool_path` is
// missing. A failure leaves the lock valid in its own pool, so it is not reported.
void record_lock_extension(const std::filesystem::path& pool_path, std::uint64_t fencing_token);
// It follows a release, which ends the extension.
void remove_extension_record(const std::filesystem::path& pool_path, std::uint64_t fencing_token);

// Waits until the default `lease_duration` has passed since each extension of a missing pool file.
void wait_for_extensions_of_missing_pools();

}  // namespace rackpool
