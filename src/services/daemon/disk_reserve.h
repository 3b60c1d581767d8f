// Disk space that the nodes of a rack directory keep allocated for their next start. A start
// creates sockets and mount points, for which a full XFS has no blocks.
#pragma once

#include <filesystem>

#include "core/base/file_descriptor.h"

namespace rackpool::daemon {

// Exists while a node starts. It reports no error, because a disk with space needs no reserve.
class DiskReserve {
 public:
  // Frees the blocks of the file `path` if its file system is nearly full.
  explicit DiskReserve(const std::filesystem::path& path);
  DiskReserve(const DiskReserve&) = delete;
  // Allocates them again, unless another node is still starting.
  ~DiskReserve();

 private:
  const FileDescriptor file_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace rackpool::daemon
