#include "tools/rack/rack_change.h"

#include <iostream>

#include "core/base/errors.h"
#include "core/pool/stored_pool.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"
#include "tools/rack/device_memory.h"
#include "tools/rack/kept_pool.h"
#include "tools/rack/memory_pool.h"
#include "tools/rack/pool_conversion.h"
#include "tools/rack/rack_files.h"
#include "tools/rack/teardown.h"

namespace rackpool::rack {

namespace fs = std::filesystem;

RackChange::RackChange(daemon::RackLayout rack, FileDescriptor lock)
    : rack_(std::move(rack)),
      lock_(std::move(lock)),
      had_marker_(has_rack_files(rack_)),
      was_stopped_(is_stopped_rack(rack_)),
      had_processes_(had_marker_ && (has_pool_process(rack_) || !list_local_nodes(rack_).empty())) {
}

Result<RackChange> RackChange::begin(const daemon::RackLayout& rack) {
  bool is_new_directory = false;
  Result<FileDescriptor> lock;
  // The lock's previous holder may remove the directory.
  do {
    RACKPOOL_ASSIGN(is_created, daemon::create_private_directory(rack.directory));
    is_new_directory = is_created;
    lock = lock_rack(rack);
  } while (has_error(lock, ErrorCode::not_found));
  RACKPOOL_TRY(lock);
  RackChange change(rack, std::move(*lock));
  if (!change.is_new_rack()) {
    RACKPOOL_TRY(load_kept_pool(rack));
    RACKPOOL_TRY(end_conversion(rack));
  }
  RACKPOOL_TRY(change.save_entries());
  RACKPOOL_TRY(create_rack_files(rack, is_new_directory));
  return change;
}

Status RackChange::save_entries() {
  entries_.clear();
  for (const fs::path& path : list_location_entries(rack_)) {
    std::error_code error;
    SavedEntry entry{path, fs::read_symlink(path, error)};
    if (fs::is_regular_file(fs::symlink_status(path, error))) {
      // Directly in the rack directory, it is the user's file or the pool itself.
      if (path.parent_path() != rack_.get_nodes_directory()) continue;
      RACKPOOL_ASSIGN(contents, daemon::read_file(path));
      entry.contents = std::move(contents);
    }
    entries_.push_back(std::move(entry));
  }
  return {};
}

Result<PoolOptions> RackChange::convert_pool(const daemon::Settings& settings,
                                             std::optional<std::uint32_t> only_device) {
  Result<PoolOptions> options = rack::convert_pool(rack_, settings, only_device);
  RACKPOOL_TRY(save_entries());
  return options;
}

Status RackChange::create_memory_pool(const PoolOptions& options) {
  RACKPOOL_TRY(rack::create_memory_pool(rack_.directory, options));
  has_created_memory_pool_ = true;
  return {};
}

Status RackChange::provide_device_memory(std::uint64_t required_bytes) {
  has_created_device_memory_ = !has_device_memory(rack_);
  return rack::provide_device_memory(rack_, required_bytes);
}

Status RackChange::create_pool_file(const fs::path& path, const PoolOptions& options) {
  RACKPOOL_TRY(create_populated_pool(path, options));
  created_file_ = path;
  return {};
}

Status RackChange::create_process_files(const daemon::ProcessLayout& process,
                                        const daemon::Settings& settings) {
  SavedProcess& saved = processes_.emplace_back(SavedProcess{process});
  if (::access(process.get_settings_file().c_str(), F_OK) == 0) {
    const Result<std::string> text = daemon::read_file(process.get_settings_file());
    if (!text) {
      processes_.pop_back();
      return tl::unexpected(text.error());
    }
    saved.settings_text = *text;
  }
  return rack::create_process_files(process, settings);
}

void RackChange::restore_processes() const {
  if (!had_processes_ && !processes_.empty()) {
    // A new pool is removed next, unless it holds values.
    if (const Status status = stop_locked_rack(rack_, lock_, {.keeps_pool = true});
        !status && !has_created_pool() && !has_created_device_memory_) {
      std::cerr << "rackpool: warning: " << status.error().message << '\n';
    }
    return;
  }
  for (const auto& [layout, settings_text] : processes_) {
    if (!terminate_processes({&layout, 1})) continue;
    if (settings_text) {
      std::ignore = update_file(layout.get_settings_file(), *settings_text);
    } else if (::access(layout.get_mount_directory().c_str(), F_OK) != 0) {
      // A node that has a mount keeps its files, through which `down` finds that mount.
      std::ignore = remove_process_files(layout, SnapshotPolicy::keep);
    }
  }
}

void RackChange::restore_entries() const {
  for (const auto& [path, link_target, contents] : entries_) {
    std::error_code error;
    if (contents) {
      std::ignore = update_file(path, *contents);
    } else if (!link_target.empty()) {
      std::ignore = update_link(rack_, path, link_target);
    } else if (path.parent_path() == rack_.get_nodes_directory() || fs::is_symlink(path, error)) {
      ::unlink(path.c_str());
    }
  }
}

// Applications and commands can save values as soon as the pool exists.
bool RackChange::remove_created_pool() const {
  if (!has_created_pool()) return true;
  const fs::path path = has_created_memory_pool_ ? rack_.directory / "pool" : created_file_;
  const auto remove_file = [&]() -> Status {
    if (has_created_memory_pool_)
      return remove_kept_pool(rack_).and_then([&] { return remove_memory_pool(rack_.directory); });
    if (::unlink(path.c_str()) == 0) return {};
    return make_system_error(concatenate("cannot remove pool file ", path));
  };
  const Status status = remove_unused_pool(path, remove_file);
  if (status) return true;
  if (has_error(status, ErrorCode::not_found) || has_error(status, ErrorCode::corrupt)) {
    if (has_created_memory_pool_) std::ignore = remove_file();
    return true;
  }
  std::cerr << "rackpool: warning: kept the new pool for the next start: " << status.error().message
            << '\n';
  return false;
}

// Nobody can save a value before the devices' addresses are published.
bool RackChange::may_devices_hold_values() const {
  if (read_pool_address(rack_).value_or("").empty()) return false;
  const Result<CheckReport> report = Inspector::open({rack_.directory}).and_then(&Inspector::check);
  return report && report->value_count != 0;
}

void RackChange::roll_back() const {
  const bool keeps_devices = has_created_device_memory_ && may_devices_hold_values();
  restore_processes();
  if (has_created_device_memory_ && !keeps_devices) std::ignore = remove_device_memory(rack_);
  const bool keeps_pool = keeps_devices || !remove_created_pool();
  if (!keeps_pool) restore_entries();
  if (is_new_rack() && !keeps_pool) {
    std::ignore = remove_rack_files(rack_, SnapshotPolicy::keep, /*keeps_pool=*/false);
  } else if (!had_marker_) {
    ::rename(rack_.get_marker_file().c_str(), rack_.get_stopped_marker_file().c_str());
  }
}

}  // namespace rackpool::rack
