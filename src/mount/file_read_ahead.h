// Read-ahead across files. A program that reads small files in directory order otherwise waits for
// one FUSE round trip per file (journal/fuse-latency.md).
//
// The server only chooses the files. A run of the keeper's program asks the kernel to read them,
// because the server must never wait for its own mount.
#pragma once

#include <filesystem>
#include <mutex>

#include "base/file_descriptor.h"
#include "mount/tree_table.h"

namespace rackpool::mount {

// Thread-safe.
class FileReadAhead {
 public:
  FileReadAhead(std::filesystem::path program, std::filesystem::path mount_point)
      : program_(std::move(program)), mount_point_(std::move(mount_point)) {}

  // Call it for each read of the start of `file`. It never blocks on the mount.
  void record_read(const Tree& tree, image::InodeNumber file);

 private:
  void request_files(const std::string& paths);

  const std::filesystem::path program_;
  const std::filesystem::path mount_point_;
  std::mutex mutex_;
  pid_t pid_ = 0;
  // The process ends when this closes.
  FileDescriptor socket_;
};

}  // namespace rackpool::mount
