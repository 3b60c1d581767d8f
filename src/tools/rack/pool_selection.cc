#include "tools/rack/pool_selection.h"

#include <algorithm>
#include <iostream>

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/pool/stored_pool.h"
#include "services/daemon/client.h"
#include "services/daemon/pool_status.h"
#include "tools/rack/kept_pool.h"
#include "tools/rack/memory_pool.h"
#include "tools/rack/process.h"
#include "tools/rack/rack_files.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;
using daemon::RackLayout;
using daemon::Settings;

// A path that cannot be examined is not missing: opening it reports the cause.
bool is_missing(const fs::path& path) {
  std::error_code error;
  return fs::status(path, error).type() == fs::file_type::not_found;
}

bool is_below(const fs::path& path, std::string_view directory) {
  std::error_code error;
  return fs::weakly_canonical(path, error).native().starts_with(directory);
}

bool has_own_address(const RackLayout& rack, NodeId node_id) {
  const Result<Settings> settings =
      daemon::load_settings(rack.get_node(node_id).get_settings_file());
  return settings && !settings->pool_address.empty();
}

bool has_running_node(const RackLayout& rack) {
  return std::ranges::any_of(list_local_nodes(rack), [&](NodeId node_id) {
    return find_process_id(rack.get_node(node_id)).has_value();
  });
}

// Whether the rack directory may still name a pool process that has moved away from it.
bool may_have_stale_address(const RackLayout& rack, const Settings& settings) {
  const std::optional<std::string> address = read_pool_address(rack);
  return address && !settings.pool_address.empty() && *address != settings.pool_address + '\n' &&
         !find_process_id(rack.get_pool_process());
}

// Whether a process other than the node `own_id` runs, or finds its pool through `rack`.
bool is_location_shared(const RackLayout& rack, NodeId own_id) {
  return has_pool_process(rack) || std::ranges::any_of(list_local_nodes(rack), [&](NodeId id) {
           return id != own_id &&
                  (find_process_id(rack.get_node(id)) || !has_own_address(rack, id));
         });
}

tl::unexpected<Error> make_other_pool_error(const RackLayout& rack, std::string_view location) {
  return make_error(ErrorCode::conflict,
                    concatenate("the rack in ", rack.directory.native(), " uses another pool than ",
                                location, "; stop its nodes, or run 'rackpool down'"));
}

// The running processes of `rack` reopen their pool through the link that `pool_file` replaces.
Status check_can_publish_pool_file(const RackLayout& rack, const fs::path& pool_file) {
  const fs::path link = rack.directory / "pool";
  if (is_missing(link) || is_same_file(link, pool_file)) return {};
  for (const NodeId id : list_local_nodes(rack)) {
    if (has_own_address(rack, id)) continue;
    RACKPOOL_TRY(check_not_running(rack.get_node(id), "a node with another --pool-file"));
  }
  RACKPOOL_TRY(
      check_not_running(rack.get_pool_process(), "a pool process with another --pool-file"));
  if (is_pool_file_published(rack)) return {};
  return make_error(ErrorCode::conflict,
                    concatenate(link.native(), " already exists, and is another pool than ",
                                pool_file.native(), "; 'rackpool down' deletes a pool in memory"));
}

// For a rack whose pool in memory, `lost_file`, no longer exists.
Status check_can_replace_pool(const RackLayout& rack, const fs::path& lost_file) {
  if (is_pool_of_current_boot(rack)) {
    return make_error(
        ErrorCode::not_found,
        concatenate(
            "pool file ", lost_file, " was deleted with its values, although the machine ",
            "has not restarted. systemd does that at logout, unless you run 'loginctl ",
            "enable-linger' or put pool.file on a disk; run 'rackpool down' to give it up"));
  }
  std::cerr << "rackpool: warning: the pool in memory, " << lost_file.native()
            << ", is gone with its values; creating an empty one\n";
  return {};
}

