// The changes that one starting command makes to a rack directory, and their rollback.
#pragma once

#include <optional>
#include <vector>

#include "core/base/file_descriptor.h"
#include "services/daemon/layout.h"
#include "services/daemon/settings.h"

namespace rackpool::rack {

// Holds the rack's lock. A command reads the directory only after `begin`, and validates before it
// publishes; `roll_back` covers the failures that no validation can predict.
class RackChange {
 public:
  // Creates the rack directory if necessary, locks it, and creates its nodes directory. A pool in
  // memory that is gone is loaded from its snapshot, and an interrupted conversion ends.
  [[nodiscard]] static Result<RackChange> begin(const daemon::RackLayout& rack);

  [[nodiscard]] const daemon::RackLayout& get_rack() const { return rack_; }
  // Whether the directory held neither a running nor a stopped rack.
  [[nodiscard]] bool is_new_rack() const { return !had_marker_ && !was_stopped_; }
  // Whether a node or a pool process had been started since the last `down`.
  [[nodiscard]] bool had_processes() const { return had_processes_; }
  [[nodiscard]] bool has_created_pool() const {
    return has_created_memory_pool_ || !created_file_.empty();
  }

  [[nodiscard]] Status create_memory_pool(const PoolOptions& options);
  [[nodiscard]] Status provide_device_memory(std::uint64_t required_bytes);
  // See pool_conversion.h. `roll_back` does not undo it.
  [[nodiscard]] Result<PoolOptions> convert_pool(const daemon::Settings& settings,
                                                 std::optional<std::uint32_t> only_device);
  // `path` is missing.
  [[nodiscard]] Status create_pool_file(const std::filesystem::path& path,
                                        const PoolOptions& options);
  // `process` must not be running.
  [[nodiscard]] Status create_process_files(const daemon::ProcessLayout& process,
                                            const daemon::Settings& settings);

  // Stops the processes whose files it created, and restores the pool's location. It deletes only
  // a pool that it created. If that holds a value or another process uses it, the rack stays as
  // after `down --keep-pool`.
  void roll_back() const;

 private:
  // A symbolic link or a small file, or neither if both members are empty.
  struct SavedEntry {
    std::filesystem::path path;
    std::filesystem::path link_target;
    std::optional<std::string> contents;
  };
  struct SavedProcess {
    daemon::ProcessLayout layout;
    std::optional<std::string> settings_text;
  };

  RackChange(daemon::RackLayout rack, FileDescriptor lock);

  [[nodiscard]] Status save_entries();
  void restore_processes() const;
  void restore_entries() const;
  [[nodiscard]] bool may_devices_hold_values() const;
  // Returns false if the pool still exists.
  [[nodiscard]] bool remove_created_pool() const;

  daemon::RackLayout rack_;
  FileDescriptor lock_;
  bool had_marker_;
  bool was_stopped_;
  bool had_processes_;
  bool has_created_memory_pool_ = false;
  bool has_created_device_memory_ = false;
  std::filesystem::path created_file_;
  std::vector<SavedEntry> entries_;
  std::vector<SavedProcess> processes_;
};

}  // namespace rackpool::rack
