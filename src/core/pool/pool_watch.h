// Notices that the pool which a node joined through a rack directory is no longer that rack's.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "core/fabric/link.h"

namespace rackpool {

// A mapping outlives its file's name, so nothing else tells a node of a file that is deleted or
// moved aside. One thread uses it at a time.
class PoolWatch {
 public:
  // `location.rack_directory` is absolute.
  explicit PoolWatch(PoolLocation location) : location_(std::move(location)) {}

  // As open_fabric. The watch then refers to that pool.
  [[nodiscard]] Result<std::shared_ptr<Fabric>> open_pool();
  // Whether the pool's file is gone, or the rack directory names another pool. A directory that
  // names none, or that cannot be read, is no evidence of either, nor is any path after `chroot`.
  [[nodiscard]] bool is_pool_replaced();

 private:
  struct FileId {
    dev_t device;
    ino_t inode;
    friend bool operator==(const FileId&, const FileId&) = default;
  };
  // What `open_fabric` would open.
  struct Entry {
    bool is_address;
    FileId file;
    // Of an address only, whose inode number may be reused.
    std::filesystem::file_time_type write_time;
    friend bool operator==(const Entry&, const Entry&) = default;
  };

  // Sets errno if it returns nullopt.
  [[nodiscard]] static std::optional<FileId> identify_file(const std::filesystem::path& path);
  [[nodiscard]] std::optional<Entry> read_entry() const;
  [[nodiscard]] bool is_mapped_file_gone() const;
  [[nodiscard]] bool has_same_root() const { return identify_file("/") == root_directory_; }

  PoolLocation location_;
  std::uint64_t pool_id_ = 0;
  std::optional<Entry> entry_;
  // The canonical path of a regular file that the node maps, or else empty.
  std::filesystem::path mapped_path_;
  std::optional<FileId> mapped_file_;
  // The root directory in which the paths were resolved.
  std::optional<FileId> root_directory_;
};

}  // namespace rackpool