// A service can start before its device exists or its file system is mounted. A new pool would lack
// the saved values.
Status check_can_create_pool(const RackLayout& rack, const fs::path& path) {
  if (is_missing(path) && is_below(path, "/dev/") && !is_below(path, "/dev/shm/"))
    return make_error(ErrorCode::not_found, concatenate("device ", path, " is missing"));
  const fs::path used_file = get_published_pool_file(rack);
  if (used_file.empty()) {
    const fs::path link = rack.directory / "pool";
    if (!has_memory_pool_link(rack.directory) || !is_missing(link)) return {};
    return check_can_replace_pool(rack, rack.directory / fs::read_symlink(link));
  }
  if (is_missing(used_file) && is_pool_file_volatile(rack))
    return check_can_replace_pool(rack, used_file);
  return make_error(ErrorCode::not_found,
                    concatenate("pool file ", path.empty() ? used_file : path,
                                " is missing, although this rack has used ", used_file,
                                "; mount its file system, or run 'rackpool down' to give it up"));
}

// A pool process that starts in the wrong directory would redirect its commands and applications.
// On the pool's own machine, a node may start first, and waits for the address that it published.
Status check_nodes_have_no_other_pool(const RackLayout& rack, const Settings& settings) {
  if (!read_pool_address(rack) || has_pool_process(rack) || !has_running_node(rack)) return {};
  if (!settings.is_native() && !Inspector::open({rack.directory})) return {};
  return make_other_pool_error(rack, "the one of this command");
}

Status create_pool_in_memory(RackChange& change, const PoolOptions& options) {
  const RackLayout& rack = change.get_rack();
  RACKPOOL_TRY(check_can_create_pool(rack, {}));
  // After a reboot, the link to a pool in memory remains without its target.
  RACKPOOL_TRY(remove_memory_pool(rack.directory));
  RACKPOOL_TRY(withdraw_pool_file(rack));
  if (options.is_remote) RACKPOOL_TRY(reserve_pool_address(rack));
  return change.create_memory_pool(options);
}

Status provide_pool_file(RackChange& change, const fs::path& path, const PoolOptions& options) {
  const RackLayout& rack = change.get_rack();
  const fs::path link = rack.directory / "pool";
  if (has_memory_pool_link(rack.directory) && is_same_file(link, path)) {
    return make_error(ErrorCode::conflict,
                      concatenate("pool.file ", path, " is this rack's pool in memory; export its ",
                                  "values and run 'rackpool down', or omit the setting"));
  }
  RACKPOOL_TRY(check_can_publish_pool_file(rack, path));
  if (!is_missing(path)) return {};
  RACKPOOL_TRY(check_can_create_pool(rack, path));
  // The link has no target here, and may be `path` itself.
  if (is_missing(link)) RACKPOOL_TRY(remove_memory_pool(rack.directory));
  return change.create_pool_file(path, options);
}

// A pool process would convert the file too, but a large index takes longer than its start may.
Result<PoolOptions> validate_pool_file(const fs::path& path) {
  RACKPOOL_TRY(migrate_pool(path));
  return load_pool_options(path);
}

Status check_node_id(const Settings& settings, const PoolOptions& options) {
  if (settings.node_id < options.node_count) return {};
  return daemon::make_unknown_node_error(NodeId{settings.node_id}, options.node_count);
}

}  // namespace

bool is_current_pool(const RackLayout& rack, const Settings& settings) {
  return settings.pool_file.empty() || is_same_file(rack.directory / "pool", settings.pool_file);
}

Result<PoolOptions> provide_pool(RackChange& change, const Settings& settings) {
  const RackLayout& rack = change.get_rack();
  RACKPOOL_TRY(check_nodes_have_no_other_pool(rack, settings));
  PoolOptions options = settings.pool;
  options.is_remote = settings.transport == daemon::Transport::tcp;
  options.is_native = settings.is_native();
  if (!settings.pool_file.empty()) {
    RACKPOOL_TRY(provide_pool_file(change, settings.pool_file, options));
    return validate_pool_file(settings.pool_file);
  }
  if (is_missing(rack.directory / "pool")) RACKPOOL_TRY(create_pool_in_memory(change, options));
  return validate_pool_file(rack.directory / "pool");
}

Status format_device(const RackLayout& rack, const Settings& settings) {
  const fs::path& path = settings.pool_file;
  if (!path.empty() && is_missing(path))
    return make_error(ErrorCode::not_found, concatenate("device ", path, " is missing"));
  if (!fs::is_character_file(path)) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("--pool-file (pool.file) is ", path,
                                  ", but must be a DAX device;"
                                  " 'rackpool up' and 'rackpool pool' create any other pool"));
  }
  if (has_pool_header(path))
    return make_error(ErrorCode::conflict, concatenate("device ", path, " already holds a pool"));
  if (is_same_file(get_published_pool_file(rack), path)) {
    return make_error(ErrorCode::conflict,
                      concatenate("device ", path,
                                  " has lost its pool, which containers may still "
                                  "map; first run 'rackpool down' on every host"));
  }
  PoolOptions options = settings.pool;
  options.is_native = true;
  return create_pool(path, options);
}

