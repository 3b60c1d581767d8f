// The files of the snapshots on the node's disk:
//
//   records/ID    a Record, replaced atomically
//   data/ID/fs    the snapshot's own files, in overlayfs's format
//   data/ID/work  overlayfs's work directory
//   data/ID/links and data/ID/lower, from `link_layers`
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "rackpool/result.h"
#include "services/snapshotter/record.pb.h"

namespace rackpool::snapshotter {

namespace api = containerd::services::snapshots::v1;

// Every change of a record is on disk when its call returns, because containerd's own database
// then refers to it. Calls of `save_record` must not overlap.
class StateDirectory {
 public:
  [[nodiscard]] static Result<StateDirectory> open_directory(const std::filesystem::path& path);

  [[nodiscard]] Result<std::vector<std::uint64_t>> list_record_ids() const;
  // Returns each alias as a record of its own, and no record if the file does not exist. Fails with
  // `corrupt` if it is damaged.
  [[nodiscard]] Result<std::vector<Record>> load_records(std::uint64_t id) const;
  // Replaces all records with the id of `record` by `record` and `aliases`, in one step.
  [[nodiscard]] Status save_record(Record record, std::span<const Record> aliases) const;
  [[nodiscard]] Status remove_record(std::uint64_t id) const;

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
  // Counts a hard-linked file once. Tolerates files that a container changes meanwhile.
  [[nodiscard]] api::DiskUsage measure_data(std::uint64_t id) const;

  [[nodiscard]] std::filesystem::path get_files_path(std::uint64_t id) const {
    return get_data_path(id) / "fs";
  }
  [[nodiscard]] std::filesystem::path get_work_path(std::uint64_t id) const {
    return get_data_path(id) / "work";
  }

 private:
  explicit StateDirectory(const std::filesystem::path& path)
      : records_(path / "records"), data_(path / "data") {}
  [[nodiscard]] std::filesystem::path get_data_path(std::uint64_t id) const {
    return data_ / std::to_string(id);
  }

  std::filesystem::path records_;
  std::filesystem::path data_;
};

}  // namespace rackpool::snapshotter
