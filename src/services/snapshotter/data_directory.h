// The files of the snapshots on the node's disk:
//
//   data/ID/fs    the snapshot's own files, in overlayfs's format
//   data/ID/work  overlayfs's work directory
//   data/ID/links and data/ID/lower, from `link_layers`
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "rackpool/result.h"
#include "services/snapshotter/snapshot_keys.h"

namespace rackpool::snapshotter {

// Returns the entries of `directory` whose names are decimal numbers.
[[nodiscard]] Result<std::vector<std::uint64_t>> list_numbered_entries(
    const std::filesystem::path& directory);

class DataDirectory {
 public:
  // Creates `state_directory` too.
  [[nodiscard]] static Result<DataDirectory> open_directory(
      const std::filesystem::path& state_directory);

  // The root of the new files gets the owner of `parent_files`, unless that path is empty.
  [[nodiscard]] Status create_data(std::uint64_t id,
                                   const std::filesystem::path& parent_files) const;
  // Returns a symbolic link for each of `plain_paths`, all in one directory. In a mount of that
  // directory elsewhere, as containerd makes for the option `uidmap`, they lead to `mapped_paths`
  // instead. All paths are absolute. Calls for one `id` must not overlap.
  [[nodiscard]] Result<std::vector<std::filesystem::path>> link_layers(
      std::uint64_t id, std::span<const std::filesystem::path> plain_paths,
      std::span<const std::filesystem::path> mapped_paths) const;
  // Makes the files of one snapshot survive a power loss. Thread-safe.
  [[nodiscard]] Status sync_data(std::uint64_t id) const;
  [[nodiscard]] Result<std::vector<std::uint64_t>> list_data_ids() const;
  [[nodiscard]] Status remove_data(std::uint64_t id) const;
  // Removes the data only if it has no more than `create_data` creates. Returns whether it did.
  [[nodiscard]] bool remove_empty_data(std::uint64_t id) const;
  // Makes the removals so far survive a power loss.
  [[nodiscard]] Status sync_removals() const;
  // Counts a hard-linked file once. Tolerates files that a container changes meanwhile.
  [[nodiscard]] api::DiskUsage measure_data(std::uint64_t id) const;

  [[nodiscard]] std::filesystem::path get_files_path(std::uint64_t id) const {
    return get_data_path(id) / "fs";
  }
  [[nodiscard]] std::filesystem::path get_work_path(std::uint64_t id) const {
    return get_data_path(id) / "work";
  }

 private:
  explicit DataDirectory(std::filesystem::path path) : data_(std::move(path)) {}
  [[nodiscard]] std::filesystem::path get_data_path(std::uint64_t id) const {
    return data_ / std::to_string(id);
  }

  std::filesystem::path data_;
};

}  // namespace rackpool::snapshotter