Status publish_pool(const RackLayout& rack, const Settings& settings) {
  const bool is_remote = settings.transport == daemon::Transport::tcp;
  if (is_remote) RACKPOOL_TRY(reserve_pool_address(rack));
  if (!settings.pool_file.empty()) RACKPOOL_TRY(publish_pool_file(rack, settings.pool_file));
  RACKPOOL_TRY(record_pool_boot(rack));
  end_snapshot_retention(rack);
  if (const Status status = enable_pool_snapshots(rack); !status) {
    std::cerr << "rackpool: warning: a reboot will delete the pool: " << status.error().message
              << '\n';
  }
  return is_remote ? Status{} : withdraw_pool_address(rack);
}

// The settings of a restart are not checked again, since a silent pool would delay it by seconds.
Result<std::optional<PoolStatus>> check_node_settings(const RackLayout& rack,
                                                      const Settings& settings) {
  const Result<Settings> previous =
      daemon::load_settings(rack.get_node(NodeId{settings.node_id}).get_settings_file());
  if (previous && previous->pool_address == settings.pool_address &&
      previous->credentials_directory == settings.credentials_directory &&
      !may_have_stale_address(rack, settings)) {
    return std::nullopt;
  }
  Result<PoolStatus> status = daemon::load_pool_status(
      {rack.directory, settings.pool_address, settings.credentials_directory});
  // The node then serves without the pool.
  if (has_error(status, ErrorCode::unavailable) && !settings.pool_address.empty())
    return std::nullopt;
  if (!status) return tl::unexpected(status.error());
  RACKPOOL_TRY(check_node_id(settings, status->options));
  return std::move(*status);
}

// One pool process can have several addresses, so the pools are compared by their ids. A node whose
// address is not published still connects to it.
Status select_remote_pool(const RackLayout& rack, const Settings& settings,
                          const std::optional<PoolStatus>& status) {
  if (is_location_shared(rack, NodeId{settings.node_id})) {
    if (!status) return {};
    if (const Result<PoolStatus> current = daemon::load_pool_status({rack.directory})) {
      if (current->pool_id == status->pool_id) return {};
      return make_other_pool_error(rack, "the one at " + settings.pool_address);
    }
    if (find_process_id(rack.get_pool_process()) || !read_pool_address(rack)) return {};
    // The running nodes are waiting for this machine's pool process to restart.
    if (has_pool_process(rack) && has_running_node(rack) &&
        read_pool_id(rack.directory / "pool").value_or(status->pool_id) != status->pool_id) {
      return make_other_pool_error(rack, "the one at " + settings.pool_address);
    }
  }
  return publish_pool_address(rack, settings.pool_address, settings.credentials_directory);
}

Status select_local_pool(const RackLayout& rack, const Settings& settings) {
  if (const fs::path& path = settings.pool_file; !path.empty()) {
    RACKPOOL_TRY(check_can_publish_pool_file(rack, path));
    if (is_missing(path))
      return make_error(ErrorCode::not_found, concatenate("pool file ", path, " is missing"));
    RACKPOOL_ASSIGN(options, validate_pool_file(path));
    RACKPOOL_TRY(check_node_id(settings, options));
    // An address stays if it belongs to the pool process that serves `path` in this rack.
    const std::optional<std::string> address = read_pool_address(rack);
    const bool has_other_address = address && !(is_current_pool(rack, settings) &&
                                                (address->empty() || has_pool_process(rack)));
    if (has_other_address && is_location_shared(rack, NodeId{settings.node_id}))
      return make_other_pool_error(rack, path.native());
    RACKPOOL_TRY(publish_pool_file(rack, path));
    if (has_other_address) RACKPOOL_TRY(withdraw_pool_address(rack));
  }
  RACKPOOL_TRY(check_node_settings(rack, settings));
  return {};
}

}  // namespace rackpool::rack
