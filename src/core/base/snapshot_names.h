// The names of a snapshot of a pool in memory; see core/fabric/pool_file/pool_snapshot.h.
#pragma once

namespace rackpool {

// Follows the pool file's path, and gives the link to its snapshot directory.
inline constexpr const char* kSnapshotLinkSuffix = ".snapshot";
// In a rack directory: the mount point of root's pool, and the snapshot directory.
inline constexpr const char* kPoolMountPointName = "pool-memory";
inline constexpr const char* kSnapshotDirectoryPath = "nodes/pool.snapshot";
// In the snapshot directory. A process that writes there holds the directory's `flock`, and gives
// up if its partial file is removed.
inline constexpr const char* kSnapshotName = "pool";
inline constexpr const char* kPartialSnapshotName = "pool.partial";
// An empty file, which exists while the rack is stopped. A session then leaves the snapshot until a
// newer one replaces it.
inline constexpr const char* kRetentionMarkerName = "retained";

}  // namespace rackpool
