#include "tools/rack/pool_conversion.h"

#include <iostream>

#include "core/base/errors.h"
#include "core/pool/conversion_source.h"
#include "services/device/device_status.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"
#include "tools/rack/device_memory.h"
#include "tools/rack/existing_pool.h"
#include "tools/rack/kept_pool.h"
#include "tools/rack/memory_pool.h"
#include "tools/rack/rack_files.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;
using daemon::RackLayout;

constexpr std::string_view kCopying = "copying\n";
constexpr std::string_view kCopied = "copied\n";

Status record_state(const RackLayout& rack, std::string_view state) {
  return replace_file(rack.get_conversion_file(), state, Durability::power_loss);
}

// A device discards its memory if the other devices have another pool.
Status check_other_devices_are_empty(const RackLayout& rack, const daemon::Settings& settings) {
  const device::DeviceSetStatus status =
      device::query_devices({rack.directory, settings.pool_address, settings.credentials_directory})
          .value_or(device::DeviceSetStatus{});
  for (std::size_t id = 0; id < settings.device_count; ++id) {
    if (id == settings.device_id) continue;
    if (id >= status.devices.size() || !status.devices[id].has_responded) {
      return make_error(ErrorCode::unavailable,
                        concatenate("device ", id, " does not respond; start all other devices ",
                                    "before the one that converts its pool"));
    }
    if (status.devices[id].has_pool) {
      return make_error(ErrorCode::conflict,
                        concatenate("device ", id, " has another pool than the rack in ",
                                    rack.directory.native(), "; 'rackpool down' gives one up"));
    }
  }
  return {};
}

Status copy_shards(const RackLayout& rack, const ConversionSource& source,
                   std::optional<std::uint32_t> only_device) {
  ShardMap map = source.get_map();
  const auto get_directory = [&](const ReplicaChain& chain) {
    return rack.get_device_memory(to_integer(chain.head.device));
  };
  for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
    const ShardId shard{index};
    const ChainMember head{
        only_device ? DeviceId{*only_device} : map.get_preferred_devices(shard)[0],
        ReplicaId{get_system_runtime().get_random() | 1}};
    RACKPOOL_TRY(map.place_head(shard, head));
    const fs::path directory = get_directory(map.get_chain(shard));
    RACKPOOL_TRY(daemon::create_private_directory(directory));
    RACKPOOL_ASSIGN(memory,
                    device::ReplicaFiles(directory).create_replica(map, shard, head.replica));
    RACKPOOL_TRY(source.copy_shard(shard, memory->get_address()));
  }
  for (const ReplicaChain& chain : map.chains)
    RACKPOOL_TRY(device::ReplicaFiles(get_directory(chain)).save_map(map));
  return save_device_snapshots(rack);
}

Result<PoolOptions> copy_and_retire(const RackLayout& rack, const daemon::Settings& settings,
                                    std::optional<std::uint32_t> only_device) {
  RACKPOOL_ASSIGN(source, ConversionSource::open(rack.directory / "pool", settings.device_count));
  RACKPOOL_TRY(check_pool_matches(rack, settings, source.get_options()));
  RACKPOOL_TRY(record_state(rack, kCopying));
  RACKPOOL_TRY(provide_device_memory(rack, to_integer(source.get_map().geometry.get_end_offset())));
  RACKPOOL_TRY(sync_file(rack.directory));
  RACKPOOL_TRY(copy_shards(rack, source, only_device));
  RACKPOOL_TRY(record_state(rack, kCopied));
  RACKPOOL_TRY(source.retire_file());
  return source.get_options();
}

// Only a committed conversion removes the link to the pool, or the snapshot from which a pool in
// memory has been loaded by now.
Result<bool> is_original_retired(const RackLayout& rack) {
  if (!has_single_device_pool(rack)) return true;
  Result<bool> is_retired = ConversionSource::is_retired(rack.directory / "pool");
  const bool is_in_memory = get_published_pool_file(rack).empty() || is_pool_file_volatile(rack);
  return has_error(is_retired, ErrorCode::not_found) && is_in_memory ? true : is_retired;
}

}  // namespace

bool has_single_device_pool(const RackLayout& rack) {
  std::error_code error;
  return exists(symlink_status(rack.directory / "pool", error));
}

Result<PoolOptions> convert_pool(const RackLayout& rack, const daemon::Settings& settings,
                                 std::optional<std::uint32_t> only_device) {
  const fs::path pool_file = get_published_pool_file(rack);
  if (has_device_memory(rack) ||
      !(is_pool_file_published(rack) || has_memory_pool_link(rack.directory))) {
    return make_error(ErrorCode::conflict,
                      concatenate(rack.directory / "pool", " is not this rack's only pool, and ",
                                  "cannot be converted to several devices"));
  }
  if (only_device) RACKPOOL_TRY(check_other_devices_are_empty(rack, settings));
  Result<PoolOptions> options = copy_and_retire(rack, settings, only_device);
  RACKPOOL_TRY(end_conversion(rack));
  if (!options) {
    return make_error(options.error().code,
                      "cannot convert the pool to several devices: " + options.error().message);
  }
  std::cerr << "rackpool: converted the pool to " << settings.device_count << " devices\n";
  if (!pool_file.empty())
    std::cerr << "rackpool: " << pool_file.native() << " is no longer used, and can be deleted\n";
  return options;
}

Status end_conversion(const RackLayout& rack) {
  if (!fs::exists(rack.get_conversion_file())) return {};
  RACKPOOL_ASSIGN(state, daemon::read_file(rack.get_conversion_file()));
  RACKPOOL_ASSIGN(is_committed, state == kCopied ? is_original_retired(rack) : false);
  if (is_committed) {
    RACKPOOL_TRY(remove_kept_pool(rack));
    RACKPOOL_TRY(ConversionSource::retire_copies(rack.directory / "pool"));
    RACKPOOL_TRY(remove_memory_pool(rack.directory));
    RACKPOOL_TRY(withdraw_pool_file(rack));
    // `fault restart` and the supervisor would start the pool process of the original.
    ::unlink(rack.get_pool_process().get_settings_file().c_str());
    RACKPOOL_TRY(reserve_pool_address(rack));
    RACKPOOL_TRY(sync_file(rack.directory));
    ::unlink(rack.get_conversion_file().c_str());
  } else {
    if (state == kCopied) RACKPOOL_TRY(record_state(rack, kCopying));
    RACKPOOL_TRY(remove_device_memory(rack));
  }
  return sync_file(rack.get_nodes_directory());
}

}  // namespace rackpool::rack
