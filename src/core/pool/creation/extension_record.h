// Lets a new pool wait for the extended locks of a pool file that has vanished.
//
// Each extended lock of a node on this machine has a file in /dev/shm/.rackpool-extensions-UID,
// which contains the pool's path, a zero byte and the extension's nanoseconds. Its modification
// time is that of the latest extension.
#pragma once

#include <cstdint>
#include <filesystem>

#include "rackpool/types.h"

namespace rackpool {

// It precedes the extension, and waits for no disk write. It does nothing if `pool_path` is
// missing. A failure leaves the lock valid in its own pool, so it is not reported.
void record_lock_extension(const std::filesystem::path& pool_path, std::uint64_t fencing_token,
                           Duration extension);
// It follows a release, which ends the extension.
void remove_extension_record(const std::filesystem::path& pool_path, std::uint64_t fencing_token);

// Waits until each extension of a missing pool file has ended.
void wait_for_extensions_of_missing_pools();

}  // namespace rackpool
